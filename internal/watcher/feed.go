package watcher

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	// statusUnknown is that of a claim that does not hold the watermark, and whose settlement the watcher has not read.
	statusUnknown = bcrv1.ClaimStatus_CLAIM_STATUS_UNSPECIFIED
	statusOpen    = bcrv1.ClaimStatus_CLAIM_STATUS_OPEN
	statusRefuted = bcrv1.ClaimStatus_CLAIM_STATUS_REFUTED
	statusVoid    = bcrv1.ClaimStatus_CLAIM_STATUS_VOID
)

// From minSharedFilterBytes on, the watchers of a process keep the encoding in the cache of claim.DecodeFilter, not a copy each.
const minSharedFilterBytes = 1024

var errPageComplete = errors.New("the page is complete")

// sealedClaim is a sweep record with what the watcher knows about its claim.
type sealedClaim struct {
	claim.SweepRecord
	// encodedFilter is decoded only for a count or a proof, because a decoded filter can be 400 times as large.
	encodedFilter []byte
	// unfreezeEpoch is the lowest attestor epoch of an index that can show the claim complete.
	unfreezeEpoch uint64
	// surplus is the excess of an index's count over the member count.
	surplus uint64
	status  bcrv1.ClaimStatus
	// isAssigned reports that the replica sent the claim to this watcher first.
	isAssigned bool
}

func (c *sealedClaim) isSettled() bool { return c.status != statusOpen && c.status != statusUnknown }

// getScope returns a scope that points into c.
func (c *sealedClaim) getScope(sourceID common.Hash, filter *claim.Filter) claim.Scope {
	scope := claim.Scope{SourceID: sourceID, FromHeight: c.FromHeight, ThroughHeight: c.ThroughHeight, Filter: filter}
	if c.HasSubject {
		scope.Subject = &c.Subject
	}
	return scope
}

// claimBufferPool has the slices of counted claims, which would be most of a watcher's allocations.
var claimBufferPool = sync.Pool{New: func() any { return new([]sealedClaim) }}

func takeClaimBuffer() []sealedClaim { return (*claimBufferPool.Get().(*[]sealedClaim))[:0] }

func releaseClaimBuffer(claims []sealedClaim) { claimBufferPool.Put(&claims) }

// feedMessage is a response of the sweep feed, with its decoded records.
type feedMessage struct {
	*bcrv1.StreamSweepResponse
	claims []sealedClaim
}

// feedDecoder decodes the responses of one subscription.
type feedDecoder struct {
	encodedFilters map[uint64][]byte
	records        []claim.SweepRecord
}

func (d *feedDecoder) decodeClaims(response *bcrv1.StreamSweepResponse) (claims []sealedClaim, err error) {
	if d.encodedFilters == nil {
		d.encodedFilters = map[uint64][]byte{}
	} else if response.GetResetsFilters() {
		clear(d.encodedFilters)
	}
	for _, definition := range response.GetFilters() {
		encoded := definition.GetEncoded()
		if len(encoded) >= minSharedFilterBytes {
			filter, err := claim.DecodeFilter(encoded)
			if err != nil {
				return nil, err
			}
			encoded = filter.Encode()
		}
		d.encodedFilters[definition.GetFilterId()] = encoded
	}
	if d.records, err = claim.DecodeSweepRecords(d.records[:0], response.GetRecords()); err != nil {
		return nil, err
	}
	assignedIndex := len(d.records) - int(response.GetAssignedCount())
	if assignedIndex < 0 {
		return nil, fmt.Errorf("assigned_count %d exceeds the record count %d", response.GetAssignedCount(), len(d.records))
	}
	claims = resizeBuffer(takeClaimBuffer(), len(d.records))
	for i, record := range d.records {
		claims[i] = sealedClaim{
			SweepRecord: record, encodedFilter: d.encodedFilters[record.FilterID], unfreezeEpoch: response.GetUnfreezeEpoch(),
			status: statusOpen, isAssigned: i >= assignedIndex,
		}
		if claims[i].encodedFilter == nil {
			return nil, fmt.Errorf("claim %d has the undefined filter_id %d", record.Sequence, record.FilterID)
		}
	}
	return claims, nil
}

