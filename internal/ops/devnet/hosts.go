package devnet

import (
	"cmp"
	"errors"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/wuyan-lending/bcr/internal/node/provision"
)

// Host is the group of processes that one machine runs in production: these three, and the replica, watcher and keeper
// with the host's id. Its methods are safe for concurrent use.
type Host struct {
	provision.HostPaths
	ID                               int
	Attestor, Source, Index          *Process
	AttestorURL, SourceURL, IndexURL string

	cluster *Cluster
}

// describeHosts sets Hosts, without their processes, and the source URLs.
func (c *Cluster) describeHosts() {
	c.SourceURL = cmp.Or(c.config.SourceURL, c.formatURL(0))
	c.SourceURLs = []string{c.SourceURL}
	if !c.Layout.HasHosts() {
		return
	}
	for id := 1; id <= len(c.Genesis.Replicas); id++ {
		host := &Host{
			HostPaths: c.Layout.GetHostPaths(id), ID: id, cluster: c,
			AttestorURL: c.formatURL(attestorPortOffset + id), SourceURL: c.formatURL(sourcePortOffset + id), IndexURL: c.formatURL(indexPortOffset + id),
		}
		if id == 1 {
			host.SourceURL, host.SourceDirectory = c.SourceURL, c.config.SourceDirectory
		} else {
			c.SourceURLs = append(c.SourceURLs, host.SourceURL)
		}
		c.Hosts = append(c.Hosts, host)
	}
}

// configureHost returns the configuration of the daemons with that number. Numbers above the host count share the
// sources and indexes of the hosts in turn.
func (c *Cluster) configureHost(number int) provision.Host {
	config := provision.Host{HostPaths: c.Layout.GetHostPaths(number), SourceURLs: c.SourceURLs}
	if len(c.Hosts) == 0 {
		config.SourceDirectory, config.IndexDirectory = c.config.SourceDirectory, filepath.Join(c.config.SourceDirectory, "index")
		config.RelayKey = c.Layout.RelayKeyPath()
		return config
	}
	hostIndex := (number - 1) % len(c.Hosts)
	config.SourceDirectory, config.IndexDirectory = c.Hosts[hostIndex].SourceDirectory, c.Hosts[hostIndex].IndexDirectory
	for _, host := range c.Hosts {
		config.AttestorURLs = append(config.AttestorURLs, host.AttestorURL)
	}
	config.SourceURLs, config.AttestorURLs = provision.PreferHost(c.SourceURLs, hostIndex), provision.PreferHost(config.AttestorURLs, hostIndex)
	return config
}

// ListProcesses returns the host's processes, running or not.
func (h *Host) ListProcesses() []*Process {
	processes := []*Process{h.Attestor, h.Source, h.Index}
	if replica := h.cluster.GetReplica(uint64(h.ID)); replica != nil {
		processes = slices.Insert(processes, 0, replica.Process)
	}
	for _, group := range [][]*Process{h.cluster.Watchers, h.cluster.Keepers} {
		if h.ID <= len(group) {
			processes = append(processes, group[h.ID-1])
		}
	}
	return processes
}

// Kill kills all of the host's processes at once, and waits for them to exit.
func (h *Host) Kill() {
	for _, process := range h.ListProcesses() {
		_, _ = process.sendSignal(syscall.SIGKILL) // It fails only if the process has already exited.
	}
	for _, process := range h.ListProcesses() {
		process.Kill()
	}
}

// Start starts those of the host's processes that are not running.
func (h *Host) Start() error { return applyToEach(h.ListProcesses(), (*Process).Start) }

// Pause suspends the host's processes. Their connections stay open.
func (h *Host) Pause() error { return applyToEach(h.ListProcesses(), (*Process).Pause) }

// Resume continues the processes of a paused host.
func (h *Host) Resume() error { return applyToEach(h.ListProcesses(), (*Process).Resume) }

func applyToEach(processes []*Process, action func(*Process) error) (err error) {
	for _, process := range processes {
		err = errors.Join(err, action(process))
	}
	return err
}
