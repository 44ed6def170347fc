// Package xp is temporary instrumentation.
package xp

import (
	"fmt"
	"os"
	"runtime"
	"runtime/metrics"
	"runtime/pprof"
	"sort"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

type stat struct{ count, sum atomic.Int64 }

var stats sync.Map

// Int reads a knob.
func Int(name string, fallback int) int {
	if value, err := strconv.Atoi(os.Getenv("X" + name)); err == nil {
		return value
	}
	return fallback
}

// Us reads a knob in microseconds.
func Us(name string, fallback int) time.Duration {
	return time.Duration(Int(name, fallback)) * time.Microsecond
}

// Add records a duration with a weight.
func Add(name string, weight int, d time.Duration) {
	s, ok := stats.Load(name)
	if !ok {
		s, _ = stats.LoadOrStore(name, new(stat))
	}
	s.(*stat).count.Add(int64(weight))
	s.(*stat).sum.Add(int64(d) * int64(weight))
}

// Since records the time since start.
func Since(name string, weight int, start time.Time) { Add(name, weight, time.Since(start)) }

func init() {
	if directory := os.Getenv("XDIR"); directory != "" {
		go func() {
			var last int64
			isHarness := strings.Contains(os.Args[0], "harness")
			if isHarness && os.Getenv("XMUTEX") != "" {
				runtime.SetMutexProfileFraction(100)
			}
			for {
				time.Sleep(time.Second - time.Duration(time.Now().UnixNano())%time.Second)
				var u syscall.Rusage
				syscall.Getrusage(0, &u)
				Add("cpu."+os.Args[1], 1, time.Duration(u.Utime.Nano()+u.Stime.Nano()-last))
				last = u.Utime.Nano() + u.Stime.Nano()
				if isHarness && os.Getenv("XMUTEX") != "" {
					f, _ := os.Create(directory + ".mutex")
					pprof.Lookup("mutex").WriteTo(f, 0)
					f.Close()
					s := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/sched/goroutines/runnable:goroutines"}, {Name: "/sched/goroutines/running:goroutines"}}
					metrics.Read(s)
					Add("gc", 1000, time.Duration(s[0].Value.Uint64())*time.Millisecond)
					Add("runnable", 1000, time.Duration(s[1].Value.Uint64())*time.Millisecond)
					Add("running", 1000, time.Duration(s[2].Value.Uint64())*time.Millisecond)
				}
				var lines []string
				stats.Range(func(k, v any) bool {
					lines = append(lines, fmt.Sprintln(k, v.(*stat).count.Swap(0), v.(*stat).sum.Swap(0), time.Now().UnixMilli()))
					return true
				})
				sort.Strings(lines)
				f, _ := os.OpenFile(fmt.Sprint(directory, "/", os.Getpid()), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600)
				for _, l := range lines {
					f.WriteString(l)
				}
				f.Close()
			}
		}()
	}
}

var variants = func() (all []map[string]int) {
	for _, v := range strings.Split(os.Getenv("XV"), "/") {
		m := map[string]int{}
		for _, kv := range strings.Split(v, "+") {
			if k, val, ok := strings.Cut(kv, ":"); ok {
				m[k], _ = strconv.Atoi(val)
			}
		}
		all = append(all, m)
	}
	return
}()

// Dyn reads a knob that changes every second.
func Dyn(name string, fallback int) int {
	if v, ok := variants[int(time.Now().Unix())%len(variants)][name]; ok {
		return v
	}
	return fallback
}

// DynUs is Dyn in microseconds.
func DynUs(name string, fallback int) time.Duration {
	return time.Duration(Dyn(name, fallback)) * time.Microsecond
}
