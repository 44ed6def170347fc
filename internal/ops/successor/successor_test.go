package successor

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/ledger"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

var previousCatalog = policy.Catalog{Chain: policy.Mainnet, Date: policy.DateV030}

func defineSeries(t *testing.T, name, included string, bond uint64) claim.SeriesDefinition {
	parsed, err := previousCatalog.Parse([]byte("include: [" + included + "]"))
	require.NoError(t, err)
	return claim.SeriesDefinition{Name: name, Filter: parsed.Filter, Bond: bond, WindowMs: 1000}
}

func describeUpgrade(t *testing.T, active Definitions) (planned Definitions, descriptions []string) {
	planned, err := active.PlanUpgrade(previousCatalog)
	require.NoError(t, err)
	for _, series := range planned {
		descriptions = append(descriptions, fmt.Sprintf("%s %d %d %t", series.Name, len(series.Filter.Terms()), series.Bond, series.FirstHeight != nil))
	}
	return planned, descriptions
}

func TestUpgradeExtendsEachAffectedSeriesAndSharesEqualHistory(t *testing.T) {
	_, actual := describeUpgrade(t, Definitions{
		defineSeries(t, "all", "never-liquidated", 5), defineSeries(t, "unaffected", "spark", 5),
		defineSeries(t, "curve", "crvusd", 5), defineSeries(t, "pair", "spark, crvusd", 5), defineSeries(t, "bonded", "crvusd", 9),
	})
	require.Equal(t, []string{
		"all.v2.history 9 5 true", "all.v2 84 5 false", "curve.v2.history 7 5 true", "curve.v2 13 5 false",
		"curve.v2.history 7 5 true", "pair.v2 14 5 false", "bonded.v2.history 7 9 true", "bonded.v2 13 9 false",
	}, actual)
}

func TestUpgradeIsRefusedIfAnAddedContractPrecedesTheSource(t *testing.T) {
	changes := ListChanges(policy.Catalog{Chain: policy.Mainnet, Date: policy.DateV040})
	check := func(sourceHeight, lenderHeight uint64) error {
		return CheckSourceHistory(changes, ledger.Source{ChainID: ledger.MainnetChainID, FirstHeight: sourceHeight}, lenderHeight)
	}
	require.ErrorContains(t, check(7_000_000, 0), "never-liquidated@2027-01-10 adds a contract that is older than the source's first block")
	require.NoError(t, check(7_000_000, 7_000_000))
	require.NoError(t, check(6_000_000, 0))
	require.NoError(t, check(15_537_394, 0), "its lenders already need first_height")
}

func TestInterruptedUpgradeAddsNoFurtherSeries(t *testing.T) {
	active := Definitions{defineSeries(t, "all", "never-liquidated", 5)}
	planned, expected := describeUpgrade(t, active)
	_, actual := describeUpgrade(t, slices.Concat(active, planned[:1]))
	require.Equal(t, expected, actual)
	_, actual = describeUpgrade(t, slices.Concat(active, planned))
	require.Equal(t, expected[1:], actual)
}

func TestAdditionContinuesFromTheNewestSuccessor(t *testing.T) {
	active := Definitions{defineSeries(t, "book.v2", "spark", 5)}
	planned, err := active.PlanAddition(defineSeries(t, "book", "spark, crvusd", 5), 7)
	require.NoError(t, err)
	require.Equal(t, []string{"book.v3.history", "book.v3"}, []string{planned[0].Name, planned[1].Name})
	require.Equal(t, uint64(7), *planned[0].FirstHeight)
	require.Equal(t, defineSeries(t, "", "crvusd", 5).Filter.Hash(), planned[0].Filter.Hash())
}

func TestCoverageIsMissingUntilHistoryMeetsTheSuccessor(t *testing.T) {
	for expected, edit := range map[string]func(history, next *bcrv1.Series){
		"": func(_, _ *bcrv1.Series) {},
		"series a.v2.history is not final through height 50": func(history, _ *bcrv1.Series) { history.FinalHeight = new(uint64(49)) },
		"series a.v2.history has a gap at height 3":          func(history, _ *bcrv1.Series) { history.Gaps = []*bcrv1.EventRange{{FromHeight: 3}} },
		"series a.v2 is not final through height 50":         func(_, next *bcrv1.Series) { next.FinalHeight = nil },
		"series a.v2 is not swept through the checkpoint":    func(_, next *bcrv1.Series) { next.SweptHeight = new(uint64(59)) },
		"series a.v2 is not active":                          func(_, next *bcrv1.Series) { next.Retired = true },
	} {
		history := &bcrv1.Series{Definition: &bcrv1.SeriesDefinition{Name: "a.v2.history"}, FinalHeight: new(uint64(50))}
		next := &bcrv1.Series{Definition: &bcrv1.SeriesDefinition{Name: "a.v2", FirstHeight: new(uint64(50))}, FinalHeight: new(uint64(50)), SweptHeight: new(uint64(60))}
		edit(history, next)
		require.Equal(t, expected, Definitions{{Name: "a.v2"}}.DescribeMissingCoverage(&bcrv1.ListSeriesResponse{Series: []*bcrv1.Series{history, next}}, 60))
	}
}

