package main

import (
	"net/http"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
)

// openFullPipe returns a file to which every write blocks.
func openFullPipe(t *testing.T) *os.File {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	t.Cleanup(func() { reader.Close(); writer.Close() })
	descriptor := int(writer.Fd())
	require.NoError(t, syscall.SetNonblock(descriptor, true))
	for err == nil {
		_, err = syscall.Write(descriptor, make([]byte, 16))
	}
	require.ErrorIs(t, err, syscall.EAGAIN)
	require.NoError(t, syscall.SetNonblock(descriptor, false))
	return writer
}

func TestDaemonServesWhileItsStandardErrorIsBlocked(t *testing.T) {
	t.Parallel()
	binary, address := devnettest.BuildBinary(t), devnettest.FindFreeAddress(t)
	daemon := exec.CommandContext(t.Context(), binary, "source", "serve", "--data-dir", t.TempDir(), "--blocks=100", "--listen", address)
	daemon.Env, daemon.Stderr = []string{}, openFullPipe(t)
	require.NoError(t, daemon.Start())
	httpClient := http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}
	require.Eventually(t, func() bool {
		response, err := httpClient.Get("http://" + address + "/livez")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	}, time.Minute, 20*time.Millisecond)
	require.NoError(t, daemon.Process.Signal(syscall.SIGTERM))
	require.NoError(t, daemon.Wait())
}
