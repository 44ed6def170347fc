package headers

import (
	"context"
	"errors"
	"sync"
	"syscall"
	"time"
)

const (
	chunkHeaderCount = 1 << 14
	workerCount      = 6
	fillRetryDelay   = 100 * time.Millisecond
)

// chunkState tracks an aligned range of chunkHeaderCount heights, the unit of fetching.
type chunkState struct {
	// verifiedCount is the length of the prefix that is known to be valid.
	verifiedCount uint64
	// isAssigned means that a worker is filling the chunk.
	isAssigned bool
	// isRequested means that a lookup has failed, so the chunk is filled before the others.
	isRequested bool
}

// fillTask is the unverified part of one chunk under one view.
type fillTask struct {
	view       *View
	chunkIndex int
	heights    heightRange
}

// Run verifies the stored entries, fetches the missing ones and follows the checkpoint, until ctx ends.
func (s *Store) Run(ctx context.Context) {
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() { s.runWorker(ctx) })
	}
	<-ctx.Done()
	s.mutex.Lock()
	s.workAvailable.Broadcast()
	s.mutex.Unlock()
	workers.Wait()
}

func (s *Store) runWorker(ctx context.Context) {
	for task := s.waitForTask(ctx); task != nil; task = s.waitForTask(ctx) {
		err := s.fillRange(ctx, task.view, task.heights)
		if err != nil && ctx.Err() == nil {
			s.failureLog.Do(func() {
				s.config.Logger.Warn("cannot fill the header table",
					"from_height", task.heights.From, "through_height", task.heights.Through, "error", err)
			})
			time.Sleep(fillRetryDelay)
		}
		s.finishTask(task, err == nil)
	}
}

func (s *Store) fillRange(ctx context.Context, view *View, heights heightRange) error {
	if view.hasEntry(heights.From) {
		heights.From += uint64(len(view.readValidEntries(heights)) / entryBytes)
	}
	if heights.From > heights.Through {
		return nil
	}
	entries, err := view.fetchEntries(ctx, heights)
	if err != nil {
		return err
	}
	s.unfinishedWriteTime.CompareAndSwap(nil, new(time.Now()))
	err = s.table.writeEntries(heights.From-s.config.Source.FirstHeight, entries)
	if err == nil || errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		s.unfinishedWriteTime.Store(nil)
	}
	return err
}

// waitForTask assigns a chunk to the caller. It returns nil when ctx has ended.
func (s *Store) waitForTask(ctx context.Context) *fillTask {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for ctx.Err() == nil {
		if task := s.selectTask(); task != nil {
			s.chunks[task.chunkIndex].isAssigned, s.chunks[task.chunkIndex].isRequested = true, false
			s.workAvailable.Signal() // There may be more tasks.
			return task
		}
		s.workAvailable.Wait()
	}
	return nil
}

// selectTask prefers requested chunks, and among equals the newest, which every new claim needs. It requires s.mutex.
func (s *Store) selectTask() *fillTask {
	var selected *fillTask
	view := s.view.Load()
	for i := len(s.chunks) - 1; i >= 0; i-- {
		chunk := s.chunks[i]
		heights := heightRange{
			From:    s.getChunkStart(i) + chunk.verifiedCount,
			Through: min(s.getChunkStart(i+1)-1, view.Checkpoint.Height),
		}
		if chunk.isAssigned || heights.From > heights.Through || (selected != nil && !chunk.isRequested) {
			continue
		}
		selected = &fillTask{view: view, chunkIndex: i, heights: heights}
		if chunk.isRequested {
			break
		}
	}
	return selected
}

func (s *Store) finishTask(task *fillTask, isFilled bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	chunk, startHeight := &s.chunks[task.chunkIndex], s.getChunkStart(task.chunkIndex)
	chunk.isAssigned = false
	// An unfreeze or a failed lookup during the task shortens the verified prefix.
	isCurrent := len(task.view.lastGoodHeights) == len(s.view.Load().lastGoodHeights)
	if isFilled && isCurrent && startHeight+chunk.verifiedCount == task.heights.From {
		chunk.verifiedCount += task.heights.countHeights()
	}
	if isFilled {
		s.reportProgress()
	}
}

// requestHeight schedules the fetch of a height whose entry is invalid.
func (s *Store) requestHeight(height uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	chunkIndex := s.getChunkIndex(height)
	chunk := &s.chunks[chunkIndex]
	chunk.verifiedCount, chunk.isRequested = min(chunk.verifiedCount, height-s.getChunkStart(chunkIndex)), true
	s.workAvailable.Signal()
}

func (s *Store) getChunkIndex(height uint64) int {
	return int((height - s.config.Source.FirstHeight) / chunkHeaderCount)
}

func (s *Store) getChunkStart(chunkIndex int) uint64 {
	return s.config.Source.FirstHeight + uint64(chunkIndex)*chunkHeaderCount
}
