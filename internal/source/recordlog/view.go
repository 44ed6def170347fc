package recordlog

import (
	"encoding/binary"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wuyan-lending/bcr/apierror"
)

const (
	// extentsPerSample and minSampleInterval make the search for uncached pages cost little when there are none. Until it finds one, each costs a serial
	// read. After that, all extents are prefetched for uncachedDuration. See journal/uncached-proofs.md.
	extentsPerSample  = 64
	minSampleInterval = time.Millisecond
	uncachedDuration  = time.Second
	// maxPrefetchBytes bounds the read of one extent, of which the caller may need only a part. The rest faults one page at a time.
	maxPrefetchBytes = 256 << 10
)

// Extent is a range of bytes within a file.
type Extent struct {
	Offset int64
	Size   int
}

var pageSize, processStartTime = int64(os.Getpagesize()), time.Now()

// Prefetch starts to read all extents at once, if a recent sample was not in the page cache. A page fault would read one at a time.
func (f *File) Prefetch(extents []Extent) {
	mapping := *f.mapping.Load()
	getPages := func(extent Extent) []byte {
		return mapping[min(extent.Offset&^(pageSize-1), int64(len(mapping))):min(extent.Offset+int64(min(extent.Size, maxPrefetchBytes)), int64(len(mapping)))]
	}
	now := time.Since(processStartTime)
	if i := rand.IntN(extentsPerSample); i < len(extents) && now >= time.Duration(f.nextSampleTime.Load()) {
		f.nextSampleTime.Store(int64(now + minSampleInterval))
		for i < len(extents) && isPageCached(getPages(extents[i])) {
			i += extentsPerSample
		}
		if i < len(extents) {
			f.prefetchEndTime.Store(int64(now + uncachedDuration))
			f.loader.startLoading(f.File)
		}
	}
	if len(extents) < 2 || !f.WasRecentlyUncached() {
		return
	}
	for _, extent := range extents {
		_ = unix.Madvise(getPages(extent), unix.MADV_WILLNEED) // A hint that is refused changes no result.
	}
}

// WasRecentlyUncached reports whether Prefetch now advises the kernel.
func (f *File) WasRecentlyUncached() bool {
	return time.Since(processStartTime) < time.Duration(f.prefetchEndTime.Load())
}

// View is the records of some heights, in mapped memory. The zero value is empty. It belongs to one goroutine, and reuses its buffers.
type View struct {
	// Extents has the range in Log.Data of each record.
	Extents []Extent
	// Records is valid only during the call of ViewRecords' visit.
	Records [][]byte
}

// LocateRecords sets view.Extents to the result of LocateRecord for each of heights.
func (l *Log) LocateRecords(view *View, heights []uint64, maxSize int) (err error) {
	current := l.state.Load()
	view.Extents = view.Extents[:0]
	for _, height := range heights {
		if height < current.FirstHeight || height >= current.NextHeight {
			return apierror.New(apierror.StorageFailure, "%s has no record of height %d", l.Data.Name(), height)
		}
		view.Extents = append(view.Extents, Extent{current.locateOffset(height), 2 * offsetSize})
	}
	l.offsets.Prefetch(view.Extents)
	err = l.offsets.viewMapping(func(offsets []byte) error {
		// The loads have a loop of their own, so that their cache misses overlap.
		for i, located := range view.Extents {
			start, end := binary.BigEndian.Uint64(offsets[located.Offset:]), binary.BigEndian.Uint64(offsets[located.Offset+offsetSize:])
			view.Extents[i] = Extent{int64(start), int(end - start)}
		}
		return nil
	})
	for i, extent := range view.Extents {
		if err == nil && (extent.Offset < 0 || extent.Size < 0 || extent.Size > maxSize || extent.Offset > current.DataSize-int64(extent.Size)) {
			err = apierror.New(apierror.StorageFailure, "%s is corrupt: height %d has %d bytes at offset %d", l.offsets.Name(), heights[i], extent.Size, extent.Offset)
		}
	}
	return err
}

// ViewRecords sets view.Records to those of heights, and calls visit. A page fault of visit that fails is an error.
func (l *Log) ViewRecords(view *View, heights []uint64, maxSize int, visit func() error) error {
	if err := l.LocateRecords(view, heights, maxSize); err != nil {
		return err
	}
	l.Data.Prefetch(view.Extents)
	return l.Data.viewMapping(func(data []byte) error {
		view.Records = view.Records[:0]
		for _, extent := range view.Extents {
			view.Records = append(view.Records, data[extent.Offset:][:extent.Size])
		}
		var sum byte
		for _, record := range view.Records { // These loads have a loop of their own, so that their misses of the cache and the TLB overlap.
			if len(record) > 0 {
				sum += record[0] + record[len(record)-1]
			}
		}
		runtime.KeepAlive(sum)
		return visit()
	})
}

// viewMapping calls read with the file's content. A page fault that fails is an error.
func (f *File) viewMapping(read func(content []byte) error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		cause := recover()
		if _, isFault := cause.(interface{ Addr() uintptr }); isFault {
			err = apierror.New(apierror.StorageFailure, "read %s: I/O error or end of file", f.Name())
		} else if cause != nil {
			panic(cause)
		}
	}()
	mapping := *f.mapping.Load()
	if len(mapping) == 0 {
		return apierror.New(apierror.StorageFailure, "read %s: %v", f.Name(), os.ErrClosed)
	}
	return read(mapping)
}
