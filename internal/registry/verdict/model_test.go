package verdict_test

import (
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/wuyan-lending/bcr/claim"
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
	modelWallets = []common.Address{{0xaa}, {0xaa, 19: 1}}
)

// model evaluates a policy by testing every term at every height against every claim.
type model struct {
	*registrytest.Registry
	evaluator *verdict.Evaluator
	events    []ledger.Event
	seals     []*registry.Seal
	proofs    []modelProof
	// validHeights maps a claim to the lowest last good height of the unfreezes after its checkpoint.
	validHeights map[common.Hash]uint64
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
		statement.Bond, statement.WindowMs = rapid.Uint64Range(2, 5).Draw(t, "bond"), 100*rapid.Uint64Range(1, 2).Draw(t, "window")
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
}

func (m *model) proveOmission(t *rapid.T) {
	var omissions []modelProof
	for _, seal := range m.seals {
		for _, event := range m.events {
			if seal.Claim.CheckOmission(seal.Members.Positions, &event) == nil && event.Height <= m.validHeights[seal.ID] {
				omissions = append(omissions, modelProof{seal, event})
			}
		}
	}
	if len(omissions) == 0 {
		t.Skip("every claim is complete")
	}
	omission, submit := rapid.SampledFrom(omissions).Draw(t, "omission"), m.SubmitEvidence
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
		if *seal.Claim.Subject != wallet || seal.Claim.Bond < required.MinBond || seal.Claim.WindowMs < required.MinWindowMs {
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

func (m *model) checkCoverage(t *rapid.T, seals []*registry.Seal, required *verdict.Policy, coverage *bcrv1.Coverage) {
	throughHeight := findFirstUncoveredHeight(seals, required) - 1
	require.Equal(t, throughHeight, coverage.GetThroughHeight())
	require.Equal(t, m.Chain.Header(throughHeight).Timestamp, coverage.GetThroughTimestamp())
	named := slices.DeleteFunc(seals, func(seal *registry.Seal) bool { return !slices.Contains(coverage.GetClaimIds(), seal.ID.Hex()) })
	require.Len(t, named, len(coverage.GetClaimIds()))
	require.Equal(t, throughHeight+1, findFirstUncoveredHeight(named, required))
	smallest := slices.MinFunc(named, func(left, right *registry.Seal) int { return int(left.Claim.Bond) - int(right.Claim.Bond) })
	require.Equal(t, (smallest.Claim.Bond+1)/2, coverage.GetBurnIfRefuted())
}

func containsHeight(ranges []*bcrv1.HeightRange, height uint64) bool {
	return slices.ContainsFunc(ranges, func(r *bcrv1.HeightRange) bool { return r.GetFromHeight() <= height && height <= r.GetThroughHeight() })
}

func (m *model) checkGaps(t *rapid.T, seals []*registry.Seal, required *verdict.Policy, actual *bcrv1.Verdict) {
	rangesByTerm := make(map[claim.Term][]*bcrv1.HeightRange)
	for _, gap := range actual.GetGaps() {
		filter, err := claim.FilterFromProto(gap.GetTerms())
		require.NoError(t, err)
		for _, term := range filter.Terms() {
			rangesByTerm[term] = gap.GetRanges()
		}
	}
	merged, err := m.evaluator.GetGaps(m.View(), required, common.HexToAddress(actual.GetWallet()))
	require.NoError(t, err)
	for height := range m.Chain.Head() + 2 {
		isRequired, isAnyMissing := required.FirstHeight <= height && height <= required.TargetHeight, false
		for _, term := range required.Filter.Terms() {
			isMissing := isRequired && !isCovered(seals, term, height)
			require.Equal(t, isMissing, containsHeight(rangesByTerm[term], height))
			isAnyMissing = isAnyMissing || isMissing
		}
		require.Equal(t, isAnyMissing, containsHeight(merged, height))
	}
}

// listMatches returns the valid proofs of events of wallet that required matches.
func (m *model) listMatches(wallet common.Address, required *verdict.Policy) []modelProof {
	return slices.DeleteFunc(slices.Clone(m.proofs), func(proof modelProof) bool {
		return *proof.seal.Claim.Subject != wallet || !required.Filter.Matches(&proof.event, &wallet) ||
			proof.event.Height < required.FirstHeight || proof.event.Height > m.validHeights[proof.seal.ID]
	})
}

func (m *model) checkVerdict(t *rapid.T, wallet common.Address, required *verdict.Policy, actual *bcrv1.Verdict) {
	matches := m.listMatches(wallet, required)
	if actual.GetKind() == eventsFound {
		require.True(t, slices.ContainsFunc(matches, func(proof modelProof) bool {
			return proto.Equal(proof.event.ToProto(), actual.GetEvent()) && proof.seal.ID.Hex() == actual.GetEventClaimId()
		}))
		return
	}
	require.Empty(t, matches)
	final := m.listCoverage(wallet, required, bcrv1.ClaimStatus_CLAIM_STATUS_FINAL)
	finalOrOpen := m.listCoverage(wallet, required, bcrv1.ClaimStatus_CLAIM_STATUS_FINAL, bcrv1.ClaimStatus_CLAIM_STATUS_OPEN)
	switch {
	case findFirstUncoveredHeight(final, required) > required.TargetHeight:
		require.Equal(t, clean, actual.GetKind())
		m.checkCoverage(t, final, required, actual.GetCoverage())
	case findFirstUncoveredHeight(finalOrOpen, required) > required.TargetHeight:
		require.Equal(t, pending, actual.GetKind())
		m.checkCoverage(t, finalOrOpen, required, actual.GetCoverage())
	default:
		require.Equal(t, unknown, actual.GetKind())
		m.checkGaps(t, finalOrOpen, required, actual)
	}
}

func TestVerdictsMatchANaiveModel(t *testing.T) {
	kindCounts := make(map[bcrv1.VerdictKind]int)
	rapid.Check(t, func(t *rapid.T) {
		m := &model{Registry: registrytest.New(t), evaluator: verdict.NewEvaluator(loadInlineMembers), validHeights: make(map[common.Hash]uint64)}
		m.AddBlocks(5)
		t.Repeat(map[string]func(*rapid.T){
			"event":    m.addEvent,
			"seal":     m.sealClaims,
			"omission": m.proveOmission,
			"revoke":   m.revokeCheckpoints,
			"tick":     func(*rapid.T) { m.AdvanceClock(100) },
			"flush":    func(t *rapid.T) { require.NoError(t, m.Store.Sync()) },
			"": func(t *rapid.T) {
				required := &verdict.Policy{
					Filter:      m.drawFilter(t),
					FirstHeight: rapid.Uint64Range(0, m.Chain.Head()).Draw(t, "firstHeight"),
					MinBond:     rapid.Uint64Range(0, 4).Draw(t, "minBond"),
					MinWindowMs: 100 * rapid.Uint64Range(0, 2).Draw(t, "minWindow"),
				}
				required.TargetHeight = rapid.Uint64Range(required.FirstHeight, m.Chain.Head()).Draw(t, "targetHeight")
				verdicts, err := m.evaluator.Evaluate(t.Context(), m.View(), required, modelWallets...)
				require.NoError(t, err)
				for i, actual := range verdicts {
					m.checkVerdict(t, modelWallets[i], required, actual)
					kindCounts[actual.GetKind()]++
				}
			},
		})
	})
	t.Log("verdicts checked:", kindCounts)
	require.Len(t, kindCounts, 4)
}
