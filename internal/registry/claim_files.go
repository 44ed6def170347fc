package registry

import (
	"cmp"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/registry/claimlog"
)

// maxValuesPerRead is the read-ahead of a scan of a log.
const maxValuesPerRead = 256

// claimWaiter is a claimlog.Appender for the writer, and the claimlog.Batch of its last claim for a view.
type claimWaiter interface {
	WaitForClaims(Sequence) error
}

// waitForClaims must precede each read of the claims through sequence from the claim files or their index.
func (r *reader) waitForClaims(sequence Sequence) error {
	if r.pendingClaims == nil {
		return nil
	}
	return r.database.RecordFailure(r.pendingClaims.WaitForClaims(min(sequence, r.counters.LastSequence)))
}

func (r *reader) readValues(kind claimlog.Kind, first uint64, maxCount int) ([][]byte, error) {
	values, err := r.database.claims.ReadValues(&r.extents, kind, first, maxCount)
	// A long scan must end when the database fails, because Store.Reopen waits for its view.
	return values, cmp.Or(r.database.RecordFailure(err), r.database.CheckHealth())
}

// readClaimValues returns the values that a log has for 1 to maxCount claims from first on.
func (r *reader) readClaimValues(kind claimlog.Kind, first Sequence, maxCount int) ([][]byte, error) {
	if first == 0 || first > r.counters.LastSequence {
		return nil, r.newRefusal(apierror.NotFound, "no claim has sequence %d; the claim count is %d", first, r.counters.LastSequence)
	}
	if err := r.waitForClaims(first + Sequence(maxCount) - 1); err != nil {
		return nil, err
	}
	return r.readValues(kind, uint64(first), maxCount)
}

// getClaimValue returns the value that a log has for sequence, or nil.
func (r *reader) getClaimValue(kind claimlog.Kind, sequence Sequence) ([]byte, error) {
	values, err := r.readClaimValues(kind, sequence, 1)
	if err != nil || len(values[0]) == 0 {
		return nil, err
	}
	return values[0], nil
}
