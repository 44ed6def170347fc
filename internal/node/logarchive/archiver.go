package logarchive

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/consensus/core"
	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/node/archive"
	"github.com/wuyan-lending/bcr/internal/registry"
)

const (
	// pollInterval separates the reads and writes of the head.
	pollInterval = 500 * time.Millisecond
	// pollTimeout is below the time for which one request retains the log.
	pollTimeout        = 5 * time.Second
	failureLogInterval = 10 * time.Second
	// defaultMinReplayBytes takes about 4 s to apply.
	defaultMinReplayBytes = 256 << 20
)

// Replica is the part of replica.Replica that an Archiver uses.
type Replica interface {
	GetStatus() core.Status
	WaitLinearizable(context.Context) (statemachine.CommitIndex, error)
	ReadCommitted(ctx context.Context, afterIndex uint64) (*pb.LogChunk, error)
	RetainLog(afterIndex uint64)
	Propose(ctx context.Context, priority core.Priority, command []byte) (any, error)
}

// Config configures an Archiver. MinReplayBytes and Metrics are optional.
type Config struct {
	Replica Replica
	GetView func() (*registry.View, error)
	// GetPack returns the bytes of a sealed pack, from any replica.
	GetPack func(context.Context, registry.Pack) ([]byte, error)
	// WriteCheckpoint writes what a restore reads from Source.ReadCheckpoint.
	WriteCheckpoint func(io.Writer, *registry.View) error
	Archive         *archive.Client
	// MinReplayBytes is the least log between two checkpoints.
	MinReplayBytes uint64
	Logger         *slog.Logger
	Metrics        prometheus.Registerer
}

// Archiver runs on every replica and polls the head. One of them, if possible a follower, is the writer. The choice needs no
// consensus, because the objects of two writers never conflict.
type Archiver struct {
	shared
	codec      *codec
	failureLog rate.Sometimes
	// restorableMs is head.RestorableMs, or the first poll if that is 0. It is 0 without an archive.
	restorableMs atomic.Int64

	// Run owns the remaining fields. They describe the archive with target.
	target     target
	succession succession
	// upload is nil unless this replica is the writer.
	upload *upload
}

// shared is the part of an Archiver that its uploads use. Only history changes.
type shared struct {
	config         Config
	damagedObjects prometheus.Counter
	history        sampleHistory
}

type target struct {
	url   string
	epoch uint64
}

// New returns an Archiver, which does nothing while the registry has no archive.
func New(config Config) *Archiver {
	config.MinReplayBytes = cmp.Or(config.MinReplayBytes, defaultMinReplayBytes)
	damagedObjects := promauto.With(config.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "bcr_archive_objects_damaged_total", Help: "Objects that this replica has found missing or damaged in the archive.",
	})
	a := &Archiver{shared: shared{config: config, damagedObjects: damagedObjects}, codec: newCodec(), failureLog: rate.Sometimes{Interval: failureLogInterval}}
	promauto.With(config.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "bcr_archive_lag_seconds", Help: "Age of the last commit position that can be restored from the archive, or 0 without an archive.",
	}, func() float64 { return a.GetLag().Seconds() })
	return a
}

// GetLag returns the period whose writes a restore would lose, as far as this replica knows.
func (a *Archiver) GetLag() time.Duration {
	if restorableMs := a.restorableMs.Load(); restorableMs != 0 {
		return max(time.Since(time.UnixMilli(restorableMs)), 0)
	}
	return 0
}

// Run returns once ctx has ended and no view is in use.
func (a *Archiver) Run(ctx context.Context) {
	var sampler sync.WaitGroup
	defer sampler.Wait()
	sampler.Go(func() { a.recordSamples(ctx) })
	defer a.stopUpload()
	for wait.Sleep(ctx, pollInterval) == nil {
		if err := a.pollArchive(ctx); err != nil && ctx.Err() == nil {
			a.failureLog.Do(func() { a.config.Logger.Warn("could not archive the log", "error", err) })
		}
	}
}

