// Package devnet runs the daemons of a cluster as separate processes on loopback.
package devnet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const defaultMinWindowMs = 1000

// Config describes a cluster. Binary and Directory are required.
type Config struct {
	// Binary is the path of the bcr executable.
	Binary string
	// Directory holds the cluster's keys, data and logs. If it has a genesis file, that cluster is started
	// again, and the fields from DesignatedCount to PreferredBasePort are ignored.
	Directory string

	// ReplicaCount defaults to 5, or to that of an existing cluster.
	ReplicaCount int
	// HasHosts gives each initial replica a Host. Otherwise one source holds every attestor key, and watchers and keepers
	// read its index. An existing cluster keeps its shape.
	HasHosts bool
	// UsesTLS makes the replicas, gateways and source serve HTTPS. It excludes HasHosts.
	UsesTLS bool
	// DesignatedCount is how many watcher keys, from the first, are designated, whether or not they run.
	DesignatedCount int
	SweepThreshold  int
	// Balances funds accounts besides that of the layout's funded key.
	Balances map[common.Address]uint64
	// Limits defaults to claim.DefaultLimits with a minimum window of 1 s.
	Limits *claim.Limits
	// Series defaults, if KeeperCount is positive, to the never-liquidated series from the first checkpoint.
	Series []claim.SeriesDefinition
	// PreferredBasePort, if set and free, is the first of the cluster's 200 ports.
	PreferredBasePort int
	// RequiresBasePort makes Start fail instead of using other ports, also those of an existing cluster.
	RequiresBasePort bool

	// WatcherCount is the number of watcher processes.
	WatcherCount int
	// KeeperCount is the number of keeper processes. Their accounts are designated and funded.
	KeeperCount int
	// GatewayCount is the number of gateway processes.
	GatewayCount int
	// RelaysSweep makes the watchers without a key take the sweep feed from the gateways.
	RelaysSweep bool
	// Preset names the simulated chain of a new source directory.
	Preset string
	// SourceDirectory defaults to a subdirectory of Directory. Consecutive clusters without hosts may share one.
	SourceDirectory string
	// SourceURL, if set, names the running source of SourceDirectory, and no source is started. The caller
	// must relay its checkpoints.
	SourceURL string

	// SourceArgs, NodeArgs, WatcherArgs and KeeperArgs are appended to the command lines.
	SourceArgs, NodeArgs, WatcherArgs, KeeperArgs []string
	// EditCommand, if set, can change the command of the process with that name before each start.
	EditCommand func(name string, command *exec.Cmd)
}

// Cluster is a running cluster. Its methods are safe for concurrent use.
type Cluster struct {
	Layout  provision.Layout
	Genesis *genesis.Genesis
	// SourceURL is the first of SourceURLs.
	SourceURL  string
	SourceURLs []string
	// Source is the first source. It is nil if Config.SourceURL was set.
	Source *Process
	// Hosts is empty for a cluster with a single source.
	Hosts    []*Host
	Watchers []*Process
	Keepers  []*Process
	// Gateways[i] listens at GatewayURLs[i].
	Gateways    []*Process
	GatewayURLs []string

	config Config
	// chainID is that of a simulated chain of a Deployment, and otherwise 0.
	chainID    uint64
	ports      *portBlock
	httpClient *http.Client
	// chainServers are the sources, attestors and index servers.
	chainServers []*Process

	mutex         sync.Mutex
	replicas      []*Replica
	lastReplicaID uint64
}

// Replica is one replica of a Cluster.
type Replica struct {
	genesis.Replica
	*Process
	Directory string
	// Client sends each request once, to this replica only.
	Client bcrv1connect.RegistryServiceClient
}

// Start starts a cluster and waits until it is ready. ctx bounds only the start.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	if config.HasHosts && config.SourceDirectory+config.SourceURL != "" {
		return nil, errors.New("a cluster with hosts creates its own sources, so SourceDirectory and SourceURL must be empty")
	}
	config.SourceDirectory = cmp.Or(config.SourceDirectory, provision.Layout(config.Directory).SourceDirectory())
	cluster := &Cluster{Layout: provision.Layout(config.Directory), config: config}
	err := cluster.prepareGenesis()
	if err == nil {
		err = cluster.startProcesses(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, cluster.Close())
	}
	return cluster, nil
}

