package confirm

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	// challengeInterval is the mean delay between two nonces through one source. While no head is confirmed, the delay
	// grows from minRetryDelay to maxRetryDelay instead.
	challengeInterval            = 2 * time.Second
	minRetryDelay, maxRetryDelay = 20 * time.Millisecond, 250 * time.Millisecond
	challengeTimeout             = 10 * time.Second
	warningInterval              = time.Minute
)

// Config configures a Confirmer. All fields are required.
type Config struct {
	// Sources are all asked, because each may reach different attestors, and any may withhold confirmations.
	Sources []client.Source
	// GetView returns the replica's latest state, which the Confirmer releases.
	GetView func() (*registry.View, error)
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// Confirmer collects one replica's confirmations. It is safe for concurrent use.
type Confirmer struct {
	config  Config
	tracker tracker
	answers answerLog
	startup startup
}

// New returns a Confirmer that has no confirmation until Run is called.
func New(config Config) *Confirmer {
	confirmer := &Confirmer{config: config, answers: answerLog{attestors: make(map[string]AttestorStatus)}}
	config.Metrics.MustRegister(collector{confirmer})
	return confirmer
}

func describeChain(view *registry.View) (_ chain, hasCheckpoint bool) {
	checkpoint, hasCheckpoint := view.LatestCheckpoint()
	return chain{checkpoint: checkpoint, unfreezeEpoch: view.UnfreezeEpoch()}, hasCheckpoint
}

// FindConfirmedHeight implements verdict.Confirmations.
func (c *Confirmer) FindConfirmedHeight(view *registry.View, now time.Time) (height uint64, isConfirmed bool) {
	if current, hasCheckpoint := describeChain(view); hasCheckpoint {
		return c.tracker.findConfirmedHeight(current, now)
	}
	return 0, false
}

// getSettings returns the latest view. It is released, so only its settings are usable.
func (c *Confirmer) getSettings() (*registry.View, error) {
	view, err := c.config.GetView()
	if err == nil {
		view.Release()
	}
	return view, err
}

// Run sends nonces through each source until ctx ends.
func (c *Confirmer) Run(ctx context.Context) {
	if len(c.config.Sources) == 0 {
		c.config.Logger.Error("this replica has no --source, so it cannot confirm the head, and none of its current verdicts is clean")
	}
	var group sync.WaitGroup
	defer group.Wait()
	for _, source := range c.config.Sources {
		group.Go(func() { c.pollSource(ctx, source) })
	}
}

func (c *Confirmer) pollSource(ctx context.Context, source client.Source) {
	warnings, backoff := rate.Sometimes{Interval: warningInterval}, wait.Backoff{Min: minRetryDelay, Max: maxRetryDelay}
	for ctx.Err() == nil {
		if err := c.runChallenge(ctx, source); err != nil && ctx.Err() == nil {
			warnings.Do(func() { c.config.Logger.Warn("no head confirmation", "source", source.Name, "error", err) })
		}
		if c.GetStatus().ConfirmedHeight == nil {
			_ = backoff.Sleep(ctx)
		} else {
			backoff.Reset()
			_ = wait.SleepWithJitter(ctx, challengeInterval)
		}
	}
}

// runChallenge sends one nonce through source, and records the answers.
func (c *Confirmer) runChallenge(ctx context.Context, source client.Source) error {
	ctx, cancel := context.WithTimeout(ctx, challengeTimeout)
	defer cancel()
	view, err := c.getSettings()
	if err != nil {
		return err
	}
	current, _ := describeChain(view)
	attestors, issuedAt := view.Attestors(), time.Now()
	challenge := ledger.HeadChallenge{SourceID: view.Source().ID, AttestorEpoch: attestors.Epoch}
	_, _ = rand.Read(challenge.Nonce[:]) // It never fails.
	response, err := source.ConfirmHead(ctx, challenge.ToProto())
	if err != nil {
		return err
	}
	confirmations, err := ledger.HeadConfirmationsFromProto(response)
	if err == nil && len(confirmations) == 0 {
		err = errors.New("the source returned no confirmation")
	}
	// An attestor has one head. Each further one would cost every source a header proof.
	hasAnswered := make(map[string]bool)
	for _, confirmation := range confirmations {
		invalidErr := errors.Join(attestors.VerifyConfirmation(challenge, confirmation), view.Source().CheckHeight(confirmation.Height, confirmation.Height))
		if err = errors.Join(err, invalidErr); invalidErr == nil && !hasAnswered[string(confirmation.PublicKey)] {
			hasAnswered[string(confirmation.PublicKey)] = true
			c.tracker.addConfirmation(current, attestors, confirmation, issuedAt)
			c.answers.recordAttestor(confirmation, issuedAt)
		}
	}
	return errors.Join(err, c.checkHeads(ctx, source))
}

// checkHeads has source prove the registry's header at each confirmed height below the latest checkpoint.
func (c *Confirmer) checkHeads(ctx context.Context, source client.Source) error {
	view, err := c.getSettings()
	if err != nil {
		return err
	}
	current, hasCheckpoint := describeChain(view)
	if !hasCheckpoint {
		return nil
	}
	for _, height := range c.tracker.listUncheckedHeights(current) {
		response, err := source.GetHeaders(ctx, &bcrv1.GetHeadersRequest{FromHeight: height, ThroughHeight: height, CheckpointHeight: current.checkpoint.Height})
		if err != nil {
			return fmt.Errorf("fetch header %d: %w", height, err)
		}
		headers, err := view.Source().VerifyHeaderChunk(current.checkpoint, response.GetChunk())
		if err != nil {
			return fmt.Errorf("verify header %d: %w", height, err)
		}
		c.tracker.recordHeader(current, headers[0].Height, headers[0].Hash())
	}
	return nil
}
