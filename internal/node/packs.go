package node

import (
	"context"
	"fmt"
	"io"

	"github.com/wuyan-lending/bcr/internal/node/archive"
	"github.com/wuyan-lending/bcr/internal/node/backup"
	"github.com/wuyan-lending/bcr/internal/node/logarchive"
	"github.com/wuyan-lending/bcr/internal/node/packs"
	"github.com/wuyan-lending/bcr/internal/node/packs/packcore"
	"github.com/wuyan-lending/bcr/internal/node/packs/packstore"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	"github.com/wuyan-lending/bcr/internal/registry"
)

func (n *node) openPacks() error {
	store, err := packstore.Open(packstore.Config{FS: n.config.FS, Directory: n.getPath(provision.BodiesDirectory), Logger: n.config.Logger})
	if err != nil {
		return fmt.Errorf("open the pack store: %w", err)
	}
	registryID := n.identity.Genesis.RegistryID
	n.archive = &archive.Client{RegistryID: registryID}
	n.packs = packs.NewService(packs.Config{
		Store: store, State: packcore.RegistryState{Store: n.state, RegistryID: registryID}, Host: packHost{n}, Transport: n.transport, Archive: n.archive,
		CacheBytes: n.config.PackCacheBytes, Logger: n.config.Logger, Metrics: n.metrics,
	})
	n.closers = append(n.closers, store, n.packs)
	n.packWriter = packs.NewWriter(packs.WriterConfig{Transport: n.transport, Local: n.packs, Archive: n.archive, Logger: n.config.Logger, Metrics: n.metrics})
	return nil
}

func (n *node) newArchiver() *logarchive.Archiver {
	return logarchive.New(logarchive.Config{
		Replica: n.replica, GetView: n.state.View, Archive: n.archive, Logger: n.config.Logger, Metrics: n.metrics,
		GetPack: func(ctx context.Context, pack registry.Pack) ([]byte, error) {
			if content, err := n.packs.ReadLocalPack(pack); err == nil {
				return content, nil
			}
			return n.packs.FetchPack(ctx, pack)
		},
		WriteCheckpoint: func(writer io.Writer, view *registry.View) error {
			return backup.WriteState(writer, n.identity.Genesis, view)
		},
	})
}

// packHost implements packs.Host.
type packHost struct{ node *node }

func (h packHost) WaitForLog(ctx context.Context) error { return h.node.replica.WaitForLog(ctx) }
func (h packHost) IsCopyingLog() bool                   { return h.node.replica.GetStatus().CopyingLog }
func (h packHost) GetVoters() []uint64                  { return h.node.replica.GetStatus().Membership.GetVoters() }
func (h packHost) IsRecovering() bool                   { return h.node.replica.GetStatus().IsRecovering() }
func (h packHost) CheckLog() error                      { return h.node.replica.GetStatus().CheckLog() }
func (h packHost) CheckDiskSpace() error                { return h.node.disk.checkSpace() }

func (h packHost) CheckReserveSpace(pendingBytes uint64) error {
	return h.node.disk.checkReserveSpace(pendingBytes)
}

func (h packHost) CheckGateway(gatewayID uint64) error {
	view, err := h.node.state.View()
	if err != nil {
		return err
	}
	defer view.Release()
	return view.CheckGateway(gatewayID)
}