func TestCoverageIsMissingUntilAnotherPolicysHistoryMeetsItsSuccessor(t *testing.T) {
	listed := &bcrv1.ListSeriesResponse{Series: []*bcrv1.Series{
		{Definition: &bcrv1.SeriesDefinition{Name: "a"}, FinalHeight: new(uint64(60)), SweptHeight: new(uint64(60))},
		{Definition: &bcrv1.SeriesDefinition{Name: "b.v2.history"}, FinalHeight: new(uint64(49))},
		{Definition: &bcrv1.SeriesDefinition{Name: "b.v2", FirstHeight: new(uint64(50))}},
	}}
	require.Equal(t, "series b.v2.history is not final through height 50", Definitions{{Name: "a"}}.DescribeMissingCoverage(listed, 60))
}

func TestUnfinishedHistoryIsNeitherRetiredNorTakenForCoverage(t *testing.T) {
	planned, _ := describeUpgrade(t, Definitions{defineSeries(t, "all", "never-liquidated", 5)})
	planned[1].FirstHeight = new(uint64(50))
	history := &bcrv1.Series{Definition: planned[0].ToProto()}
	next := &bcrv1.Series{Definition: planned[1].ToProto(), FinalHeight: new(uint64(60)), SweptHeight: new(uint64(60))}
	listed := &bcrv1.ListSeriesResponse{Series: []*bcrv1.Series{history, next}, Checkpoint: &bcrv1.Checkpoint{Height: 60}}
	isSwept, _ := CheckRetirement(listed, planned[0].Name, 60)
	assert.False(t, isSwept)
	history.Retired = true
	assert.Contains(t, planned.DescribeMissingCoverage(listed, 60), "run this command again")
	history.FinalHeight = new(uint64(50))
	assert.Empty(t, planned.DescribeMissingCoverage(listed, 60))
}

// describeEmptySeries returns a series that has lost all of its claims.
func describeEmptySeries(t *testing.T, name string, firstHeight uint64) *bcrv1.Series {
	definition := defineSeries(t, name, "spark", 10)
	definition.FirstHeight = &firstHeight
	return &bcrv1.Series{Definition: definition.ToProto(), RetractionCount: 1}
}

func TestSeriesThatLostAllClaimsIsRetiredOnlyIfAnotherCoversItsBlocks(t *testing.T) {
	listed := &bcrv1.ListSeriesResponse{Series: []*bcrv1.Series{describeEmptySeries(t, "book", 20)}, Checkpoint: &bcrv1.Checkpoint{Height: 60}}
	_, err := CheckRetirement(listed, "book", 60)
	require.ErrorContains(t, err, "CLEAN would end")

	for firstHeight, expected := range map[uint64]bool{20: true, 21: false} {
		listed.Series = append(listed.Series[:1], describeEmptySeries(t, "book.v2", firstHeight))
		isSwept, err := CheckRetirement(listed, "book", 60)
		require.NoError(t, err)
		assert.Equal(t, expected, isSwept, "the successor starts at height %d", firstHeight)
	}
}

func TestSuccessorMustBecomeFinalWithinMaxAgeDespiteTheAgeOfTheHead(t *testing.T) {
	next := describeEmptySeries(t, "book.v2", 20)
	listed := &bcrv1.ListSeriesResponse{Series: []*bcrv1.Series{describeEmptySeries(t, "book", 20), next}, Checkpoint: &bcrv1.Checkpoint{Height: 60}}
	next.Definition.WindowMs = uint64((policy.DefaultMaxAge - policy.DefaultMaxHeadAge/2).Milliseconds())
	_, err := CheckRetirement(listed, "book", 60)
	require.ErrorContains(t, err, "CLEAN would end")
	next.Definition.WindowMs = uint64((policy.DefaultMaxAge - 2*policy.DefaultMaxHeadAge).Milliseconds())
	_, err = CheckRetirement(listed, "book", 60)
	require.NoError(t, err)
}
