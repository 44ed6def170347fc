package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	cliv1 "github.com/wuyan-lending/bcr/proto/bcr/cli/v1"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

func init() { registerCommand(newClusterCommand) }

type clusterFlags struct {
	connectionFlags
	tokenPath string
}

func (f *clusterFlags) bindFlags(command *cobra.Command) {
	f.connectionFlags.bindFlags(command)
	bindJSONFlag(command)
	f.bindToken(command)
}

func (f *clusterFlags) bindToken(command *cobra.Command) {
	command.PersistentFlags().StringVar(&f.tokenPath, "token-file", "", "`file` with the operator's token (BCR_TOKEN_FILE)")
	f.tokenPath = os.Getenv("BCR_TOKEN_FILE") // Not the flag's default, which --help prints.
}

func (f *clusterFlags) readToken() (string, error) {
	if f.tokenPath == "" {
		return "", errors.New("set --token-file or BCR_TOKEN_FILE to the operator.token file that bcr init wrote")
	}
	config, err := f.getClientConfig()
	if err != nil {
		return "", err
	}
	token, err := provision.ReadChainToken(f.tokenPath, config.RegistryID)
	if err != nil || f.genesisPath == "" {
		return token, err
	}
	// A copy of the file from before a chain was added has one token, and does not name its registry.
	chains, err := genesis.LoadChains(f.genesisPath)
	for _, other := range chains {
		if other.Genesis.RegistryID != config.RegistryID && other.Genesis.OperatorTokenHash == sha256.Sum256([]byte(token)) {
			return "", fmt.Errorf("%s has only the token of chain %s: use the current operator.token of the cluster directory", f.tokenPath, other.Name)
		}
	}
	return token, err
}

// newOperatorClient returns a client, and the token that its administrative calls need.
func (f *clusterFlags) newOperatorClient() (registry *client.Client, token string, err error) {
	if token, err = f.readToken(); err == nil {
		registry, err = f.newClient()
	}
	return registry, token, err
}

func newClusterCommand() *cobra.Command {
	flags := &clusterFlags{}
	command := &cobra.Command{Use: "cluster", Short: "Inspect and administer the replicas"}
	flags.bindFlags(command)
	command.AddCommand(newClusterStatusCommand(flags), newAddReplicaCommand(flags), newRemoveReplicaCommand(flags),
		newHandoverCommand(flags), newVouchCommand(flags), newSetWatchersCommand(flags), newSetLimitsCommand(flags),
		newSetAccountsCommand(flags), newRevokeGatewayCommand(flags), newSetArchiveCommand(flags), newUnfreezeCommand(flags))
	return command
}

// adminResponse is any response of AdminService.
type adminResponse interface {
	proto.Message
	GetCommitIndex() uint64
}

// callAdmin calls method with the operator's token, and prints summary or the response.
func callAdmin[Request any, Response adminResponse](
	command *cobra.Command, flags *clusterFlags, summary string,
	method func(bcrv1connect.AdminServiceClient, context.Context, Request) (Response, error), request Request,
) error {
	registry, token, err := flags.newOperatorClient()
	if err != nil {
		return err
	}
	defer registry.Close()
	response, err := method(registry.NewAdmin(token), command.Context(), request)
	if err != nil {
		return err
	}
	return printResult(command, response, fmt.Sprintf("%s (commit index %d)", summary, response.GetCommitIndex()))
}

// newReplicaCommand returns a command whose one argument is a replica id.
func newReplicaCommand(flags *clusterFlags, use, short string, run func(*cobra.Command, *clusterFlags, uint64) error) *cobra.Command {
	return &cobra.Command{Use: use, Short: short, Args: cobra.ExactArgs(1), RunE: func(command *cobra.Command, arguments []string) error {
		id, err := strconv.ParseUint(arguments[0], 10, 64)
		if err != nil || id == 0 {
			return fmt.Errorf("replica id %q is not a positive integer", arguments[0])
		}
		return flags.forEachChain(func(command *cobra.Command, flags *clusterFlags, _ []string) error { return run(command, flags, id) })(command, arguments)
	}}
}

