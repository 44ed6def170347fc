package logarchive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/internal/consensus/core"
	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/node/archive"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/testkit/archivetest"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
)

// testLog is a Replica whose entries are ticks and seals.
type testLog struct {
	Replica
	t     *testing.T
	state *registry.Store
	// claims builds the seals, on state.
	claims *registrytest.Registry
	// entries[i] has the index baseIndex+i+1. snapshots has the state after each appendTicks.
	baseIndex uint64
	entries   []*pb.Entry
	snapshots map[uint64][]byte
	// sealedPacks has those of appendSeal that a test has yet to check.
	sealedPacks []sealedPack
}

type sealedPack struct {
	index uint64
	name  common.Hash
}

func newLog(t *testing.T) *testLog {
	claims := registrytest.New(t)
	claims.AddBlocks(21, ledgertest.NewEvent(registrytest.Liquidation, registrytest.Borrower))
	state := claims.Store
	metadata, err := proto.Marshal(&pb.AppliedMetadata{Term: 1, Membership: &pb.Membership{Members: []*pb.Member{{Id: 1}}}})
	require.NoError(t, err)
	_, err = state.Apply(nil, statemachine.Applied{Index: entriesPerGroup - 100, Metadata: metadata})
	require.NoError(t, err)
	log := &testLog{t: t, state: state, claims: claims, baseIndex: entriesPerGroup - 100, snapshots: map[uint64][]byte{}}
	log.appendTicks(1, 1)
	return log
}

func takeSnapshot(t *testing.T, state *registry.Store) []byte {
	var snapshot bytes.Buffer
	require.NoError(t, state.WriteSnapshot(&snapshot))
	return snapshot.Bytes()
}

func (l *testLog) getLastIndex() uint64 { return l.baseIndex + uint64(len(l.entries)) }

func (l *testLog) appendTicks(term uint64, count int) (lastIndex uint64) {
	data, err := proto.Marshal(&pb.Payload{RulesVersion: statemachine.RulesVersion, Body: &pb.Payload_Tick{Tick: &pb.Tick{CreditMs: term}}})
	require.NoError(l.t, err)
	for range count {
		l.entries = append(l.entries, &pb.Entry{Term: term, Data: data})
	}
	require.NoError(l.t, core.ApplyChunk(l.state, &pb.LogChunk{AfterIndex: l.baseIndex, Entries: l.entries}))
	l.snapshots[l.getLastIndex()] = takeSnapshot(l.t, l.state)
	return l.getLastIndex()
}

// appendSeal appends a claim with a pack of its own, which the next appendTicks applies.
func (l *testLog) appendSeal(term uint64) {
	seal := l.claims.BuildSeal(l.claims.NewClaim(0, 20))
	seal.BodyOffset, seal.BodySize = 1, 1
	command := registry.EncodeSealBatch(&registry.PackReference{Name: seal.ID, Size: packBytes, KeepUntilIndex: math.MaxUint64, Term: term}, []*registry.Seal{seal})
	data, err := proto.Marshal(&pb.Payload{RulesVersion: statemachine.RulesVersion, Body: &pb.Payload_Command{Command: command}})
	require.NoError(l.t, err)
	l.entries = append(l.entries, &pb.Entry{Term: term, Data: data})
	l.sealedPacks = append(l.sealedPacks, sealedPack{l.getLastIndex(), seal.ID})
}

func (*testLog) WaitLinearizable(context.Context) (statemachine.CommitIndex, error) { return 0, nil }

func (l *testLog) ReadCommitted(_ context.Context, afterIndex uint64) (*pb.LogChunk, error) {
	const maxEntryCount = 7
	if afterIndex < l.baseIndex {
		return &pb.LogChunk{AfterIndex: afterIndex, Compacted: true}, nil
	}
	entries := l.entries[afterIndex-l.baseIndex:]
	return &pb.LogChunk{AfterIndex: afterIndex, Entries: entries[:min(len(entries), maxEntryCount)]}, nil
}

// testArchive steps an upload without its timer.
type testArchive struct {
	t              *testing.T
	directory      string
	store          epochStore
	head           head
	minReplayBytes uint64
	// checkpointErr fails each checkpoint.
	checkpointErr error
}

func newArchive(t *testing.T) *testArchive {
	directory := t.TempDir()
	bucket, err := archive.Open(t.Context(), "file://"+directory, common.Hash{})
	require.NoError(t, err)
	return &testArchive{t: t, directory: directory, store: epochStore{bucket, 1, newCodec()}, minReplayBytes: defaultMinReplayBytes}
}

