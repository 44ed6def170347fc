package load

import (
	"context"
	"sync/atomic"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/history"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// certifiedBatchSize is that of client.BookCertifier.
const certifiedBatchSize = 2048

// certifyWallets has batches of the workload's wallets certified, one after another on each of CertifierCount goroutines, until
// the load ends. It only counts the verdicts.
func (d *Driver) certifyWallets(ctx context.Context) {
	ctx, cancel := context.WithDeadline(ctx, d.history.Setup.StartTime.Add(d.workload.Duration.Duration))
	defer cancel()
	service := d.Registry.NewCertificateService()
	var startedBatchCount atomic.Int64
	RunConcurrently(d.workload.CertifierCount, func(certifierIndex int) {
		reads := make([]history.VerdictRead, certifiedBatchSize)
		for ctx.Err() == nil {
			firstRank := int(startedBatchCount.Add(1)-1) * certifiedBatchSize
			for i := range reads {
				reads[i] = d.plan.BuildWalletRead((firstRank + i) % d.workload.WalletCount)
			}
			batch := d.buildBatchRequest(reads)
			request := &bcrv1.CertifyBookRequest{Wallets: batch.GetWallets(), Policy: batch.GetPolicy(), Dated: true}
			response, err := service.CertifyBook(client.WithFirstReplica(ctx, certifierIndex%len(d.replicas)), request)
			if d.certifiedCount.Add(int64(len(response.GetVerdicts()))); ctx.Err() == nil {
				d.RecordFailure("certify a batch of verdicts", err)
			}
		}
	})
}

// CountCertifiedVerdicts returns the number of verdicts that the workload's certifiers have received.
func (d *Driver) CountCertifiedVerdicts() int64 { return d.certifiedCount.Load() }
