// Package outcometable stores the result of each transfer and refused claim by its id, so that every retry gets the same. A stored
// refusal is its reason and the inputs of the check that failed. Its text is not part of the state.
package outcometable

import (
	"cmp"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/registry/keyspace"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
)

// MakeKey returns the key of the outcome of id.
func MakeKey(id common.Hash) []byte { return keyspace.OutcomeTable.MakeBytesKey(id[:]) }

// Find returns the outcome of id, or nil.
func Find(tables *keyspace.Reader, id common.Hash) (*registrypb.Outcome, error) {
	// Most ids are new, and Pebble's Get ignores the Bloom filters of the lowest level.
	iterator, err := tables.AcquirePrefixIterator(keyspace.OutcomeTable)
	if err != nil {
		return nil, err
	}
	defer tables.ReleasePrefixIterator(iterator)
	if !iterator.SeekPrefixGE(MakeKey(id)) {
		return nil, tables.RecordFailure(iterator.Error())
	}
	outcome := new(registrypb.Outcome)
	value, err := iterator.ValueAndErr()
	if err := cmp.Or(tables.RecordFailure(err), tables.DecodeValue(iterator.Key(), value, outcome)); err != nil {
		return nil, err
	}
	return outcome, nil
}
