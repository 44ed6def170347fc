package remote

import (
	"context"
	"fmt"
	"time"

	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// comparisonTimeout bounds the time for which silent sources delay a suspension.
const comparisonTimeout = 2 * time.Second

// ParseRegistryChain returns nil for a frozen registry, whose checkpoint may be of a false chain.
func ParseRegistryChain(state *bcrv1.GetRegistryResponse) (*index.RegistryChain, error) {
	_, attestors, err := ledger.SourceFromProto(state.GetSource())
	if err != nil || state.GetFrozen() {
		return nil, err
	}
	if state.GetCheckpoint() == nil {
		return &index.RegistryChain{Attestors: attestors}, nil
	}
	committed, err := ledger.CheckpointFromProto(state.GetCheckpoint())
	if err != nil {
		return nil, err
	}
	return &index.RegistryChain{Attestors: attestors, Committed: &committed}, nil
}

// CompareWithRegistry suspends the blocks of writer that may be of another chain than the registry's, and resumes the
// others. It changes nothing unless a registry answers and is not frozen. It may run during a build.
func (u *Upstream) CompareWithRegistry(ctx context.Context, writer *index.Writer) error {
	if u.GetRegistry == nil {
		return nil
	}
	readCtx, cancel := context.WithTimeout(ctx, checkpointTimeout)
	defer cancel()
	state, err := u.GetRegistry(readCtx, &bcrv1.GetRegistryRequest{})
	if err != nil {
		return fmt.Errorf("read the registry's checkpoint: %w", err)
	}
	registry, err := ParseRegistryChain(state)
	if registry == nil {
		return err
	}
	if writer.GetCheckpoint() == nil {
		if coverage, err := writer.GetCoverage(ctx); err != nil || isStartedInEpoch(coverage, registry.Attestors.Epoch) {
			return err
		}
	}
	return writer.SuspendUnconfirmedBlocks(registry, func(bound, committed ledger.Checkpoint) (bool, error) {
		ctx, cancel := context.WithTimeout(ctx, comparisonTimeout)
		defer cancel()
		return (&AttestedBlocks{upstream: u, Checkpoint: committed}).compareCheckpoint(ctx, bound)
	})
}

// isStartedInEpoch reports whether an index cannot have taken blocks from the attestors of any epoch before epoch.
func isStartedInEpoch(coverage index.Coverage, epoch uint64) bool {
	return max(coverage.AttestorEpoch, 1) == max(epoch, 1)
}
