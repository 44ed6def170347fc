package packcore

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/node/packs/packcodec"
	"github.com/wuyan-lending/bcr/internal/node/packs/packstore"
	"github.com/wuyan-lending/bcr/internal/registry"
)

var (
	// ErrLogBlocked means that the Raft log, which has priority over a bulk fetch, cannot be copied.
	ErrLogBlocked = errors.New("the Raft log is blocked")

	// ErrLost means that every replica has answered, and that their copies of a pack leave a gap.
	ErrLost        = errors.New("no replica has an intact copy")
	errUnreachable = errors.New("no reachable replica has an intact copy")
)

// blockingError is a failure that lasts until a replica or a disk recovers, as opposed to one that further attempts overcome.
type blockingError struct{ error }

func (e blockingError) Unwrap() error { return e.error }

func isBlocking(err error) bool {
	_, found := errors.AsType[blockingError](err)
	return found
}

// fetch asks this replica and then one peer at a time, until their copies yield the content.
//
// It ends with ErrLost only if every replica has shown twice that it has no further copy. The second pass sees a file that the
// operator has just put back, and a pack that moved between two replicas during the first.
type fetch struct {
	core    *Core
	request getRequest
	isBulk  bool
	// assemble returns the verified content, or nil. It runs in a job.
	assemble func(copies [][]byte) []byte
	done     func([]byte, error)

	isCancelled bool
	// The rest describes the current pass.
	copies                        [][]byte
	remainingIDs, disconnectedIDs []uint64
	// failure is that of a connected replica which may have a copy.
	failure error
}

// FetchBody gets the body of a sealed claim whose local read has failed, and repairs a damaged local pack later. cancel
// keeps it from asking a further peer.
func (c *Core) FetchBody(body registry.Body, done func([]byte, error)) (cancel func()) {
	c.verifier.checkPack(body.Pack)
	started := &fetch{core: c, request: getRequest{Name: body.Pack.Name, Range: GetRange(body)}, done: done}
	started.assemble = func(copies [][]byte) []byte {
		for _, content := range copies {
			if compressed, err := VerifyBody(body, content); err == nil {
				return compressed
			}
		}
		return nil
	}
	started.startPass()
	return func() { started.isCancelled = true }
}

// FetchPack gets a whole pack, which it does not store. cancel keeps it from asking a further peer.
func (c *Core) FetchPack(pack registry.Pack, done func([]byte, error)) (cancel func()) {
	started := c.startPackFetch(pack, false, done)
	return func() { started.isCancelled = true }
}

func (c *Core) startPackFetch(pack registry.Pack, isBulk bool, done func([]byte, error)) *fetch {
	started := &fetch{core: c, request: getRequest{Name: pack.Name}, isBulk: isBulk, done: done}
	started.assemble = func(copies [][]byte) []byte { return AssemblePack(pack, copies) }
	started.startPass()
	return started
}

func (f *fetch) startPass() {
	f.copies, f.remainingIDs = nil, f.core.environment.ListPeers()
	var response getResponse
	f.core.jobs.startJob(func() error {
		response = readCopies(f.core.config.Store, f.request)
		return nil
	}, func(error) { f.handleResponse(f.core.config.ID, response) })
}

func (f *fetch) askNextPeer() {
	if len(f.remainingIDs) == 0 || f.isCancelled {
		f.finishPass()
		return
	}
	c := f.core
	peerID := c.peers.selectPeer(f.remainingIDs, c.environment.Now())
	f.remainingIDs = slices.DeleteFunc(f.remainingIDs, func(id uint64) bool { return id == peerID })
	request, _ := binary.Append(nil, binary.BigEndian, f.request) // Only a value without a fixed size fails.
	c.callPeer(Call{PeerID: peerID, Request: request, IsBulk: f.isBulk}, func(response getResponse, err error) {
		switch {
		case err == nil:
			f.handleResponse(peerID, response)
			return
		case errors.Is(err, ErrLogBlocked):
			f.failure, f.remainingIDs = blockingError{err}, nil
		case apierror.ReasonOf(err) != 0 || c.environment.IsConnected(peerID):
			f.failure = cmp.Or(f.failure, fmt.Errorf("replica %d may have it: %w", peerID, err))
		default:
			f.disconnectedIDs = append(f.disconnectedIDs, peerID)
		}
		f.askNextPeer()
	})
}

func (f *fetch) handleResponse(replicaID uint64, response getResponse) {
	switch response.gap {
	case noGap:
	case indexingGap: // It ends by itself, so it takes precedence.
		f.failure = fmt.Errorf("replica %d may have it: %w", replicaID, packstore.ErrIndexing)
	default:
		f.failure = cmp.Or(f.failure, error(blockingError{fmt.Errorf("replica %d may have it: %s", replicaID, response.gapCause)}))
	}
	if len(response.copies) == 0 {
		f.askNextPeer()
		return
	}
	f.copies = append(response.copies, f.copies...)
	var content []byte
	f.core.jobs.startJob(func() error {
		content = f.assemble(f.copies)
		return nil
	}, func(error) {
		if content == nil {
			f.askNextPeer()
			return
		}
		if replicaID != f.core.config.ID {
			f.core.status.FetchedCount++
		}
		f.done(content, nil)
	})
}

func (f *fetch) finishPass() {
	switch {
	case f.isCancelled:
		f.failure = errors.New("the fetch was cancelled")
	case f.failure != nil:
	case len(f.disconnectedIDs) > 0:
		slices.Sort(f.disconnectedIDs)
		f.failure = blockingError{fmt.Errorf("%w, and replicas %v are unreachable", errUnreachable, f.disconnectedIDs)}
	case !f.request.ChecksFiles:
		f.request.ChecksFiles = true
		f.startPass()
		return
	default:
		f.failure = ErrLost
	}
	f.done(nil, fmt.Errorf("fetch pack %s: %w", f.request.Name, f.failure))
}

// isLegacy reports whether pack is one body that a release without packs stored. Its name is the id of its claim.
func isLegacy(pack registry.Pack) bool { return pack.Size == 0 }

// GetRange returns the part of its pack that holds body.
func GetRange(body registry.Body) packstore.Range {
	if isLegacy(body.Pack) {
		return packstore.Range{}
	}
	return packstore.Range{Offset: body.Offset, Size: packcodec.EntryHeaderBytes + body.Size}
}

// DecodeBody returns the compressed members in content, the GetRange of a counted local copy.
func DecodeBody(body registry.Body, content []byte) ([]byte, error) {
	if isLegacy(body.Pack) { // The store has verified it.
		return content, nil
	}
	return packcodec.DecodeEntry(content, body.ClaimID)
}

// VerifyBody is DecodeBody for content from anywhere else.
func VerifyBody(body registry.Body, content []byte) ([]byte, error) {
	compressed, err := DecodeBody(body, content)
	if err != nil {
		return nil, err
	}
	return compressed, packcodec.VerifyBody(compressed, body.MembersRoot)
}

// AssemblePack returns the verified bytes of pack, or nil if copies do not yield them.
func AssemblePack(pack registry.Pack, copies [][]byte) []byte {
	if !isLegacy(pack) {
		return packcodec.MergeCopies(pack.Name, int(pack.Size), copies)
	}
	for _, content := range copies {
		if packcodec.VerifyBody(content, pack.MembersRoot) == nil {
			return content
		}
	}
	return nil
}
