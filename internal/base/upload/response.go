package upload

import "io"

// progressBytes is the part of a response that must arrive within each timeout.
const progressBytes = 16 << 10

// WatchResponse returns a body that calls restartTimeout for each progressBytes that it reads. With one timeout for
// the whole response, a slow link would carry only responses that their callers then abandon.
func WatchResponse(body io.ReadCloser, restartTimeout func()) io.ReadCloser {
	return &watchedBody{ReadCloser: body, restartTimeout: restartTimeout}
}

type watchedBody struct {
	io.ReadCloser
	restartTimeout    func()
	bytesSinceRestart int
}

func (b *watchedBody) Read(buffer []byte) (int, error) {
	byteCount, err := b.ReadCloser.Read(buffer[:min(len(buffer), progressBytes)]) // A chunked body blocks until it has filled the buffer.
	if b.bytesSinceRestart += byteCount; b.bytesSinceRestart >= progressBytes {
		b.bytesSinceRestart = 0
		b.restartTimeout()
	}
	return byteCount, err
}
