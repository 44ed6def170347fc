package audit

import (
	"encoding/binary"
	"syscall"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// BenchmarkReplay seals and settles one claim in each iteration, from 2M accounts. Its memory must not grow with -benchtime.
func BenchmarkReplay(b *testing.B) {
	const accountCount = 2_000_000
	r := new(replay)
	var err error
	r.store, err = openStore(b.TempDir(), &r.summary)
	require.NoError(b, err)
	state := registrytest.New(b)
	state.AddBlocks(1)
	statement := state.NewClaim(0, 0)
	for b.Loop() {
		statement.ExpiryClockMs++
		statement.Account = common.BytesToAddress(binary.LittleEndian.AppendUint64(nil, r.ClaimCount%accountCount))
		id, account := statement.ID().Hex(), hexfield.FormatAddress(statement.Account)
		r.creditAccount(account, statement.Bond)
		require.NoError(b, r.applySeal(&bcrv1.SealedClaim{ClaimId: id, Claim: statement.ToProto(), Sequence: r.ClaimCount + 1}, 0))
		settlement := &bcrv1.Settlement{ClaimId: id, Status: bcrv1.ClaimStatus_CLAIM_STATUS_FINAL, Account: account, ReturnedAmount: statement.Bond}
		require.NoError(b, r.applySettlement(settlement, statement.WindowMs))
		if r.batch.Len() >= maxBatchBytes {
			require.NoError(b, r.saveCheckpoint(&r.summary))
		}
	}
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	b.ReportMetric(float64(usage.Maxrss)/1024, "peak-MiB")
	require.NoError(b, r.close())
}
