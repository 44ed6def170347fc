package verdict_test

import (
	"context"
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/registry/verdict"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

var (
	modelTerms = []claim.Term{
		{Contract: common.Address{1}, Topic0: common.Hash{2}, Slot: claim.Topic1},
		{Contract: common.Address{1}, Topic0: common.Hash{2}, Slot: claim.Topic2},
		{Contract: common.Address{2}, Topic0: common.Hash{1}, Slot: claim.Topic1},
	}
	modelWallets  = []common.Address{{0xaa}, {0xaa, 19: 1}}
	modelAccounts = []common.Address{registrytest.Borrower, modelWallets[0]}
)

func TestMain(m *testing.M) {
	_ = flag.Set("rapid.seed", "1") // A default, which the command line overrides.
	m.Run()
}

// model evaluates a policy by testing every term at every height against every claim.
type model struct {
	*registrytest.Registry
	evaluator *verdict.Evaluator
	events    []ledger.Event
	seals     []*registry.Seal
	proofs    []modelProof
	// validHeights maps a claim to the lowest last good height of the unfreezes after its checkpoint.
	validHeights map[common.Hash]uint64
	isSwept      map[common.Hash]bool
}

func newModel(t *rapid.T) *model {
	state := registrytest.New(t, designateWatcher, func(config *registry.Config) { config.Genesis.Balances[modelWallets[0]] = registrytest.InitialBalance })
	m := &model{Registry: state, evaluator: verdict.NewEvaluator(loadInlineMembers), validHeights: map[common.Hash]uint64{}, isSwept: map[common.Hash]bool{}}
	useChainTimes(m.evaluator, state)
	m.RulesVersion = rapid.SampledFrom([]uint32{statemachine.RulesVersion, 2}).Draw(t, "rulesVersion")
	m.AddBlocks(5)
	for i, name := range []string{"first", "second"} {
		m.MustApply(registry.EncodeAddSeries(claim.SeriesDefinition{
			Name: name, Filter: m.drawFilter(t), Bond: rapid.Uint64Range(2, 9).Draw(t, "bond"), WindowMs: uint64(100 * (i + 1)),
			FirstHeight: new(rapid.Uint64Range(0, 4).Draw(t, "firstHeight")),
		}))
	}
	return m
}

func concernsWallet(seal *registry.Seal, wallet common.Address) bool {
	return seal.Claim.Subject == nil || *seal.Claim.Subject == wallet
}

// modelProof is an event that was proven through a claim.
type modelProof struct {
	seal  *registry.Seal
	event ledger.Event
}

func (m *model) drawFilter(t *rapid.T) *claim.Filter {
	return m.NewFilter(rapid.SliceOfN(rapid.SampledFrom(modelTerms), 1, 4).Draw(t, "terms")...)
}

func (m *model) addEvent(t *rapid.T) {
	term := rapid.SampledFrom(modelTerms).Draw(t, "term")
	event := ledger.Event{Contract: term.Contract, Topics: []common.Hash{term.Topic0}}
	for range 2 {
		event.Topics = append(event.Topics, common.BytesToHash(rapid.SampledFrom(modelWallets).Draw(t, "wallet").Bytes()))
	}
	m.events = append(m.events, m.Chain.AddBlock(event).Events[0])
	m.AddBlocks(1)
}

func (m *model) sealClaims(t *rapid.T) {
	for range rapid.IntRange(1, 8).Draw(t, "claimCount") {
		fromHeight := rapid.Uint64Range(0, m.Chain.Head()).Draw(t, "from")
		statement := m.NewClaim(fromHeight, rapid.Uint64Range(fromHeight, m.Chain.Head()).Draw(t, "through"))
		statement.Subject, statement.Filter = new(rapid.SampledFrom(modelWallets).Draw(t, "subject")), m.drawFilter(t)
		statement.Bond, statement.WindowMs = rapid.Uint64Range(2, 9).Draw(t, "bond"), 100*rapid.Uint64Range(1, 2).Draw(t, "window")
		statement.Account = rapid.SampledFrom(modelAccounts).Draw(t, "account")
		m.sealClaim(t, statement)
	}
}

// sealRenewals seals enough claims on one wallet to form groups. Most are adjacent and equal, so some groups count as a whole.
func (m *model) sealRenewals(t *rapid.T) {
	const renewalCount = 4 * registry.GroupSize
	if m.RulesVersion == 2 || m.Chain.Head() > renewalCount {
		t.Skip("no group would form, or the model is slow enough")
	}
	m.addEvent(t)
	m.AddBlocks(renewalCount - int(m.Chain.Head()) + 2)
	wallet, filter := rapid.SampledFrom(modelWallets).Draw(t, "subject"), m.drawFilter(t)
	exceptionHeight := rapid.Uint64Range(0, renewalCount).Draw(t, "exceptionHeight")
	for height := range uint64(renewalCount) {
		statement := m.NewClaim(height, height)
		statement.Subject, statement.Filter, statement.Bond, statement.WindowMs = &wallet, filter, 5, 200
		if height == exceptionHeight {
			statement.Filter, statement.Bond, statement.WindowMs = m.drawFilter(t), rapid.Uint64Range(2, 9).Draw(t, "bond"), 100*rapid.Uint64Range(1, 2).Draw(t, "window")
		}
		m.sealClaim(t, statement)
	}
}

// extendSeries claims a gap of a series, or the heights after its tip.
func (m *model) extendSeries(t *rapid.T) {
	listed, err := m.View().ListSeries()
	require.NoError(t, err)
	series := listed.GetSeries()[rapid.IntRange(0, len(listed.GetSeries())-1).Draw(t, "series")]
	definition, err := claim.SeriesDefinitionFromProto(series.GetDefinition())
	require.NoError(t, err)
	ranges, nextHeight := series.GetGaps(), *definition.FirstHeight
	if series.TipHeight != nil {
		nextHeight = series.GetTipHeight() + 1
	}
	if nextHeight <= m.Chain.Head() {
		ranges = append(ranges, &bcrv1.EventRange{FromHeight: nextHeight, ThroughHeight: m.Chain.Head()})
	}
	if len(ranges) == 0 {
		t.Skip("the series is complete")
	}
	heights := ranges[rapid.IntRange(0, len(ranges)-1).Draw(t, "range")]
	statement := m.NewSeriesClaim(heights.GetFromHeight(), heights.GetThroughHeight())
	statement.Filter, statement.Bond, statement.WindowMs = definition.Filter, definition.Bond, definition.WindowMs
	m.sealClaim(t, statement)
}

// reportSweep applies a watermark of the only designated watcher.
func (m *model) reportSweep(isSeriesOnly bool) {
	reportSweep(m.Registry, isSeriesOnly)
	for _, seal := range m.seals {
		m.isSwept[seal.ID] = m.isSwept[seal.ID] || !isSeriesOnly || seal.Claim.Subject == nil
	}
}

// advanceHead finalizes every claim, among them a recent one on a wallet, and leaves an open claim on a new block.
// Independent random steps rarely produce a tail.
func (m *model) advanceHead(t *rapid.T) {
	wallet, filter := rapid.SampledFrom(modelWallets).Draw(t, "subject"), m.NewFilter(modelTerms[rapid.IntRange(0, 1).Draw(t, "firstTerm"):]...)
	sealToHead := func(fromHeight uint64) {
		statement := m.NewClaim(fromHeight, m.Chain.Head())
		statement.Subject, statement.Filter, statement.Bond, statement.WindowMs = &wallet, filter, rapid.Uint64Range(2, 9).Draw(t, "bond"), 200
		m.sealClaim(t, statement)
	}
	sealToHead(rapid.Uint64Range(0, m.Chain.Head()).Draw(t, "from"))
	m.reportSweep(false)
	m.AdvanceClock(200)
	m.AddBlocks(1)
	sealToHead(m.Chain.Head())
}

// sealClaim seals statement with a random subset of its events.
func (m *model) sealClaim(t *rapid.T, statement *claim.Claim) {
	var members []ledger.Event
	var omitted []ledger.Position
	for _, event := range m.events {
		if statement.Contains(&event) && rapid.Bool().Draw(t, "isMember") {
			members = append(members, event)
		} else {
			omitted = append(omitted, event.Position)
		}
	}
	seal := m.Seal(statement, omitted...)
	m.seals, m.validHeights[seal.ID] = append(m.seals, seal), ledger.MaxHeight
	for _, member := range members {
		m.proofs = append(m.proofs, modelProof{seal, member})
	}
}

func (m *model) listOmissions() (omissions []modelProof) {
	for _, seal := range m.seals {
		for _, event := range m.events {
			if seal.Claim.CheckOmission(seal.Members.Positions, &event) == nil && event.Height <= m.validHeights[seal.ID] {
				omissions = append(omissions, modelProof{seal, event})
			}
		}
	}
	return omissions
}

func (m *model) proveOmission(t *rapid.T) {
	omissions := m.listOmissions()
	if len(omissions) == 0 {
		t.Skip("every claim is complete")
	}
	m.submitOmission(t, rapid.SampledFrom(omissions).Draw(t, "omission"))
}

func (m *model) submitOmission(t *rapid.T, omission modelProof) {
	submit := m.SubmitEvidence
	if m.GetClaim(omission.seal.ID).GetSettlement() == nil {
		submit = m.Refute
	}
	require.Nil(t, submit(omission.seal, omission.event.Position).Err)
	m.proofs = append(m.proofs, omission)
}

func (m *model) revokeCheckpoints(t *rapid.T) {
	lastGoodHeight := m.Chain.Head() - rapid.SampledFrom([]uint64{0, 0, 0, 1, 2, 3}).Draw(t, "depth")
	m.Freeze()
	m.Unfreeze(lastGoodHeight)
	m.AddBlocks(1)
	for id, height := range m.validHeights {
		m.validHeights[id] = min(height, lastGoodHeight)
	}
}

// listCoverage returns the claims on wallet with one of statuses that meet required.
func (m *model) listCoverage(wallet common.Address, required *verdict.Policy, statuses ...bcrv1.ClaimStatus) []*registry.Seal {
	return slices.DeleteFunc(slices.Clone(m.seals), func(seal *registry.Seal) bool {
		if !concernsWallet(seal, wallet) || seal.Claim.Bond < required.MinBond || seal.Claim.WindowMs < required.MinWindowMs {
			return true
		}
		sealed := m.GetClaim(seal.ID)
		return !slices.Contains(statuses, sealed.GetStatus()) || sealed.GetHasLateEvidence() || seal.Checkpoint.Height > m.validHeights[seal.ID]
	})
}

func isCovered(seals []*registry.Seal, term claim.Term, height uint64) bool {
	return slices.ContainsFunc(seals, func(seal *registry.Seal) bool {
		return slices.Contains(seal.Claim.Filter.Terms(), term) && seal.Claim.FromHeight <= height && height <= seal.Claim.ThroughHeight
	})
}

func findFirstUncoveredHeight(seals []*registry.Seal, required *verdict.Policy) uint64 {
	for height := required.FirstHeight; ; height++ {
		for _, term := range required.Filter.Terms() {
			if !isCovered(seals, term, height) {
				return height
			}
		}
	}
}

// findBurn returns what a refutation burns of the highest minimum bond with which seals reach the target of required.
func findBurn(seals []*registry.Seal, required *verdict.Policy) uint64 {
	for bond := uint64(9); ; bond-- {
		bonded := slices.DeleteFunc(slices.Clone(seals), func(seal *registry.Seal) bool { return seal.Claim.Bond < bond })
		if findFirstUncoveredHeight(bonded, required) > required.TargetHeight {
			return (bond + 1) / 2
		}
	}
}

func (m *model) checkCoverage(t *rapid.T, seals []*registry.Seal, required *verdict.Policy, coverage *bcrv1.Coverage) {
	throughHeight := findFirstUncoveredHeight(seals, required) - 1
	require.Equal(t, throughHeight, coverage.GetThroughHeight())
	require.Equal(t, m.Chain.Header(throughHeight).Timestamp, coverage.GetThroughTimestamp())
	require.Equal(t, findBurn(seals, required), coverage.GetBurnIfRefuted())
	named := slices.DeleteFunc(slices.Clone(seals), func(seal *registry.Seal) bool { return !slices.Contains(coverage.GetClaimIds(), seal.ID.Hex()) })
	require.Len(t, named, len(coverage.GetClaimIds()))
	if coverage.GetIdsTruncated() {
		return
	}
	require.Len(t, named, int(coverage.GetClaimCount()))
	for _, seal := range seals {
		if seal.Claim.Subject == nil && slices.Contains(coverage.GetSeriesIds(), m.GetClaim(seal.ID).GetSeriesId()) {
			named = append(named, seal)
		}
	}
	require.Equal(t, throughHeight+1, findFirstUncoveredHeight(named, required))
	require.Equal(t, findBurn(named, required), coverage.GetBurnIfRefuted())
}

func containsHeight(ranges []*bcrv1.HeightRange, height uint64) bool {
	return slices.ContainsFunc(ranges, func(r *bcrv1.HeightRange) bool { return r.GetFromHeight() <= height && height <= r.GetThroughHeight() })
}

// checkGaps compares the gaps of actual up to the target with the heights that seals lack, and later gaps with tailSeals.
func (m *model) checkGaps(t *rapid.T, seals, tailSeals []*registry.Seal, required *verdict.Policy, actual *bcrv1.Verdict) {
	rangesByTerm := make(map[claim.Term][]*bcrv1.HeightRange)
	for _, gap := range actual.GetGaps() {
		filter, err := claim.FilterFromProto(gap.GetTerms())
		require.NoError(t, err)
		for _, term := range filter.Terms() {
			rangesByTerm[term] = gap.GetRanges()
		}
	}
	for height := range m.Chain.Head() + 2 {
		for _, term := range required.Filter.Terms() {
			isMissing := required.FirstHeight <= height && !isCovered(seals, term, height)
			if height > required.TargetHeight {
				isMissing = required.MaxLag != 0 && height <= m.Chain.Head() && !isCovered(tailSeals, term, height)
			}
			require.Equal(t, isMissing, containsHeight(rangesByTerm[term], height))
		}
	}
}

// checkGetGaps checks the ranges of GetGaps, for a random account or none.
func (m *model) checkGetGaps(t *rapid.T, wallet common.Address, required *verdict.Policy, final, counted []*registry.Seal) {
	account := rapid.Ptr(rapid.SampledFrom(modelAccounts), true).Draw(t, "account")
	counted = slices.DeleteFunc(slices.Clone(counted), func(seal *registry.Seal) bool {
		return account != nil && seal.Claim.Subject != nil && seal.Claim.Account != *account && !slices.Contains(final, seal)
	})
	ranges, err := m.evaluator.GetGaps(context.Background(), m.View(), required, wallet, account)
	require.NoError(t, err)
	for height := range m.Chain.Head() + 2 {
		isMissing := slices.ContainsFunc(required.Filter.Terms(), func(term claim.Term) bool { return !isCovered(counted, term, height) })
		require.Equal(t, isMissing && required.FirstHeight <= height && height <= required.TargetHeight, containsHeight(ranges, height))
	}
}

func checkLastHeight(t *rapid.T, seals []*registry.Seal, required *verdict.Policy, actual *uint64) {
	if uncoveredHeight := findFirstUncoveredHeight(seals, required); uncoveredHeight == required.FirstHeight {
		require.Nil(t, actual)
	} else {
		require.Equal(t, new(uncoveredHeight-1), actual)
	}
}

// listMatches returns the valid proofs of events of wallet that required matches.
func (m *model) listMatches(wallet common.Address, required *verdict.Policy) []modelProof {
	return slices.DeleteFunc(slices.Clone(m.proofs), func(proof modelProof) bool {
		return !concernsWallet(proof.seal, wallet) || !proof.seal.Claim.Filter.Matches(&proof.event, &wallet) || !required.Filter.Matches(&proof.event, &wallet) ||
			proof.event.Height < required.FirstHeight || proof.event.Height > m.validHeights[proof.seal.ID]
	})
}

func (m *model) checkVerdict(t *rapid.T, wallet common.Address, required *verdict.Policy, actual *bcrv1.Verdict) {
	matches := m.listMatches(wallet, required)
	if actual.GetKind() == eventsFound {
		require.True(t, slices.ContainsFunc(matches, func(proof modelProof) bool {
			return proto.Equal(proof.event.ToProto(), actual.GetEvent()) && proof.seal.ID.Hex() == actual.GetEventClaimId()
		}))
		latest := slices.MaxFunc(matches, func(left, right modelProof) int { return left.event.Compare(right.event.Position) })
		require.Equal(t, latest.event.Height, actual.GetEvent().GetPosition().GetHeight())
		return
	}
	require.Empty(t, matches)
	final := m.listCoverage(wallet, required, bcrv1.ClaimStatus_CLAIM_STATUS_FINAL)
	finalOrOpen := m.listCoverage(wallet, required, bcrv1.ClaimStatus_CLAIM_STATUS_FINAL, bcrv1.ClaimStatus_CLAIM_STATUS_OPEN)
	tail := m.listCoverage(wallet, &verdict.Policy{}, bcrv1.ClaimStatus_CLAIM_STATUS_FINAL, bcrv1.ClaimStatus_CLAIM_STATUS_OPEN)
	swept := slices.DeleteFunc(slices.Clone(tail), func(seal *registry.Seal) bool { return !m.isSwept[seal.ID] })
	checkLastHeight(t, final, required, actual.FinalHeight)
	checkLastHeight(t, swept, required, actual.SweptHeight)
	m.checkGetGaps(t, wallet, required, final, finalOrOpen)
	missesHead := func(seals []*registry.Seal) bool {
		return required.MaxLag != 0 && findFirstUncoveredHeight(seals, required) <= m.Chain.Head()
	}
	expectedKind, expectedReason, counted := clean, noReason, final
	switch {
	case findFirstUncoveredHeight(finalOrOpen, required) <= required.TargetHeight:
		expectedKind, expectedReason = unknown, historyUnclaimed
	case missesHead(tail):
		expectedKind, expectedReason = unknown, tailUnclaimed
	case findFirstUncoveredHeight(final, required) <= required.TargetHeight:
		expectedKind, expectedReason, counted = pending, historyOpen, finalOrOpen
	case missesHead(swept):
		expectedKind, expectedReason = pending, tailUnswept
	}
	requireVerdict(t, expectedKind, expectedReason, actual)
	if expectedKind == unknown {
		m.checkGaps(t, finalOrOpen, tail, required, actual)
	} else {
		m.checkCoverage(t, counted, required, actual.GetCoverage())
	}
}

func (m *model) listActions() map[string]func(*rapid.T) {
	return map[string]func(*rapid.T){
		"event":    m.addEvent,
		"seal":     m.sealClaims,
		"series":   m.extendSeries,
		"renewals": m.sealRenewals,
		"upgrade":  func(*rapid.T) { m.RulesVersion = statemachine.RulesVersion },
		"advance":  m.advanceHead,
		"sweep":    func(t *rapid.T) { m.reportSweep(rapid.Bool().Draw(t, "isSeriesOnly")) },
		"omission": m.proveOmission,
		"revoke":   m.revokeCheckpoints,
		"tick":     func(*rapid.T) { m.AdvanceClock(100) },
		"flush":    func(t *rapid.T) { require.NoError(t, m.Store.Sync()) },
	}
}

// checkBatch compares a batch, in which wallets without claims share their evaluation, with single verdicts.
func (m *model) checkBatch(t *rapid.T, required *verdict.Policy) {
	wallets, view, now := slices.Concat([]common.Address{{1}, {19: 1}}, modelWallets, []common.Address{{2}, {19: 2}}), m.View(), time.Now()
	m.evaluator.RecordHead(view, now)
	batch, err := m.evaluator.Evaluate(t.Context(), view, required, now, wallets...)
	require.NoError(t, err)
	outlines, err := m.evaluator.EvaluateOutlines(t.Context(), view, required, now, wallets...)
	require.NoError(t, err)
	for i, wallet := range wallets {
		expected := readLinearizably(t, m.evaluator, m.Registry, required, wallet)
		require.True(t, proto.Equal(expected, batch[i]), "verdict %d of the batch differs", i)
		expected.Wallet, expected.Coverage, expected.FinalHeight = "", nil, nil
		require.True(t, proto.Equal(expected, outlines[i]), "outline %d differs", i)
	}
}

func TestVerdictsMatchANaiveModel(t *testing.T) {
	reasonCounts := make(map[bcrv1.VerdictReason]int)
	rapid.Check(t, func(t *rapid.T) {
		m := newModel(t)
		actions := m.listActions()
		actions[""] = func(t *rapid.T) {
			required := &verdict.Policy{
				Filter:      m.drawFilter(t),
				FirstHeight: rapid.Uint64Range(0, m.Chain.Head()).Draw(t, "firstHeight"),
				MinBond:     rapid.Uint64Range(0, 6).Draw(t, "minBond"),
				MinWindowMs: 100 * rapid.Uint64Range(0, 2).Draw(t, "minWindow"),
				MaxLag:      rapid.SampledFrom([]time.Duration{time.Nanosecond, 0}).Draw(t, "maxLag"),
			}
			required.TargetHeight = rapid.Uint64Range(required.FirstHeight, m.Chain.Head()).Draw(t, "targetHeight")
			uncached := verdict.NewEvaluator(loadInlineMembers)
			for _, wallet := range modelWallets {
				actual := readLinearizably(t, m.evaluator, m.Registry, required, wallet)
				m.checkVerdict(t, wallet, required, actual)
				require.True(t, proto.Equal(readLinearizably(t, uncached, m.Registry, required, wallet), actual), "the cache changed the verdict")
				reasonCounts[actual.GetReason()]++
			}
			m.checkBatch(t, required)
		}
		t.Repeat(actions)
	})
	t.Log("verdicts checked:", reasonCounts)
	require.Len(t, reasonCounts, 6)
}