func (a *testArchive) uploadLog(log *testLog) {
	u, ctx := newUpload(a.t.Context(), &shared{config: Config{
		Replica: log, GetView: log.state.View, MinReplayBytes: a.minReplayBytes, Logger: slog.New(slog.DiscardHandler),
		WriteCheckpoint: func(writer io.Writer, view *registry.View) error {
			require.NoError(a.t, view.WriteSnapshot(writer))
			return a.checkpointErr
		},
	}}, a.store, a.head)
	_, err := u.uploadNewestView(ctx)
	require.NoError(a.t, err)
	require.ErrorIs(a.t, u.tasks.Wait(), a.checkpointErr)
	a.head = u.getHead()
	require.NoError(a.t, a.store.putJSON(a.t.Context(), headKey, a.head))
}

func (a *testArchive) restoreState(point RestorePoint) ([]byte, error) {
	source, err := OpenSource(a.t.Context(), a.store.bucket, point)
	if err != nil {
		return nil, err
	}
	var state *registry.Store
	err = source.ReadCheckpoint(a.t.Context(), nil, func(checkpoint io.Reader) error {
		state = registrytest.New(a.t).Store
		return state.RestoreSnapshot(checkpoint)
	})
	if err != nil {
		return nil, err
	}
	if err := source.ReplayLog(a.t.Context(), state, nil); err != nil {
		return nil, err
	}
	snapshot := takeSnapshot(a.t, state)
	exactPoint, err := source.FindExactPoint(a.t.Context())
	require.NoError(a.t, err)
	require.EqualValues(a.t, state.GetApplied().Index, exactPoint.CommitIndex)
	if point.CommitIndex == 0 {
		a.requireRestored(exactPoint, snapshot)
	}
	return snapshot, nil
}

func (a *testArchive) requireRestored(point RestorePoint, expected []byte) {
	a.t.Helper()
	actual, err := a.restoreState(point)
	require.NoError(a.t, err)
	require.NotEmpty(a.t, expected)
	require.Equal(a.t, expected, actual)
}

func (a *testArchive) listFiles(pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(a.directory, "*", a.store.getPrefix(), pattern))
	require.NoError(a.t, err)
	return paths
}

func TestRestoreReachesEveryPosition(t *testing.T) {
	log, a := newLog(t), newArchive(t)
	a.minReplayBytes = 3 * minChunkCostBytes
	a.uploadLog(log)
	for term := range uint64(8) {
		log.appendTicks(term+1, 11)
		log.appendTicks(term+2, 20)
		if earlier := a.head; term%3 == 1 { // The next writer has read an outdated head.
			a.uploadLog(log)
			a.head = earlier
			log.appendTicks(term+2, 3)
		}
		a.uploadLog(log)
	}
	require.Greater(t, len(a.listFiles("checkpoints/*")), 1)
	require.Len(t, a.listFiles("log/*"), 2)
	for index, expected := range log.snapshots {
		a.requireRestored(RestorePoint{CommitIndex: index}, expected)
	}
	a.requireRestored(RestorePoint{}, log.snapshots[log.getLastIndex()])
	_, err := a.restoreState(RestorePoint{CommitIndex: log.getLastIndex() + 1})
	require.ErrorContains(t, err, "lacks the entries")
	_, err = a.restoreState(RestorePoint{CommitIndex: log.baseIndex})
	require.ErrorContains(t, err, "no complete checkpoint")
}

func TestRestoreOverlapsTheRequestsForSmallObjects(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const objectCount, latency = 600, 50 * time.Millisecond
		a, keys := newArchive(t), slices.Repeat([]string{"small"}, objectCount)
		require.NoError(t, errors.Join(a.store.bucket.Initialize(t.Context()), a.store.putObject(t.Context(), keys[0], make([]byte, 400))))
		archivetest.InterceptRequests(t, a.directory, func() { time.Sleep(latency) })
		bucket, err := new(archive.Client).GetBucket(t.Context(), "file://"+a.directory)
		require.NoError(t, err)
		source, startTime := Source{store: epochStore{bucket, a.store.epoch, a.store.codec}}, time.Now()
		require.NoError(t, source.downloadObjects(t.Context(), keys, func(int, []byte) error { return nil }))
		require.LessOrEqual(t, time.Since(startTime), (2+objectCount/maxConcurrentReads)*latency)
	})
}

func TestRestoreStopsAtATime(t *testing.T) {
	log, a := newLog(t), newArchive(t)
	a.uploadLog(log)
	index := log.appendTicks(1, 5)
	a.uploadLog(log)
	pointTime := time.UnixMilli(a.head.LogEndMs)
	time.Sleep(time.Until(pointTime.Add(time.Millisecond)))
	log.appendTicks(1, 5)
	a.uploadLog(log)
	a.requireRestored(RestorePoint{Time: pointTime}, log.snapshots[index])
	a.requireRestored(RestorePoint{Time: pointTime.Add(time.Hour)}, log.snapshots[log.getLastIndex()])
}

