package audit

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// A membership change does not reach all replicas at once, so only a difference in every attempt is a violation.
const (
	membershipAttemptCount = 5
	membershipRetryDelay   = 500 * time.Millisecond
)

// compareMemberships checks that the ready replicas, both the configured ones and their members, form one cluster.
func (a *auditor) compareMemberships(ctx context.Context) error {
	status, err := a.registry.GetReplicaStatus(ctx, &bcrv1.GetReplicaStatusRequest{})
	if err != nil {
		return fmt.Errorf("list replicas: %w", err)
	}
	urls := slices.Clone(a.config.Client.ReplicaURLs)
	for _, member := range slices.Concat(status.GetVoters(), status.GetLearners()) {
		urls = append(urls, member.GetClientUrl())
	}
	slices.Sort(urls)
	urls = slices.Compact(urls)
	difference := a.findMembershipDifference(ctx, urls)
	for attempt := 1; difference != nil && attempt < membershipAttemptCount && wait.Sleep(ctx, membershipRetryDelay) == nil; attempt++ {
		difference = a.findMembershipDifference(ctx, urls)
	}
	a.addViolation(a.report.GetCommitIndex(), difference)
	return nil
}

func (a *auditor) findMembershipDifference(ctx context.Context, urls []string) error {
	descriptions := make([]string, len(urls))
	var requests sync.WaitGroup
	for i, url := range urls {
		requests.Go(func() { descriptions[i] = a.describeMembership(ctx, url) })
	}
	requests.Wait()
	firstIndex := slices.IndexFunc(descriptions, func(description string) bool { return description != "" })
	for i, description := range descriptions {
		if description != "" && description != descriptions[firstIndex] {
			return fmt.Errorf("the replicas have different memberships: %s reports %s, and %s reports %s", urls[firstIndex], descriptions[firstIndex], urls[i], description)
		}
	}
	return nil
}

// newReplicaClient returns a client that makes one attempt for each call, at replicaURL. An attemptTimeout of 0 keeps the configured one.
func (a *auditor) newReplicaClient(replicaURL string, attemptTimeout time.Duration) (*client.Client, error) {
	config := a.config.Client
	config.ReplicaURLs, config.RetryTimeout = []string{replicaURL}, time.Nanosecond
	config.AttemptTimeout = cmp.Or(attemptTimeout, config.AttemptTimeout)
	return client.New(config)
}

// describeMembership returns "" for a replica that is unreachable or not ready, whose membership may be outdated.
func (a *auditor) describeMembership(ctx context.Context, replicaURL string) string {
	replica, err := a.newReplicaClient(replicaURL, 0)
	if err != nil {
		return ""
	}
	defer replica.Close()
	status, err := replica.GetReplicaStatus(ctx, &bcrv1.GetReplicaStatusRequest{})
	if err != nil || !status.GetReady() {
		return ""
	}
	// The linearizable read brings a lagging replica up to date.
	summary, summaryErr := replica.GetRegistry(ctx, &bcrv1.GetRegistryRequest{})
	status, statusErr := replica.GetReplicaStatus(ctx, &bcrv1.GetReplicaStatusRequest{})
	if cmp.Or(summaryErr, statusErr) != nil {
		return ""
	}
	return fmt.Sprintf("voters %v and learners %v of registry %s in epoch %d",
		formatMembers(status.GetVoters()), formatMembers(status.GetLearners()), summary.GetRegistryId(), summary.GetRegistryEpoch())
}

func formatMembers(members []*bcrv1.Replica) (texts []string) {
	for _, member := range members {
		texts = append(texts, fmt.Sprintf("%d@%s", member.GetId(), member.GetPeerAddress()))
	}
	slices.Sort(texts)
	return texts
}
