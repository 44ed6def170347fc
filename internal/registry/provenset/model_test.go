package provenset_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/ledger"
)

var (
	modelTerms = []claim.Term{
		{Contract: common.Address{1}, Topic0: common.Hash{2}, Slot: claim.Topic1},
		{Contract: common.Address{1}, Topic0: common.Hash{2}, Slot: claim.Topic2},
		{Contract: common.Address{2}, Topic0: common.Hash{1}, Slot: claim.Topic1},
		{Contract: common.Address{3}, Topic0: common.Hash{1}, Slot: claim.Topic2},
	}
	modelWallets = []common.Address{{0xaa}, {0xaa, 19: 1}}
)

// proof is an event that seal has proven for wallet. It counts unless an unfreeze has lowered validHeight below it.
type proof struct {
	event       *ledger.Event
	wallet      common.Address
	validHeight uint64
}

// model keeps every proof in a list, and answers a query by testing each.
type model struct {
	*fixture
	events []ledger.Event
	seals  []*registry.Seal
	proofs []proof
	// validHeights is keyed by claim id.
	validHeights map[common.Hash]uint64
	// earlier is a retained view, and earlierProofs the proofs at that time.
	earlier       *registry.View
	earlierProofs []proof
}

func drawRandom(t *rapid.T) *rand.Rand {
	return rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
}

func (m *model) drawFilter(t *rapid.T) *claim.Filter {
	return m.NewFilter(rapid.SliceOfN(rapid.SampledFrom(modelTerms), 1, 6).Draw(t, "terms")...)
}

// addBlocks adds some blocks with so many events that claims are large, and that chunks split.
func (m *model) addBlocks(t *rapid.T) {
	random := drawRandom(t)
	for range 2 {
		events := make([]ledger.Event, []int{0, 1, 3, 8, 700}[random.IntN(5)])
		if len(m.events) > 3000 {
			events = events[:min(len(events), 8)]
		}
		for i := range events {
			term := modelTerms[max(random.IntN(8)-4, 0)]
			events[i] = ledger.Event{Contract: term.Contract, Topics: []common.Hash{term.Topic0}}
			for slot := range 2 {
				events[i].Topics = append(events[i].Topics, common.BytesToHash(modelWallets[(slot+random.IntN(6)/5)%2].Bytes()))
			}
		}
		m.events = append(m.events, m.Chain.AddBlock(events...).Events...)
	}
	m.AddBlocks(1)
}

func (m *model) addProof(seal *registry.Seal, event *ledger.Event) {
	for _, wallet := range modelWallets {
		if subject := seal.Claim.Subject; subject != nil && *subject == wallet || subject == nil && seal.Claim.Filter.Matches(event, &wallet) {
			m.proofs = append(m.proofs, proof{event, wallet, ledger.MaxHeight})
		}
	}
}

func (m *model) sealClaim(t *rapid.T, statement *claim.Claim) {
	random, omittedPercent := drawRandom(t), rapid.SampledFrom([]int{0, 10, 50, 99}).Draw(t, "omittedPercent")
	var omitted []ledger.Position
	var members []*ledger.Event
	for i := range m.events {
		if event := &m.events[i]; statement.Contains(event) && random.IntN(100) < omittedPercent {
			omitted = append(omitted, event.Position)
		} else if statement.Contains(event) {
			members = append(members, event)
		}
	}
	seal := m.BuildSeal(statement, omitted...)
	if result := m.Apply(m.EncodeSeals(seal)); result.Err != nil {
		require.Nil(t, statement.Subject, "only a series refuses a claim: %v", result.Err)
		return
	}
	m.seals, m.validHeights[seal.ID] = append(m.seals, seal), ledger.MaxHeight
	for _, member := range members {
		m.addProof(seal, member)
	}
	if rapid.IntRange(0, 7).Draw(t, "missingBody") == 7 {
		m.missingBodies[seal.ID] = true
	}
}

func (m *model) sealWalletClaims(t *rapid.T) {
	for range rapid.IntRange(1, 4).Draw(t, "claimCount") {
		fromHeight := rapid.Uint64Range(0, m.Chain.Head()).Draw(t, "fromHeight")
		statement := m.NewClaim(fromHeight, rapid.Uint64Range(fromHeight, m.Chain.Head()).Draw(t, "throughHeight"))
		statement.Subject, statement.Filter = new(rapid.SampledFrom(modelWallets).Draw(t, "subject")), m.drawFilter(t)
		m.sealClaim(t, statement)
	}
}

func (m *model) extendSeries(t *rapid.T) {
	listed, err := m.View().ListSeries()
	require.NoError(t, err)
	var height uint64
	if tip := listed.GetSeries()[0].TipHeight; tip != nil {
		height = min(*tip+1, m.Chain.Head())
	}
	statement := m.NewSeriesClaim(height, height)
	statement.Filter = m.NewFilter(modelTerms[1])
	m.sealClaim(t, statement)
}

func (m *model) proveOmission(t *rapid.T) {
	if len(m.seals) == 0 {
		t.Skip("no claim is sealed")
	}
	seal := rapid.SampledFrom(m.seals).Draw(t, "seal")
	index := slices.IndexFunc(m.events, func(event ledger.Event) bool {
		return seal.Claim.CheckOmission(seal.Members.Positions, &event) == nil && event.Height <= m.validHeights[seal.ID]
	})
	if index < 0 {
		t.Skip("the claim is complete")
	}
	submit := m.SubmitEvidence
	if m.GetClaim(seal.ID).GetSettlement() == nil {
		submit = m.Refute
	}
	require.Nil(t, submit(seal, m.events[index].Position).Err)
	previousCount := len(m.proofs)
	m.addProof(seal, &m.events[index])
	for i := previousCount; i < len(m.proofs); i++ {
		m.proofs[i].validHeight = m.validHeights[seal.ID]
	}
}

