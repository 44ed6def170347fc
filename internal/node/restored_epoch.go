package node

import (
	"context"
	"fmt"

	"github.com/wuyan-lending/bcr/internal/node/packs"
)

// restoredEpochGuard stops a restored replica whose cluster runs on empty or old data. It checks at CopyMissing, the last
// step before a replica is ready, because an empty replica gets its epoch from its peers.
type restoredEpochGuard struct {
	*packs.Service
	node *node
}

func (g restoredEpochGuard) CopyMissing(ctx context.Context) error {
	identity, epoch := g.node.identity, g.node.state.GetEpoch()
	if identity.RestoredEpoch == 0 || epoch == identity.RestoredEpoch {
		return g.Service.CopyMissing(ctx)
	}
	err := fmt.Errorf("%s has registry epoch %d, but bcr restore started epoch %d: move that directory away on every replica, and copy the restored one",
		identity.DataDirectory, epoch, identity.RestoredEpoch)
	select {
	case g.node.epochMismatches <- err:
	default:
	}
	return err
}
