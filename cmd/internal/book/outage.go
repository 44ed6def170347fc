package book

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/wuyan-lending/bcr/internal/base/filesystem"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// outageSuffix names the file beside the cursor file that exists while the output's last report of an outage is its start.
const outageSuffix = ".outage"

// IsInOutage reports whether an earlier run wrote the start of an outage, but not its end.
func (f Follower) IsInOutage() bool {
	_, err := os.Stat(f.CursorPath + outageSuffix)
	return f.CursorPath != "" && err == nil
}

// writeOutage writes the row without a wallet that starts or ends an outage. The outage file exists only between the two
// rows, so a crash can repeat a start or lose an end, but never hides an outage.
func (w *changeWriter) writeOutage(commitIndex uint64, change *bcrv1.VerdictChange) error {
	isStart, path := change.GetKind() != bcrv1.VerdictKind_VERDICT_KIND_CLEAN, w.CursorPath+outageSuffix
	row := newResult(commitIndex, &bcrv1.Verdict{Kind: change.GetKind(), Reason: change.GetReason()})
	row.Time, row.Detail = time.Now().UTC().Format(time.RFC3339), "The outage has ended, so each wallet's last row holds again."
	if isStart {
		row.Detail = "An outage has begun, so this verdict replaces every CLEAN until it ends. " + change.GetRemedy()
	} else if w.CursorPath != "" {
		if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if err := filesystem.SyncDirectory(os.Open, filepath.Dir(path)); err != nil {
			return err
		}
	}
	w.mutex.Lock()
	err := w.encodeResults(w.output, slices.Values([]result{row}), false)
	w.mutex.Unlock()
	if err == nil && w.SyncOutput != nil {
		err = w.SyncOutput()
	}
	if err != nil || !isStart || w.CursorPath == "" {
		return err
	}
	return filesystem.ReplaceFile(path, nil, 0o600)
}