func (m *model) revokeBlocks(t *rapid.T) {
	lastGoodHeight := m.Chain.Head() - rapid.Uint64Range(0, min(6, m.Chain.Head())).Draw(t, "depth")
	m.Freeze()
	m.Unfreeze(lastGoodHeight)
	m.AddBlocks(1)
	m.AdvanceClock(0)
	for id, height := range m.validHeights {
		m.validHeights[id] = min(height, lastGoodHeight)
	}
	for i := range m.proofs {
		m.proofs[i].validHeight = min(m.proofs[i].validHeight, lastGoodHeight)
	}
}

func (m *model) retainView() {
	m.releaseView()
	m.earlier, m.earlierProofs = m.View(), slices.Clone(m.proofs)
	m.earlier.Retain()
}

func (m *model) releaseView() {
	if m.earlier != nil {
		m.earlier.Release()
		m.earlier = nil
	}
}

// checkQuery compares a random query with proofs, and returns the number of its events.
func (m *model) checkQuery(t *rapid.T, view *registry.View, proofs []proof) int {
	query := m.newQuery(m.drawFilter(t))
	query.Wallet, query.MaxCount = rapid.SampledFrom(modelWallets).Draw(t, "wallet"), rapid.SampledFrom([]int{10_001, 600, 5, 1}).Draw(t, "maxCount")
	if rapid.Bool().Draw(t, "hasRanges") {
		random, bounds := drawRandom(t), make([]claim.Bound, 2*rapid.IntRange(1, 3).Draw(t, "rangeCount"))
		for i := range bounds {
			bounds[i] = claim.Bound{Height: random.Uint64N(m.Chain.Head() + 2), LogIndex: []uint32{0, 0, 2, 400}[random.IntN(4)]}
		}
		slices.SortFunc(bounds, claim.Bound.Compare)
		for query.Ranges = nil; len(bounds) > 0; bounds = bounds[2:] {
			query.Ranges = append(query.Ranges, claim.Range{From: bounds[0], End: bounds[1]})
		}
	}
	proven := map[claim.Bound]*ledger.Event{}
	for _, next := range proofs {
		position := claim.Bound{Height: next.event.Height, LogIndex: next.event.LogIndex}
		includesEvent := func(selected claim.Range) bool {
			return !position.IsBefore(selected.From) && position.IsBefore(selected.End)
		}
		if next.wallet == query.Wallet && position.Height <= next.validHeight && query.Filter.Matches(next.event, &query.Wallet) && slices.ContainsFunc(query.Ranges, includesEvent) {
			proven[position] = next.event
		}
	}
	expected := slices.SortedFunc(maps.Keys(proven), claim.Bound.Compare)
	expected = expected[:min(len(expected), query.MaxCount)]
	isAnswered := func(err error) bool {
		require.True(t, err == nil || len(m.missingBodies) > 0 && apierror.ReasonOf(err) == apierror.Unavailable, "%v", err)
		return err == nil
	}
	if positions, err := m.set.ListPositions(view, query); isAnswered(err) && !slices.Equal(expected, positions) {
		require.Equal(t, expected, positions)
	}
	events, err := m.set.ListEvents(view, query)
	if isAnswered(err) {
		require.Len(t, events, len(expected))
	}
	for i := range events {
		require.Equal(t, proven[expected[i]].AppendPacked(nil), events[i].AppendPacked(nil))
	}
	return len(events)
}

func TestQueriesMatchASequentialModel(t *testing.T) {
	eventCount := 0
	rapid.Check(t, func(t *rapid.T) {
		m := &model{fixture: newFixture(t), validHeights: map[common.Hash]uint64{}}
		t.Cleanup(m.releaseView)
		m.addBlocks(t)
		definition := m.NewSeriesDefinition()
		definition.Filter, definition.FirstHeight = m.NewFilter(modelTerms[1]), new(uint64)
		m.MustApply(registry.EncodeAddSeries(definition))
		sealAndUpdate := func(t *rapid.T) {
			m.sealWalletClaims(t)
			_, _ = m.set.Update(m.View()) // It fails once it meets damage.
		}
		t.Repeat(map[string]func(*rapid.T){
			"add blocks": m.addBlocks, "seal": m.sealWalletClaims, "seal and update": sealAndUpdate, "seal and update again": sealAndUpdate,
			"extend the series": m.extendSeries, "prove an omission": m.proveOmission, "unfreeze": m.revokeBlocks,
			"settle":        func(*rapid.T) { m.AdvanceClock(1000) },
			"retain a view": func(*rapid.T) { m.retainView() },
			"receive the bodies": func(*rapid.T) {
				clear(m.missingBodies)
				_ = m.set.MergePending(m.View())
			},
			"restart": func(t *rapid.T) {
				m.releaseView()
				fault, fs := rapid.SampledFrom([]string{"none", "none", "crash", "damage"}).Draw(t, "fault"), m.fs
				if fault == "crash" {
					fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: drawRandom(t)})
				}
				if m.openSet(fs); fault == "damage" {
					m.damageTables(rapid.Float64Range(0, 1).Draw(t, "fraction"))
				}
				m.Restart(func() {})
				_, _ = m.set.Update(m.View())
			},
			"": func(t *rapid.T) {
				if eventCount += m.checkQuery(t, m.View(), m.proofs); m.earlier != nil {
					m.checkQuery(t, m.earlier, m.earlierProofs)
				}
			},
		})
	})
	require.Greater(t, eventCount, 20_000)
}