// resizeBuffer returns length elements with unspecified values, in the memory of buffer if they fit.
func resizeBuffer[Element any](buffer []Element, length int) []Element {
	return slices.Grow(buffer[:0], length)[:length]
}

// followFeed sends the sweeper's claims from start to messages. It skips settled claims that precede every open one.
func (s *sweeper) followFeed(ctx context.Context, start cursor, messages chan<- feedMessage) error {
	var decoder feedDecoder
	for {
		err := s.checkRegistryID(ctx)
		if err == nil {
			request := &bcrv1.StreamSweepRequest{
				RegistryEpoch: start.RegistryEpoch, FromSequence: start.OpenSequence, SeriesOnly: s.isSeries, SkipSettled: true,
			}
			err = s.Registry.FollowSweep(ctx, request, func(response *bcrv1.StreamSweepResponse) error {
				s.recordResponse()
				claims, err := decoder.decodeClaims(response)
				if err != nil {
					return fmt.Errorf("decode the sweep feed: %w", err)
				}
				start.RegistryEpoch, start.OpenSequence = response.GetRegistryEpoch(), response.GetNextSequence()
				select {
				case messages <- feedMessage{response, claims}:
				case <-ctx.Done():
				}
				return ctx.Err()
			})
		}
		// The client has already backed off between its attempts.
		if !apierror.IsRetryable(err) || wait.Sleep(ctx, minRetryDelay) != nil {
			return err
		}
		s.feedStatus.failure.Store(&err)
		s.warn("the registry is unavailable", err)
	}
}

func (s *sweeper) recordResponse() {
	s.feedStatus.responseTime.Store(new(time.Now()))
	s.feedStatus.failure.Store(nil)
	if !s.isSeries {
		s.metrics.feedTime.SetToCurrentTime()
	}
}

func (w *Watcher) checkRegistryID(ctx context.Context) error {
	registry, err := w.readRegistry(ctx)
	if expected := w.Genesis.RegistryID.Hex(); err == nil && registry.GetRegistryId() != expected {
		return apierror.New(apierror.WrongRegistry, "the replica serves registry %s, but genesis names %s", registry.GetRegistryId(), expected)
	}
	return err
}

// newDeferredReadTask returns a task that reads the first claims of sequences from the feed, to have them counted.
func (s *sweeper) newDeferredReadTask(registryEpoch uint64, sequences sequenceRange) *task {
	read := s.newTask(settledWork, func(_ *sweeper, ctx context.Context, _ *task) outcome {
		claims, err := s.readSettledPage(ctx, registryEpoch, sequences)
		if err != nil {
			return outcome{err: err}
		}
		return outcome{successor: s.newCountTask(settledWork, claims), unread: sequenceRange{sequences.first + uint64(len(claims)), sequences.end}}
	}, nil)
	read.firstSequence = sequences.first
	return read
}

// readSettledPage returns as many of the first claims of sequences as one response holds.
func (w *Watcher) readSettledPage(ctx context.Context, registryEpoch uint64, sequences sequenceRange) (claims []sealedClaim, err error) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	var decoder feedDecoder
	request := &bcrv1.StreamSweepRequest{RegistryEpoch: registryEpoch, FromSequence: sequences.first}
	err = w.Registry.FollowSweep(ctx, request, func(response *bcrv1.StreamSweepResponse) (err error) {
		if claims, err = decoder.decodeClaims(response); len(claims) == 0 {
			return err
		}
		claims = claims[:min(uint64(len(claims)), sequences.end-sequences.first)]
		for i := range claims {
			claims[i].status, claims[i].isAssigned = statusUnknown, false
		}
		for _, sequence := range response.GetRefutedSequences() {
			if offset := sequence - sequences.first; offset < uint64(len(claims)) {
				claims[offset].status = statusRefuted
			}
		}
		return errPageComplete
	})
	if !errors.Is(err, errPageComplete) {
		return nil, err
	}
	return claims, nil
}
