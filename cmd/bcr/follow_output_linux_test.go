package main

import (
	"context"
	"encoding/csv"
	"errors"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/cmd/internal/book"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const endOfScript = "the script has ended"

// oneChangeReplica reports kind on the first wallet unless the subscriber has it, and then ends the follower.
type oneChangeReplica struct {
	bcrv1connect.UnimplementedRegistryServiceHandler
	kind bcrv1.VerdictKind
}

func (r oneChangeReplica) StreamVerdicts(_ context.Context, request *bcrv1.StreamVerdictsRequest, stream *connect.ServerStream[bcrv1.StreamVerdictsResponse]) error {
	response := new(bcrv1.StreamVerdictsResponse)
	if request.GetCursors()[0] != uint64(r.kind) {
		response.Changes = []*bcrv1.VerdictChange{{Wallets: request.GetWallets(), Kind: r.kind, Cursor: uint64(r.kind)}}
	}
	return connect.NewError(connect.CodeInvalidArgument, errors.Join(errors.New(endOfScript), stream.Send(response)))
}

// followOneChange runs --follow on one loan whose kept cell needs quotes. A nil stdout is that of the test.
func followOneChange(t *testing.T, flags verdictFlags, stdout *os.File, kind bcrv1.VerdictKind) error {
	_, handler := bcrv1connect.NewRegistryServiceHandler(oneChangeReplica{kind: kind})
	server := httptest.NewServer(handler)
	defer server.Close()
	registry, err := client.New(client.Config{ReplicaURLs: []string{server.URL}})
	require.NoError(t, err)
	defer registry.Close()
	command := newVerdictCommand()
	if command.SetContext(t.Context()); stdout != nil {
		command.SetOut(stdout)
	}
	flags.columns.Kept = []string{"Note"}
	return flags.followBook(command, registry, nil, []book.Entry{{Line: 1, Wallet: common.Address{1}, KeptCells: []string{"a,\"b\"\nc"}}})
}

func TestAlertIsReadableAfterATruncatedRow(t *testing.T) {
	t.Parallel()
	for _, isRedirected := range []bool{false, true} {
		for _, lastText := range []string{"time,li", "Note", "Note\n", ",CLE", `,"`, `"a,`, `"a,"`, `"a,""`, "b\"\"\n", `c"`, "c\"\n"} {
			directory := t.TempDir()
			path := filepath.Join(directory, "changes.csv")
			flags := verdictFlags{cursorPath: filepath.Join(directory, "cursor"), lenderFlags: lenderFlags{outputPath: path}}
			stdout, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
			require.NoError(t, err)
			if isRedirected {
				flags.outputPath = ""
			}
			require.ErrorContains(t, followOneChange(t, flags, stdout, bcrv1.VerdictKind_VERDICT_KIND_CLEAN), endOfScript)
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			require.Contains(t, string(content), lastText)
			require.NoError(t, os.Truncate(path, int64(strings.Index(string(content), lastText)+len(lastText))))

			require.ErrorContains(t, followOneChange(t, flags, stdout, bcrv1.VerdictKind_VERDICT_KIND_EVENTS_FOUND), endOfScript)
			require.NoError(t, stdout.Close())
			content, err = os.ReadFile(path)
			require.NoError(t, err)
			reader := csv.NewReader(strings.NewReader(string(content)))
			reader.FieldsPerRecord = -1
			records, err := reader.ReadAll()
			require.NoError(t, err, "%s", content)
			require.Len(t, records[0], 8, "%s", content)
			require.Len(t, records[len(records)-1], 8, "%s", content)
			require.Equal(t, "EVENTS_FOUND", records[len(records)-1][3])
		}
	}
}

func TestCursorDoesNotPassARowThatThePipeReaderLeftUnread(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	toFile := verdictFlags{cursorPath: filepath.Join(directory, "cursor"), lenderFlags: lenderFlags{outputPath: filepath.Join(directory, "changes.jsonl")}}
	toPipe := verdictFlags{cursorPath: toFile.cursorPath, lenderFlags: lenderFlags{outputPath: filepath.Join(directory, "pipe.jsonl")}}
	require.ErrorContains(t, followOneChange(t, toFile, nil, bcrv1.VerdictKind_VERDICT_KIND_CLEAN), endOfScript)

	require.NoError(t, unix.Mkfifo(toPipe.outputPath, 0o600))
	readerResult := make(chan error, 1)
	go func() {
		reader, err := os.Open(toPipe.outputPath)
		if err == nil {
			_, err = reader.Read(make([]byte, 1))
		}
		readerResult <- errors.Join(err, reader.Close())
	}()
	require.ErrorIs(t, followOneChange(t, toPipe, nil, bcrv1.VerdictKind_VERDICT_KIND_EVENTS_FOUND), unix.EPIPE)
	require.NoError(t, <-readerResult)

	require.ErrorContains(t, followOneChange(t, toFile, nil, bcrv1.VerdictKind_VERDICT_KIND_EVENTS_FOUND), endOfScript)
	content, err := os.ReadFile(toFile.outputPath)
	require.NoError(t, err)
	require.Contains(t, string(content), "EVENTS_FOUND")
}

func TestFollowerRefusesACursorThatIsItsOutput(t *testing.T) {
	t.Parallel()
	path, link := filepath.Join(t.TempDir(), "changes.jsonl"), filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(path, link))
	for _, cursorPath := range []string{path, link} {
		err := followOneChange(t, verdictFlags{cursorPath: cursorPath, lenderFlags: lenderFlags{outputPath: path}}, nil, bcrv1.VerdictKind_VERDICT_KIND_EVENTS_FOUND)
		require.ErrorContains(t, err, "--cursor must name a file of its own")
	}
}
