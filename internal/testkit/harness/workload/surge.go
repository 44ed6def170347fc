package workload

import "time"

// Surge multiplies the rate of open-loop claims by Factor for the first Duration of the load. The zero value changes nothing.
type Surge struct {
	Duration Duration `json:"duration"`
	Factor   float64  `json:"factor"`
}

// ToSteadyTime returns how long the steady rate needs for the claims that are due at elapsed.
func (s Surge) ToSteadyTime(elapsed time.Duration) time.Duration {
	return elapsed + time.Duration((s.Factor-1)*float64(min(elapsed, s.Duration.Duration)))
}

// FromSteadyTime is the inverse of ToSteadyTime.
func (s Surge) FromSteadyTime(steadyTime time.Duration) time.Duration {
	if end := s.ToSteadyTime(s.Duration.Duration); steadyTime >= end {
		return steadyTime - end + s.Duration.Duration
	}
	return time.Duration(float64(steadyTime) / s.Factor)
}