func TestLogAfterAGapCountsOnlyWithItsCheckpoint(t *testing.T) {
	log, a := newLog(t), newArchive(t)
	a.uploadLog(log)
	indexBeforeGap := log.appendTicks(1, 5)
	a.uploadLog(log)
	restorableMs := a.head.RestorableMs
	log.appendTicks(1, 10)
	log.baseIndex, log.entries, a.checkpointErr = log.baseIndex+10, log.entries[10:], io.ErrShortWrite
	a.uploadLog(log)
	log.appendTicks(1, 5)
	a.uploadLog(log)
	require.Equal(t, restorableMs, a.head.RestorableMs)
	_, err := a.restoreState(RestorePoint{})
	require.ErrorContains(t, err, "lacks the entries")
	a.requireRestored(RestorePoint{CommitIndex: indexBeforeGap}, log.snapshots[indexBeforeGap])

	a.checkpointErr = nil
	a.uploadLog(log)
	log.appendTicks(1, 5)
	a.uploadLog(log)
	require.Equal(t, a.head.LogEndMs, a.head.RestorableMs)
	a.requireRestored(RestorePoint{}, log.snapshots[log.getLastIndex()])
}

func TestRestoreFollowsTheLogThatAVouchKept(t *testing.T) {
	for _, keptCount := range []int{5, 20, 40} {
		abandoned, kept, a := newLog(t), newLog(t), newArchive(t)
		a.uploadLog(abandoned)
		abandoned.appendTicks(1, 20)
		a.uploadLog(abandoned)
		kept.appendTicks(1000, keptCount)
		a.uploadLog(kept)
		kept.appendTicks(1000, 3)
		a.uploadLog(kept)
		a.requireRestored(RestorePoint{}, kept.snapshots[kept.getLastIndex()])
	}
}

func TestRestoreToATimeBeforeAVouchHasTheLogThatItGaveUp(t *testing.T) {
	abandoned, kept, a := newLog(t), newLog(t), newArchive(t)
	a.uploadLog(abandoned)
	index := abandoned.appendTicks(1, 20)
	a.uploadLog(abandoned)
	pointTime := time.Now()
	time.Sleep(2 * time.Millisecond)
	abandoned.appendTicks(1, 5)
	a.uploadLog(abandoned)
	for _, count := range []int{5, 40} {
		kept.appendTicks(1000, count)
		a.uploadLog(kept)
	}
	a.requireRestored(RestorePoint{Time: pointTime}, abandoned.snapshots[index])
}

func TestCommitIndexThatAFailedRestoreSuggestsStaysOnTheBranchOfItsTime(t *testing.T) {
	abandoned, kept, a := newLog(t), newLog(t), newArchive(t)
	a.uploadLog(abandoned)
	index := abandoned.appendTicks(1, 20)
	a.uploadLog(abandoned)
	pointTime := time.Now()
	time.Sleep(2 * time.Millisecond)
	for _, count := range []int{5, 40} {
		kept.appendTicks(1000, count)
		a.uploadLog(kept)
	}
	_, err := a.restoreState(RestorePoint{Time: pointTime})
	require.ErrorContains(t, err, fmt.Sprint("add --commit-index ", index))
	a.requireRestored(RestorePoint{Time: pointTime, CommitIndex: index}, abandoned.snapshots[index])
}

func TestRestoreFailsAtEachMissingOrDamagedObject(t *testing.T) {
	log, a := newLog(t), newArchive(t)
	for range 4 {
		log.appendTicks(1, 40)
		a.uploadLog(log)
	}
	paths := append(a.listFiles("*/*/*"), append(a.listFiles("checkpoints/*"), a.listFiles(headKey)...)...)
	require.Len(t, paths, 7)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		flipped := bytes.Clone(content)
		flipped[len(flipped)-1] ^= 1
		for _, replacement := range [][]byte{flipped, content[:len(content)/2], {}, nil} {
			if require.NoError(t, os.WriteFile(path, replacement, 0o600)); replacement == nil {
				require.NoError(t, os.Remove(path))
			}
			_, err := a.restoreState(RestorePoint{})
			require.Error(t, err, path)
		}
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	a.requireRestored(RestorePoint{}, log.snapshots[log.getLastIndex()])
}

func TestRestoreToATimeWithinAnOutageFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, a := newLog(t), newArchive(t)
		a.uploadLog(log)
		time.Sleep(time.Minute)
		indexBeforeOutage, outageTime := log.appendTicks(1, 5), time.Now()
		a.uploadLog(log)
		log.appendTicks(1, 5)
		time.Sleep(time.Hour)
		a.uploadLog(log)

		_, err := a.restoreState(RestorePoint{Time: outageTime.Add(time.Minute)})
		require.ErrorContains(t, err, fmt.Sprint("--commit-index ", indexBeforeOutage))
		a.requireRestored(RestorePoint{Time: outageTime.Add(5 * time.Second)}, log.snapshots[indexBeforeOutage])
		a.requireRestored(RestorePoint{Time: time.Now().Add(time.Hour)}, log.snapshots[log.getLastIndex()])
	})
}

