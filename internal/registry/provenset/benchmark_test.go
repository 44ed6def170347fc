package provenset_test

import (
	"fmt"
	"log/slog"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/encoding/bodycodec"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/registry/provenset"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	"github.com/wuyan-lending/bcr/internal/testkit/singleseal"
	"github.com/wuyan-lending/bcr/ledger"
)

func readCPUMicroseconds(b *testing.B) float64 {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1000
}

// BenchmarkRebuild reports the CPU time to index a wallet with one claim, which stays separate, with a second and equal one, whose
// members are all merged, and with a third.
func BenchmarkRebuild(b *testing.B) {
	decompressBody := func(body registry.Body) (claim.Members, error) { return bodycodec.DecompressBody(body.Inline) }
	for _, size := range []struct{ memberCount, walletCount int }{{0, 5000}, {20, 5000}, {2000, 100}} {
		state := registrytest.New(b)
		for index := range size.walletCount {
			state.Chain.AddBlock(slices.Repeat([]ledger.Event{ledgertest.NewEvent(registrytest.Liquidation, registrytest.DeriveWallet(index))}, size.memberCount)...)
		}
		state.AddBlocks(1)
		for claimCount := 1; claimCount <= 3; claimCount++ {
			for index := range size.walletCount {
				statement := state.NewClaim(uint64(index), uint64(index))
				statement.Subject = new(registrytest.DeriveWallet(index))
				seal := state.BuildSeal(statement)
				state.MustApply(singleseal.Encode(seal, seal.Members.Body, registry.PackReference{}))
			}
			b.Run(fmt.Sprintf("members=%d/claims=%d", size.memberCount, claimCount), func(b *testing.B) {
				startTime := readCPUMicroseconds(b)
				for b.Loop() {
					f := fixture{Registry: state, t: b}
					f.set = provenset.New(provenset.Config{FS: vfs.NewMem(), Directory: directory, ReadLocalMembers: decompressBody, Logger: slog.New(slog.DiscardHandler)})
					f.updateSet()
					f.set.Close()
				}
				b.ReportMetric((readCPUMicroseconds(b)-startTime)/float64(b.N*size.walletCount), "cpu-µs/wallet")
			})
		}
	}
}
