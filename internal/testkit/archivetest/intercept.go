package archivetest

import (
	"context"
	"net/url"
	"sync"
	"testing"

	"gocloud.dev/blob"
	"gocloud.dev/blob/driver"
	"gocloud.dev/blob/fileblob"
	"gocloud.dev/blob/s3blob"
	"gocloud.dev/gcerrors"
)

// interceptors has the func() of each directory that InterceptRequests has named.
var interceptors sync.Map

// A scheme cannot be registered twice, so this replaces all of them.
func init() {
	original := opener{*blob.DefaultURLMux()}
	*blob.DefaultURLMux() = blob.URLMux{}
	blob.DefaultURLMux().RegisterBucket(fileblob.Scheme, original)
	blob.DefaultURLMux().RegisterBucket(s3blob.Scheme, original)
}

// InterceptRequests makes beforeRequest precede each read and write of the archives that this process opens in directory from now on. On
// injected time, only that can block as a hung file system does.
func InterceptRequests(t testing.TB, directory string, beforeRequest func()) {
	interceptors.Store(directory, beforeRequest)
	t.Cleanup(func() { interceptors.Delete(directory) })
}

type opener struct{ schemes blob.URLMux }

func (o opener) OpenBucketURL(ctx context.Context, location *url.URL) (*blob.Bucket, error) {
	bucket, err := o.schemes.OpenBucketURL(ctx, location)
	if beforeRequest, isIntercepted := interceptors.Load(location.Path); isIntercepted && err == nil {
		return blob.NewBucket(interceptedBucket{objects: bucket, beforeRequest: beforeRequest.(func())}), nil
	}
	return bucket, err
}

// interceptedBucket has the methods that the archive calls for a directory.
type interceptedBucket struct {
	driver.Bucket
	objects       *blob.Bucket
	beforeRequest func()
}

func (interceptedBucket) ErrorCode(err error) gcerrors.ErrorCode { return gcerrors.Code(err) }

func (b interceptedBucket) NewRangeReader(ctx context.Context, key string, offset, size int64, _ *driver.ReaderOptions) (driver.Reader, error) {
	b.beforeRequest()
	reader, err := b.objects.NewRangeReader(ctx, key, offset, size, nil)
	return objectReader{reader}, err
}

func (b interceptedBucket) NewTypedWriter(ctx context.Context, key, contentType string, options *driver.WriterOptions) (driver.Writer, error) {
	b.beforeRequest()
	return b.objects.NewWriter(ctx, key, &blob.WriterOptions{ContentType: contentType, BeforeWrite: options.BeforeWrite})
}

type objectReader struct{ *blob.Reader }

func (r objectReader) Attributes() *driver.ReaderAttributes {
	return &driver.ReaderAttributes{Size: r.Size()}
}
