package matchindex

import (
	"bytes"
	"encoding/binary"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry/keyspace"
)

// maxRetainedMatches bounds the keys of one kind that NarrowQuery reads.
const maxRetainedMatches = 32

// narrowToKeys is NarrowQuery without the inline events.
func (x Index) narrowToKeys(cursor *keyspace.WalletCursor, wallet common.Address, query Query) (narrowed Query, _ error) {
	for cursor.ResetTarget(keyspace.MatchSection, wallet); len(query) > 0; {
		key, _, err := cursor.AdvanceToTarget(keyspace.MatchSection, KeySize, ValueSize)
		if key == nil {
			return narrowed, err
		}
		index, isQueried := query.findKind(key[:kindSize])
		if query = query[index:]; isQueried {
			narrowed, query = append(narrowed, query[0]), query[1:]
			if err := x.retainMatches(cursor, &narrowed[len(narrowed)-1]); err != nil {
				return nil, err
			}
		}
		if len(query) > 0 {
			cursor.Target = append(cursor.Target[:keyspace.WalletHeaderSize], query[0].key...)
		}
	}
	return narrowed, nil
}

// retainMatches reads the matches of kind from its first key, which is that of the cursor.
func (x Index) retainMatches(cursor *keyspace.WalletCursor, kind *queryKind) error {
	for range maxRetainedMatches {
		key, value, err := cursor.AdvanceToTarget(keyspace.MatchSection, KeySize, ValueSize)
		if kind.isRetained = !bytes.HasPrefix(key, kind.key); kind.isRetained {
			return err
		}
		if match := decodeMatch(key, value); claim.SlotMask(binary.BigEndian.Uint16(key[kindSize:]))&kind.slots != 0 && !x.isRevoked(match) {
			kind.matches = append(kind.matches, match)
		}
		cursor.SkipPrefix(len(key))
	}
	return nil
}

// ListKinds yields the contract and the topic 0 of each kind of q.
func (q Query) ListKinds(yield func(common.Address, common.Hash) bool) {
	for _, kind := range q {
		if !yield(common.Address(kind.key[common.HashLength:]), common.Hash(kind.key)) {
			return
		}
	}
}
