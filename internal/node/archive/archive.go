// Package archive stores a registry's immutable objects in an S3-compatible bucket or in a directory.
//
// A URL names the archive, and holds no credential: the AWS SDK takes those from its usual sources. Each registry has a prefix of
// its own, with a marker that Initialize writes. A host uses no archive without that marker, so an object cannot end up in a directory or
// bucket that merely has the same name there.
package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"gocloud.dev/blob"
	_ "gocloud.dev/blob/fileblob" // It registers the scheme file.
	_ "gocloud.dev/blob/s3blob"   // It registers the scheme s3.
	"gocloud.dev/gcerrors"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/base/filesystem"
)

// MarkerKey is that of the object that Initialize writes.
const MarkerKey = "registry"

// ErrNotFound means that the archive answered, and has no such object.
var ErrNotFound = errors.New("the archive has no such object")

// GetPackKey returns the key of a pack. Its first level keeps the directories of a file system small.
func GetPackKey(name common.Hash) string { return fmt.Sprintf("packs/%x/%x", name[:1], name[:]) }

// parseURL never repeats text, which may hold a password.
func parseURL(text string) (*url.URL, error) {
	location, err := url.Parse(text)
	switch {
	case err != nil:
	case location.User != nil || strings.Contains(location.Query().Get("endpoint"), "@"):
		return nil, apierror.New(apierror.InvalidArgument, "the archive URL must hold no credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY on each host instead")
	case location.Scheme == "s3" && location.Host != "" && hasKnownOptions(location):
		return location, nil
	case location.Scheme == "file" && location.Host == "" && location.RawQuery == "" && path.IsAbs(location.Path):
		return location, nil
	}
	return nil, apierror.New(apierror.InvalidArgument, "the archive URL must be file:///ABSOLUTE/DIRECTORY or s3://BUCKET[/PREFIX][?OPTIONS], with options among %v", s3Options)
}

// s3Options are those of gocloud.dev/blob/s3blob that mean the same on every host.
var s3Options = []string{"region", "endpoint", "use_path_style", "ssetype", "kmskeyid", "fips", "dualstack", "request_checksum_calculation"}

func hasKnownOptions(location *url.URL) bool {
	options, err := url.ParseQuery(location.RawQuery)
	for _, name := range s3Options {
		delete(options, name)
	}
	return err == nil && len(options) == 0
}

// Bucket is one registry's part of an archive. It is safe for concurrent use. Each call returns once its context has ended, even if
// a file system hangs. Neither driver holds anything that must be closed.
type Bucket struct {
	urlText string
	objects *blob.Bucket
	// directory is empty for S3.
	directory string
	// checksMount is set for a directory whose marker was read. An unmounted file system leaves an empty directory, which takes writes.
	checksMount bool
	// putLatency is a time.Duration. Concurrent updates may lose one.
	putLatency atomic.Int64
}

// Open checks urlText, but not that the archive is reachable or initialized.
func Open(ctx context.Context, urlText string, registryID common.Hash) (*Bucket, error) {
	location, err := parseURL(urlText)
	if err != nil {
		return nil, err
	}
	return runUntilDone(ctx, func() (_ *Bucket, err error) {
		bucket, prefix := &Bucket{urlText: urlText}, fmt.Sprintf("%x", registryID[:])
		if location.Scheme == "file" {
			bucket.directory = filepath.Join(location.Path, prefix)
			location.RawQuery = "no_tmp_dir=true&metadata=skip"
		} else {
			prefix, location.Path = strings.TrimPrefix(path.Join(location.Path, prefix), "/"), ""
			// The callers verify what they read. The SDK cannot verify a range, and would log that for each.
			location.RawQuery += "&response_checksum_validation=when_required"
		}
		if bucket.objects, err = blob.OpenBucket(context.WithoutCancel(ctx), location.String()); err != nil {
			return nil, fmt.Errorf("open the archive: %w", err)
		}
		bucket.objects = blob.PrefixedBucket(bucket.objects, prefix+"/")
		return bucket, nil
	})
}

// Initialize writes the marker. Call it only once every replica is known to reach these objects.
func (b *Bucket) Initialize(ctx context.Context) error {
	return b.Put(ctx, MarkerKey, []byte("This prefix holds the archive of a bcr registry. Its objects may be the only copies.\n"))
}

