package harness

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/source/simulated"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/plan"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/workload"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	// chainMargin is how long a run may take beyond its load. The oracle scans the blocks of that time in advance.
	chainMargin     = 15 * time.Minute
	bookTimeout     = 2 * time.Minute
	bookSenderCount = 64
)

// findLastHeight returns a height that chain does not pass within chainMargin after duration. headHeight is a recent head.
func findLastHeight(ctx context.Context, chain *simulated.Chain, headHeight uint64, duration time.Duration) uint64 {
	return max(headHeight, findNextHeight(ctx, chain)) + uint64((duration+chainMargin).Milliseconds())/chain.Config().BlockIntervalMs
}

// findNextHeight returns the lowest height whose time has not come. A preset that no source has started has no clock.
func findNextHeight(ctx context.Context, chain *simulated.Chain) uint64 {
	if chain.Config().GenesisTimeMs == 0 {
		return chain.Config().BlockCount
	}
	nextHeight, _, _ := chain.Sync(ctx) // A simulated chain cannot fail.
	return nextHeight
}

// writeLiveLiquidations writes the source's --extra-events file, with liquidations throughout the run.
func writeLiveLiquidations(ctx context.Context, path, sourceDirectory string, config *workload.Workload) error {
	chain, err := simulated.Load(sourceDirectory)
	if errors.Is(err, fs.ErrNotExist) {
		chain, err = plan.NewPresetChain(config.Chain)
	}
	if err != nil {
		return err
	}
	var lines bytes.Buffer
	for _, event := range plan.ListLiveLiquidations(chain, findNextHeight(ctx, chain), findLastHeight(ctx, chain, 0, config.Duration.Duration)) {
		if err := json.NewEncoder(&lines).Encode(event); err != nil {
			return err
		}
	}
	return os.WriteFile(path, lines.Bytes(), 0o600)
}

// coverBook seals the claims of the book's borrowers, and waits until they have settled.
func coverBook(ctx context.Context, registry *client.Client, funder *client.Account, statements []claim.Claim) error {
	ctx, cancel := context.WithTimeout(ctx, bookTimeout)
	defer cancel()
	var senders, waiters errgroup.Group
	senders.SetLimit(bookSenderCount)
	waiters.SetLimit(bookSenderCount)
	seals := make([]*bcrv1.SubmitClaimResponse, len(statements))
	for index, statement := range statements {
		senders.Go(func() (err error) {
			seals[index], err = funder.SubmitClaim(ctx, statement, nil)
			return err
		})
	}
	if err := senders.Wait(); err != nil {
		return err
	}
	for _, seal := range seals {
		waiters.Go(func() error {
			_, err := registry.WaitForSettlement(ctx, seal.GetClaimId())
			return err
		})
	}
	return waiters.Wait()
}
