// Package relay submits a source's checkpoints to a registry, and gives the source the registry's attestor
// set and designated accounts.
package relay

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/time/rate"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/internal/index/remote"
	"github.com/wuyan-lending/bcr/internal/source"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	// pollInterval is the delay after a failure, and the longest time for which a rotation goes unnoticed.
	pollInterval    = 250 * time.Millisecond
	warningInterval = 10 * time.Second
)

// Registry is the part of the registry's API that the relay calls.
type Registry interface {
	GetRegistry(context.Context, *bcrv1.GetRegistryRequest) (*bcrv1.GetRegistryResponse, error)
	GetCheckpoint(context.Context, *bcrv1.GetCheckpointRequest) (*bcrv1.GetCheckpointResponse, error)
	SubmitCheckpoint(context.Context, *bcrv1.SubmitCheckpointRequest) (*bcrv1.SubmitCheckpointResponse, error)
}

// Run relays until ctx ends. It keeps no state, so any number of sources may relay to one registry.
func Run(ctx context.Context, origin *source.Source, registry Registry, logger *slog.Logger) {
	var reporter sync.WaitGroup
	defer reporter.Wait()
	reporter.Go(func() { reportConflicts(ctx, origin, registry, logger) })
	warnings := rate.Sometimes{Interval: warningInterval}
	for {
		if err := relayCheckpoint(ctx, origin, registry); err != nil && ctx.Err() == nil {
			warnings.Do(func() { logger.Warn("checkpoint not relayed", "error", err) })
		}
		select {
		case <-ctx.Done():
			return
		case <-origin.CheckpointUpdates():
		case <-time.After(pollInterval):
		}
	}
}

// relayCheckpoint reads the registry's state and submits at most one checkpoint.
func relayCheckpoint(ctx context.Context, origin *source.Source, registry Registry) error {
	state, err := registry.GetRegistry(ctx, &bcrv1.GetRegistryRequest{})
	if err != nil {
		return err
	}
	registrySource, attestors, err := ledger.SourceFromProto(state.GetSource())
	if err := cmp.Or(err, origin.Headers.Source().CheckID(registrySource.ID)); err != nil {
		return fmt.Errorf("the registry's source: %w", err)
	}
	if chainID := origin.GetIdentity().ChainID; chainID == 0 {
		return nil // The source stalls until its endpoint answers, and reports that itself.
	} else if registrySource.ChainID != 0 && registrySource.ChainID != chainID {
		return fmt.Errorf("the source's chain is %d, but source.chain_id in the registry's genesis.json is %d", chainID, registrySource.ChainID)
	}
	origin.SetAttestors(attestors)
	origin.SetDesignated(listKeepersAndWatchers(state))
	chain, err := remote.ParseRegistryChain(state)
	if err != nil {
		return err
	}
	if chain != nil && chain.Committed != nil {
		chain.Committed = selectComparableCheckpoint(ctx, origin, registry, chain)
	}
	if err := origin.SetRegistryChain(chain); err != nil {
		return err
	}
	if state.GetFrozen() {
		return apierror.New(apierror.Frozen, "the registry is frozen")
	}

	latest, committed := origin.GetCheckpoint(), state.GetCheckpoint()
	if latest == nil || latest.AttestorEpoch != attestors.Epoch || latest.Height < committed.GetHeight() {
		return nil
	}
	request := &bcrv1.SubmitCheckpointRequest{Checkpoint: latest.ToProto()}
	if committed != nil {
		if request, err = buildSuccessor(ctx, origin, committed, latest); request == nil {
			return err
		}
	}
	_, err = registry.SubmitCheckpoint(ctx, request)
	return err
}

// selectComparableCheckpoint returns chain.Committed, unless the source lacks that height and its own checkpoint is of
// retired attestors, which would suspend all its blocks. It then returns the source's checkpoint if that is committed too.
func selectComparableCheckpoint(ctx context.Context, origin *source.Source, registry Registry, chain *index.RegistryChain) *ledger.Checkpoint {
	bound := origin.Index.GetCheckpoint()
	if bound == nil || bound.AttestorEpoch == chain.Attestors.Epoch || origin.Headers.CheckCovered(chain.Committed.Height) == nil {
		return chain.Committed
	}
	response, err := registry.GetCheckpoint(ctx, &bcrv1.GetCheckpointRequest{AttestorEpoch: bound.AttestorEpoch, Height: bound.Height})
	if err != nil || response.GetRevoked() {
		return chain.Committed
	}
	if committed, err := ledger.CheckpointFromProto(response.GetCheckpoint().GetCheckpoint()); err != nil || committed != *bound {
		return chain.Committed
	}
	return bound
}

func listKeepersAndWatchers(state *bcrv1.GetRegistryResponse) (accounts []common.Address) {
	for _, keeper := range state.GetDesignatedAccounts().GetKeepers() {
		accounts = append(accounts, common.HexToAddress(keeper))
	}
	for _, progress := range state.GetDesignatedWatchers() {
		accounts = append(accounts, common.HexToAddress(progress.GetWatcher()))
	}
	return accounts
}

// buildSuccessor returns the request that takes the registry from its committed checkpoint to latest, or nil
// if it is there. If the attestors of latest have signed a history other than the committed one, it returns
// their checkpoint at the committed height instead, which freezes the registry.
func buildSuccessor(ctx context.Context, origin *source.Source, message *bcrv1.Checkpoint, latest *ledger.SignedCheckpoint) (*bcrv1.SubmitCheckpointRequest, error) {
	committed, err := ledger.CheckpointFromProto(message)
	if err != nil {
		return nil, err
	}
	identity := origin.Headers.Source()
	proof, err := identity.ProveConsistency(origin.Headers, committed.Height, latest.Height)
	if err != nil {
		return nil, err
	}
	if mismatch := identity.VerifyConsistency(committed, latest.Checkpoint, proof); mismatch != nil {
		conflicting, err := origin.Attest(ctx, committed.Height)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", mismatch, err)
		}
		return &bcrv1.SubmitCheckpointRequest{Checkpoint: conflicting.ToProto()}, nil
	}
	if latest.Height == committed.Height {
		return nil, nil
	}
	return &bcrv1.SubmitCheckpointRequest{Checkpoint: latest.ToProto(), ConsistencyProof: hexfield.FormatHashes(proof)}, nil
}
