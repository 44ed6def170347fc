// Package outcometable stores the result of each transfer and refused claim by its id, so that every retry gets the same. A stored
// refusal is its reason and the inputs of the check that failed. Its text is not part of the state.
package outcometable

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/registry/keyspace"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
)

// MakeKey returns the key of the outcome of id.
func MakeKey(id common.Hash) []byte { return keyspace.OutcomeTable.MakeBytesKey(id[:]) }

// Find returns the outcome of id, or nil.
func Find(tables *keyspace.Reader, id common.Hash) (*registrypb.Outcome, error) {
	key := MakeKey(id)
	value, err := tables.FindValue(key)
	if value == nil || err != nil {
		return nil, err
	}
	outcome := new(registrypb.Outcome)
	return outcome, tables.DecodeValue(key, value, outcome)
}
