package packs

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/node/archive"
	"github.com/wuyan-lending/bcr/internal/node/packs/packcore"
	"github.com/wuyan-lending/bcr/internal/node/packs/packstore"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/rpc/lanes"
	"github.com/wuyan-lending/bcr/internal/rpc/transport"
)

const (
	putTimeout = 5 * time.Second
	// archiveTimeout leaves time for the replicas within the 3 s after which a client gives up an attempt.
	archiveTimeout = time.Second

	routeReplicas, routeArchive = "replicas", "archive"
)

// WriterConfig configures a Writer. Logger and Metrics are optional.
type WriterConfig struct {
	Transport *transport.Transport
	// Local is nil on a gateway.
	Local   *Service
	Archive *archive.Client
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// Writer makes new packs durable. It is safe for concurrent use.
//
// It does the I/O, and packcore makes the decisions under mutex. A pack that the archive has not taken within archiveTimeout goes
// to the replicas, as does every pack of series claims, so an outage of the archive refuses nothing.
type Writer struct {
	config  WriterConfig
	getTime func() time.Duration
	// packCounts and packBytes are by route.
	packCounts, packBytes *prometheus.CounterVec
	archiveFailures       prometheus.Counter

	mutex     sync.Mutex
	router    packcore.Router
	deferrals packcore.Deferrals
}

// NewWriter returns a Writer.
func NewWriter(config WriterConfig) *Writer {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	startTime := time.Now()
	factory, labels := promauto.With(config.Metrics), []string{"route"}
	w := &Writer{
		config: config, deferrals: packcore.Deferrals{}, getTime: func() time.Duration { return time.Since(startTime) },
		packCounts: factory.NewCounterVec(prometheus.CounterOpts{Name: "bcr_packs_written_total", Help: "Packs that this process made durable."}, labels),
		packBytes:  factory.NewCounterVec(prometheus.CounterOpts{Name: "bcr_packs_written_bytes_total", Help: "Size of those packs."}, labels),
		archiveFailures: factory.NewCounter(prometheus.CounterOpts{
			Name: "bcr_archive_write_failures_total", Help: "Packs that went to the replicas because the archive failed or was slow.",
		}),
	}
	for _, route := range []string{routeReplicas, routeArchive} { // A series that exists from the start has a rate at its first pack.
		w.countPacks(route, 0, 0)
	}
	return w
}

func (w *Writer) countPacks(route string, packCount int, byteCount uint32) {
	w.packCounts.WithLabelValues(route).Add(float64(packCount))
	w.packBytes.WithLabelValues(route).Add(float64(byteCount))
}

// CheckQuorum returns a retryable refusal unless a majority of the voters is responsive. It writes nothing.
func (w *Writer) CheckQuorum(placement packcore.Placement) error {
	return placement.CheckQuorum(w.isResponsive)
}

func (w *Writer) isResponsive(replicaID uint64) bool {
	return w.isLocal(replicaID) || w.config.Transport.IsResponsive(replicaID, lanes.Body)
}

func (w *Writer) isLocal(replicaID uint64) bool {
	return w.config.Local != nil && replicaID == w.config.Transport.ID()
}

// PrefersLargePacks reports whether the registry has an archive, where each pack costs a request and an object by either route.
func (w *Writer) PrefersLargePacks() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.router.HasArchive()
}

// StorePack returns once the pack of entries is durable, and sets their offsets. An error is a retryable refusal.
func (w *Writer) StorePack(ctx context.Context, placement packcore.Placement, priority packstore.Priority, entries []packcore.Entry) (*registry.PackReference, error) {
	replication := packcore.NewReplication(placement, entries)
	reference, route := replication.GetReference(), routeReplicas
	if priority != packstore.PrioritySeries && w.storeInArchive(ctx, placement, replication) {
		reference.ArchiveIndex, route = placement.ArchiveIndex, routeArchive
	} else if err := w.storeOnReplicas(ctx, placement, priority, replication); err != nil {
		return nil, err
	}
	w.countPacks(route, 1, reference.Size)
	return reference, nil
}

func (w *Writer) storeInArchive(ctx context.Context, placement packcore.Placement, replication *packcore.Replication) (isStored bool) {
	w.mutex.Lock()
	route := w.router.SelectRoute(w.getTime(), placement, len(replication.GetPack()))
	w.mutex.Unlock()
	if route == packcore.RouteProbe {
		go w.putInArchive(context.WithoutCancel(ctx), placement.ArchiveURL, replication.GetReference().Name, replication.GetPack())
	}
	return route == packcore.RouteArchive && w.putInArchive(ctx, placement.ArchiveURL, replication.GetReference().Name, replication.GetPack())
}

func (w *Writer) putInArchive(ctx context.Context, url string, name common.Hash, pack []byte) (isStored bool) {
	ctx, cancel := context.WithTimeout(ctx, archiveTimeout)
	defer cancel()
	bucket, err := w.config.Archive.GetBucket(ctx, url)
	if err == nil {
		err = bucket.Put(ctx, archive.GetPackKey(name), pack)
	}
	if err != nil {
		w.archiveFailures.Inc()
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.router.RecordResult(err) {
		w.config.Logger.Warn("the archive fails; packs go to the replicas", "error", err)
	}
	return err == nil
}

// storeOnReplicas ends once no majority is responsive. Raft does not notice that in a partial partition.
func (w *Writer) storeOnReplicas(ctx context.Context, placement packcore.Placement, priority packstore.Priority, replication *packcore.Replication) error {
	w.mutex.Lock()
	delivery := w.deferrals.StartDelivery(w.getTime(), replication.ListPuts(priority, w.isResponsive), w.isResponsive)
	w.mutex.Unlock()
	results := make(chan error, len(placement.VoterIDs))
	checks := time.NewTicker(packcore.TimerInterval)
	defer checks.Stop()
	for {
		w.mutex.Lock()
		puts := delivery.TakeDuePuts(w.getTime())
		w.mutex.Unlock()
		for _, put := range puts {
			go func() {
				response, err := w.sendPut(put, replication.GetRequest())
				w.mutex.Lock()
				defer w.mutex.Unlock()
				delivery.RecordResponse(w.getTime(), put.ReplicaID, len(response) > 0, err)
				results <- err
			}()
		}
		select {
		case result := <-results:
			if isDone, refusal := replication.RecordResult(result); isDone {
				return refusal
			}
		case <-checks.C:
			if err := w.CheckQuorum(placement); err != nil {
				return err
			}
		case <-ctx.Done():
			cause := context.Cause(ctx)
			return apierror.New(cmp.Or(apierror.ReasonOf(cause), apierror.Unavailable), "the pack is not durable on a majority of the voters: %v", cause)
		}
	}
}

// sendPut outlives the write of its pack, which saves a slower voter a fetch.
func (w *Writer) sendPut(put packcore.Put, request []byte) (response []byte, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), putTimeout)
	defer cancel()
	switch {
	case w.isLocal(put.ReplicaID):
		response, err = w.config.Local.putPack(ctx, put.Priority, request)
	case put.Priority == packstore.PrioritySeries: // It must not queue behind the other packs.
		response, err = w.config.Transport.Call(ctx, put.ReplicaID, lanes.Forward, putMethods[put.Priority], request)
	default:
		response, err = w.config.Transport.Call(ctx, put.ReplicaID, lanes.Body, putMethods[put.Priority], request)
	}
	if err != nil && ctx.Err() != nil {
		return nil, apierror.New(apierror.Overloaded, "replica %d did not store the pack within %v", put.ReplicaID, putTimeout)
	}
	return response, err
}
