package httpserver

import (
	"container/list"
	"net"
	"sync"

	"github.com/wuyan-lending/bcr/internal/rpc/admission"
)

// connectionLimits configures a fairListener.
type connectionLimits struct {
	// total bounds the open connections. One host may hold all of them while no other host needs one.
	total int
	// fairShare is the number of connections up to which a host never loses one to another host.
	fairShare int
}

// fairListener bounds the open connections and divides them between hosts. At the limit, a new connection
// replaces the newest one of the host that has the most, unless that host is within its fair share or would be
// left with fewer than the new connection's host. In those cases the new connection is reset.
//
// A host below its fair share is therefore refused only if every host is, which the replica's probe of its own
// listener detects.
type fairListener struct {
	*net.TCPListener
	limits connectionLimits

	mutex     sync.Mutex
	openCount int
	// hosts holds each host's open connections, oldest first.
	hosts map[string]*list.List
	// excessHosts is the subset of hosts that exceed their fair share.
	excessHosts map[string]*list.List
}

func newFairListener(listener *net.TCPListener, limits connectionLimits) *fairListener {
	return &fairListener{
		TCPListener: listener, limits: limits,
		hosts: map[string]*list.List{}, excessHosts: map[string]*list.List{},
	}
}

// Accept implements net.Listener.
func (l *fairListener) Accept() (net.Conn, error) {
	for {
		socket, err := l.AcceptTCP()
		if err != nil {
			return nil, err
		}
		accepted := &countedConnection{TCPConn: socket, listener: l, host: admission.GetHost(socket.RemoteAddr().String())}
		dropped := l.addConnection(accepted)
		if dropped != nil {
			// A reset tells a refusal from the orderly close of an accepted connection. Both calls fail only if
			// the connection is closed already.
			_ = dropped.SetLinger(0)
			_ = dropped.Close()
		}
		if dropped != accepted {
			return accepted, nil
		}
	}
}

// addConnection returns the connection that the caller must close to stay within the limit: nil, added or another.
func (l *fairListener) addConnection(added *countedConnection) (dropped *countedConnection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	siblings := l.hosts[added.host]
	if siblings == nil {
		siblings = list.New()
		l.hosts[added.host] = siblings
	}
	added.element = siblings.PushBack(added)
	if siblings.Len() > l.limits.fairShare {
		l.excessHosts[added.host] = siblings
	}
	if l.openCount++; l.openCount <= l.limits.total {
		return nil
	}
	largest := siblings
	for _, connections := range l.excessHosts {
		if connections.Len() > largest.Len() {
			largest = connections
		}
	}
	dropped = largest.Back().Value.(*countedConnection)
	l.removeLocked(dropped)
	return dropped
}

func (l *fairListener) removeLocked(removed *countedConnection) {
	if removed.element == nil {
		return
	}
	siblings := l.hosts[removed.host]
	siblings.Remove(removed.element)
	removed.element = nil
	l.openCount--
	if siblings.Len() <= l.limits.fairShare {
		delete(l.excessHosts, removed.host)
	}
	if siblings.Len() == 0 {
		delete(l.hosts, removed.host)
	}
}

// countedConnection is a connection that counts against its listener's limit until it is closed.
type countedConnection struct {
	*net.TCPConn
	listener *fairListener
	host     string
	// element is nil once the connection no longer counts. fairListener.mutex guards it.
	element *list.Element
}

// Close implements net.Conn.
func (c *countedConnection) Close() error {
	c.listener.mutex.Lock()
	c.listener.removeLocked(c)
	c.listener.mutex.Unlock()
	return c.TCPConn.Close()
}
