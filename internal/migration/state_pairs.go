package migration

import (
	"encoding/binary"
	"fmt"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/base/failstop"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
	"github.com/wuyan-lending/bcr/internal/registry/snapshotstream"
)

// The first bytes of the keys that are not copied as they are.
const (
	statusCountTable   = 'U'
	spanMigrationTable = 'W'
	inlineBodyTable    = 'b'
	claimTable         = 'c'
	positionsTable     = 'p'
	outcomeTable       = 'v'
	walletTable        = 'w'
	// packTable is new in format version 5.
	packTable = 'j'

	// Of the keys of walletTable, only those of the proven events are kept. The section follows the address.
	sectionOffset, matchSection = 1 + common.AddressLength, 1
)

func makeKey(table byte, number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{table}, number)
}

// ConvertPairs returns a visitor of the pairs of an earlier format, in key order. It passes those of the current format to add,
// in key order within each table.
//
// It drops the tables that indexed the claims, and the registry derives their successors from the remaining pairs. The result
// equals the state that the current code reaches by applying the same log, so replicas may be upgraded at different indexes.
func ConvertPairs(add snapshotstream.Visitor) snapshotstream.Visitor {
	converter := &claimConverter{add: add}
	return func(key, value []byte) error {
		switch key[0] {
		case statusCountTable, spanMigrationTable:
			return nil
		case claimTable:
			return converter.convertClaim(key, value)
		case outcomeTable:
			var outcome registrypb.Outcome
			if err := outcome.UnmarshalVTUnsafe(value); err != nil {
				return describeMalformedPair(key, err)
			}
			if isSealed := outcome.GetSequence() != 0; isSealed {
				return nil // The index of the claims finds it.
			}
		case walletTable:
			if len(key) <= sectionOffset || key[sectionOffset] != matchSection {
				return nil
			}
		}
		return add(key, value)
	}
}

func describeMalformedPair(key []byte, cause error) error {
	return fmt.Errorf("%w: value of key %x: %w", failstop.ErrCorrupt, key, cause)
}

// claimConverter makes each external body a pack of its own.
type claimConverter struct {
	add                   snapshotstream.Visitor
	claimCount, packCount uint64
}

func (c *claimConverter) convertClaim(key, value []byte) error {
	var record registrypb.Claim
	if err := record.UnmarshalVTUnsafe(value); err != nil {
		return describeMalformedPair(key, err)
	}
	c.claimCount++
	if record.HasFixedSpan = false; record.GetHasExternalBody() {
		c.packCount++
		record.PackNumber = c.packCount
		pack := &registrypb.Pack{Name: record.GetId(), FirstSequence: c.claimCount, MembersRoot: record.GetMembersRoot()}
		if err := c.add(makeKey(packTable, c.packCount), registrypb.AppendEncoded(nil, pack)); err != nil {
			return err
		}
	}
	return c.add(key, registrypb.AppendEncoded(nil, &record))
}
