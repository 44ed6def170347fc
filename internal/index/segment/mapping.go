package segment

import (
	"crypto/sha256"
	"os"
	"path/filepath"
	"reflect"
	"runtime/debug"

	"github.com/ethereum/go-ethereum/common"
)

// CatchPageFaults calls read, and returns a StorageFailure if the calling goroutine touches an unreadable page of
// segments meanwhile. A truncated file or an I/O error would otherwise end the process with SIGBUS.
func CatchPageFaults(read func() error, segments ...*Segment) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		cause := recover()
		if cause == nil {
			return
		}
		if fault, isFault := cause.(interface{ Addr() uintptr }); isFault {
			for _, mapped := range segments {
				if fault.Addr()-reflect.ValueOf(mapped.Data).Pointer() < uintptr(len(mapped.Data)) {
					err = mapped.markCorrupt("the file is truncated or unreadable")
					return
				}
			}
		}
		panic(cause)
	}()
	return read()
}

// CompareFile reports whether the segment's name in directory still refers to the mapped file, and whether that file
// has also not been written since it was mapped.
func (s *Segment) CompareFile(directory string) (isSameFile, isUnmodified bool) {
	current, err := os.Stat(filepath.Join(directory, s.Name))
	isSameFile = err == nil && os.SameFile(s.fileInfo, current)
	return isSameFile, isSameFile && current.ModTime().Equal(s.fileInfo.ModTime())
}

// ComputeDigest returns the SHA-256 of the page checksums and the footer.
func (s *Segment) ComputeDigest() (digest common.Hash, err error) {
	err = CatchPageFaults(func() error {
		digest = sha256.Sum256(s.Data[s.DataSize:])
		return nil
	}, s)
	return digest, err
}
