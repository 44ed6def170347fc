package main

import (
	"context"
	"slices"
	"sync"

	"github.com/wuyan-lending/bcr/internal/node/health"
	cliv1 "github.com/wuyan-lending/bcr/proto/bcr/cli/v1"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// peerLink is one direction between two voters, which it names by their client URLs.
type peerLink struct{ fromURL, toURL string }

// fetchBrokenLinks returns the links on which a ready voter's latest call got no answer.
func fetchBrokenLinks(ctx context.Context, voters []*cliv1.ReplicaReport, newClient func(url string) bcrv1connect.RegistryServiceClient) map[peerLink]bool {
	ctx, cancel := context.WithTimeout(ctx, replicaStatusTimeout)
	defer cancel()
	responses := make([]*bcrv1.GetHealthResponse, len(voters))
	var group sync.WaitGroup
	for i, voter := range voters {
		if voter.GetStatus().GetReady() {
			// The other end of each link reports it too.
			group.Go(func() { responses[i], _ = newClient(voter.GetClientUrl()).GetHealth(ctx, &bcrv1.GetHealthRequest{}) })
		}
	}
	group.Wait()
	isBroken := map[peerLink]bool{}
	for i, response := range responses {
		for _, link := range response.GetHealth().GetLinks() {
			for _, member := range link.GetMembers() {
				isBroken[peerLink{voters[i].GetClientUrl(), member.GetName()}] = member.GetProblem() == health.NoAnswer
			}
		}
	}
	return isBroken
}

// markRestartable takes the reports of all members, of which the first voterCount are the voters. The majority that
// keeps committing is also enough for the recovery of the restarted replica. It must have disk space for new claims, and a
// possible leader that reaches all of it.
func markRestartable(reports []*cliv1.ReplicaReport, voterCount int, isBroken map[peerLink]bool) {
	for _, restarted := range reports {
		var remainingURLs []string
		for _, voter := range reports[:voterCount] {
			if voter != restarted && voter.GetStatus().GetReady() && !voter.GetStatus().GetDiskNearlyFull() {
				remainingURLs = append(remainingURLs, voter.GetClientUrl())
			}
		}
		restarted.Restartable = slices.ContainsFunc(remainingURLs, func(leaderURL string) bool {
			reachedCount := 0
			for _, url := range remainingURLs {
				if !isBroken[peerLink{leaderURL, url}] && !isBroken[peerLink{url, leaderURL}] {
					reachedCount++
				}
			}
			return reachedCount > voterCount/2
		})
	}
}
