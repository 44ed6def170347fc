package fullbook

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// progress is the course of a counter that never falls, such as a commit index. Once sorted, its times and values ascend.
type progress []progressPoint

type progressPoint struct {
	time  time.Duration
	value uint64
}

// sortPoints orders the points by time, and drops those that show nothing new.
func (p progress) sortPoints() progress {
	slices.SortFunc(p, func(left, right progressPoint) int { return cmp.Compare(left.time, right.time) })
	kept := p[:0]
	for _, point := range p {
		if len(kept) == 0 || point.value > kept[len(kept)-1].value {
			kept = append(kept, point)
		}
	}
	return kept
}

// findTime returns when the counter was first seen at value or above.
func (p progress) findTime(value uint64) (_ time.Duration, isReached bool) {
	index := sort.Search(len(p), func(i int) bool { return p[i].value >= value })
	if index == len(p) {
		return 0, false
	}
	return p[index].time, true
}

// findValue returns the last value that had been seen at a time, or 0.
func (p progress) findValue(at time.Duration) uint64 {
	if count := sort.Search(len(p), func(i int) bool { return p[i].time > at }); count > 0 {
		return p[count-1].value
	}
	return 0
}

// measureLag returns for how long the counter has been above value at a time.
func (p progress) measureLag(value uint64, at time.Duration) time.Duration {
	if passedAt, isPassed := p.findTime(value + 1); isPassed {
		return max(at-passedAt, 0)
	}
	return 0
}

func trackRegistry(samples []RegistrySample, getValue func(RegistrySample) uint64) progress {
	points := make(progress, len(samples))
	for i, sample := range samples {
		points[i] = progressPoint{sample.Time, getValue(sample)}
	}
	return points.sortPoints()
}

func getCommitIndex(sample RegistrySample) uint64 { return sample.CommitIndex }
func getSweptIndex(sample RegistrySample) uint64  { return sample.SweptIndex }
func getClaimCount(sample RegistrySample) uint64  { return sample.ClaimCount }
