package main

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/ethereum/go-ethereum/common"
	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/cmd/internal/book"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// scriptedReplica sends the next of changes on each verdict stream, and refuses any further stream.
type scriptedReplica struct {
	bcrv1connect.UnimplementedRegistryServiceHandler
	changes     []*bcrv1.VerdictChange
	streamCount atomic.Int64
}

func (r *scriptedReplica) StreamVerdicts(_ context.Context, _ *bcrv1.StreamVerdictsRequest, stream *connect.ServerStream[bcrv1.StreamVerdictsResponse]) error {
	index := int(r.streamCount.Add(1)) - 1
	if index >= len(r.changes) {
		return connect.NewError(connect.CodeInvalidArgument, apierror.New(apierror.InvalidArgument, "the script has ended"))
	}
	return stream.Send(&bcrv1.StreamVerdictsResponse{Changes: r.changes[index : index+1]})
}

func TestOutagePerWalletEndsTheOutageOfAnEarlierRun(t *testing.T) {
	wallets := []string{common.Address{1}.Hex()}
	mux := http.NewServeMux()
	mux.Handle(bcrv1connect.NewRegistryServiceHandler(&scriptedReplica{changes: []*bcrv1.VerdictChange{
		{Wallets: wallets, Cursor: 1, Kind: bcrv1.VerdictKind_VERDICT_KIND_CLEAN},
		{Wallets: wallets, Cursor: 9, Kind: bcrv1.VerdictKind_VERDICT_KIND_UNKNOWN, Reason: bcrv1.VerdictReason_VERDICT_REASON_TAIL_UNCLAIMED},
	}}))
	server := httptest.NewServer(mux)
	defer server.Close()
	registry, err := client.New(client.Config{ReplicaURLs: []string{server.URL}})
	require.NoError(t, err)
	defer registry.Close()
	flags := verdictFlags{cursorPath: filepath.Join(t.TempDir(), "cursor"), listsOutageWallets: true}
	require.NoError(t, os.WriteFile(flags.cursorPath+".outage", nil, 0o600))

	var output strings.Builder
	command := new(cobra.Command)
	command.SetOut(&output)
	command.SetContext(t.Context())
	require.Error(t, flags.followBook(command, registry, &bcrv1.Policy{}, []book.Entry{{Wallet: common.Address{1}}}))
	require.Regexp(t, `The outage has ended.*\n.*`+wallets[0]+`,UNKNOWN,TAIL_UNCLAIMED`, output.String())
	require.NoFileExists(t, flags.cursorPath+".outage")
}
