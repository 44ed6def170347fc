package policy_test

import (
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/policy"
)

const (
	aaveV2Pool          = "0x7d2768dE32b0b80b7a3454c06BdAc94A69DDc7A9"
	aaveLiquidationHash = "0xe413a321e8681d831f4dbccbca790d2952b56f977908e45be37335533e005286"
)

func getBuiltin(t *testing.T, name string) policy.Policy {
	t.Helper()
	builtin, err := policy.GetBuiltin(name)
	require.NoError(t, err)
	return builtin
}

func TestBuiltinsSelectTheBorrowerOfEachLiquidation(t *testing.T) {
	for name, expected := range map[string]struct {
		termCount int
		topic0    string
		slot      claim.Slot
	}{
		"aave-v2":     {3, aaveLiquidationHash, claim.Topic3},
		"aave-v3":     {4, aaveLiquidationHash, claim.Topic3},
		"aave-v4":     {12, "0x2a1f12d996f530f89d8038aa293f9fde81cac44b6dfd6225e3358d09b78a4a37", claim.Topic3},
		"spark":       {1, aaveLiquidationHash, claim.Topic3},
		"compound-v2": {20, "0x298637f684da70674f26509b10f07ec2fbc77a335ab1e7d6215a4b2484d8bb52", claim.Data1},
		"compound-v3": {12, "0x1547a878dc89ad3c367b6338b4be6a65a5dd74fb77ae044da1e8747ef1f4f62f", claim.Topic2},
		"morpho-blue": {1, "0xa4946ede45d0c6f06a0f5ce92c9ad3b4751452d2fe0e25010783bcab57a67e41", claim.Topic3},
	} {
		filter := getBuiltin(t, name).Filter
		require.Len(t, filter.Terms(), expected.termCount, name)
		require.Equal(t, expected.topic0, filter.Clauses()[0].Topic0.Hex(), name)
		for _, term := range filter.Terms() {
			require.Equal(t, expected.slot, term.Slot, name)
		}
	}
}

func TestNeverLiquidatedIsTheUnionOfTheProtocols(t *testing.T) {
	union := getBuiltin(t, policy.NeverLiquidated)
	var terms []claim.Term
	for _, protocol := range policy.ListProtocols() {
		terms = append(terms, getBuiltin(t, protocol.Name).Filter.Terms()...)
		require.Contains(t, union.Description, protocol.Title)
	}
	require.ElementsMatch(t, terms, union.Filter.Terms())
}

func TestProtocolsMatchTheReferenceTable(t *testing.T) {
	content, err := os.ReadFile("../../shared/testdata/lending-events.md")
	if os.IsNotExist(err) {
		t.Skip("../shared/testdata/lending-events.md is absent")
	}
	require.NoError(t, err)
	rowPattern := regexp.MustCompile("(?m)^\\| (?:Aave|Compound|Morpho).*\\| `(.+)` \\| `(0x\\w{64})` \\|.*(topic|data)(?: word)? (\\d)\\W+$")
	rows := rowPattern.FindAllStringSubmatch(string(content), -1)
	require.Len(t, rows, 19)
	for _, row := range rows {
		layout, found := policy.FindEvent(common.HexToHash(row[2]))
		require.True(t, found, row[1])
		require.Equal(t, row[1], layout.Signature)
		require.Equal(t, row[3]+row[4], layout.BorrowerSlot.String(), row[1])
	}
	for _, protocol := range policy.ListProtocols() {
		var expected []common.Address
		for line := range strings.Lines(string(content)) {
			if strings.HasPrefix(line, "| "+protocol.Title) {
				for _, address := range regexp.MustCompile(`0x\w{40}\b`).FindAllString(line, -1) {
					expected = append(expected, common.HexToAddress(address))
				}
			}
		}
		require.Equal(t, expected, protocol.Contracts, protocol.Name)
	}
}

func TestMaxAgeBecomesATimestampOnTheLendersClock(t *testing.T) {
	lenderPolicy := getBuiltin(t, "spark")
	lenderPolicy.MaxAge = time.Hour
	require.EqualValues(t, 6400, lenderPolicy.ToProtoAtTime(time.Unix(10_000, 0)).GetThroughTimestamp())
	require.Zero(t, lenderPolicy.ToProtoAtTime(time.Unix(10, 0)).GetThroughTimestamp())
	require.EqualValues(t, 7, lenderPolicy.ToProtoAtHeight(7).GetThroughHeight())
}

func TestTailSettingsAreSentWithTheLendersClock(t *testing.T) {
	lenderPolicy := getBuiltin(t, "spark")
	message := lenderPolicy.ToProtoAtTime(time.Unix(10_000, 0))
	require.Equal(t, []uint64{10_000, 10_000, 3_600_000}, []uint64{message.GetNowTimestamp(), message.GetMaxLagMs(), message.GetMaxHeadAgeMs()})
	require.False(t, message.GetMaxLagOff())

	lenderPolicy.MaxLag = time.Microsecond
	require.EqualValues(t, 1, lenderPolicy.ToReport().GetMaxLagMs(), "0 would select the default")
	lenderPolicy.MaxLag = policy.MaxLagOff
	require.True(t, lenderPolicy.ToReport().GetMaxLagOff())
}

func TestResolveFilterNeedsExactlyOneOfNameAndFilter(t *testing.T) {
	expected := getBuiltin(t, "spark").Filter
	byName, err := policy.ResolveFilter("spark", nil)
	require.NoError(t, err)
	require.Same(t, expected, byName)
	byValue, err := policy.ResolveFilter("", expected.ToProto())
	require.NoError(t, err)
	require.Equal(t, expected.Hash(), byValue.Hash())

	_, neitherErr := policy.ResolveFilter("", nil)
	_, bothErr := policy.ResolveFilter("spark", expected.ToProto())
	_, unknownErr := policy.ResolveFilter("maker", nil)
	for _, err := range []error{neitherErr, bothErr, unknownErr} {
		require.Equal(t, apierror.InvalidArgument, apierror.ReasonOf(err))
	}
}
