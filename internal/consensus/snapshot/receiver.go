package snapshot

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/wuyan-lending/bcr/apierror"
	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
)

const (
	// marginBytes is required in addition to the share that grows with the state.
	marginBytes = 256 << 20
	// minAvailableBytes is the free space at which a download stops, so that the Raft log stays writable.
	minAvailableBytes = 64 << 20
	spoolDirectory    = "snapshot-spool"

	minRetryDelay, maxRetryDelay = 2 * time.Second, 5 * time.Minute
)

// GetRequiredBytes returns the free disk space that a snapshot of stateBytes needs. The old state stays until the new
// one is complete, and a quarter is added for the entries that commit meanwhile.
func GetRequiredBytes(stateBytes uint64) uint64 { return stateBytes + stateBytes/4 + marginBytes }

// Receiver downloads the snapshots of one replica, one at a time.
type Receiver struct {
	fs        vfs.FS
	directory string // of the spool
	// insufficientBytes is the free space that the last download has exhausted. Another writer may have been the cause,
	// so it counts only until retryTime. retryDelay doubles with each such download.
	insufficientBytes uint64
	retryTime         time.Time
	retryDelay        time.Duration
}

// NewReceiver spools in a subdirectory of parentDirectory, and removes what an interrupted download left there.
func NewReceiver(fs vfs.FS, parentDirectory string) (*Receiver, error) {
	receiver := &Receiver{fs: fs, directory: fs.PathJoin(parentDirectory, spoolDirectory)}
	return receiver, fs.RemoveAll(receiver.directory)
}

// StartDownload accepts the snapshot that Serve offers on stream, if its applied index is at least minIndex and it
// fits on the disk. base is the state's DescribeBase. Unless it fails, the Download closes stream, which must also end with ctx.
func (r *Receiver) StartDownload(ctx context.Context, stream io.ReadWriteCloser, minIndex uint64, base []byte) (*Download, error) {
	reader, offer := bufio.NewReader(stream), &pb.SnapshotOffer{}
	if err := protodelim.UnmarshalFrom(reader, offer); err != nil {
		return nil, fmt.Errorf("read the snapshot offer: %w", err)
	}
	if offer.GetAppliedIndex() < minIndex {
		return nil, fmt.Errorf("the source's applied index %d is below %d", offer.GetAppliedIndex(), minIndex)
	}
	if err := r.fs.MkdirAll(r.directory, 0o700); err != nil {
		return nil, err
	}
	usage, err := r.fs.GetDiskUsage(r.directory)
	if err != nil {
		return nil, err
	}
	if time.Now().After(r.retryTime) {
		r.insufficientBytes = 0
	}
	if err := r.checkSpace(offer.GetStateBytes(), usage.AvailBytes); err != nil {
		return nil, err
	}
	if _, err := protodelim.MarshalTo(stream, wrapperspb.Bytes(base)); err != nil {
		return nil, err
	}
	download := &Download{
		ctx: ctx, receiver: r, stream: stream, offer: offer, initialAvailableBytes: usage.AvailBytes, startTime: time.Now(),
		spool: spool{fs: r.fs, directory: r.directory},
	}
	download.startReading(reader)
	return download, nil
}

func (r *Receiver) recordExhaustion(availableBytes uint64) {
	r.retryDelay = min(max(2*r.retryDelay, minRetryDelay), maxRetryDelay)
	r.insufficientBytes, r.retryTime = availableBytes, time.Now().Add(r.retryDelay)
}

func (r *Receiver) checkSpace(stateBytes, availableBytes uint64) error {
	requiredBytes := max(GetRequiredBytes(stateBytes), r.insufficientBytes+r.insufficientBytes/2)
	if availableBytes < requiredBytes {
		return apierror.New(apierror.StorageFailure, "a snapshot of %d MiB needs %d MiB of free disk space, and %d MiB are free; enlarge the disk",
			stateBytes>>20, (requiredBytes+1<<20-1)>>20, availableBytes>>20)
	}
	return nil
}
