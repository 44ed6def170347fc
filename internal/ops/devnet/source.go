package devnet

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	"github.com/wuyan-lending/bcr/internal/source"
	"github.com/wuyan-lending/bcr/internal/source/simulated"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// describeSource returns the descriptor of the source, which it creates if need be.
func (c *Cluster) describeSource(replicas []genesis.Replica) (source.Descriptor, error) {
	descriptor, err := source.LoadDescriptor(filepath.Join(c.config.SourceDirectory, source.DescriptorFile))
	if errors.Is(err, fs.ErrNotExist) && c.config.HasHosts {
		return provision.InitializeHostSource(c.Layout, replicas, source.InitOptions{})
	} else if errors.Is(err, fs.ErrNotExist) {
		return source.Init(c.config.SourceDirectory, source.InitOptions{})
	}
	return descriptor, err
}

func (c *Cluster) waitForSourceCheckpoint(ctx context.Context, url string, checkPrecondition func() error) (checkpoint *bcrv1.Checkpoint, err error) {
	sources, err := client.NewSources([]string{url}, c.Genesis.CACertificate)
	if err != nil {
		return nil, err
	}
	err = pollUntilSuccess(ctx, checkPrecondition, func(ctx context.Context) error {
		response, err := sources[0].GetSource(ctx, &bcrv1.GetSourceRequest{})
		if checkpoint = response.GetCheckpoint().GetCheckpoint(); checkpoint == nil && err == nil {
			return errors.New("the source has no checkpoint")
		}
		return err
	})
	return checkpoint, err
}

// startSources starts the first source, which creates the chain from Config.SourceArgs, and then the hosts' other
// sources, attestors and index servers.
func (c *Cluster) startSources(ctx context.Context) (err error) {
	if c.config.SourceURL != "" {
		return nil
	}
	if len(c.Hosts) == 0 {
		c.Source, err = c.startSource("source", 1)
		return err
	}
	for _, host := range c.Hosts {
		if host.ID > 1 {
			err = provision.CopySourceDefinition(c.config.SourceDirectory, host.SourceDirectory)
		}
		if err == nil {
			host.Source, err = c.startSource(fmt.Sprint("source-", host.ID), host.ID)
		}
		if err == nil && host.ID == 1 {
			c.Source, err = host.Source, c.waitForSources(ctx, c.SourceURL)
		}
		if err == nil {
			host.Attestor, err = c.startHostServer(host, provision.Attestor, host.AttestorURL)
		}
		if err == nil {
			host.Index, err = c.startHostServer(host, provision.Index, host.IndexURL)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) startSource(name string, number int) (*Process, error) {
	host := c.configureHost(number)
	if _, err := provision.EnsureAccountKey(host.RelayKey); err != nil {
		return nil, err
	}
	args := host.ListArguments(provision.Source)
	if c.config.Preset != "" {
		args = append(args, "--preset", c.config.Preset)
	}
	if pathPrefix := filepath.Join(c.config.Directory, name+"-tls"); c.config.UsesTLS {
		if err := provision.IssueServerCertificate(c.Layout, pathPrefix); err != nil && !errors.Is(err, fs.ErrExist) {
			return nil, err
		}
		args = append(args, "--tls-certificate", pathPrefix+".crt", "--tls-key", pathPrefix+".key")
	}
	return c.startChainServer(name, slices.Concat(args, formatListenArgs(host.SourceURLs[0]), c.config.SourceArgs))
}

func (c *Cluster) startHostServer(host *Host, role provision.Role, url string) (*Process, error) {
	// A watcher or keeper can open the index before the index server has created it.
	if err := os.MkdirAll(host.IndexDirectory, 0o700); err != nil {
		return nil, err
	}
	return c.startChainServer(fmt.Sprintf("%s-%d", role, host.ID), append(c.configureHost(host.ID).ListArguments(role), formatListenArgs(url)...))
}

func (c *Cluster) startChainServer(name string, args []string) (*Process, error) {
	process := c.newProcess(name, args)
	c.chainServers = append(c.chainServers, process)
	return process, process.Start()
}

func formatListenArgs(url string) []string {
	_, address, _ := strings.Cut(url, "://")
	return []string{"--listen", address}
}

// AddEvents restarts the running sources and attestors of a simulated chain with events in its next block, and returns
// that block's height. An event's Height is relative to it.
func (c *Cluster) AddEvents(ctx context.Context, events ...simulated.ExtraEvent) (height uint64, err error) {
	readers := []*Process{c.Source}
	for _, host := range c.Hosts {
		readers = append(readers, host.Source, host.Attestor)
	}
	readers = slices.DeleteFunc(slices.Compact(readers), func(process *Process) bool { return !process.IsRunning() })
	var stopped sync.WaitGroup
	for _, process := range readers {
		stopped.Go(process.Stop)
	}
	stopped.Wait()
	chain, err := simulated.Load(c.config.SourceDirectory)
	if err != nil {
		return 0, err
	}
	if height, _, err = chain.Sync(ctx); err != nil {
		return 0, err
	}
	for i := range events {
		events[i].Height += height
	}
	_, err = simulated.Open(c.config.SourceDirectory, chain.Config(), events, height)
	for _, host := range c.Hosts {
		err = errors.Join(err, provision.CopySourceDefinition(c.config.SourceDirectory, host.SourceDirectory))
	}
	return height, errors.Join(err, applyToEach(readers, (*Process).Start))
}
