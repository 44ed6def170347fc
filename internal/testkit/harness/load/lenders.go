package load

import (
	"context"
	"time"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/history"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/plan"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	lenderPause = 100 * time.Millisecond
	// lenderClientLifetime returns a lender to its own replica, so that every fault meets both an open and a new connection.
	lenderClientLifetime = 2 * time.Second
)

// runLenders records, until the load or ctx ends, each CLEAN on a never-liquidated wallet. Each replica is the first choice of one
// lender of verdicts and one of certificates. They fail over as the public client does, and have one call in flight.
func (d *Driver) runLenders(ctx context.Context) {
	ctx, cancel := context.WithDeadline(ctx, d.history.Setup.StartTime.Add(d.workload.Duration.Duration))
	defer cancel()
	RunConcurrently(2*len(d.replicas), func(lenderIndex int) {
		lender := history.Lender{ReplicaIndex: uint8(lenderIndex / 2), IsCertified: lenderIndex%2 == 1}
		config := d.config
		config.ReplicaURLs, config.StartsAtFirstReplica = provision.PreferHost(config.ReplicaURLs, int(lender.ReplicaIndex)), true
		for ctx.Err() == nil {
			registry, err := client.New(config)
			if err != nil {
				d.RecordFailure("create a lender's client", err)
				break
			}
			for start := time.Now(); time.Since(start) < lenderClientLifetime && wait.Sleep(ctx, lenderPause) == nil; {
				if d.readLenderVerdict(ctx, registry, lender.IsCertified).GetKind() == bcrv1.VerdictKind_VERDICT_KIND_CLEAN {
					lender.CleanTimes = append(lender.CleanTimes, d.getElapsed())
				}
			}
			registry.Close()
		}
		appendRecords(d, &d.history.Lenders, lender)
	})
}

// readLenderVerdict returns nil after an error, which counts as time without CLEAN.
func (d *Driver) readLenderVerdict(ctx context.Context, registry *client.Client, isCertified bool) *bcrv1.Verdict {
	request := d.buildVerdictRequest(new(plan.NewDefaultRead(d.plan.Book.CleanWallets[0])))
	if isCertified {
		response, _ := registry.NewCertificateService().CertifyVerdict(ctx, &bcrv1.CertifyVerdictRequest{Wallet: request.GetWallet(), Policy: request.GetPolicy()})
		return response.GetVerdict()
	}
	response, _ := registry.GetVerdict(ctx, request)
	return response.GetVerdict()
}
