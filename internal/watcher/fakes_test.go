package watcher_test

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

func scanChain(chain *ledgertest.Chain, scope claim.Scope) []ledger.Position {
	var positions []ledger.Position
	var block ledger.Block
	for height := scope.FromHeight; height <= scope.ThroughHeight && chain.ReadBlock(height, &block) == nil; height++ {
		for i := range block.Events {
			if scope.Contains(&block.Events[i]) {
				positions = append(positions, block.Events[i].Position)
			}
		}
	}
	return positions
}

// fakeIndex scans the chain, and silently lacks the events at missingHeight.
type fakeIndex struct {
	index.Index
	chain         *ledgertest.Chain
	checkpoint    atomic.Pointer[ledger.Checkpoint]
	missingHeight uint64
	headHeight    atomic.Uint64
	// scopeLatency is the time to count one scope, and requestLatency the further time of each count.
	scopeLatency, requestLatency time.Duration
	// workers, unless nil, is a semaphore that each count holds for its latency.
	workers chan struct{}
	// drawLatency, unless nil, adds to requestLatency. A negative sum refuses the count.
	drawLatency func() time.Duration
	drawMutex   sync.Mutex
	// maxScopeCount, unless 0, is the largest count that does not fail. A negative one fails all.
	maxScopeCount int
	// largestScopeCount is the size of the largest count so far.
	largestScopeCount atomic.Int64
	totalScopeCount   atomic.Int64
	// inventedHeight, unless 0, is the height of an event that the chain does not have.
	inventedHeight atomic.Uint64
	isSilent       atomic.Bool
	failsToList    atomic.Bool
}

func (f *fakeIndex) scanPositions(scope claim.Scope) []ledger.Position {
	positions := scanChain(f.chain, scope)
	if height := f.inventedHeight.Load(); scope.ContainsPosition(height, 0) {
		positions = append(positions, ledger.Position{Height: height})
		slices.SortFunc(positions, ledger.Position.Compare)
	}
	return slices.DeleteFunc(positions, func(position ledger.Position) bool { return position.Height == f.missingHeight })
}

func (f *fakeIndex) CountEvents(ctx context.Context, scopes []claim.Scope, results []index.CountResult) {
	if f.isSilent.Load() {
		<-ctx.Done()
	}
	latency := f.requestLatency + f.scopeLatency*time.Duration(len(scopes))
	if f.drawLatency != nil {
		f.drawMutex.Lock()
		latency += f.drawLatency()
		f.drawMutex.Unlock()
	}
	if f.workers != nil {
		f.workers <- struct{}{}
		defer func() { <-f.workers }()
	}
	if latency > 0 {
		_ = wait.Sleep(ctx, latency) // The next line checks ctx.
	}
	f.largestScopeCount.Store(max(f.largestScopeCount.Load(), int64(len(scopes))))
	f.totalScopeCount.Add(int64(len(scopes)))
	err := ctx.Err()
	if latency < 0 || f.maxScopeCount != 0 && len(scopes) > f.maxScopeCount {
		err = apierror.New(apierror.Unavailable, "the count is refused")
	}
	if err != nil {
		copy(results, slices.Repeat([]index.CountResult{{Err: err}}, len(results)))
		return
	}
	for i, scope := range scopes {
		results[i] = index.CountResult{Count: uint64(len(f.scanPositions(scope))), Checkpoint: f.checkpoint.Load()}
		if scope.ThroughHeight > f.headHeight.Load() {
			results[i] = index.CountResult{Err: apierror.New(apierror.RangeNotCovered, "past the head")}
		}
	}
}

