package client

import (
	"cmp"
	"context"
	"time"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// signingContextLifetime is how long requests are signed with one reading of the registry's epoch and clock.
const signingContextLifetime = time.Second

// signingContext is a state of the registry that a request began to read at readTime. The zero value is outdated.
type signingContext struct {
	*bcrv1.SigningContext
	readTime time.Time
}

func (s signingContext) isRecent() bool { return time.Since(s.readTime) < signingContextLifetime }

// getSigningContext returns a recent context, with only the fields of an unconditional request. All accounts of c share it.
func (c *Client) getSigningContext(ctx context.Context) (signingContext, error) {
	if recent := c.signing.Load(); recent != nil && recent.isRecent() {
		return *recent, nil
	}
	readTime := time.Now()
	registry, err := c.GetRegistry(ctx, &bcrv1.GetRegistryRequest{})
	attestorEpoch := registry.GetSource().GetAttestors().GetEpoch()
	signing := signingContext{SigningContext: &bcrv1.SigningContext{
		RegistryId: registry.GetRegistryId(), RegistryEpoch: registry.GetRegistryEpoch(), ClockMs: registry.GetClockMs(),
		CheckpointEpoch: cmp.Or(registry.GetCheckpoint().GetAttestorEpoch(), attestorEpoch), AttestorEpoch: attestorEpoch,
	}}
	if registry.GetCheckpoint() != nil && !registry.GetFrozen() { // Any other state is about to change its epoch.
		signing.readTime = readTime
		c.signing.Store(&signing)
	}
	return signing, err
}
