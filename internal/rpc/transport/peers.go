package transport

import (
	"context"
	"maps"
	"slices"

	"github.com/wuyan-lending/bcr/internal/rpc/lanes"
)

// peer is a replica to which links are kept. Transport.mutex guards isConfigured and inboundCount.
type peer struct {
	address string
	links   [lanes.Count]*link
	cancel  context.CancelFunc
	// isConfigured is false for a replica that is known only from its inbound connections.
	isConfigured bool
	inboundCount int
}

// SetPeers replaces the configured peers, ignoring this replica's own id. A replica that is not configured
// stays reachable, at the address that it advertises, while it has a connection to this one: a replica with
// an old membership must be able to answer newer members.
func (t *Transport) SetPeers(addresses map[uint64]string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for id, known := range t.peers {
		_, known.isConfigured = addresses[id]
		t.removeIfUnused(id, known)
	}
	for id, address := range addresses {
		t.configurePeer(id, address)
	}
}

// ListPeers returns the ids of all known peers in ascending order, connected or not.
func (t *Transport) ListPeers() []uint64 {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return slices.Sorted(maps.Keys(t.peers))
}

// IsConnected reports whether the lane to a peer has a connection that is not known to have failed.
func (t *Transport) IsConnected(peerID uint64, lane lanes.Lane) bool {
	return t.findConnection(peerID, lane) != nil
}

// IsResponsive reports whether the lane to a peer is connected and no heartbeat is overdue. It detects a silent
// partition sooner than IsConnected.
func (t *Transport) IsResponsive(peerID uint64, lane lanes.Lane) bool {
	established := t.findConnection(peerID, lane)
	return established != nil && established.socket.plain.getIdleTime() < heartbeatTimeout
}

func (t *Transport) isConfigured(peerID uint64) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.peers[peerID] != nil && t.peers[peerID].isConfigured
}

func (t *Transport) findLink(peerID uint64, lane lanes.Lane) *link {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if known := t.peers[peerID]; known != nil {
		return known.links[lane]
	}
	return nil
}

func (t *Transport) findConnection(peerID uint64, lane lanes.Lane) *connection {
	if found := t.findLink(peerID, lane); found != nil {
		return found.getConnection()
	}
	return nil
}

// retainPeer records an inbound connection until release is called. The connection shows that the peer is
// up, so disconnected links redial immediately.
func (t *Transport) retainPeer(id uint64, advertisedAddress string) (release func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	known := t.peers[id]
	if known == nil {
		known = t.startPeer(id, advertisedAddress)
	}
	known.inboundCount++
	for _, laneLink := range known.links {
		setSignal(laneLink.redial)
	}
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		known.inboundCount--
		t.removeIfUnused(id, known)
	}
}

// configurePeer requires t.mutex.
func (t *Transport) configurePeer(id uint64, address string) {
	if id == t.ID() {
		return
	}
	known := t.peers[id]
	if known != nil && known.address != address {
		known.cancel()
		known = nil
	}
	if known == nil {
		known = t.startPeer(id, address)
	}
	known.isConfigured = true
}

// startPeer requires t.mutex.
func (t *Transport) startPeer(id uint64, address string) *peer {
	ctx, cancel := context.WithCancel(t.ctx)
	started := &peer{address: address, cancel: cancel}
	for lane := range lanes.Count {
		laneLink := newLink(t, id, address, lane)
		started.links[lane] = laneLink
		if ctx.Err() != nil {
			laneLink.markAttempted()
			continue
		}
		t.goroutines.Go(func() { laneLink.maintainConnection(ctx) })
	}
	t.peers[id] = started
	return started
}

// removeIfUnused requires t.mutex.
func (t *Transport) removeIfUnused(id uint64, known *peer) {
	if !known.isConfigured && known.inboundCount == 0 && t.peers[id] == known {
		known.cancel()
		delete(t.peers, id)
	}
}
