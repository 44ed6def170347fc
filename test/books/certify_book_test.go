package books_test

import (
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/ops/devnet"
	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
)

// BenchmarkCertifyBook times bcr verdict on -wallets wallets and five replicas, with and without a certificate. The CPU times
// are µs a wallet.
func BenchmarkCertifyBook(b *testing.B) {
	f := startFollowedBook(b, devnet.Config{ReplicaCount: 5, WatcherCount: 1, DesignatedCount: 1, SweepThreshold: 1}, *bookWalletCount)
	var replicaPIDs []int
	for _, replica := range f.ListReplicas() {
		replicaPIDs = append(replicaPIDs, replica.PID())
	}
	measureCommand := func(b *testing.B, extraArgs ...string) {
		command := exec.CommandContext(b.Context(), devnettest.BuildBinary(b), append([]string{"verdict", "--wallets", "book.csv", "--output", "verdicts.csv", "--force"}, extraArgs...)...)
		command.Dir, command.Env = f.directory, devnettest.ListClientVariables(f.Cluster)
		startSeconds, _ := readUsage(b, replicaPIDs)
		start := time.Now()
		output, err := command.CombinedOutput()
		require.NoError(b, err, "%s", output)
		b.ReportMetric(time.Since(start).Seconds(), "book-s")
		endSeconds, _ := readUsage(b, replicaPIDs)
		b.ReportMetric((endSeconds-startSeconds)*1e6/float64(*bookWalletCount), "replicas-µs")
		b.ReportMetric((command.ProcessState.UserTime()+command.ProcessState.SystemTime()).Seconds()*1e6/float64(*bookWalletCount), "command-µs")
		b.ReportMetric(0, "ns/op")
	}
	b.Run("unsigned", func(b *testing.B) { measureCommand(b) })
	b.Run("certified", func(b *testing.B) { measureCommand(b, "--certificate", "book.json") })
}
