package registry

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/registry/keyspace"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
)

// maxRevokedGateways bounds the settings, which are rewritten with every watermark.
const maxRevokedGateways = 1024

// Gateway identifies the gateway that verified a seal. It is zero if a replica did.
type Gateway struct {
	ID uint64
	// RegistryEpoch is the epoch of the registry from which the gateway has its headers.
	RegistryEpoch uint64
}

// buildVerification returns nil unless a gateway verified seal.
func buildVerification(seal *Seal) *registrypb.GatewayVerification {
	if seal.Gateway.ID == 0 {
		return nil
	}
	return &registrypb.GatewayVerification{
		GatewayId: seal.Gateway.ID, RegistryEpoch: seal.Gateway.RegistryEpoch,
		HeaderHash: seal.Checkpoint.HeaderHash[:], HeadersRoot: seal.Checkpoint.HeadersRoot[:],
	}
}

// EncodeGatewayRevocation returns the command after which no seal from the gateway is applied.
func EncodeGatewayRevocation(gatewayID uint64) []byte {
	return keyspace.AppendMessage(nil, &registrypb.Command{Kind: &registrypb.Command_RevokeGateway{RevokeGateway: gatewayID}})
}

func (t *transaction) applyGatewayRevocation(gatewayID uint64) error {
	revoked := t.settings.RevokedGateways
	index, isRevoked := slices.BinarySearch(revoked, gatewayID)
	switch {
	case gatewayID == 0:
		return apierror.New(apierror.InvalidArgument, "gateway_id must be positive")
	case isRevoked:
		return nil
	case len(revoked) == maxRevokedGateways:
		return apierror.New(apierror.LimitExceeded, "%d gateways are revoked, which is the limit: rotate the certificate authority instead", maxRevokedGateways)
	}
	t.editSettings().RevokedGateways = slices.Insert(slices.Clone(revoked), index, gatewayID)
	return nil
}

// CheckGateway returns a retryable refusal if the operator has revoked the gateway.
func (r *reader) CheckGateway(gatewayID uint64) error {
	if _, isRevoked := slices.BinarySearch(r.settings.RevokedGateways, gatewayID); isRevoked {
		return apierror.New(apierror.Unavailable, "the operator has revoked gateway %d", gatewayID)
	}
	return nil
}

// checkGatewayVerification refuses a seal from a gateway that is revoked, or whose headers are not this registry's. Each
// refusal is retryable and thus not stored, because it says nothing about the claim.
func (t *transaction) checkGatewayVerification(seal *pendingSeal) error {
	verification, record := seal.context.GetGatewayVerification(), seal.Claim
	if verification == nil {
		return nil
	}
	if err := t.CheckGateway(verification.GetGatewayId()); err != nil {
		return err
	}
	if verification.GetRegistryEpoch() != t.settings.Epoch {
		return apierror.New(apierror.HeadersMissing, "gateway %d has the headers of registry epoch %d, but the current epoch is %d",
			verification.GetGatewayId(), verification.GetRegistryEpoch(), t.settings.Epoch)
	}
	committed, err := t.loadCheckpoint(record.GetAttestorEpoch(), record.GetCheckpointHeight())
	if err != nil && apierror.ReasonOf(err) != apierror.NotFound {
		return err
	}
	if err != nil || committed.HeaderHash != common.BytesToHash(verification.GetHeaderHash()) || committed.HeadersRoot != common.BytesToHash(verification.GetHeadersRoot()) {
		return apierror.New(apierror.HeadersMissing, "the checkpoint of attestor epoch %d at height %d that gateway %d used is not committed",
			record.GetAttestorEpoch(), record.GetCheckpointHeight(), verification.GetGatewayId())
	}
	return nil
}
