package book_test

import (
	"context"
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/cmd/internal/book"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

var errDiskFull = errors.New("the disk is full")

// faultyOutput fails each write with writeErr, and each sync with syncErr.
type faultyOutput struct {
	content           *strings.Builder
	writeErr, syncErr error
}

func (o faultyOutput) Write(data []byte) (int, error) {
	if o.writeErr != nil {
		return 0, o.writeErr
	}
	return o.content.Write(data)
}

// followOutage runs a follower whose book has kind. Like client.FollowBook, it reports only a change of the outage.
func followOutage(t *testing.T, cursorPath string, output faultyOutput, kind bcrv1.VerdictKind) error {
	follower := book.Follower{CursorPath: cursorPath, OmitsHeader: true, SyncOutput: func() error { return output.syncErr }}
	follower.FollowVerdicts = func(_ context.Context, _ *bcrv1.StreamVerdictsRequest, handle func(*bcrv1.StreamVerdictsResponse) error) error {
		if follower.IsInOutage() == (kind == unknown) {
			return nil
		}
		return handle(&bcrv1.StreamVerdictsResponse{Changes: []*bcrv1.VerdictChange{{Kind: kind}}})
	}
	return follower.WriteChanges(t.Context(), listEntries(1), output)
}

func TestLastOutageRowIsCurrentAfterAFailedWrite(t *testing.T) {
	for _, failedKind := range []bcrv1.VerdictKind{clean, unknown} {
		for currentKind, expected := range map[bcrv1.VerdictKind]string{clean: "CLEAN", unknown: "UNKNOWN"} {
			for _, faulty := range []faultyOutput{{writeErr: errDiskFull}, {syncErr: errDiskFull}} {
				cursorPath, healthy := filepath.Join(t.TempDir(), "cursor"), faultyOutput{content: new(strings.Builder)}
				if faulty.content = healthy.content; failedKind == clean {
					require.NoError(t, followOutage(t, cursorPath, healthy, unknown))
				}
				require.ErrorIs(t, followOutage(t, cursorPath, faulty, failedKind), errDiskFull)

				require.NoError(t, followOutage(t, cursorPath, healthy, currentKind))
				content := healthy.content.String()
				rows := changeRowPattern.FindAllStringSubmatch(content, -1)
				require.Equal(t, expected, rows[len(rows)-1][2], "after a failed %s row: %s", failedKind, content)

				require.NoError(t, followOutage(t, cursorPath, healthy, currentKind))
				require.Equal(t, content, healthy.content.String())
			}
		}
	}
}