func (f *fakeIndex) ListHeights(_ context.Context, scope claim.Scope, limit index.Limit) ([]index.HeightCount, error) {
	if scope.ThroughHeight > f.headHeight.Load() {
		return nil, apierror.New(apierror.RangeNotCovered, "past the head")
	}
	if f.failsToList.Load() {
		return nil, apierror.New(apierror.Unavailable, "unavailable")
	}
	var heights []index.HeightCount
	for _, position := range f.scanPositions(scope) {
		if len(heights) == 0 || heights[len(heights)-1].Height != position.Height {
			heights = append(heights, index.HeightCount{Height: position.Height})
		}
		heights[len(heights)-1].Count++
	}
	return heights[max(0, len(heights)-int(limit.EventCount)):], nil
}

type fakeSource struct {
	bcrv1connect.SourceServiceClient
	chain         *ledgertest.Chain
	isWithholding atomic.Bool
	requestCount  atomic.Int64
	// headerHeight, unless 0, is the highest checkpoint under which the source proves a header.
	headerHeight atomic.Uint64
	// latestOnlyCount counts the requests with latest_only.
	latestOnlyCount atomic.Int64
	// editProofs, unless nil, replaces each answer.
	editProofs func([]*bcrv1.EventProof) []*bcrv1.EventProof
}

// GetHeaders serves one height.
func (f *fakeSource) GetHeaders(_ context.Context, request *bcrv1.GetHeadersRequest) (*bcrv1.GetHeadersResponse, error) {
	if f.isWithholding.Load() {
		return nil, apierror.New(apierror.Unavailable, "withheld")
	}
	if height := f.headerHeight.Load(); height != 0 && request.GetCheckpointHeight() > height {
		return nil, apierror.New(apierror.RangeNotCovered, "past the head")
	}
	chunk, err := f.chain.Source.BuildHeaderChunk(f.chain, []ledger.Header{f.chain.Header(request.GetFromHeight())}, request.GetCheckpointHeight())
	return &bcrv1.GetHeadersResponse{Chunk: chunk}, err
}

// GetBlocks serves one height.
func (f *fakeSource) GetBlocks(_ context.Context, request *bcrv1.GetBlocksRequest) (*bcrv1.GetBlocksResponse, error) {
	var block ledger.Block
	err := f.chain.ReadBlock(request.GetFromHeight(), &block)
	return &bcrv1.GetBlocksResponse{Blocks: [][]byte{block.AppendPacked(nil)}}, err
}

func (f *fakeSource) ProveEvents(_ context.Context, request *bcrv1.ProveEventsRequest) (*bcrv1.ProveEventsResponse, error) {
	if f.requestCount.Add(1); request.GetLatestOnly() {
		f.latestOnlyCount.Add(1)
	}
	response := &bcrv1.ProveEventsResponse{}
	scope, err := claim.ScopeFromProto(request.GetScope())
	if err != nil || f.isWithholding.Load() {
		return response, err
	}
	for _, position := range scanChain(f.chain, scope) {
		if !slices.Contains(request.GetExcludedLogIndexes(), position.LogIndex) {
			response.Proofs = append(response.Proofs, f.chain.ProveEvent(position, request.GetCheckpointHeight()).ToProto())
		}
	}
	if f.editProofs != nil {
		response.Proofs = f.editProofs(response.GetProofs())
	}
	return response, nil
}

const (
	feedInterval       = 10 * time.Millisecond
	maxResponseRecords = 2048
)

type fakeClaim struct {
	record    claim.SweepRecord
	positions claim.Positions
	status    bcrv1.ClaimStatus
}

// fakeRegistry seals the claim with sequence n at commit index n.
type fakeRegistry struct {
	checkpoint                     ledger.Checkpoint
	filter                         *claim.Filter
	designated                     []string
	commitLatency, evidenceLatency time.Duration
	linearizableReadLatency        time.Duration
	lacksQuorum                    atomic.Bool
	isCheckpointRevoked            atomic.Bool
	refutationCount                atomic.Int64

	mutex                             sync.Mutex
	epoch                             uint64
	claims                            []fakeClaim
	refuted                           []uint64
	evidenceHeights                   []uint64
	evidencePositions                 []ledger.Position
	watermark                         uint64
	seriesWatermark                   uint64
	startSequence, oldestOpenSequence uint64
	// assignedCount is the number of claims that were sent to a subscriber.
	assignedCount  int
	claimReadCount int
	// assignsToAll stands for subscribers that are each alone on their replica.
	assignsToAll bool
	// omissions is announced only with announcesOmissions.
	omissions          []claim.StoredOmission
	announcesOmissions bool
}

