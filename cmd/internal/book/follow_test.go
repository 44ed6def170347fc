package book_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/cmd/internal/book"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const clean, unknown = bcrv1.VerdictKind_VERDICT_KIND_CLEAN, bcrv1.VerdictKind_VERDICT_KIND_UNKNOWN

var changeRowPattern = regexp.MustCompile(`(?m)^[^,]*,(\d+),\w*,(\w+),`)

// followBook runs follower against a registry in which every wallet has kind, and returns the line and verdict of each row.
func followBook(t *testing.T, follower book.Follower, content string, kind bcrv1.VerdictKind) (rows []string, _ error) {
	follower.FollowVerdicts = func(_ context.Context, request *bcrv1.StreamVerdictsRequest, handle func(*bcrv1.StreamVerdictsResponse) error) error {
		change := &bcrv1.VerdictChange{Kind: kind, Cursor: uint64(kind)}
		for i, wallet := range request.GetWallets() {
			if request.GetCursors()[i] != change.GetCursor() {
				change.Wallets = append(change.Wallets, wallet)
			}
		}
		return handle(&bcrv1.StreamVerdictsResponse{Changes: []*bcrv1.VerdictChange{change}})
	}
	entries, err := readBook(content, "", follower.KeptColumns...)
	require.NoError(t, err)
	var output strings.Builder
	err = follower.WriteChanges(t.Context(), entries, &output)
	for _, match := range changeRowPattern.FindAllStringSubmatch(output.String(), -1) {
		rows = append(rows, match[1]+" "+match[2])
	}
	return rows, err
}

func TestResumedFollowerReportsOnlyNewWalletsAndInvalidRows(t *testing.T) {
	follower := book.Follower{CursorPath: filepath.Join(t.TempDir(), "cursor")}
	rows, err := followBook(t, follower, "Wallet\n$2\n$2\n", clean)
	require.NoError(t, err)
	require.Equal(t, []string{"2 CLEAN", "3 CLEAN"}, rows)

	rows, err = followBook(t, follower, "Wallet\n$1\n$2\nTotal\n", clean)
	require.NoError(t, err)
	require.Equal(t, []string{"4 INVALID", "2 CLEAN"}, rows)
}

func TestResumedFollowerReportsANewLoanOfAReportedWallet(t *testing.T) {
	follower := book.Follower{CursorPath: filepath.Join(t.TempDir(), "cursor"), Format: book.Format{KeptColumns: []string{"Loan"}}}
	for _, run := range []struct {
		content  string
		expected []string
	}{
		{"a,$1\nb,$1\nc,$2\n", []string{"2 EVENTS_FOUND", "3 EVENTS_FOUND", "4 EVENTS_FOUND"}},
		{"d,$1\nb,$1\na,$1\nc,$2\n", []string{"2 EVENTS_FOUND"}},
		{"a,$1\nd,$1\ne,$2\n", []string{"4 EVENTS_FOUND"}},
		{"a,$1\na,$1\nd,$1\ne,$2\n", []string{"3 EVENTS_FOUND"}},
		{"e,$2\nd,$1\na,$1\na,$1\n", nil},
	} {
		rows, err := followBook(t, follower, "Loan,Wallet\n"+run.content, bcrv1.VerdictKind_VERDICT_KIND_EVENTS_FOUND)
		require.NoError(t, err)
		require.Equal(t, run.expected, rows, run.content)
	}
}

func TestVerdictThatRevertsAfterACrashIsReportedAgain(t *testing.T) {
	follower := book.Follower{CursorPath: filepath.Join(t.TempDir(), "cursor")}
	_, err := followBook(t, follower, "$1\n", unknown)
	require.NoError(t, err)
	crashing := follower
	crashing.SyncOutput = func() error { return errors.New("the disk failed") }
	rows, err := followBook(t, crashing, "$1\n", clean)
	require.Error(t, err)
	require.Equal(t, []string{"1 CLEAN"}, rows)

	rows, err = followBook(t, follower, "$1\n", unknown)
	require.NoError(t, err)
	require.Equal(t, []string{"1 UNKNOWN"}, rows)
}

func TestFollowerResumesAfterACrashWithACursorThatReplaysEvents(t *testing.T) {
	follower := book.Follower{CursorPath: filepath.Join(t.TempDir(), "cursor")}
	_, err := followBook(t, follower, "$1\n", clean)
	require.NoError(t, err)
	follower.SyncOutput = func() error { return errors.New("the disk failed") }
	_, err = followBook(t, follower, "$1\n", bcrv1.VerdictKind_VERDICT_KIND_EVENTS_FOUND)
	require.Error(t, err)

	var cursors []uint64
	follower.FollowVerdicts = func(_ context.Context, request *bcrv1.StreamVerdictsRequest, _ func(*bcrv1.StreamVerdictsResponse) error) error {
		cursors = request.GetCursors()
		return nil
	}
	entries, err := readBook("$1\n", "")
	require.NoError(t, err)
	require.NoError(t, follower.WriteChanges(t.Context(), entries, new(strings.Builder)))
	require.NotZero(t, cursors[0], "from the cursor 0, a stream reports only the latest event")
}

func TestNewLoanDoesNotDisableTheReplayForItsWallet(t *testing.T) {
	follower := book.Follower{CursorPath: filepath.Join(t.TempDir(), "cursor")}
	_, err := followBook(t, follower, "Wallet\n$1\n", clean)
	require.NoError(t, err)

	var cursors []uint64
	follower.FollowVerdicts = func(_ context.Context, request *bcrv1.StreamVerdictsRequest, _ func(*bcrv1.StreamVerdictsResponse) error) error {
		cursors = request.GetCursors()
		return nil
	}
	entries, err := readBook("Wallet\n$1\n$1\n", "")
	require.NoError(t, err)
	require.NoError(t, follower.WriteChanges(t.Context(), entries, new(strings.Builder)))
	require.NotZero(t, cursors[0], "from the cursor 0, a stream reports only the latest event")
}

func TestFollowerReplacesNoOtherFileWithItsCursors(t *testing.T) {
	follower, content := book.Follower{CursorPath: filepath.Join(t.TempDir(), "key")}, strings.Repeat("a", 64)
	require.NoError(t, os.WriteFile(follower.CursorPath, []byte(content), 0o600))
	_, err := followBook(t, follower, "$1\n", clean)
	require.ErrorContains(t, err, "is not a cursor file")
	actual, err := os.ReadFile(follower.CursorPath)
	require.NoError(t, err)
	require.Equal(t, content, string(actual))
}
