package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/wuyan-lending/bcr/internal/ops/devnet"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/affinity"
)

const (
	nodeCount = 5
	// maxRequestBytes admits a 10,000-member submission as one value. etcd's default is 1.5 MiB.
	maxRequestBytes = 16 << 20
	maxBackendBytes = 64 << 30
	startTimeout    = time.Minute
)

// cluster is a running etcd cluster with one client for each node.
type cluster struct {
	clients   []*clientv3.Client
	processes []*exec.Cmd
}

// startNodes starts the nodes and waits until each serves linearizable reads. Call stopNodes after an error too.
func (c *cluster) startNodes(ctx context.Context, directory string, cores affinity.Assignment) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	addresses, err := devnet.FindFreeAddresses(2 * nodeCount)
	if err != nil {
		return err
	}
	var members []string
	for i := range nodeCount {
		members = append(members, fmt.Sprintf("replica-%d=https://%s", i+1, addresses[nodeCount+i]))
	}
	for i, member := range members {
		name, peerURL, _ := strings.Cut(member, "=")
		clientURL := "http://" + addresses[i]
		command := exec.CommandContext(ctx, executable, serverArgument,
			"--name", name, "--data-dir", filepath.Join(directory, name), "--initial-cluster", strings.Join(members, ","),
			"--listen-client-urls", clientURL, "--advertise-client-urls", clientURL,
			"--listen-peer-urls", peerURL, "--initial-advertise-peer-urls", peerURL, "--peer-auto-tls",
			"--max-request-bytes", fmt.Sprint(maxRequestBytes), "--quota-backend-bytes", fmt.Sprint(maxBackendBytes), "--log-level", "panic")
		command.Stderr = os.Stderr
		cores.EditCommand(name, command)
		if err := command.Start(); err != nil {
			return err
		}
		c.processes = append(c.processes, command)
		if err := c.addClient(clientURL); err != nil {
			return err
		}
	}
	return c.waitUntilReady(ctx)
}

func (c *cluster) addClient(clientURL string) error {
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{clientURL}, MaxCallSendMsgSize: maxRequestBytes, Logger: zap.NewNop()})
	if err == nil {
		c.clients = append(c.clients, client)
	}
	return err
}

func (c *cluster) waitUntilReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for _, client := range c.clients {
		if _, err := client.Get(ctx, "ready"); err != nil {
			return fmt.Errorf("wait for %v: %w", client.Endpoints(), err)
		}
	}
	return nil
}

// getClient spreads consecutive indexes over the nodes, as the harness does over replicas.
func (c *cluster) getClient(index int) *clientv3.Client { return c.clients[index%len(c.clients)] }

func (c *cluster) stopNodes() {
	for _, client := range c.clients {
		client.Close()
	}
	for _, process := range c.processes {
		_ = process.Process.Kill() // It fails only if the process has exited.
		_ = process.Wait()         // It reports the signal.
	}
}
