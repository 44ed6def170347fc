package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/cmd/internal/display"
	"github.com/wuyan-lending/bcr/genesis"
	cliv1 "github.com/wuyan-lending/bcr/proto/bcr/cli/v1"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const replicaStatusTimeout = 2 * time.Second

func newClusterStatusCommand(flags *clusterFlags) *cobra.Command {
	var requiresClean bool
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the replicas and every link from the chain to a verdict; exit 1 if no replica is ready",
		Args:  cobra.NoArgs,
		RunE: flags.forEachChain(func(command *cobra.Command, flags *clusterFlags, _ []string) error {
			status, err := flags.fetchClusterStatus(command.Context())
			if err != nil {
				return err
			}
			if err := printResult(command, status, formatReplicas(status)+formatRegistry(status.GetRegistry())+display.FormatHealth(status.GetHealth())); err != nil {
				return err
			}
			if !slices.ContainsFunc(status.GetReplicas(), func(report *cliv1.ReplicaReport) bool { return report.GetStatus().GetReady() }) {
				return exitError{1}
			}
			if requiresClean && (status.GetHealth() == nil || status.GetHealth().GetBlockingLink() != "") {
				return exitError{1}
			}
			return nil
		}),
	}
	command.Flags().BoolVar(&requiresClean, "require-clean", false, "also exit 1 if a link blocks CLEAN verdicts")
	return command
}

// fetchClusterStatus asks the configured replicas, and reports the members that the most advanced one names. If that one is
// not ready, its membership may be outdated, so the other replicas that answered are reported too.
func (f *clusterFlags) fetchClusterStatus(ctx context.Context) (*cliv1.ClusterStatus, error) {
	config, err := f.getClientConfig()
	if err != nil {
		return nil, err
	}
	if len(config.ReplicaURLs) == 0 {
		_, err = f.loadGenesis()
		return nil, err
	}
	checkCtx, cancelCheck := context.WithTimeout(ctx, replicaStatusTimeout)
	defer cancelCheck()
	if err := client.CheckReplicaURLs(checkCtx, config); err != nil {
		return nil, err
	}
	httpClient, err := f.newHTTPClient()
	if err != nil {
		return nil, err
	}
	newReplicaClient := func(url string) bcrv1connect.RegistryServiceClient {
		return bcrv1connect.NewRegistryServiceClient(httpClient, url, client.WithDefaults())
	}
	reports := map[string]*cliv1.ReplicaReport{}
	fetchReports := func(urls []string) (ordered []*cliv1.ReplicaReport) {
		var group sync.WaitGroup
		for _, url := range urls {
			if reports[url] == nil {
				report := &cliv1.ReplicaReport{ClientUrl: url}
				reports[url] = report
				group.Go(func() {
					fillReport(ctx, report, newReplicaClient(url), config.RegistryID)
				})
			}
			ordered = append(ordered, reports[url])
		}
		group.Wait()
		return ordered
	}
	configured := fetchReports(config.ReplicaURLs)
	newest := slices.MaxFunc(configured, func(left, right *cliv1.ReplicaReport) int {
		return cmp.Or(getStateRank(left)-getStateRank(right), cmp.Compare(left.GetStatus().GetCommitIndex(), right.GetStatus().GetCommitIndex()))
	})
	members := slices.Concat(newest.GetStatus().GetVoters(), newest.GetStatus().GetLearners())
	if len(members) == 0 {
		return &cliv1.ClusterStatus{Replicas: configured}, nil
	}
	var memberURLs []string
	for _, member := range members {
		memberURLs = append(memberURLs, member.GetClientUrl())
	}
	status := &cliv1.ClusterStatus{Replicas: fetchReports(memberURLs)}
	for i, member := range members {
		report := proto.CloneOf(status.GetReplicas()[i]) // Members with the same URL share a report.
		if report.GetStatus() != nil && report.GetReplicaId() != member.GetId() {
			report.Status, report.Error = nil, fmt.Sprintf("replica %d answers at this URL: correct it with bcr cluster add", report.GetReplicaId())
		}
		report.ReplicaId, status.Replicas[i] = member.GetId(), report
	}
	voterCount := len(newest.GetStatus().GetVoters())
	markRestartable(status.GetReplicas(), voterCount, fetchBrokenLinks(ctx, status.GetReplicas()[:voterCount], newReplicaClient))
	for _, report := range configured {
		isListed := slices.ContainsFunc(status.GetReplicas(), func(listed *cliv1.ReplicaReport) bool {
			return listed.GetStatus().GetReplicaId() == report.GetStatus().GetReplicaId()
		})
		if !newest.GetStatus().GetReady() && report.GetStatus() != nil && !isListed {
			status.Replicas = append(status.Replicas, report)
		}
	}
	readCtx, cancel := context.WithTimeout(ctx, replicaStatusTimeout)
	defer cancel()
	// The replica's report says why it cannot be read.
	status.Registry, _ = newReplicaClient(newest.GetClientUrl()).GetRegistry(readCtx, newStaleRegistryRequest())
	health, _ := newReplicaClient(newest.GetClientUrl()).GetHealth(readCtx, &bcrv1.GetHealthRequest{})
	status.Health = health.GetHealth()
	return status, nil
}

