package remote

import (
	"context"
	"fmt"
	"time"

	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// maxAttestorsAge is the longest time for which an attestor set is trusted after its rotation.
const maxAttestorsAge = time.Second

// RegistryAttestors reads the current attestor set of a registry. It is not safe for concurrent use.
type RegistryAttestors struct {
	GetRegistry func(context.Context, *bcrv1.GetRegistryRequest) (*bcrv1.GetRegistryResponse, error)

	set         ledger.AttestorSet
	requestedAt time.Time
}

// GetAttestors is an Upstream.GetAttestors. It fails while the registry is unavailable, since any earlier set may be retired.
func (r *RegistryAttestors) GetAttestors(ctx context.Context, epoch uint64) (ledger.AttestorSet, error) {
	if epoch <= r.set.Epoch && time.Since(r.requestedAt) < maxAttestorsAge {
		return r.set, nil
	}
	ctx, cancel := context.WithTimeout(ctx, checkpointTimeout)
	defer cancel()
	var set ledger.AttestorSet
	requestedAt := time.Now()
	state, err := r.GetRegistry(ctx, &bcrv1.GetRegistryRequest{})
	if err == nil {
		_, set, err = ledger.SourceFromProto(state.GetSource())
	}
	if err != nil {
		return set, fmt.Errorf("read the registry's attestor set: %w", err)
	}
	r.set, r.requestedAt = set, requestedAt
	return set, nil
}
