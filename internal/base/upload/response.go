package upload

import "io"

// progressBytes is the part of a response that must arrive within each timeout.
const progressBytes = 16 << 10

// WatchResponse returns a body that calls restartTimeout for each progressBytes that it reads. With one timeout for
// the whole response, a slow link would carry only responses that their callers then abandon.
func WatchResponse(body io.ReadCloser, restartTimeout func()) io.ReadCloser {
	bytesSinceRestart := 0
	return ReportReads(body, func(byteCount int) {
		if bytesSinceRestart += byteCount; bytesSinceRestart >= progressBytes {
			bytesSinceRestart = 0
			restartTimeout()
		}
	})
}

// ReportReads returns a body that passes the size of each nonempty read, at most progressBytes, to reportProgress.
func ReportReads(body io.ReadCloser, reportProgress func(byteCount int)) io.ReadCloser {
	return watchedBody{body, reportProgress}
}

type watchedBody struct {
	io.ReadCloser
	reportProgress func(byteCount int)
}

func (b watchedBody) Read(buffer []byte) (int, error) {
	byteCount, err := b.ReadCloser.Read(buffer[:min(len(buffer), progressBytes)]) // A chunked body blocks until it has filled the buffer.
	if byteCount > 0 {
		b.reportProgress(byteCount)
	}
	return byteCount, err
}
