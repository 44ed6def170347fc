package packcore

import (
	"fmt"
	"time"
)

const maxTimeoutFactor = 16

type job struct {
	startTime  time.Duration
	isPeerRead bool
}

// jobSet tracks the work on the disk. An operation on a hung disk may never return, so only the age of its job shows the fault.
type jobSet struct {
	core    *Core
	running map[*job]struct{}
	// timeout is Config.Timeout, or more on a disk that has been slow since the last successful completion. Otherwise none would
	// ever end there.
	timeout time.Duration
	// hangErr is set while a job exceeds timeout, and readHangErr while that is a read for a peer.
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
			s.slowCount, s.timeout = s.slowCount+1, min(2*s.timeout, maxTimeoutFactor*s.core.config.Timeout)
			s.detectHang()
		}
		done(err)
	})
}

func (s *jobSet) isOverdue(running *job) bool {
	return s.core.environment.Now()-running.startTime > s.timeout
}

func (s *jobSet) detectHang() {
	s.hangErr, s.readHangErr = nil, nil
	for running := range s.running {
		if !s.isOverdue(running) {
			continue
		}
		if s.hangErr == nil {
			s.hangErr = blockingError{fmt.Errorf("an operation on the packs of replica %d has not ended within %v", s.core.config.ID, s.timeout)}
		}
		if running.isPeerRead {
			s.readHangErr = s.hangErr
		}
	}
}
