package snapshotstream

import (
	"context"
	"sync"
)

// ScanConcurrently runs up to maxScanCount scans, each of which buffers up to maxBufferedFrameCount frames.
const maxScanCount, maxBufferedFrameCount = 3, 32

// runningScan sets err before it closes frames.
type runningScan struct {
	frames chan Pairs
	err    error
}

// ScanConcurrently has the effect of calling scan for each index below count in order, and ends at the first error. It runs the next
// scans meanwhile, on goroutines that end before it returns. After an error, their Visitor fails with context.Canceled.
func ScanConcurrently(count int, scan func(index int, visit Visitor) error, visit Visitor) error {
	if count == 1 {
		return scan(0, visit)
	}
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	var running []*runningScan
	for nextIndex := 0; nextIndex < count || len(running) > 0; running = running[1:] {
		for ; nextIndex < count && len(running) < maxScanCount; nextIndex++ {
			index, started := nextIndex, &runningScan{frames: make(chan Pairs, maxBufferedFrameCount)}
			running = append(running, started)
			goroutines.Go(func() { started.bufferPairs(ctx, func(visit Visitor) error { return scan(index, visit) }) })
		}
		for frame := range running[0].frames {
			if err := frame.Visit(visit); err != nil {
				return err
			}
			framePool.Put(&frame)
		}
		if running[0].err != nil {
			return running[0].err
		}
	}
	return nil
}

var framePool = sync.Pool{New: func() any { return new(Pairs) }}

func (s *runningScan) bufferPairs(ctx context.Context, scan func(Visitor) error) {
	defer close(s.frames)
	var frame Pairs
	sendFrame := func() error {
		select {
		case s.frames <- frame:
		case <-ctx.Done():
		}
		frame = nil
		return ctx.Err()
	}
	s.err = scan(func(key, value []byte) error {
		if frame == nil {
			frame = (*framePool.Get().(*Pairs))[:0]
		}
		if frame = frame.Append(key, value); len(frame) < targetFrameBytes {
			return nil
		}
		return sendFrame()
	})
	if s.err == nil {
		s.err = sendFrame()
	}
}
