// Package headers caches the events root and timestamp of every attested height in a memory-mapped table.
//
// Each entry has its own checksum, which is verified on every read. The table therefore needs no fsync, no
// metadata and no recovery: an entry that is absent, torn or corrupt is fetched again. The checksum also covers
// the number of the last unfreeze that discarded the height, so an unfreeze truncates the table without a write.
package headers

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/rpc/transport"
	"github.com/wuyan-lending/bcr/ledger"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const (
	waitTimeout        = 500 * time.Millisecond
	failureLogInterval = 10 * time.Second
	// defaultWriteTimeout is how long the writes to the table may fail or hang before CheckWritable reports it.
	defaultWriteTimeout = 10 * time.Second
)

// Config configures a Store. Sources, WaitForLog, Logger and Metrics are optional.
type Config struct {
	Directory string
	Source    ledger.Source
	// Sources are untrusted servers of Source, in order of preference.
	Sources   []bcrv1connect.SourceServiceClient
	Transport *transport.Transport
	// WaitForLog returns once the replica is not catching up. If it is set, one goroutine verifies the stored entries, and calls it after
	// each chunk. Lookups do not depend on that scan, which takes 2 s of CPU time for 40M headers.
	WaitForLog func(context.Context) error
	Logger     *slog.Logger
	Metrics    prometheus.Registerer
}

// Store is one replica's header table. It is safe for concurrent use.
//
// A lookup goes through an immutable View, and trusts only the entry's checksum. chunks merely tells the workers what is left
// to verify, so it starts empty after Open, and its counts return to 0 at each unfreeze.
type Store struct {
	config         Config
	sources        *client.SourceSet
	table          *table
	fetchedHeaders *prometheus.CounterVec
	failureLog     rate.Sometimes
	// view is that of the latest checkpoint, or nil. It changes only under mutex.
	view atomic.Pointer[View]
	// unfinishedWriteTime is the start of the first write since the last one that succeeded or found the disk full, or nil.
	unfinishedWriteTime atomic.Pointer[time.Time]
	writeTimeout        time.Duration

	mutex sync.Mutex
	// chunks has one element for each chunk up to the view's checkpoint, and never shrinks.
	chunks []chunkState
	// workAvailable wakes an idle goroutine of a role.
	workAvailable [roleCount]*sync.Cond
	// progressed is closed and replaced whenever a lookup that failed may now succeed.
	progressed chan struct{}
}

// Open opens or creates the table, in constant time, and starts answering peers.
func Open(config Config) (*Store, error) {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	opened, err := openTable(config.Directory)
	if err != nil {
		return nil, err
	}
	factory := promauto.With(config.Metrics)
	store := &Store{
		config:       config,
		sources:      client.NewSourceSet(config.Sources...),
		table:        opened,
		failureLog:   rate.Sometimes{Interval: failureLogInterval},
		progressed:   make(chan struct{}),
		writeTimeout: defaultWriteTimeout,
		fetchedHeaders: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "bcr_headers_fetched_total", Help: "Headers fetched from a source or a peer.",
		}, []string{"origin"}),
	}
	for runner := range roleCount {
		store.workAvailable[runner] = sync.NewCond(&store.mutex)
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "bcr_headers_verified", Help: "Consecutive heights in the header table, from the source's first.",
	}, func() float64 { return float64(store.GetHeaderCount()) })
	config.Transport.HandleReadCall(methodGetEntries, store.handleGetEntries)
	config.Transport.HandleGatewayCall(methodGetEntries, store.handleGetEntries)
	return store, nil
}

// Close unmaps the table. Run and every lookup must have returned.
func (s *Store) Close() error { return s.table.closeFile() }

// SetCheckpoint sets the committed checkpoint up to which the table is filled. lastGoodHeights has the last good
// height of every unfreeze before it, oldest first. It does not block.
func (s *Store) SetCheckpoint(checkpoint ledger.Checkpoint, lastGoodHeights []uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous := s.view.Swap(&View{Checkpoint: checkpoint, store: s, lastGoodHeights: slices.Clone(lastGoodHeights)})
	for len(s.chunks) <= s.getChunkIndex(checkpoint.Height) {
		s.chunks = append(s.chunks, chunkState{})
	}
	if previous != nil && len(previous.lastGoodHeights) != len(lastGoodHeights) {
		for i := range s.chunks {
			s.chunks[i].verifiedCount, s.chunks[i].isDeferred = 0, false
		}
	}
	s.wakeWorker()
	s.reportProgress()
}

// WaitForHeight returns the latest view once it holds height. After 500 ms, or when ctx ends, it fails with
// apierror.HeadersMissing.
func (s *Store) WaitForHeight(ctx context.Context, height uint64) (*View, error) {
	if view, err := s.GetViewWithHeight(height); err == nil {
		return view, nil
	}
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	for {
		s.mutex.Lock()
		progressed := s.progressed
		s.mutex.Unlock()
		view, err := s.GetViewWithHeight(height)
		if err == nil {
			return view, nil
		}
		select {
		case <-progressed:
		case <-ctx.Done():
			return nil, err
		}
	}
}

// GetViewWithHeight is WaitForHeight without the wait.
func (s *Store) GetViewWithHeight(height uint64) (*View, error) {
	view := s.view.Load()
	if view == nil {
		return nil, apierror.New(apierror.HeadersMissing, "this replica has no committed checkpoint")
	}
	_, err := view.getEntry(height)
	return view, err
}

// GetHeaderCount returns the number of consecutive heights, from the source's first, that were verified since Open. A deferred
// chunk counts until a lookup or the scanner finds it damaged.
func (s *Store) GetHeaderCount() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	count := uint64(0)
	for _, chunk := range s.chunks {
		if chunk.isDeferred {
			chunk.verifiedCount = chunkHeaderCount
		}
		count += chunk.verifiedCount
		if chunk.verifiedCount < chunkHeaderCount {
			break
		}
	}
	return count
}

// CheckWritable returns an error while the disk keeps the table from following the checkpoint. It ignores an outage of the sources and a full
// disk, which can affect every replica at once.
func (s *Store) CheckWritable() error {
	if startTime := s.unfinishedWriteTime.Load(); startTime != nil && time.Since(*startTime) >= s.writeTimeout {
		return apierror.New(apierror.StorageFailure, "writes to %s have failed or hung for %s, so this replica seals no claim on new blocks",
			s.config.Directory, time.Since(*startTime).Round(time.Second))
	}
	return nil
}

// reportProgress requires s.mutex.
func (s *Store) reportProgress() {
	close(s.progressed)
	s.progressed = make(chan struct{})
}