// getStateRank is 0 for a silent replica, 1 for one that answers, and 2 for a ready one.
func getStateRank(report *cliv1.ReplicaReport) int {
	switch {
	case report.GetStatus().GetReady():
		return 2
	case report.GetStatus() != nil:
		return 1
	default:
		return 0
	}
}

func formatRestartable(report *cliv1.ReplicaReport) string {
	if report.GetRestartable() {
		return "yes"
	}
	return "no"
}

func formatReplicaState(status *bcrv1.GetReplicaStatusResponse) string {
	state := cmp.Or(status.GetDetail(), "ready")
	if status.GetDiskNearlyFull() {
		state += "; its disk is nearly full"
	}
	return state
}

// fillReport gives a replica of another registry than registryID an error and no status.
func fillReport(ctx context.Context, report *cliv1.ReplicaReport, replica bcrv1connect.RegistryServiceClient, registryID common.Hash) {
	ctx, cancel := context.WithTimeout(ctx, replicaStatusTimeout)
	defer cancel()
	status, err := replica.GetReplicaStatus(ctx, &bcrv1.GetReplicaStatusRequest{})
	// The status says why a replica cannot be read.
	if registry, readErr := replica.GetRegistry(ctx, newStaleRegistryRequest()); err == nil && readErr == nil {
		err = genesis.CheckRegistryID(registryID, registry.GetRegistryId())
	}
	if err != nil {
		report.Error = err.Error()
		return
	}
	report.Status, report.ReplicaId = status, status.GetReplicaId()
}

func formatReplicas(cluster *cliv1.ClusterStatus) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprint(table, "ID\tURL\tROLE\tTERM\tCOMMIT INDEX\tCLOCK\tHEADERS\tMISSING BODIES\tVERSION\tRESTARTABLE\tSTATE")
	for _, report := range cluster.GetReplicas() {
		status := report.GetStatus()
		if status == nil {
			fmt.Fprintf(table, "\n%d\t%s\t-\t-\t-\t-\t-\t-\t-\t%s\t%s",
				report.GetReplicaId(), report.GetClientUrl(), formatRestartable(report), report.GetError())
			continue
		}
		fmt.Fprintf(table, "\n%d\t%s\t%s\t%d\t%d\t%v\t%d\t%d\t%s\t%s\t%s", status.GetReplicaId(), report.GetClientUrl(),
			strings.ToLower(strings.TrimPrefix(status.GetRole().String(), "REPLICA_ROLE_")), status.GetTerm(), status.GetCommitIndex(),
			time.Duration(status.GetClockMs())*time.Millisecond, status.GetHeaderCount(), status.GetMissingBodyCount(),
			status.GetVersion(), formatRestartable(report), formatReplicaState(status))
	}
	table.Flush()
	return text.String()
}

func formatRegistry(registry *bcrv1.GetRegistryResponse) string {
	if registry == nil {
		return ""
	}
	text := fmt.Sprintf("\n\nRegistry epoch %d: %d claims, %d open. ", registry.GetRegistryEpoch(), registry.GetClaimCount(), registry.GetOpenClaimCount())
	if checkpoint := registry.GetCheckpoint(); checkpoint != nil {
		text += fmt.Sprintf("Checkpoint at height %d, attestor epoch %d.", checkpoint.GetHeight(), checkpoint.GetAttestorEpoch())
	} else {
		text += "No checkpoint."
	}
	text += fmt.Sprintf("\nSweep threshold %d of %d.", registry.GetSweepThreshold(), len(registry.GetDesignatedWatchers()))
	for _, watcher := range registry.GetDesignatedWatchers() {
		text += fmt.Sprintf("\n  %s has swept through commit index %d", watcher.GetWatcher(), watcher.GetCommitIndex())
	}
	if registry.GetFrozen() {
		text += "\nFROZEN until it has new attestors: see bcr cluster unfreeze."
	}
	return text
}