// prepareGenesis loads or creates the genesis, and reserves its ports.
func (c *Cluster) prepareGenesis() (err error) {
	if c.config.HasHosts && c.config.UsesTLS {
		return errors.New("HasHosts and UsesTLS cannot both be set")
	}
	if c.Genesis, err = genesis.Load(c.Layout.GenesisPath()); err == nil {
		c.ports, err = reserveGenesisPorts(c.Genesis, c.config)
	} else if errors.Is(err, fs.ErrNotExist) {
		if c.ports, err = reserveFreePorts(c.config.PreferredBasePort, c.config.RequiresBasePort); err == nil {
			err = c.createGenesis()
		}
	}
	return err
}

func (c *Cluster) startProcesses(ctx context.Context) (err error) {
	if err := os.MkdirAll(c.LogDirectory(), 0o700); err != nil {
		return err
	}
	if count := len(c.Genesis.Replicas); cmp.Or(c.config.ReplicaCount, count) != count {
		return fmt.Errorf("%s holds a cluster of %d replicas, not %d", c.Layout, count, c.config.ReplicaCount)
	}
	if c.httpClient, err = client.NewHTTPClient(c.Genesis.CACertificate); err != nil {
		return err
	}
	c.describeHosts()
	for _, member := range c.Genesis.Replicas {
		if _, err := c.startReplica(member); err != nil {
			return err
		}
	}
	if err := c.startSources(ctx); err != nil {
		return err
	}
	if err := c.WaitUntilReady(ctx); err != nil {
		return err
	}
	if err := c.startGateways(ctx); err != nil {
		return err
	}
	if err := c.startWatchers(); err != nil {
		return err
	}
	return c.startKeepers(ctx)
}

func (c *Cluster) createGenesis() (err error) {
	var members []genesis.Replica
	for i := range cmp.Or(c.config.ReplicaCount, provision.DefaultReplicaCount) {
		member, err := c.describeReplica(uint64(i + 1))
		if err != nil {
			return err
		}
		members = append(members, member)
	}
	descriptor, err := c.describeSource(members)
	if err != nil {
		return err
	}
	descriptor.Source.ChainID = cmp.Or(descriptor.Source.ChainID, c.chainID)
	defaultLimits := claim.DefaultLimits()
	defaultLimits.MinWindowMs = defaultMinWindowMs
	limits, series := *cmp.Or(c.config.Limits, &defaultLimits), c.config.Series
	if series == nil && c.config.KeeperCount > 0 {
		series = provision.ListDefaultSeries(descriptor.Source, limits)
	}
	designated, err := provision.EnsureDesignatedKeys(c.Layout, c.config.KeeperCount)
	if err != nil {
		return err
	}
	c.Genesis, err = provision.InitializeCluster(c.Layout, provision.Config{
		Source:         descriptor.Source,
		Attestors:      descriptor.Attestors,
		Replicas:       members,
		FundedBalance:  provision.DefaultFundedBalance,
		Balances:       c.config.Balances,
		Limits:         limits,
		WatcherCount:   c.config.DesignatedCount,
		SweepThreshold: c.config.SweepThreshold,
		Designated:     designated,
		Series:         series,
	})
	return err
}

// startReplica requires c.mutex once Start has returned.
func (c *Cluster) startReplica(member genesis.Replica) (*Replica, error) {
	directory := c.Layout.ReplicaDirectory(member.ID)
	args := append(c.configureHost(int(member.ID)).ListArguments(provision.Node), c.config.NodeArgs...)
	replica := &Replica{
		Replica:   member,
		Process:   c.newProcess(filepath.Base(directory), args, c.formatProcessorShare()),
		Directory: directory,
		Client:    bcrv1connect.NewRegistryServiceClient(c.httpClient, member.ClientURL, client.WithDefaults()),
	}
	c.replicas, c.lastReplicaID = append(c.replicas, replica), max(c.lastReplicaID, member.ID)
	return replica, replica.Start()
}

