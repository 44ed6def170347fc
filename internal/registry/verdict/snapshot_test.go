package verdict_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/registry/verdict"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func TestLateEvidenceInASnapshotChangesVerdicts(t *testing.T) {
	leader, follower, evaluator := registrytest.New(t), registrytest.New(t), verdict.NewEvaluator(loadInlineMembers)
	omitted := ledger.Position{Height: 0}
	leader.AddBlocks(1, ledgertest.NewEvent(registrytest.Liquidation, registrytest.Borrower))
	falseSeal := leader.Seal(leader.NewClaim(0, 0), omitted)
	leader.AddBlocks(49)
	for height := uint64(1); height < 50; height++ {
		leader.Seal(leader.NewClaim(height, height))
	}
	leader.AdvanceClock(registrytest.WindowMs)
	follower.ReplayEntries(leader.Log)
	required := &verdict.Policy{Filter: leader.NewFilter(registrytest.Liquidation), TargetHeight: 49}
	lender := newSubscriber(t, *required, []common.Address{registrytest.Borrower})
	for range 2 { // The second read also caches the empty search for events.
		requireVerdict(t, clean, noReason, readLinearizably(t, evaluator, follower, required, registrytest.Borrower))
		requireVerdict(t, clean, noReason, lender.checkAllVerdicts(t, follower.View(), time.Now())[0])
	}

	require.Nil(t, leader.SubmitEvidence(falseSeal, omitted).Err)
	var snapshot bytes.Buffer
	require.NoError(t, leader.Store.WriteSnapshot(&snapshot))
	require.NoError(t, follower.Store.RestoreSnapshot(&snapshot))

	require.NotNil(t, readLinearizably(t, evaluator, follower, required, registrytest.Borrower).GetEvent())
	require.NotNil(t, lender.checkAllVerdicts(t, follower.View(), time.Now())[0].GetEvent())
	gaps, err := evaluator.GetGaps(t.Context(), follower.View(), required, registrytest.Borrower, nil)
	require.NoError(t, err)
	require.Equal(t, []*bcrv1.HeightRange{{FromHeight: 0, ThroughHeight: 0}}, gaps)
}