// addReplica makes a voter of added, which has the addresses of the first chain of --genesis.
func (f *clusterFlags) addReplica(command *cobra.Command, added genesis.Replica) error {
	var registryID common.Hash
	if f.genesisPath != "" {
		chain, err := f.loadChain()
		if err != nil {
			return err
		}
		if added, err = added.ShiftPorts(chain.PortOffset); err != nil {
			return err
		}
		registryID = chain.Genesis.RegistryID
	}
	fmt.Fprintf(command.ErrOrStderr(), "Waiting until replica %d runs and has copied all data; bcr cluster status shows its progress.\n", added.ID)
	err := callAdmin(command, f, fmt.Sprintf("Replica %d is a voter", added.ID), bcrv1connect.AdminServiceClient.AddReplica, &bcrv1.AddReplicaRequest{Replica: added.ToProto()})
	if err != nil {
		return err
	}
	for _, layout := range provision.FindChainLayouts(registryID, f.genesisPath, f.tokenPath) {
		if err := provision.RecordStart(layout, added.ID); err != nil {
			fmt.Fprintf(command.ErrOrStderr(), "%s does not record the new member; make it writable, and repeat the command: %v\n", layout, err)
		}
	}
	return nil
}

func newAddReplicaCommand(flags *clusterFlags) *cobra.Command {
	var added genesis.Replica
	command := newReplicaCommand(flags, "add ID --peer-address HOST:PORT --client-url URL",
		"Add a running replica as a learner, and make it a voter once it has caught up",
		func(command *cobra.Command, flags *clusterFlags, id uint64) error {
			return flags.addReplica(command, genesis.Replica{ID: id, PeerAddress: added.PeerAddress, ClientURL: added.ClientURL})
		})
	command.Long = command.Short + ".\nWith a chains.json, give the first chain's addresses, also with --chain: each chain adds its port offset."
	command.Flags().StringVar(&added.PeerAddress, "peer-address", "", "`host:port` at which peers reach the replica")
	command.Flags().StringVar(&added.ClientURL, "client-url", "", "`URL` at which clients reach the replica")
	requireFlags(command, "peer-address", "client-url")
	return command
}

func (f *clusterFlags) findMember(ctx context.Context, id uint64) (*cliv1.ReplicaReport, error) {
	status, err := f.fetchClusterStatus(ctx)
	if err != nil {
		return nil, err
	}
	// A replica that answered at another URL than its member entry is listed last.
	for _, report := range slices.Backward(status.GetReplicas()) {
		if report.GetReplicaId() == id {
			return report, nil
		}
	}
	return nil, fmt.Errorf("no replica reports %d as a member: see bcr cluster status", id)
}

func newHandoverCommand(flags *clusterFlags) *cobra.Command {
	return newReplicaCommand(flags, "transfer-leader ID", "Make a voter the leader", func(command *cobra.Command, flags *clusterFlags, id uint64) error {
		return callAdmin(command, flags, fmt.Sprintf("Replica %d is the leader", id),
			bcrv1connect.AdminServiceClient.TransferLeader, &bcrv1.TransferLeaderRequest{ReplicaId: id})
	})
}

var vouchSubjects = map[string]bcrv1.VouchSubject{
	"disk":         bcrv1.VouchSubject_VOUCH_SUBJECT_UNSPECIFIED,
	"genesis-file": bcrv1.VouchSubject_VOUCH_SUBJECT_GENESIS_FILE,
	"log-epoch":    bcrv1.VouchSubject_VOUCH_SUBJECT_LOG_EPOCH,
}

var vouchSummaries = map[bcrv1.VouchSubject]string{
	bcrv1.VouchSubject_VOUCH_SUBJECT_UNSPECIFIED:  "starts from its own disk",
	bcrv1.VouchSubject_VOUCH_SUBJECT_GENESIS_FILE: "trusts its genesis file, and continues its recovery",
	bcrv1.VouchSubject_VOUCH_SUBJECT_LOG_EPOCH:    "trusts the epoch of its log, and continues its recovery",
}