// Put returns nil once the object is durable. An existing one is replaced atomically.
func (b *Bucket) Put(ctx context.Context, key string, content []byte) error {
	startTime := time.Now()
	_, err := runUntilDone(ctx, func() (any, error) {
		var file *os.File
		writeCtx, abort := context.WithCancel(ctx)
		defer abort()
		writer, err := b.objects.NewWriter(writeCtx, key, &blob.WriterOptions{ContentType: "application/octet-stream", BeforeWrite: func(as func(any) bool) error {
			as(&file)
			return nil
		}})
		if err != nil {
			return nil, err
		}
		// The library renames a file without syncing it or its directory.
		if _, err = writer.Write(content); err == nil && file != nil {
			err = file.Sync()
		}
		if err != nil {
			abort()
		}
		if err := cmp.Or(err, writer.Close()); err != nil || file == nil {
			return nil, err
		}
		for directory := path.Dir(key); err == nil; directory = path.Dir(directory) {
			if err = filesystem.SyncDirectory(os.Open, filepath.Join(b.directory, directory)); directory == "." {
				return nil, cmp.Or(err, filesystem.SyncDirectory(os.Open, filepath.Dir(b.directory)))
			}
		}
		return nil, err
	})
	if err == nil {
		err = b.checkMount(ctx, MarkerKey, key) // The file system may also have returned since the write.
		b.putLatency.Store(int64(max(time.Since(startTime), b.GetPutLatency()*7/8)))
	}
	return describeFailure("write", key, err)
}

// GetPutLatency returns about the longest time that a recent successful Put has taken.
func (b *Bucket) GetPutLatency() time.Duration { return time.Duration(b.putLatency.Load()) }

// checkMount fails if b.checksMount is set and one of keys is absent.
func (b *Bucket) checkMount(ctx context.Context, keys ...string) error {
	if !b.checksMount {
		return nil
	}
	_, err := runUntilDone(ctx, func() (any, error) {
		for _, key := range keys {
			if _, err := os.Stat(filepath.Join(b.directory, key)); err != nil {
				return nil, fmt.Errorf("its file system may be unmounted: %w", err)
			}
		}
		return nil, nil
	})
	return err
}

// Get returns size bytes of an object from offset on, or fewer at its end. The caller verifies them.
func (b *Bucket) Get(ctx context.Context, key string, offset, size int64) ([]byte, error) {
	content, err := runUntilDone(ctx, func() ([]byte, error) {
		reader, err := b.objects.NewRangeReader(ctx, key, offset, size, nil)
		if err != nil {
			return nil, err
		}
		defer reader.Close()
		return io.ReadAll(io.LimitReader(reader, size))
	})
	if gcerrors.Code(err) == gcerrors.NotFound && key != MarkerKey {
		err = cmp.Or(b.checkMount(ctx, MarkerKey), err)
	}
	return content, describeFailure("read", key, err)
}

// List returns the names of the objects and subdirectories in directory, which ends in a slash.
func (b *Bucket) List(ctx context.Context, directory string) ([]string, error) {
	names, err := runUntilDone(ctx, func() (names []string, _ error) {
		if b.directory != "" {
			return listDirectory(filepath.Join(b.directory, directory))
		}
		for listing := b.objects.List(&blob.ListOptions{Prefix: directory, Delimiter: "/"}); ; {
			object, err := listing.Next(ctx)
			if errors.Is(err, io.EOF) {
				return names, nil
			}
			if err != nil {
				return nil, err
			}
			names = append(names, path.Base(object.Key))
		}
	})
	return names, describeFailure("list", directory, err)
}

// listDirectory replaces the library's listing, which omits what it cannot read. A restore would then select an earlier epoch.
func listDirectory(directory string) (names []string, _ error) {
	entries, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names, nil
}

func describeFailure(operation, key string, cause error) error {
	if gcerrors.Code(cause) == gcerrors.NotFound && operation == "read" {
		cause = ErrNotFound
	}
	if cause == nil {
		return nil
	}
	return fmt.Errorf("%s %s in the archive: %w", operation, key, cause)
}

func runUntilDone[T any](ctx context.Context, operation func() (T, error)) (value T, _ error) {
	type result struct {
		value T
		err   error
	}
	results := make(chan result, 1)
	go func() {
		value, err := operation()
		results <- result{value, err}
	}()
	select {
	case finished := <-results:
		return finished.value, finished.err
	case <-ctx.Done():
		return value, ctx.Err()
	}
}

// Client keeps the bucket of a registry's current archive open. It is safe for concurrent use.
type Client struct {
	RegistryID common.Hash

	current atomic.Pointer[Bucket]
}

// GetBucket fails unless the archive at urlText has the registry's marker. It reads that of a directory at each call, because an
// unmounted file system leaves an empty one.
func (c *Client) GetBucket(ctx context.Context, urlText string) (*Bucket, error) {
	bucket := c.current.Load()
	isCached := bucket != nil && bucket.urlText == urlText
	if isCached && bucket.directory == "" {
		return bucket, nil
	}
	if !isCached {
		var err error
		if bucket, err = Open(ctx, urlText, c.RegistryID); err != nil {
			return nil, err
		}
		bucket.checksMount = bucket.directory != ""
	}
	if _, err := bucket.Get(ctx, MarkerKey, 0, 1); err != nil {
		return nil, fmt.Errorf("this host does not reach the archive that bcr cluster set-archive initialized: %w", err)
	}
	c.current.Store(bucket)
	return bucket, nil
}