// readLocked returns the value of one of the registry's fields.
func readLocked[Value any](registry *fakeRegistry, field *Value) Value {
	registry.mutex.Lock()
	defer registry.mutex.Unlock()
	return *field
}

func (f *fakeRegistry) FollowSweep(ctx context.Context, request *bcrv1.StreamSweepRequest, handle func(*bcrv1.StreamSweepResponse) error) error {
	if cmp.Or(request.GetRegistryEpoch(), f.epoch) != f.epoch {
		return apierror.New(apierror.WrongEpoch, "wrong epoch")
	}
	f.mutex.Lock()
	next, refutedCount, omissionCount := max(request.GetFromSequence(), 1), 0, 0
	if request.GetSkipSettled() && !request.GetSeriesOnly() {
		f.startSequence, next = request.GetFromSequence(), max(next, f.oldestOpenSequence)
	}
	f.mutex.Unlock()
	for {
		if f.lacksQuorum.Load() {
			return apierror.New(apierror.NoQuorum, "no quorum")
		}
		f.mutex.Lock()
		response := f.readResponse(next, request.GetSeriesOnly())
		response.RefutedSequences = f.refuted[refutedCount:]
		if f.announcesOmissions {
			response.StoredOmissions, omissionCount = claim.AppendStoredOmissions(nil, f.omissions[omissionCount:]), len(f.omissions)
		}
		next, refutedCount = response.GetNextSequence(), len(f.refuted)
		f.mutex.Unlock()
		if err := cmp.Or(handle(response), wait.Sleep(ctx, feedInterval)); err != nil {
			return err
		}
	}
}

// readResponse returns a page of claims from firstSequence. A claim without a subject is a series claim.
func (f *fakeRegistry) readResponse(firstSequence uint64, isSeriesOnly bool) *bcrv1.StreamSweepResponse {
	lastSequence := uint64(len(f.claims))
	if !isSeriesOnly {
		lastSequence = min(lastSequence, firstSequence+maxResponseRecords-1)
	}
	response := &bcrv1.StreamSweepResponse{
		CommitIndex: lastSequence, RegistryEpoch: f.epoch, NextSequence: lastSequence + 1,
		Filters: []*bcrv1.SweepFilter{{FilterId: 1, Encoded: f.filter.Encode()}},
	}
	for _, sealed := range f.claims[firstSequence-1 : lastSequence] {
		if !isSeriesOnly || !sealed.record.HasSubject && sealed.status == statusOpen {
			response.Records = claim.AppendSweepRecords(response.Records, []claim.SweepRecord{sealed.record})
		}
	}
	if f.assignsToAll {
		f.assignedCount = 0
	}
	if !isSeriesOnly {
		response.AssignedCount = uint32(max(0, int(lastSequence)-max(f.assignedCount, int(firstSequence)-1)))
		f.assignedCount = max(f.assignedCount, int(lastSequence))
	}
	return response
}

func (f *fakeRegistry) GetRegistry(ctx context.Context, request *bcrv1.GetRegistryRequest) (*bcrv1.GetRegistryResponse, error) {
	if request.GetConsistency() == nil && f.linearizableReadLatency > 0 {
		if err := wait.Sleep(ctx, f.linearizableReadLatency); err != nil {
			return nil, err
		}
	}
	response := &bcrv1.GetRegistryResponse{RegistryId: registryID.Hex(), RegistryEpoch: readLocked(f, &f.epoch), Checkpoint: readLocked(f, &f.checkpoint).ToProto()}
	if f.isCheckpointRevoked.Load() {
		response.UnfreezeEpoch = 2
	}
	for _, address := range readLocked(f, &f.designated) {
		progress := &bcrv1.WatcherProgress{Watcher: address, CommitIndex: readLocked(f, &f.watermark), SeriesCommitIndex: readLocked(f, &f.seriesWatermark)}
		response.DesignatedWatchers = append(response.DesignatedWatchers, progress)
	}
	return response, nil
}

