package plan

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/source/simulated"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/history"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/workload"
	"github.com/wuyan-lending/bcr/ledger"
)

func buildPlan(t *testing.T, headHeight uint64, edit func(*workload.Workload)) *Plan {
	t.Helper()
	config, err := workload.Load("../../../../workloads/smoke.json")
	require.NoError(t, err)
	edit(config)
	chain, err := NewPresetChain(config.Chain)
	require.NoError(t, err)
	corpus, err := ScanCorpus(t.Context(), chain, headHeight, 1)
	require.NoError(t, err)
	plan, err := New(t.Context(), corpus, config, Registry{ID: common.Hash{1}, SourceID: common.Hash{2}, Epoch: 1}, 1)
	require.NoError(t, err)
	return plan
}

func useSmallClaims(config *workload.Workload) {
	config.Duration.Duration, config.Rate, config.FalseShare, config.ForgedShare = time.Second, 200, 0.4, 0.2
	config.Mix = []workload.SizeClass{{Share: 0.4}, {Share: 0.6, MinMembers: 1, MaxMembers: 100, MemberSetCount: 32}}
}

// The product's matcher and verifier are a second implementation here, to test the oracle's labels.
func TestLabelsAgreeWithTheProductsMatcher(t *testing.T) {
	const headHeight = 1999
	plan := buildPlan(t, headHeight, useSmallClaims)
	blocks := make([]ledger.Block, headHeight+1)
	for height := range blocks {
		require.NoError(t, plan.corpus.chain.ReadBlock(uint64(height), &blocks[height]))
	}
	truths := map[history.Truth]bool{}
	for index, planned := range plan.Claims {
		truths[planned.Truth] = true
		request := plan.BuildClaimRequest(index)
		statement, err := claim.FromProto(request.GetClaim())
		require.NoError(t, err)
		require.NoError(t, statement.VerifySignature(plan.submissions[index].signature))
		members, err := statement.VerifyMembers(request.GetProvenMembers(), func(height uint64) (common.Hash, error) { return blocks[height].EventsRoot(), nil })
		if planned.Truth == history.Forged {
			require.Equal(t, apierror.InvalidProof, apierror.ReasonOf(err))
			continue
		}
		require.NoError(t, err)
		var omissions, expectedOmissions []ledger.Position
		for _, block := range blocks[planned.FromHeight : planned.ThroughHeight+1] {
			for i := range block.Events {
				if event := &block.Events[i]; statement.Contains(event) && !members.Positions.Contains(event.Position) {
					omissions = append(omissions, event.Position)
				}
			}
		}
		if planned.Truth.HasOmission() {
			expectedOmissions = []ledger.Position{planned.Omission}
		}
		require.Equal(t, expectedOmissions, omissions)
	}
	require.Len(t, truths, int(history.OmitsOnlyEvent)+1)
}

// A reused source directory has the live liquidations of earlier runs below its head.
func TestLiveLiquidationOfAnEarlierRunCanBeForged(t *testing.T) {
	const headHeight = 1999
	config, err := workload.Load("../../../../workloads/smoke.json")
	require.NoError(t, err)
	useSmallClaims(config)
	config.Mix = []workload.SizeClass{{Share: 1, MinMembers: 1, MaxMembers: 1, MemberSetCount: 1024}}
	chain, err := NewPresetChain(config.Chain)
	require.NoError(t, err)
	chain, err = simulated.New(chain.Config(), ListLiveLiquidations(chain, 0, headHeight))
	require.NoError(t, err)
	corpus, err := ScanCorpus(t.Context(), chain, headHeight, 1)
	require.NoError(t, err)
	plan, err := New(t.Context(), corpus, config, Registry{ID: common.Hash{1}, SourceID: common.Hash{2}, Epoch: 1}, 1)
	require.NoError(t, err)

	forgedCount := 0
	for index, planned := range plan.Claims {
		if planned.Truth != history.Forged || planned.Subject != chain.Wallet(chain.Config().WalletCount+int(planned.LastMemberHeight)) {
			continue
		}
		forgedCount++
		statement := plan.buildStatement(index)
		_, err := statement.VerifyMembers(plan.BuildClaimRequest(index).GetProvenMembers(), func(height uint64) (common.Hash, error) {
			var block ledger.Block
			err := chain.ReadBlock(height, &block)
			return block.EventsRoot(), err
		})
		require.Equal(t, apierror.InvalidProof, apierror.ReasonOf(err))
	}
	require.Positive(t, forgedCount)
}

func TestSeedDeterminesScopesButNotIDs(t *testing.T) {
	first, second := buildPlan(t, 1999, useSmallClaims), buildPlan(t, 1999, useSmallClaims)
	for i := range first.Claims {
		require.Equal(t, first.Claims[i].Scope, second.Claims[i].Scope)
		require.Equal(t, first.Claims[i].Members, second.Claims[i].Members)
		require.NotEqual(t, first.Claims[i].ID, second.Claims[i].ID)
	}
}

func TestInvalidProofFailsOnlyInVerification(t *testing.T) {
	plan := buildPlan(t, 1999, useSmallClaims)
	for index := range plan.Claims {
		scope := plan.BuildScope(index)
		proof, err := ledger.EventProofFromProto(plan.BuildInvalidProof(index))
		require.NoError(t, err)
		require.NoError(t, scope.CheckOmission(nil, &proof.Event))
		err = proof.Verify(ledger.Source{ID: scope.SourceID}, ledger.Checkpoint{SourceID: scope.SourceID, Height: 1999})
		require.Equal(t, apierror.InvalidProof, apierror.ReasonOf(err))
	}
}

func TestLargestClaimsAverageUnderTwoMembersABlock(t *testing.T) {
	plan := buildPlan(t, 19_999, func(config *workload.Workload) {
		config.Duration.Duration, config.Rate = time.Second, 8
		config.Mix = []workload.SizeClass{{Share: 1, MinMembers: claim.MaxMembers, MaxMembers: claim.MaxMembers, MemberSetCount: 8}}
	})
	blockCount := 0
	for index := range plan.Claims {
		statement := plan.buildStatement(index)
		require.EqualValues(t, claim.MaxMembers, statement.MemberCount)
		var block ledger.Block
		_, err := statement.VerifyMembers(plan.BuildClaimRequest(index).GetProvenMembers(), func(height uint64) (common.Hash, error) {
			blockCount++
			err := plan.corpus.chain.ReadBlock(height, &block)
			return block.EventsRoot(), err
		})
		require.NoError(t, err)
	}
	require.Less(t, len(plan.Claims)*claim.MaxMembers, 2*blockCount)
}
