package registry_test

import (
	"io"
	"math/rand/v2"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// cloneableFS can be cloned while other goroutines use it. MemFS cannot: its Lock, Link and ReuseForWrite take a read lock twice,
// which deadlocks if CrashClone asks for the write lock in between.
type cloneableFS struct {
	*vfs.MemFS
	mutex sync.Mutex
}

func (fs *cloneableFS) CrashClone(config vfs.CrashCloneCfg) *vfs.MemFS {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return fs.MemFS.CrashClone(config)
}

func (fs *cloneableFS) Lock(path string) (io.Closer, error) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return fs.MemFS.Lock(path)
}

func (fs *cloneableFS) Link(oldPath, newPath string) error {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return fs.MemFS.Link(oldPath, newPath)
}

func (fs *cloneableFS) ReuseForWrite(oldPath, newPath string, category vfs.DiskWriteCategory) (vfs.File, error) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return fs.MemFS.ReuseForWrite(oldPath, newPath, category)
}

// recordPowerLosses returns a file system that clones disk before one in interval of its writes, as a power loss would leave it.
// stopRecording returns those clones.
func recordPowerLosses(disk *vfs.MemFS, seed uint64, interval int) (_ vfs.FS, stopRecording func() []vfs.FS) {
	fs := &cloneableFS{MemFS: disk}
	var mutex sync.Mutex
	var clones []vfs.FS
	random, isStopped := rand.New(rand.NewPCG(seed, 0)), false
	stopRecording = func() []vfs.FS {
		mutex.Lock()
		defer mutex.Unlock()
		isStopped = true
		return clones
	}
	return interceptWrites(fs, func() error {
		mutex.Lock()
		defer mutex.Unlock()
		if !isStopped && random.IntN(interval) == 0 {
			clones = append(clones, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}))
		}
		return nil
	}), stopRecording
}
