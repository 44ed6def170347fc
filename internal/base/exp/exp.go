package exp

import (
	"bufio"
	"fmt"
	"os"
	"strconv"
	"sync"
	"time"
)

var (
	mu sync.Mutex
	w  *bufio.Writer
)

func Knob(name string, d int) int {
	if v, err := strconv.Atoi(os.Getenv("X_" + name)); err == nil {
		return v
	}
	return d
}
func Ms(name string, d int) time.Duration { return time.Duration(Knob(name, d)) * time.Millisecond }

func Trace(kind string, a ...any) {
	d := os.Getenv("X_TRACE")
	if d == "" {
		return
	}
	mu.Lock()
	defer mu.Unlock()
	if w == nil {
		f, _ := os.Create(fmt.Sprintf("%s/trace-%d", d, os.Getpid()))
		w = bufio.NewWriterSize(f, 1<<20)
		go func() {
			for range time.Tick(time.Second) {
				mu.Lock()
				w.Flush()
				mu.Unlock()
			}
		}()
	}
	fmt.Fprint(w, kind, " ", time.Now().UnixMilli()%100000000, " ")
	fmt.Fprintln(w, a...)
}
