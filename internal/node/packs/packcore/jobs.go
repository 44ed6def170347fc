package packcore

import (
	"fmt"
	"time"
)

type job struct {
	startTime  time.Duration
	isPeerRead bool
}

// jobSet tracks the work on the disk. An operation on a hung disk may never return, so only the age of its job shows the fault.
type jobSet struct {
	core    *Core
	running map[*job]struct{}
	// hangErr is set while a job exceeds Config.Timeout, and readHangErr while that is a read for a peer.
	hangErr, readHangErr error
	// slowCount counts the jobs that ended after that timeout, which tells a slow disk from a hung one.
	slowCount uint64
}

func (s *jobSet) startJob(work func() error, done func(error)) { s.trackJob(&job{}, work, done) }

func (s *jobSet) trackJob(started *job, work func() error, done func(error)) {
	started.startTime = s.core.environment.Now()
	s.running[started] = struct{}{}
	s.core.environment.StartJob(work, func(err error) {
		if delete(s.running, started); s.isOverdue(started) {
			s.slowCount++
			s.detectHang()
		}
		done(err)
	})
}

func (s *jobSet) isOverdue(running *job) bool {
	return s.core.environment.Now()-running.startTime > s.core.config.Timeout
}

func (s *jobSet) detectHang() {
	s.hangErr, s.readHangErr = nil, nil
	for running := range s.running {
		if !s.isOverdue(running) {
			continue
		}
		if s.hangErr == nil {
			s.hangErr = blockingError{fmt.Errorf("an operation on the packs of replica %d has not ended within %v", s.core.config.ID, s.core.config.Timeout)}
		}
		if running.isPeerRead {
			s.readHangErr = s.hangErr
		}
	}
}
