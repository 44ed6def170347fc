// Package heartbeat reports a keeper's or watcher's readiness to the replicas, and learns from them whether its work is overdue.
package heartbeat

import (
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	// interval is also the timeout of a heartbeat.
	interval = time.Second
	// undesignatedInterval is that of a daemon whose heartbeats no replica records. It asks only one of them.
	undesignatedInterval = 10 * time.Second
	maxProblemBytes      = 1 << 10
)

// Check returns why a daemon, and why its index, cannot do its work. The index must cover dueHeight, which is 0 until
// a replica has named one.
type Check func(ctx context.Context, dueHeight uint64) (problem, indexProblem error)

// Reporter sends one daemon's heartbeats. It is safe for concurrent use.
type Reporter struct {
	Role   bcrv1.DaemonRole
	Client client.Config
	Check  Check

	response atomic.Pointer[bcrv1.ReportReadinessResponse]
}

// CheckReady runs Check, and also fails while the replicas find the daemon's work overdue.
func (r *Reporter) CheckReady(ctx context.Context) error {
	response := r.response.Load()
	err := errors.Join(r.Check(ctx, response.GetDueHeight()))
	if overdueWork := response.GetOverdueWork(); overdueWork != "" {
		err = errors.Join(err, errors.New(overdueWork))
	}
	return err
}

// Run sends heartbeats until ctx ends. It fails only if Client is invalid.
func (r *Reporter) Run(ctx context.Context) error {
	var recipients []*client.Client
	for _, url := range r.Client.ReplicaURLs {
		config := r.Client
		config.ReplicaURLs, config.RetryTimeout = []string{url}, time.Nanosecond // The next heartbeat is the retry.
		recipient, err := client.New(config)
		if err != nil {
			return err
		}
		defer recipient.Close()
		recipients = append(recipients, recipient)
	}
	for delay := time.Duration(0); wait.Sleep(ctx, delay) == nil; {
		if response := r.response.Load(); response == nil || response.GetRecorded() {
			r.sendHeartbeat(ctx, recipients...)
			delay = interval
		} else {
			r.sendHeartbeat(ctx, recipients[rand.IntN(len(recipients))])
			delay = undesignatedInterval
		}
	}
	return nil
}

func (r *Reporter) sendHeartbeat(ctx context.Context, recipients ...*client.Client) {
	problem, indexProblem := r.Check(ctx, r.response.Load().GetDueHeight())
	request := &bcrv1.ReportReadinessRequest{Role: r.Role, Problem: formatProblem(problem), IndexProblem: formatProblem(indexProblem)}
	ctx, cancel := context.WithTimeout(ctx, interval)
	defer cancel()
	var group sync.WaitGroup
	defer group.Wait()
	for _, recipient := range recipients {
		group.Go(func() {
			// The daemon's own checks report a registry that does not answer.
			if response, err := recipient.ReportReadiness(ctx, request); err == nil {
				r.response.Store(response)
			}
		})
	}
}

func formatProblem(err error) string {
	if err == nil {
		return ""
	}
	text := err.Error()
	return strings.ToValidUTF8(text[:min(len(text), maxProblemBytes)], "")
}
