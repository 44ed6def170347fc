package diag

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"
)

var mu sync.Mutex
var samples = map[string][]time.Duration{}
var X = os.Getenv("X")

func Has(s string) bool { return strings.Contains(X, s) }

func Since(name string, t time.Time) { Add(name, time.Since(t)) }
func Add(name string, d time.Duration) {
	mu.Lock()
	samples[name] = append(samples[name], d)
	mu.Unlock()
}

func Run() {
	go func() {
		for {
			t := time.Now()
			time.Sleep(20 * time.Millisecond)
			Add("timer", time.Since(t)-20*time.Millisecond)
		}
	}()
	if Has("P") {
		time.AfterFunc(time.Second, func() { runtime.GOMAXPROCS(3 * runtime.GOMAXPROCS(0)) })
	}
	for range time.Tick(3 * time.Second) {
		mu.Lock()
		s := samples
		samples = map[string][]time.Duration{}
		mu.Unlock()
		line := fmt.Sprint(len(s["worker"]))
		for _, k := range []string{"GetVerdict", "barrier", "round", "worker", "timer"} {
			if v := s[k]; len(v) > 0 {
				slices.Sort(v)
				line += fmt.Sprintf(" %s %d/%d", k[:1], v[len(v)/2].Milliseconds(), v[len(v)*99/100].Milliseconds())
			}
		}
		f, _ := os.OpenFile(os.Getenv("XF"), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
		fmt.Fprintln(f, line)
		f.Close()
	}
}