func TestRestoreDoesNotSkipAnUnreadableEpoch(t *testing.T) {
	log, a := newLog(t), newArchive(t)
	a.uploadLog(log)
	a.store.epoch, a.head = 2, head{}
	a.uploadLog(log)
	directory := a.listFiles("")[0]
	if os.Geteuid() == 0 { // Root ignores the mode. To a recursive listing, an empty directory is the same as an unreadable one.
		require.NoError(t, errors.Join(os.RemoveAll(directory), os.Mkdir(directory, 0o700)))
	}
	require.NoError(t, os.Chmod(directory, 0))
	defer func() { require.NoError(t, os.Chmod(directory, 0o700)) }()
	_, err := a.restoreState(RestorePoint{})
	require.ErrorContains(t, err, "epochs/2/head")
}

func TestWriteWithALostAnswerChangesNoRestore(t *testing.T) {
	log, a := newLog(t), newArchive(t)
	a.uploadLog(log)
	for range 4 {
		// The objects are stored, but the head does not record them, and the next writer repeats them with further entries.
		acknowledged := a.head
		a.minReplayBytes = 1
		log.appendTicks(1, 15)
		a.uploadLog(log)
		a.head, a.minReplayBytes = acknowledged, defaultMinReplayBytes
		require.NoError(t, a.store.putJSON(t.Context(), headKey, a.head))
		a.requireRestored(RestorePoint{}, log.snapshots[log.getLastIndex()])
		log.appendTicks(1, 15)
		a.uploadLog(log)
		a.requireRestored(RestorePoint{}, log.snapshots[log.getLastIndex()])
	}
}

func TestRestoreSkipsEachDamagedCheckpoint(t *testing.T) {
	log, a := newLog(t), newArchive(t)
	a.minReplayBytes = 1
	for range 4 {
		log.appendTicks(1, 5)
		a.uploadLog(log)
	}
	manifests, parts := a.listFiles("checkpoints/*"), a.listFiles("checkpoint-parts/*/0")
	require.Len(t, manifests, 4)
	require.NoError(t, errors.Join(os.Truncate(parts[3], 10), os.Remove(parts[2]), os.Truncate(manifests[1], 10)))
	a.requireRestored(RestorePoint{}, log.snapshots[log.getLastIndex()])
	require.NoError(t, os.Truncate(parts[0], 10))
	_, err := a.restoreState(RestorePoint{})
	require.ErrorIs(t, err, errDamaged)
}

func TestSkippedCheckpointLeadsToNoLogThatAVouchGaveUp(t *testing.T) {
	abandoned, kept, a := newLog(t), newLog(t), newArchive(t)
	a.uploadLog(abandoned)
	abandoned.appendTicks(1, 20)
	a.uploadLog(abandoned)
	index := kept.appendTicks(1000, 5)
	a.uploadLog(kept)
	require.NoError(t, os.Truncate(a.listFiles("checkpoint-parts/1000.*/0")[0], 10))
	for _, point := range []RestorePoint{{}, {CommitIndex: index}} {
		_, err := a.restoreState(point)
		require.Error(t, err)
	}
}

func TestWriteWithoutAResponseIsRepeatedAfterASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		var attemptTimes []time.Duration
		require.Error(t, repeatRequest(t.Context(), minWriteTimeout, func(ctx context.Context) error {
			attemptTimes = append(attemptTimes, time.Since(startTime))
			<-ctx.Done()
			return ctx.Err()
		}))
		require.Equal(t, []time.Duration{0, time.Second, 3 * time.Second, 7 * time.Second, 15 * time.Second, 31 * time.Second}, attemptTimes)
	})
}

func TestSlowArchiveGetsOnlyItsFirstWriteTwice(t *testing.T) {
	archivetest.IsolateCredentials()
	var requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		requestCount.Add(1)
		time.Sleep(minWriteTimeout * 11 / 10)
	}))
	defer server.Close()
	bucket, err := archive.Open(t.Context(), "s3://bucket?region=test&use_path_style=true&endpoint="+server.URL, common.Hash{})
	require.NoError(t, err)
	require.NoError(t, putBytes(t.Context(), bucket, "first", []byte{1}))
	requestCount.Store(0)
	require.NoError(t, putBytes(t.Context(), bucket, "second", []byte{1}))
	require.EqualValues(t, 1, requestCount.Load())
}
