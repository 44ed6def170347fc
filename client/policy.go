package client

import (
	"context"

	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// LoadPolicy returns a built-in policy of the registry's chain, or the policy in a file. The registry chooses the version
// of a bare name, also in a file's include. The result keeps that version, so load it again after a policy upgrade.
func (c *Client) LoadPolicy(ctx context.Context, nameOrPath string) (policy.Policy, error) {
	state, err := c.GetRegistry(ctx, &bcrv1.GetRegistryRequest{})
	if err != nil {
		return policy.Policy{}, err
	}
	return policy.GetRegistryCatalog(state).LoadForSource(nameOrPath)
}
