package simulation

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"
)

// scheduler runs events in order of simulated time, and events of equal time in order of creation.
type scheduler struct {
	now    time.Duration
	random *rand.Rand
	events []event // latest first
}

type event struct {
	time time.Duration
	run  func()
}

func (s *scheduler) scheduleEvent(delay time.Duration, run func()) {
	index, _ := slices.BinarySearchFunc(s.events, s.now+delay, func(queued event, target time.Duration) int {
		return cmp.Compare(target, queued.time)
	})
	s.events = slices.Insert(s.events, index, event{time: s.now + delay, run: run})
}

// repeatEvent calls run after each getDelay until it returns false.
func (s *scheduler) repeatEvent(getDelay func() time.Duration, run func() bool) {
	var step func()
	step = func() {
		if run() {
			s.scheduleEvent(getDelay(), step)
		}
	}
	s.scheduleEvent(getDelay(), step)
}

// runUntil reports whether isDone became true within timeout.
func (s *scheduler) runUntil(timeout time.Duration, isDone func() bool) bool {
	for deadline := s.now + timeout; !isDone(); {
		last := len(s.events) - 1
		if last < 0 || s.events[last].time > deadline {
			s.now = deadline
			return false
		}
		next := s.events[last]
		s.events, s.now = s.events[:last], next.time
		next.run()
	}
	return true
}

func (s *scheduler) runFor(duration time.Duration) {
	s.runUntil(duration, func() bool { return false })
}

func (s *scheduler) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit) + 1))
}

func (s *scheduler) drawChance(probability float64) bool { return s.random.Float64() < probability }

func drawElement[Element any](s *scheduler, elements ...Element) Element {
	return elements[s.random.IntN(len(elements))]
}
