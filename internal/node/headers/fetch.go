package headers

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/base/parallel"
	"github.com/wuyan-lending/bcr/internal/rpc/lanes"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	// methodGetEntries takes a heightRange and returns its entries.
	methodGetEntries = "headers.get"
	fetchTimeout     = 20 * time.Second
	// hedgeDelay is how long a provider may stay silent before the next one is also asked.
	hedgeDelay = time.Second
)

// heightRange is an inclusive range within one chunk.
type heightRange struct{ From, Through uint64 }

func (r heightRange) countHeights() uint64 { return r.Through - r.From + 1 }

// provider fetches and verifies one range of entries from the sources or from one peer.
type provider func(context.Context) ([]byte, error)

// fetchEntries prefers the sources for the head, which the peers are fetching at the same moment. For older
// ranges it prefers the peers, whose entries are smaller and need no hashing.
func (v *View) fetchEntries(ctx context.Context, heights heightRange) ([]byte, error) {
	var sources, peers []provider
	if len(v.store.config.Sources) > 0 {
		sources = append(sources, func(ctx context.Context) ([]byte, error) {
			entries, _, err := client.CallSources(ctx, v.store.sources, heights.countHeights(), func(ctx context.Context, source client.Source) ([]byte, error) {
				return v.fetchFromSource(ctx, source, heights)
			})
			return entries, err
		})
	}
	peerIDs := v.store.config.Transport.ListPeers()
	for _, i := range rand.Perm(len(peerIDs)) {
		peers = append(peers, func(ctx context.Context) ([]byte, error) { return v.fetchFromPeer(ctx, peerIDs[i], heights) })
	}
	if heights.Through == v.Checkpoint.Height {
		return fetchFromAny(ctx, append(sources, peers...))
	}
	return fetchFromAny(ctx, append(peers, sources...))
}

// fetchFromAny returns the first result. It starts each provider when the previous one has failed or is slow.
func fetchFromAny(ctx context.Context, providers []provider) ([]byte, error) {
	if len(providers) == 0 {
		return nil, errors.New("there is no source or peer to supply the headers")
	}
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	return parallel.CallHedged(ctx, len(providers), hedgeDelay, func(ctx context.Context, i int) ([]byte, error) { return providers[i](ctx) })
}

// fetchFromSource verifies the headers against the checkpoint, because a source is untrusted.
func (v *View) fetchFromSource(ctx context.Context, source client.Source, heights heightRange) ([]byte, error) {
	response, err := source.GetHeaders(ctx, &bcrv1.GetHeadersRequest{
		FromHeight: heights.From, ThroughHeight: heights.Through, CheckpointHeight: v.Checkpoint.Height,
	})
	if err != nil {
		return nil, err
	}
	headers, err := v.store.config.Source.VerifyHeaderChunk(v.Checkpoint, response.GetChunk())
	if err != nil {
		return nil, err
	}
	if headers[0].Height != heights.From || uint64(len(headers)) != heights.countHeights() {
		return nil, fmt.Errorf("the source returned %d headers from height %d", len(headers), headers[0].Height)
	}
	entries := make([]byte, 0, len(headers)*entryBytes)
	for _, header := range headers {
		encoded := newEntry(v.getTag(header.Height), header)
		entries = append(entries, encoded[:]...)
	}
	v.store.fetchedHeaders.WithLabelValues("source").Add(float64(heights.countHeights()))
	return entries, nil
}

// fetchFromPeer relies on the peer's verification, because replicas do not lie. The checksums show that the
// entries are intact, and that no unfreeze separates the peer's checkpoint from this one at these heights.
func (v *View) fetchFromPeer(ctx context.Context, peerID uint64, heights heightRange) ([]byte, error) {
	request, err := binary.Append(nil, binary.BigEndian, heights)
	if err != nil {
		return nil, err
	}
	entries, err := v.store.config.Transport.Call(ctx, peerID, lanes.Body, methodGetEntries, request)
	if err != nil {
		return nil, err
	}
	if count := v.countValidEntries(heights.From, entries); count != heights.countHeights() {
		return nil, fmt.Errorf("replica %d has %d of %d headers", peerID, count, heights.countHeights())
	}
	v.store.fetchedHeaders.WithLabelValues("peer").Add(float64(heights.countHeights()))
	return entries[:heights.countHeights()*entryBytes], nil
}

func (s *Store) handleGetEntries(_ context.Context, _ uint64, request []byte) ([]byte, error) {
	var heights heightRange
	_, err := binary.Decode(request, binary.BigEndian, &heights)
	if err != nil || heights.From < s.config.Source.FirstHeight || heights.From > heights.Through ||
		heights.Through-heights.From >= chunkHeaderCount {
		return nil, apierror.New(apierror.InvalidArgument, "invalid header range %d to %d", heights.From, heights.Through)
	}
	view := s.view.Load()
	if view == nil || !view.hasEntry(heights.Through) {
		return nil, apierror.New(apierror.HeadersMissing, "replica %d lacks height %d", s.config.Transport.ID(), heights.Through)
	}
	return view.readValidEntries(heights), nil
}

// hasEntry does not use the mapping, so a peer's request is harmless after Close.
func (v *View) hasEntry(height uint64) bool {
	return len(v.readValidEntries(heightRange{height, height})) > 0
}
