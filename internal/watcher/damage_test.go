package watcher_test

import (
	"bytes"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/internal/index/remote"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	"github.com/wuyan-lending/bcr/internal/watcher"
	"github.com/wuyan-lending/bcr/ledger"
)

// handlerClient calls a handler without a network, which would stop the simulated clock.
type handlerClient struct{ http.Handler }

func (c handlerClient) Do(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	c.ServeHTTP(recorder, request)
	return recorder.Result(), nil
}

// buildIndex indexes chain. flipBit toggles a bit of the wallet's address in the index's only file.
func (f *fixture) buildIndex(chain *ledgertest.Chain) (reader *index.Reader, flipBit func()) {
	directory := f.TempDir()
	writer, err := index.OpenWriter(f.Context(), index.WriterConfig{Directory: directory, Source: chain.Source})
	require.NoError(f, err)
	f.Cleanup(func() { require.NoError(f, writer.Close()) })
	for block := new(ledger.Block); chain.ReadBlock(writer.NextHeight(), block) == nil; {
		require.NoError(f, writer.Append(block))
	}
	require.NoError(f, writer.SetCheckpoint(chain.SignCheckpoint(writer.NextHeight()-1).Checkpoint, chain.Attestors))
	coverage, err := writer.GetCoverage(f.Context())
	require.NoError(f, err)
	path := filepath.Join(directory, coverage.Segments[0].Name)
	content, err := os.ReadFile(path)
	require.NoError(f, err)
	offset := bytes.Index(content, wallet[:])
	return writer.Reader, func() {
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		require.NoError(f, err)
		defer file.Close()
		content[offset] ^= 1
		_, err = file.WriteAt(content[offset:offset+1], int64(offset))
		require.NoError(f, err)
	}
}

func TestBitFlipInAPageThatWasReadPassesNoClaim(t *testing.T) {
	for name, isServed := range map[string]bool{"local index": false, "served index": true} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(f *fixture) {
				reader, flipBit := f.buildIndex(f.chain)
				server := remote.NewServerHandler([]*index.Reader{reader}, prometheus.NewRegistry())
				if f.config.Indexes = new(watcher.IndexSet); isServed {
					f.config.Indexes.Add(name, remote.NewClient(handlerClient{server}, "http://index.test"))
				} else {
					f.config.Indexes.Add(name, reader)
				}
				f.sealClaim(statusOpen, 4, 2, 3, 4)
				f.startWatcher()
				time.Sleep(feedInterval / 2)
				require.EqualValues(f, 1, readLocked(f.registry, &f.registry.watermark))

				flipBit()
				f.sealClaim(statusOpen, 4)
				f.requireOutcome(1)
				require.ErrorContains(f, errors.Join(watcher.CheckReady(f.Context(), 0, f.started)), "does not match its checksum")
				if isServed {
					require.HTTPError(f, server.ServeHTTP, http.MethodGet, "/readyz", nil)
				}

				flipBit()
				f.requireOutcome(2, 2)
				require.NoError(f, errors.Join(watcher.CheckReady(f.Context(), 0, f.started)))
				require.HTTPSuccess(f, server.ServeHTTP, http.MethodGet, "/readyz", nil)
			})
		})
	}
}
