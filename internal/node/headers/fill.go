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
	// hasStarted means that the chunk has had a task.
	hasStarted bool
	// isDeferred means that its first task found valid entries at both ends, and left the others to the scanner.
	isDeferred bool
}

// fillTask is the unverified part of one chunk under one view.
type fillTask struct {
	view       *View
	chunkIndex int
	heights    heightRange
	// mayDefer is set for the first task of a whole chunk that no lookup waits for.
	mayDefer bool
}

// role selects the chunks of a goroutine. The one scanner verifies the deferred ones, and the workers fill all others.
type role int

const (
	workerRole role = iota
	scannerRole
	roleCount
)

func (c chunkState) getRole() role {
	if c.isDeferred {
		return scannerRole
	}
	return workerRole
}

// Run verifies the stored entries, fetches the missing ones and follows the checkpoint, until ctx ends.
func (s *Store) Run(ctx context.Context) {
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() { s.runTasks(ctx, workerRole) })
	}
	workers.Go(func() { s.runTasks(ctx, scannerRole) })
	<-ctx.Done()
	s.mutex.Lock()
	for _, condition := range s.workAvailable {
		condition.Broadcast()
	}
	s.mutex.Unlock()
	workers.Wait()
}

func (s *Store) runTasks(ctx context.Context, runner role) {
	for task := s.waitForTask(ctx, runner); task != nil; task = s.waitForTask(ctx, runner) {
		if task.mayDefer && task.view.hasEntry(task.heights.From) && task.view.hasEntry(task.heights.Through) {
			s.deferTask(task)
			continue
		}
		err := s.fillRange(ctx, task.view, task.heights)
		if err != nil && ctx.Err() == nil {
			s.failureLog.Do(func() {
				s.config.Logger.Warn("cannot fill the header table",
					"from_height", task.heights.From, "through_height", task.heights.Through, "error", err)
			})
			time.Sleep(fillRetryDelay)
		}
		if s.finishTask(task, err == nil); runner == scannerRole {
			s.wakeWorker()               // The chunk may need another attempt.
			_ = s.config.WaitForLog(ctx) // A log that is blocked needs no processor.
		}
	}
}

func (s *Store) fillRange(ctx context.Context, view *View, heights heightRange) error {
	if heights.From = view.findInvalidHeight(heights); heights.From > heights.Through {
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
func (s *Store) waitForTask(ctx context.Context, runner role) *fillTask {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for ctx.Err() == nil {
		if task := s.selectTask(runner); task != nil {
			chunk := &s.chunks[task.chunkIndex]
			task.mayDefer = s.config.WaitForLog != nil && !chunk.hasStarted && !chunk.isRequested && task.heights.countHeights() == chunkHeaderCount
			chunk.isAssigned, chunk.isRequested, chunk.hasStarted = true, false, true
			s.workAvailable[runner].Signal() // There may be more tasks.
			return task
		}
		s.workAvailable[runner].Wait()
	}
	return nil
}

// selectTask prefers requested chunks, and among equals the newest, which every new claim needs. It requires s.mutex.
func (s *Store) selectTask(runner role) *fillTask {
	var selected *fillTask
	view := s.view.Load()
	for i := len(s.chunks) - 1; i >= 0; i-- {
		chunk := s.chunks[i]
		heights := heightRange{
			From:    s.getChunkStart(i) + chunk.verifiedCount,
			Through: min(s.getChunkStart(i+1)-1, view.Checkpoint.Height),
		}
		if chunk.isAssigned || chunk.getRole() != runner || heights.From > heights.Through || (selected != nil && !chunk.isRequested) {
			continue
		}
		selected = &fillTask{view: view, chunkIndex: i, heights: heights}
		if chunk.isRequested {
			break
		}
	}
	return selected
}

func (s *Store) deferTask(task *fillTask) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	chunk := &s.chunks[task.chunkIndex]
	chunk.isAssigned, chunk.isDeferred = false, s.isCurrent(task) && !chunk.isRequested
	s.workAvailable[scannerRole].Signal()
}

func (s *Store) wakeWorker() { s.workAvailable[workerRole].Signal() }

// isCurrent reports whether no unfreeze has followed the start of task.
func (s *Store) isCurrent(task *fillTask) bool {
	return len(task.view.lastGoodHeights) == len(s.view.Load().lastGoodHeights)
}

func (s *Store) finishTask(task *fillTask, isFilled bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	chunk, startHeight := &s.chunks[task.chunkIndex], s.getChunkStart(task.chunkIndex)
	chunk.isAssigned, chunk.isDeferred = false, false
	// An unfreeze or a failed lookup during the task shortens the verified prefix.
	if isFilled && s.isCurrent(task) && startHeight+chunk.verifiedCount == task.heights.From {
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
	chunk.verifiedCount, chunk.isRequested, chunk.isDeferred = min(chunk.verifiedCount, height-s.getChunkStart(chunkIndex)), true, false
	s.wakeWorker()
}

func (s *Store) getChunkIndex(height uint64) int {
	return int((height - s.config.Source.FirstHeight) / chunkHeaderCount)
}

func (s *Store) getChunkStart(chunkIndex int) uint64 {
	return s.config.Source.FirstHeight + uint64(chunkIndex)*chunkHeaderCount
}
