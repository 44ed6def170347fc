// Package urllist checks that the servers in a list of URLs belong to one registry or one source.
package urllist

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/base/wait"
)

const (
	// gracePeriod is how long Check waits for the optional servers after the first answer.
	gracePeriod = 300 * time.Millisecond
	// firstAnswerTimeout ends a check whose servers are all optional and silent.
	firstAnswerTimeout = time.Second
	// requiredTimeout is how long Check waits for a server that must answer.
	requiredTimeout = 10 * time.Second
	// retryInterval separates the requests to a server that fails while another is silent.
	retryInterval = 250 * time.Millisecond
)

// Kind is what the servers of a list must have in common.
type Kind string

// The kinds of lists.
const (
	Registry Kind = "registry"
	Source   Kind = "source"
)

// Identity is a server's description of itself.
type Identity struct {
	// ID is the registry id or source id, in hex. It is empty if the server does not state one.
	ID string
	// Epoch is the registry epoch, or 0.
	Epoch uint64
	// MemberURLs are the URLs that the server knows to have the same identity.
	MemberURLs []string
}

func (i Identity) String() string {
	if i.Epoch == 0 {
		return fmt.Sprintf("%.66s", i.ID)
	}
	return fmt.Sprintf("%.66s in epoch %d", i.ID, i.Epoch)
}

// Server is one element of a List.
type Server struct {
	// Name is the server's URL, without its secrets.
	Name          string
	FetchIdentity func(context.Context) (Identity, error)
}

// List is a list of servers of which any may be down.
//
// Two servers that answer with different identities are always an error. A server that does not answer may belong to
// anything, so it is optional only if using the others cannot give the answer of an unintended registry or source:
// either the list IsAnchored, or a server that did answer names it in MemberURLs.
type List struct {
	Kind    Kind
	Servers []Server
	// IsAnchored means that the caller knows the intended identity from elsewhere, and binds each request to it.
	IsAnchored bool
}

// result is the outcome of the latest request to a server.
type result struct {
	index    int
	identity Identity
	err      error
}

// Check returns the identity of the servers that state one. It fails with WrongRegistry or WrongSource if two differ, and
// with an *UnansweredError if a server that is not optional has not answered.
func (l List) Check(ctx context.Context) (Identity, error) {
	var requests sync.WaitGroup
	defer requests.Wait()
	requestCtx, cancel := context.WithTimeout(ctx, requiredTimeout)
	defer cancel()
	arrivals := make(chan result)
	for index := range l.Servers {
		requests.Go(func() { l.pollServer(requestCtx, index, arrivals) })
	}
	results := make([]*result, len(l.Servers))
	optionalTimer := time.NewTimer(firstAnswerTimeout)
	defer optionalTimer.Stop()
	startGracePeriod := sync.OnceFunc(func() { optionalTimer.Reset(gracePeriod) })
	for isOptionalOverdue := false; ; {
		select {
		case arrived := <-arrivals:
			if results[arrived.index] = &arrived; arrived.err == nil {
				startGracePeriod()
			}
		case <-optionalTimer.C:
			isOptionalOverdue = true
		case <-requestCtx.Done():
			identity, err := l.compareResults(results)
			return identity, cmp.Or(ctx.Err(), err)
		}
		if identity, err := l.compareResults(results); !slices.Contains(results, nil) || isOptionalOverdue && apierror.ReasonOf(err) != apierror.Unavailable {
			return identity, err
		}
	}
}

// pollServer sends the result of each request to arrivals, until one succeeds or ctx ends.
func (l List) pollServer(ctx context.Context, index int, arrivals chan<- result) {
	for {
		identity, err := l.Servers[index].FetchIdentity(ctx)
		if ctx.Err() != nil {
			return
		}
		select {
		case arrivals <- result{index, identity, err}:
		case <-ctx.Done():
		}
		if err == nil || wait.Sleep(ctx, retryInterval) != nil {
			return
		}
	}
}

// compareResults takes nil for a server that has neither answered nor failed.
func (l List) compareResults(results []*result) (Identity, error) {
	var first *result
	var memberURLs []string
	hasAnswer := false
	for _, current := range results {
		if current == nil || current.err != nil {
			continue
		}
		if hasAnswer = true; current.identity.ID == "" {
			continue
		}
		first, memberURLs = cmp.Or(first, current), append(memberURLs, current.identity.MemberURLs...)
		if current.identity.ID != first.identity.ID || current.identity.Epoch != first.identity.Epoch {
			return Identity{}, l.newMismatchError(first, current)
		}
	}
	if first == nil && (hasAnswer || l.IsAnchored) {
		return Identity{}, nil
	}
	for index, current := range results {
		name := l.Servers[index].Name
		if (current == nil || current.err != nil) && !l.IsAnchored && !slices.Contains(memberURLs, name) {
			return Identity{}, l.newUnansweredError(results, name, first != nil)
		}
	}
	return first.identity, nil
}

func (l List) newMismatchError(first, second *result) error {
	reason := map[Kind]apierror.Reason{Registry: apierror.WrongRegistry, Source: apierror.WrongSource}[l.Kind]
	return apierror.New(reason, "the URLs are not of one %s: %s serves %v, but %s serves %v",
		l.Kind, l.Servers[first.index].Name, first.identity, l.Servers[second.index].Name, second.identity)
}

// UnansweredError means that a server must answer before its list can be used. Its reason is Unavailable.
type UnansweredError struct {
	summary *apierror.Error
	// Failures has the latest error of each server, or nil if it has answered or is silent.
	Failures []error
}

func (e *UnansweredError) Error() string { return e.summary.Error() }
func (e *UnansweredError) Unwrap() error { return e.summary }

func (l List) newUnansweredError(results []*result, name string, hasIdentity bool) error {
	unanswered := &UnansweredError{Failures: make([]error, len(results))}
	cause := context.DeadlineExceeded
	for index, current := range results {
		if current != nil {
			unanswered.Failures[index] = current.err
		}
		if current != nil && l.Servers[index].Name == name {
			cause = current.err
		}
	}
	unanswered.summary = apierror.New(apierror.Unavailable, "no answer from %s: %v", name, cause)
	if hasIdentity {
		unanswered.summary = apierror.New(apierror.Unavailable,
			"%s may serve another %s than the other URLs, which do not list it as a member, and it does not answer (%v): "+
				"remove it, or name the %s by its genesis file or id", name, l.Kind, cause, l.Kind)
	}
	return unanswered
}

// Guard checks an anchored list before its first use. It is safe for concurrent use.
type Guard struct {
	list      List
	hasPassed atomic.Bool
	// slot is held during a check.
	slot chan struct{}
}

// NewGuard returns the guard of an anchored list of servers.
func NewGuard(kind Kind, servers []Server) *Guard {
	guard := &Guard{list: List{Kind: kind, Servers: servers, IsAnchored: true}, slot: make(chan struct{}, 1)}
	guard.hasPassed.Store(len(servers) < 2)
	return guard
}

// Check is List.Check until that has succeeded once. So a server that lies later cannot stop a running process. A nil Guard passes.
func (g *Guard) Check(ctx context.Context) error {
	if g == nil || g.hasPassed.Load() {
		return nil
	}
	select {
	case g.slot <- struct{}{}:
		defer func() { <-g.slot }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if g.hasPassed.Load() {
		return nil
	}
	_, err := g.list.Check(ctx)
	g.hasPassed.Store(err == nil)
	return err
}