func newVouchCommand(flags *clusterFlags) *cobra.Command {
	var subjectName string
	command := newReplicaCommand(flags, "vouch ID", "Declare that a waiting replica's disk is current", func(command *cobra.Command, flags *clusterFlags, id uint64) error {
		subject, isKnown := vouchSubjects[subjectName]
		if !isKnown {
			return fmt.Errorf("--subject %q is not disk, genesis-file or log-epoch", subjectName)
		}
		member, err := flags.findMember(command.Context(), id)
		if err != nil {
			return err
		}
		flags.registryURLs = []string{member.GetClientUrl()}
		registry, token, err := flags.newOperatorClient()
		if err != nil {
			return err
		}
		defer registry.Close()
		response, err := registry.NewAdmin(token).Vouch(command.Context(), &bcrv1.VouchRequest{ReplicaId: id, Subject: subject})
		if err != nil {
			return err
		}
		return printResult(command, response, fmt.Sprintf("Replica %d %s (commit index %d)", id, vouchSummaries[response.GetSubject()], response.GetCommitIndex()))
	})
	command.Long = command.Short + ", so that it starts although too few voters answer.\n" +
		"Vouching for a disk that was restored from a copy can lose acknowledged writes.\n" +
		"If the replica's status asks about its genesis file or the epoch of its log, --subject declares only that fact, and the replica then recovers as usual."
	command.Flags().StringVar(&subjectName, "subject", "disk", "the `fact` to declare: disk, genesis-file or log-epoch")
	return command
}

func newSetWatchersCommand(flags *clusterFlags) *cobra.Command {
	var threshold uint32
	command := &cobra.Command{
		Use:   "set-watchers --threshold COUNT [ADDRESS...]",
		Short: "Replace the designated watchers",
		RunE: flags.forEachChain(func(command *cobra.Command, flags *clusterFlags, addresses []string) error {
			quorum := &bcrv1.SweepQuorum{Watchers: addresses, Threshold: threshold}
			summary := fmt.Sprintf("A claim needs %d of %d designated watchers", quorum.GetThreshold(), len(addresses))
			return callAdmin(command, flags, summary, bcrv1connect.AdminServiceClient.SetSweepQuorum, &bcrv1.SetSweepQuorumRequest{Quorum: quorum})
		}),
	}
	command.Flags().Uint32Var(&threshold, "threshold", 0, "`count` of them that must pass a claim before it is final")
	requireFlags(command, "threshold")
	return command
}

func newSetLimitsCommand(flags *clusterFlags) *cobra.Command {
	var minBond uint64
	var minWindow, maxWindow time.Duration
	command := &cobra.Command{
		Use:   "set-limits [--min-bond AMOUNT] [--min-window DURATION] [--max-window DURATION]",
		Short: "Change the limits on new claims; a limit that is not named stays",
		Args:  cobra.NoArgs,
		RunE: flags.forEachChain(func(command *cobra.Command, flags *clusterFlags, _ []string) error {
			return updateSettings(command, flags, func(state *bcrv1.GetRegistryResponse) error {
				limits := state.GetLimits()
				overrideIfSet(command, "min-bond", &limits.MinBond, minBond)
				overrideIfSet(command, "min-window", &limits.MinWindowMs, uint64(minWindow.Milliseconds()))
				overrideIfSet(command, "max-window", &limits.MaxWindowMs, uint64(maxWindow.Milliseconds()))
				return callAdmin(command, flags, "The limits are set", bcrv1connect.AdminServiceClient.SetLimits, &bcrv1.SetLimitsRequest{Limits: limits})
			})
		}),
	}
	command.Flags().Uint64Var(&minBond, "min-bond", 0, "smallest bond `amount`")
	command.Flags().DurationVar(&minWindow, "min-window", 0, "shortest challenge window")
	command.Flags().DurationVar(&maxWindow, "max-window", 0, "longest challenge window")
	command.MarkFlagsOneRequired("min-bond", "min-window", "max-window")
	return command
}