func (c *Cluster) startWatchers() error {
	for number := 1; number <= c.config.WatcherCount; number++ {
		name, keyPath := fmt.Sprintf("watcher-%d", number), c.Layout.WatcherKeyPath(number)
		if _, err := provision.EnsureAccountKey(keyPath); err != nil {
			return err
		}
		args := append(c.configureHost(number).ListArguments(provision.Watcher), c.config.WatcherArgs...)
		if c.config.RelaysSweep {
			args = append(args, "--gateway", strings.Join(c.GatewayURLs, ","))
		}
		watcher := c.newProcess(name, args)
		c.Watchers = append(c.Watchers, watcher)
		if err := watcher.Start(); err != nil {
			return err
		}
	}
	return nil
}

// formatProcessorShare returns the GOMAXPROCS variable of a replica or gateway. With a processor for every core of a large machine, each
// would spend a fifth more CPU time, on idle threads and smaller batches. See journal/replica-cpu.md.
func (c *Cluster) formatProcessorShare() string {
	const minProcessorCount = 4
	coreCount := runtime.GOMAXPROCS(0)
	return fmt.Sprint("GOMAXPROCS=", min(max(coreCount/len(c.Genesis.Replicas), minProcessorCount), coreCount))
}

// newProcess adds variables to the process's environment, unless that has them.
func (c *Cluster) newProcess(name string, args []string, variables ...string) *Process {
	return NewProcess(name, filepath.Join(c.LogDirectory(), name+".log"), func() *exec.Cmd {
		command := exec.Command(c.config.Binary, args...)
		command.Env = slices.Concat(variables, os.Environ()) // The last value of a variable counts.
		if c.config.EditCommand != nil {
			c.config.EditCommand(name, command)
		}
		return command
	})
}

// LogDirectory returns the directory that holds one log file for each process.
func (c *Cluster) LogDirectory() string { return filepath.Join(c.config.Directory, "logs") }

// ListDaemons returns every process except the replicas, running or not.
func (c *Cluster) ListDaemons() []*Process {
	return slices.Concat(c.chainServers, c.Watchers, c.Keepers, c.Gateways)
}

// ListReplicas returns the replicas, running or not, in the order of their first start.
func (c *Cluster) ListReplicas() []*Replica {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.replicas)
}

// GetReplica returns the replica with that id, or nil.
func (c *Cluster) GetReplica(id uint64) *Replica {
	for _, replica := range c.ListReplicas() {
		if replica.ID == id {
			return replica
		}
	}
	return nil
}

// ListClientURLs returns the API URL of each replica.
func (c *Cluster) ListClientURLs() []string {
	var urls []string
	for _, replica := range c.ListReplicas() {
		urls = append(urls, replica.ClientURL)
	}
	return urls
}

// AddReplica provisions and starts a replica with a new id. The caller makes it a member through AdminService.
func (c *Cluster) AddReplica() (*Replica, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	member, err := c.describeReplica(c.lastReplicaID + 1)
	if err != nil {
		return nil, err
	}
	if err := provision.AddReplica(c.Layout, member); err != nil {
		return nil, err
	}
	return c.startReplica(member)
}

// RemoveReplica kills and forgets a replica that the caller has removed through AdminService.
func (c *Cluster) RemoveReplica(id uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if i := slices.IndexFunc(c.replicas, func(replica *Replica) bool { return replica.ID == id }); i >= 0 {
		c.replicas[i].Kill()
		c.replicas = slices.Delete(c.replicas, i, i+1)
	}
}

// Close stops every process and releases the ports. It deletes no files.
func (c *Cluster) Close() error {
	var stopped sync.WaitGroup
	for _, process := range c.ListDaemons() {
		stopped.Go(process.Stop)
	}
	stopped.Wait()
	if c.httpClient != nil {
		c.httpClient.CloseIdleConnections()
	}
	for _, replica := range c.ListReplicas() {
		stopped.Go(replica.Stop)
	}
	stopped.Wait()
	if c.ports == nil {
		return nil
	}
	return c.ports.reservation.Close()
}