func (f *fakeRegistry) GetClaim(_ context.Context, request *bcrv1.GetClaimRequest) (*bcrv1.GetClaimResponse, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.claimReadCount++
	sealed := f.claims[request.GetSequence()-1]
	return &bcrv1.GetClaimResponse{
		Claim:     &bcrv1.SealedClaim{ClaimId: strconv.FormatUint(request.GetSequence(), 10), Status: sealed.status, Checkpoint: f.checkpoint.ToProto()},
		Positions: sealed.positions,
	}, nil
}

func (f *fakeRegistry) GetCheckpoint(_ context.Context, request *bcrv1.GetCheckpointRequest) (*bcrv1.GetCheckpointResponse, error) {
	if checkpoint := readLocked(f, &f.checkpoint); request.GetAttestorEpoch() != checkpoint.AttestorEpoch || request.GetHeight() != checkpoint.Height {
		return nil, apierror.New(apierror.NotFound, "no such checkpoint")
	}
	return &bcrv1.GetCheckpointResponse{Revoked: f.isCheckpointRevoked.Load()}, nil
}

func (f *fakeRegistry) Refute(_ context.Context, request *bcrv1.RefuteRequest) (*bcrv1.RefuteResponse, error) {
	sequence, err := strconv.ParseUint(request.GetClaimId(), 10, 64)
	if err != nil {
		return nil, err
	}
	if f.refutationCount.Add(1); f.lacksQuorum.Load() {
		return nil, apierror.New(apierror.NoQuorum, "no quorum")
	}
	time.Sleep(f.commitLatency)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.claims[sequence-1].status != statusOpen {
		return nil, apierror.New(apierror.ClaimSettled, "settled")
	}
	f.claims[sequence-1].status = bcrv1.ClaimStatus_CLAIM_STATUS_REFUTED
	f.refuted = append(f.refuted, sequence)
	f.storeOmission(request.GetClaimId(), request.GetProof())
	return &bcrv1.RefuteResponse{}, nil
}

func (f *fakeRegistry) SubmitEvidence(_ context.Context, request *bcrv1.SubmitEvidenceRequest) (*bcrv1.SubmitEvidenceResponse, error) {
	time.Sleep(f.evidenceLatency)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.evidenceHeights = append(f.evidenceHeights, request.GetProof().GetEvent().GetPosition().GetHeight())
	f.evidencePositions = append(f.evidencePositions, ledger.PositionFromProto(request.GetProof().GetEvent().GetPosition()))
	f.storeOmission(request.GetClaimId(), request.GetProof())
	return &bcrv1.SubmitEvidenceResponse{}, nil
}

func (f *fakeRegistry) storeOmission(claimID string, proof *bcrv1.EventProof) {
	sequence, _ := strconv.ParseUint(claimID, 10, 64)
	f.omissions = append(f.omissions, claim.StoredOmission{Sequence: sequence, Position: ledger.PositionFromProto(proof.GetEvent().GetPosition())})
}

func (f *fakeRegistry) ReportSweep(_ context.Context, request *bcrv1.ReportSweepRequest) (*bcrv1.ReportSweepResponse, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.seriesWatermark = max(f.seriesWatermark, request.GetWatermark().GetCommitIndex())
	if !request.GetWatermark().GetSeriesOnly() {
		f.watermark = max(f.watermark, request.GetWatermark().GetCommitIndex())
	}
	return &bcrv1.ReportSweepResponse{}, nil
}
