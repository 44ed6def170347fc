package migration

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wuyan-lending/bcr/internal/base/failstop"
	"github.com/wuyan-lending/bcr/internal/registry/appendlog"
	"github.com/wuyan-lending/bcr/internal/registry/snapshotstream"
)

const (
	countersTable = 'C'
	// claimCountOffset is the position of the claim count in the value of countersTable.
	claimCountOffset = 16
)

// loggedTables lists in key order the tables that formats 3 and 4 store in append-only files. The claims that formats 1 and 2
// stored stay in Pebble, and the files begin after them.
var loggedTables = [...]struct {
	table byte
	name  string
}{{inlineBodyTable, "inline-bodies"}, {claimTable, "claims"}, {positionsTable, "positions"}}

// StateDirectory is the files of a state of an earlier format.
type StateDirectory struct {
	FS       vfs.FS
	Path     string
	Database *pebble.DB
}

// ScanPairs visits the pairs that a snapshot of the state would have. It changes no file.
func (d StateDirectory) ScanPairs(visit snapshotstream.Visitor) error {
	baseSequence, lastSequence, err := d.findLoggedClaims()
	if err != nil {
		return err
	}
	var lower []byte
	for _, logged := range loggedTables {
		upper := []byte{logged.table + 1}
		if err := d.scanRange(lower, upper, visit); err != nil {
			return err
		}
		log, err := appendlog.Open(appendlog.Config{FS: d.FS, Path: d.FS.PathJoin(d.Path, logged.name), BaseSequence: baseSequence, LastSequence: lastSequence})
		if err != nil {
			return err
		}
		err = log.ScanValues(baseSequence+1, lastSequence, func(sequence uint64, value []byte) error { return visit(makeKey(logged.table, sequence), value) })
		if err := errors.Join(err, log.Close()); err != nil {
			return err
		}
		lower = upper
	}
	return d.scanRange(lower, nil, visit)
}

// findLoggedClaims returns the range of the claims in the append-only files: after baseSequence and through lastSequence.
func (d StateDirectory) findLoggedClaims() (baseSequence, lastSequence uint64, _ error) {
	iterator, err := d.Database.NewIter(nil)
	if err != nil {
		return 0, 0, err
	}
	if iterator.SeekLT([]byte{claimTable + 1}) && iterator.Key()[0] == claimTable && len(iterator.Key()) == len(makeKey(claimTable, 0)) {
		baseSequence = binary.BigEndian.Uint64(iterator.Key()[1:])
	}
	if err = iterator.Error(); iterator.SeekGE([]byte{countersTable}) && iterator.Key()[0] == countersTable && len(iterator.Value()) >= claimCountOffset+8 {
		lastSequence = binary.BigEndian.Uint64(iterator.Value()[claimCountOffset:])
	} else {
		err = cmp.Or(err, iterator.Error(), fmt.Errorf("%w: the counters of %s are missing", failstop.ErrCorrupt, d.Path))
	}
	return baseSequence, lastSequence, cmp.Or(err, iterator.Close())
}

func (d StateDirectory) scanRange(lower, upper []byte, visit snapshotstream.Visitor) error {
	iterator, err := d.Database.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid && err == nil; isValid = iterator.Next() {
		var value []byte
		if value, err = iterator.ValueAndErr(); err == nil {
			err = visit(iterator.Key(), value)
		}
	}
	return cmp.Or(err, iterator.Close())
}
