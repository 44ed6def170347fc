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
	state, err := u.readRegistry(ctx)
	if state == nil {
		return err
	}
	registry, err := ParseRegistryChain(state)
	if registry == nil {
		return err
	}
	if writer.GetCheckpoint() == nil {
		if coverage, err := writer.GetCoverage(ctx); err != nil || isStartedInEpoch(coverage, state) {
			return err
		}
	}
	return writer.SuspendUnconfirmedBlocks(registry, func(bound, committed ledger.Checkpoint) (bool, error) {
		ctx, cancel := context.WithTimeout(ctx, comparisonTimeout)
		defer cancel()
		return (&AttestedBlocks{upstream: u, Checkpoint: committed}).compareCheckpoint(ctx, bound)
	})
}

// readRegistry returns nil without an error if u has no registry.
func (u *Upstream) readRegistry(ctx context.Context) (state *bcrv1.GetRegistryResponse, err error) {
	if u.GetRegistry == nil {
		return state, nil
	}
	ctx, cancel := context.WithTimeout(ctx, checkpointTimeout)
	defer cancel()
	if state, err = u.GetRegistry(ctx, &bcrv1.GetRegistryRequest{}); err != nil {
		return nil, fmt.Errorf("read the registry's checkpoint: %w", err)
	}
	return state, nil
}

// isStartedInEpoch reports whether an index can have taken blocks only from the current attestors of registry, which may
// be nil. An epoch number shows that only in the first registry epoch, because a restore allows the number's reuse.
func isStartedInEpoch(coverage index.Coverage, registry *bcrv1.GetRegistryResponse) bool {
	_, attestors, err := ledger.SourceFromProto(registry.GetSource())
	return err == nil && registry.GetRegistryEpoch() == 1 && max(coverage.AttestorEpoch, 1) == max(attestors.Epoch, 1)
}
