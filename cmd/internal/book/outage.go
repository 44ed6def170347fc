package book

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/wuyan-lending/bcr/internal/base/filesystem"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	// outageSuffix names the file beside the cursor file that exists while the output's last report of an outage may be its start.
	outageSuffix = ".outage"
	// unconfirmedReport is the file's content while a start or an end is being written. Otherwise the file is empty.
	unconfirmedReport = "unconfirmed\n"
)

// IsInOutage reports whether an earlier run wrote the start of an outage, but not its end.
func (f Follower) IsInOutage() bool {
	return f.CursorPath != "" && filesystem.MayExist(f.CursorPath+outageSuffix)
}

// recoverOutage writes the start of an outage if an earlier run failed in writeOutage, which leaves the output's last report
// unknown. The end follows once every stream is current.
func (w *changeWriter) recoverOutage() error {
	if !w.IsInOutage() {
		return nil
	}
	if content, err := os.ReadFile(w.CursorPath + outageSuffix); err != nil || len(content) == 0 {
		return err
	}
	return w.writeOutage(0, &bcrv1.VerdictChange{
		Kind: bcrv1.VerdictKind_VERDICT_KIND_UNKNOWN, Reason: bcrv1.VerdictReason_VERDICT_REASON_STREAM_BEHIND,
		Remedy: "the previous run failed while it reported an outage: wait until this one is current",
	})
}

// followUntilOutageEnds calls FollowVerdicts, and returns nil once the end of the current outage is written.
func (w *changeWriter) followUntilOutageEnds(ctx context.Context) error {
	errEnded := errors.New("the outage has ended")
	err := w.FollowVerdicts(ctx, w.buildRequest(), func(response *bcrv1.StreamVerdictsResponse) error {
		if err := w.writeResponse(response); err != nil || w.IsInOutage() {
			return err
		}
		return errEnded
	})
	switch {
	case !errors.Is(err, errEnded):
		return err
	case w.IsInOutage(): // Another stream has started the next outage.
		return w.followUntilOutageEnds(ctx)
	default:
		return nil
	}
}

// writeOutage writes the row without a wallet that starts or ends an outage.
func (w *changeWriter) writeOutage(commitIndex uint64, change *bcrv1.VerdictChange) error {
	isStart, path := change.GetKind() != bcrv1.VerdictKind_VERDICT_KIND_CLEAN, w.CursorPath+outageSuffix
	row := w.newChangeResult(commitIndex, change)
	row.Time, row.Detail = time.Now().UTC().Format(time.RFC3339), "The outage has ended, so each wallet's last row holds again."
	if isStart {
		row.Detail = "An outage has begun, so this verdict replaces every CLEAN until it ends. " + change.GetRemedy()
	}
	if w.CursorPath != "" {
		if err := filesystem.ReplaceFile(path, []byte(unconfirmedReport), 0o600); err != nil {
			return err
		}
	}
	w.mutex.Lock()
	err := w.encodeResults(w.output, slices.Values([]result{row}), false)
	w.mutex.Unlock()
	if err == nil && w.SyncOutput != nil {
		err = w.SyncOutput()
	}
	if err != nil || w.CursorPath == "" {
		return err
	}
	if isStart {
		return filesystem.ReplaceFile(path, nil, 0o600)
	}
	if err := os.Remove(path); err != nil {
		return err
	}
	return filesystem.SyncDirectory(os.Open, filepath.Dir(path))
}