// recordSamples does not wait for the archive, whose outage is one cause of a backlog.
func (a *Archiver) recordSamples(ctx context.Context) {
	for wait.Sleep(ctx, uploadInterval) == nil {
		if a.restorableMs.Load() == 0 || !a.config.Replica.GetStatus().Recovered { // A recovery may replace the log.
			a.history.clearSamples()
		} else if newest, view, err := a.takeSample(ctx); err == nil {
			view.Release()
			a.history.addSample(newest)
		}
	}
}

func (a *Archiver) stopUpload() {
	if a.upload != nil {
		a.upload.cancel()
		<-a.upload.done
		a.upload = nil
	}
}

// selectTarget reports whether the registry has an archive.
func (a *Archiver) selectTarget() bool {
	view, err := a.config.GetView()
	if err != nil {
		return a.target.url != ""
	}
	current := target{view.GetArchive().URL, view.Epoch()}
	if view.Release(); current != a.target {
		a.stopUpload()
		a.target, a.succession = current, succession{changeTime: time.Now()}
		if a.restorableMs.Store(0); current.url != "" {
			a.restorableMs.Store(time.Now().UnixMilli())
		}
	}
	return current.url != ""
}

// pollArchive reads the head, and replaces it if this replica is or becomes the writer.
func (a *Archiver) pollArchive(ctx context.Context) error {
	status := a.config.Replica.GetStatus()
	if !status.Recovered {
		a.stopUpload()
	}
	if !status.Recovered || !a.selectTarget() {
		return nil
	}
	if a.upload != nil && a.upload.hasEnded() && !a.upload.shouldVacate(status) {
		defer a.stopUpload()
		return a.upload.err
	}
	if endIndex := a.succession.lastHead.LogEnd.Index; endIndex != 0 {
		a.config.Replica.RetainLog(endIndex - 1) // An upload reads the term of that entry too.
	}
	pollCtx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	bucket, err := a.config.Archive.GetBucket(pollCtx, a.target.url)
	if err != nil {
		a.stopUpload() // A directory may have been unmounted.
		a.succession.recordFailure(time.Now())
		return err
	}
	store := epochStore{bucket, a.target.epoch, a.codec}
	if err := a.readHead(pollCtx, store); err != nil {
		return err
	}
	isTakeoverDue := func() bool {
		return a.upload == nil && status.Refusal == nil && a.succession.isTakeoverDue(status, time.Now())
	}
	if a.upload != nil && a.upload.getHead().losesTo(a.succession.lastHead) {
		a.stopUpload()
	} else if isTakeoverDue() {
		if time.Since(a.succession.changeTime) < maxVacancy && !a.isApplyCurrent(ctx) {
			return nil
		}
		// During an outage every replica waits in this write. Without the second read, each would then upload the whole backlog.
		if err := store.putMarker(pollCtx); err != nil {
			a.succession.recordFailure(time.Now())
			return err
		}
		if err := a.readHead(pollCtx, store); err != nil || !isTakeoverDue() {
			return err
		}
		a.upload = startUpload(ctx, &a.shared, store, a.succession.lastHead, status)
	}
	if a.upload == nil {
		return nil
	}
	written := a.upload.getHead()
	if written.IsVacant = a.upload.shouldVacate(status); written.IsVacant {
		a.stopUpload()
	}
	a.recordHead(written)
	return store.putJSON(pollCtx, headKey, written)
}

// isApplyCurrent keeps a replica that is behind from a role that it would lose again.
func (a *Archiver) isApplyCurrent(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, maxCandidateApplyDelay)
	defer cancel()
	_, err := a.config.Replica.WaitLinearizable(ctx)
	return err == nil
}

// readHead records a missing or damaged head as the zero value.
func (a *Archiver) readHead(ctx context.Context, store epochStore) error {
	var stored head
	if err := store.getJSON(ctx, headKey, &stored); errors.Is(err, archive.ErrNotFound) {
		a.stopUpload() // The objects that its head counts may have been deleted too, so the next writer starts with a checkpoint.
	} else if err != nil && !errors.Is(err, errDamaged) {
		a.succession.recordFailure(time.Now())
		return err
	}
	a.recordHead(stored)
	return nil
}

func (a *Archiver) recordHead(current head) {
	if a.succession.recordHead(current, time.Now()); current.RestorableMs != 0 {
		a.restorableMs.Store(current.RestorableMs)
	}
}
