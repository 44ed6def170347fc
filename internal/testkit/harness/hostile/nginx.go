package hostile

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"time"

	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/ops/devnet"
)

const startPollInterval = 20 * time.Millisecond

// nginxConfig makes nginx a host of its own, and otherwise changes only what a process without a service manager or privileges needs.
const nginxConfig = `daemon off; master_process off; pid nginx.pid;
events {}
http {
  access_log off;
  client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
  server { listen %s; location / { proxy_bind 127.0.0.4; proxy_pass %s; } }
}
`

// StartNginx starts a reverse proxy for a replica, and returns its URL. Unless it fails, the caller must call stop.
func StartNginx(ctx context.Context, replicaURL string) (proxyURL string, stop func(), err error) {
	addresses, err := devnet.FindFreeAddresses(1)
	if err != nil {
		return "", nil, err
	}
	directory, err := os.MkdirTemp("", "bcr-nginx-")
	if err != nil {
		return "", nil, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	var running sync.WaitGroup
	stop = func() { cancel(nil); running.Wait() }
	running.Go(func() {
		defer os.RemoveAll(directory)
		writeErr := os.WriteFile(filepath.Join(directory, "nginx.conf"), fmt.Appendf(nil, nginxConfig, addresses[0], replicaURL), 0o600)
		output, err := exec.CommandContext(ctx, "nginx", "-p", directory, "-c", "nginx.conf", "-e", "stderr").CombinedOutput()
		cancel(fmt.Errorf("run nginx: %w: %s", errors.Join(writeErr, err), output))
	})
	for wait.Sleep(ctx, startPollInterval) == nil {
		if connection, err := net.Dial("tcp", addresses[0]); err == nil {
			return "http://" + addresses[0], stop, connection.Close()
		}
	}
	stop()
	return "", nil, context.Cause(ctx)
}
