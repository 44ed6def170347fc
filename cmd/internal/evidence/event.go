package evidence

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/ledger"
	"github.com/wuyan-lending/bcr/policy"
	cliv1 "github.com/wuyan-lending/bcr/proto/bcr/cli/v1"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// ExportEvent returns a bundle that proves the event of wallet at position, which must match filter. The registry supplies its latest
// checkpoint, and a source the proof.
func ExportEvent(
	ctx context.Context, registry bcrv1connect.RegistryServiceClient, sources *client.SourceSet, wallet common.Address, filter *claim.Filter, position ledger.Position,
) (*cliv1.EvidenceBundle, error) {
	state, stateErr := registry.GetRegistry(ctx, &bcrv1.GetRegistryRequest{})
	identity, _, identityErr := ledger.SourceFromProto(state.GetSource())
	checkpoint, checkpointErr := ledger.CheckpointFromProto(state.GetCheckpoint())
	if err := cmp.Or(stateErr, identityErr, checkpointErr); err != nil {
		return nil, err
	}
	signed, err := registry.GetCheckpoint(ctx, &bcrv1.GetCheckpointRequest{AttestorEpoch: checkpoint.AttestorEpoch, Height: checkpoint.Height})
	if err != nil {
		return nil, err
	}
	if state.GetFrozen() || signed.GetRevoked() {
		return nil, fmt.Errorf("checkpoint %d proves nothing, because the registry is frozen or an unfreeze revoked it", checkpoint.Height)
	}
	scope := claim.Scope{SourceID: identity.ID, FromHeight: position.Height, ThroughHeight: position.Height, Subject: &wallet, Filter: filter}
	proof, _, err := client.CallSourcesWithTimeout(ctx, sources, 1, func(ctx context.Context, source client.Source) (*bcrv1.EventProof, error) {
		// Each response has the latest remaining match of the block.
		request := &bcrv1.ProveEventsRequest{Scope: scope.ToEncodedProto(), CheckpointHeight: checkpoint.Height, LatestOnly: true}
		for {
			response, err := source.ProveEvents(ctx, request)
			if err != nil || len(response.GetProofs()) == 0 {
				return nil, cmp.Or(err, fmt.Errorf("the wallet has no event of the policy at height %d, log %d", position.Height, position.LogIndex))
			}
			proof, err := ledger.EventProofFromProto(response.GetProofs()[0])
			if err = cmp.Or(err, scope.VerifyOmission(identity, checkpoint, nil, &proof)); err != nil || proof.Event.LogIndex == position.LogIndex {
				return response.GetProofs()[0], err
			}
			if excluded := request.GetExcludedLogIndexes(); len(excluded) > 0 && proof.Event.LogIndex >= excluded[0] {
				return nil, fmt.Errorf("the source proved log %d after log %d", proof.Event.LogIndex, excluded[0])
			}
			request.ExcludedLogIndexes = slices.Insert(request.GetExcludedLogIndexes(), 0, proof.Event.LogIndex)
		}
	})
	if err != nil {
		return nil, err
	}
	return &cliv1.EvidenceBundle{
		FormatVersion: formatVersion, Checkpoint: signed.GetCheckpoint(), Rotations: signed.GetRotations(), Scope: scope.ToProto(), Omission: proof,
	}, nil
}

// verifyEvent checks a result of ExportEvent under its verified checkpoint.
func verifyEvent(bundle *cliv1.EvidenceBundle, source ledger.Source, checkpoint ledger.Checkpoint) (*cliv1.EvidenceReport, error) {
	scope, scopeErr := claim.ScopeFromProto(bundle.GetScope())
	proof, proofErr := ledger.EventProofFromProto(bundle.GetOmission())
	if err := cmp.Or(scopeErr, proofErr); err != nil {
		return nil, err
	}
	if scope.Subject == nil || bundle.GetClaim() != nil || bundle.GetClaimId() != "" || bundle.GetAbsence() != nil {
		return nil, errors.New("a bundle with a scope must have scope.subject, and no claim, claim_id or absence")
	}
	if err := scope.VerifyOmission(source, checkpoint, nil, &proof); err != nil {
		return nil, err
	}
	report := &cliv1.EvidenceReport{Checkpoint: checkpoint.ToProto(), OmittedEvent: proof.Event.ToProto(), Timestamp: proof.Header.Timestamp, ChainId: source.ChainID}
	// The file's author chose the filter, which could name the slot of a liquidator.
	report.Wallet, report.IsBorrower = hexfield.FormatAddress(*scope.Subject), policy.Chain(source.ChainID).IsBorrower(&proof.Event, *scope.Subject)
	return report, nil
}
