package devnet

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const (
	pollInterval = 20 * time.Millisecond
	probeTimeout = 2 * time.Second
)

// WaitUntilReady waits until every replica answers linearizable reads, has a committed checkpoint with the headers
// up to it, and, if keepers make verdicts current, has a confirmed head. It fails at once if CheckServersRunning does.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	if err := c.waitForSources(ctx, c.SourceURLs...); err != nil {
		return err
	}
	for _, replica := range c.ListReplicas() {
		if err := c.waitForReplica(ctx, replica); err != nil {
			return fmt.Errorf("wait for %s: %w", replica.Name, err)
		}
	}
	return nil
}

func (c *Cluster) waitForSources(ctx context.Context, urls ...string) error {
	for _, url := range urls {
		source := bcrv1connect.NewSourceServiceClient(c.httpClient, url, client.WithDefaults())
		err := pollUntilSuccess(ctx, c.CheckServersRunning, func(ctx context.Context) error {
			_, err := source.GetSource(ctx, &bcrv1.GetSourceRequest{})
			return err
		})
		if err != nil {
			return fmt.Errorf("wait for the source at %s: %w", url, err)
		}
	}
	return nil
}

// WaitForSourceIndexes waits until every source has a checkpoint, which it publishes only once its index covers it.
func (c *Cluster) WaitForSourceIndexes(ctx context.Context) error {
	for _, url := range c.SourceURLs {
		if _, err := c.waitForSourceCheckpoint(ctx, url, c.CheckServersRunning); err != nil {
			return fmt.Errorf("wait for the index of the source at %s: %w", url, err)
		}
	}
	return nil
}

func (c *Cluster) waitForReplica(ctx context.Context, replica *Replica) error {
	var checkpoint *bcrv1.Checkpoint
	return pollUntilSuccess(ctx, c.CheckServersRunning, func(ctx context.Context) error {
		if checkpoint == nil {
			registry, err := replica.Client.GetRegistry(ctx, &bcrv1.GetRegistryRequest{})
			if err != nil {
				return err
			}
			checkpoint = registry.GetCheckpoint()
		}
		status, err := replica.Client.GetReplicaStatus(ctx, &bcrv1.GetReplicaStatusRequest{})
		switch {
		case err != nil:
			return err
		case !status.GetReady():
			return errors.New(status.GetDetail())
		case checkpoint == nil:
			return errors.New("no checkpoint is committed")
		case c.Genesis.Source.FirstHeight+status.GetHeaderCount() <= checkpoint.GetHeight():
			return fmt.Errorf("%d headers do not reach height %d", status.GetHeaderCount(), checkpoint.GetHeight())
		case status.GetSourceUnconfirmed() && c.config.KeeperCount > 0:
			return errors.New("the attestors have not confirmed the head")
		default:
			return nil
		}
	})
}

// WaitForHealth waits until every running replica's health meets condition, and returns the latest one that it read.
func (c *Cluster) WaitForHealth(ctx context.Context, condition func(*bcrv1.Health) bool) (health *bcrv1.Health, err error) {
	err = pollUntilSuccess(ctx, ctx.Err, func(ctx context.Context) error {
		for _, replica := range c.ListReplicas() {
			if !replica.IsRunning() {
				continue
			}
			response, err := replica.Client.GetHealth(ctx, &bcrv1.GetHealthRequest{})
			if err != nil {
				return err
			}
			if health = response.GetHealth(); !condition(health) {
				return fmt.Errorf("%s reports the blocking link %q", replica.Name, health.GetBlockingLink())
			}
		}
		return nil
	})
	return health, err
}

// CheckServersRunning returns an error with the end of its log if a replica, source, attestor or index server is not running.
func (c *Cluster) CheckServersRunning() error {
	for _, replica := range c.ListReplicas() {
		if err := replica.CheckRunning(); err != nil {
			return err
		}
	}
	for _, server := range c.chainServers {
		if err := server.CheckRunning(); err != nil {
			return err
		}
	}
	return nil
}

// FindLeader waits until a replica reports that it is the leader and has a quorum.
func (c *Cluster) FindLeader(ctx context.Context) (*Replica, error) {
	var leader *Replica
	err := pollUntilSuccess(ctx, ctx.Err, func(ctx context.Context) error {
		// The queries are concurrent, so that a paused replica does not delay the result.
		replicas := c.ListReplicas()
		results := make(chan *Replica, len(replicas))
		for _, replica := range replicas {
			go func() {
				status, _ := replica.Client.GetReplicaStatus(ctx, &bcrv1.GetReplicaStatusRequest{})
				if !status.GetReady() || status.GetRole() != bcrv1.ReplicaRole_REPLICA_ROLE_LEADER {
					replica = nil
				}
				results <- replica
			}()
		}
		for range replicas {
			if leader = <-results; leader != nil {
				return nil
			}
		}
		return errors.New("no replica is the leader")
	})
	return leader, err
}

// pollUntilSuccess repeats probe until it succeeds, checkPrecondition fails or ctx ends.
func pollUntilSuccess(ctx context.Context, checkPrecondition func() error, probe func(context.Context) error) error {
	for {
		if err := checkPrecondition(); err != nil {
			return err
		}
		probeCtx, cancel := context.WithTimeout(ctx, probeTimeout)
		err := probe(probeCtx)
		cancel()
		if err == nil {
			return nil
		}
		if wait.Sleep(ctx, pollInterval) != nil {
			return fmt.Errorf("%w: %w", ctx.Err(), err)
		}
	}
}
