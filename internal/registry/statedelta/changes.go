// Package statedelta lets a snapshot omit the pairs of Pebble's large tables that its receiver already has.
//
// No table records its changes, so the source infers them from the keys and values, which costs apply nothing. The receiver merges its own
// pairs into those that arrive. Both compute a Digest of the result, so a wrong inference only fails that snapshot. See journal/rebuild.md.
package statedelta

import (
	"bytes"
	"math/bits"

	"github.com/cespare/xxhash/v2"
	"github.com/ethereum/go-ethereum/common"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/registry/checkpointtable"
	"github.com/wuyan-lending/bcr/internal/registry/claimlog"
	"github.com/wuyan-lending/bcr/internal/registry/keyspace"
	"github.com/wuyan-lending/bcr/internal/registry/matchindex"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
	"github.com/wuyan-lending/bcr/internal/registry/settlementtable"
)

// Position is that of the receiver's state in the log. It is encoded with encoding/binary.
type Position struct {
	Epoch                          uint64
	CommitIndex                    statemachine.CommitIndex
	StartedThrough, SettledThrough claimlog.Sequence
	Checkpoint                     checkpointtable.ID
}

// IsMerged reports whether the receiver keeps its own pairs of table. These grow with the history, and lose no key, except that a
// settlement is replaced by one with the same last sequence.
func IsMerged(table keyspace.Table) bool {
	switch table {
	case keyspace.AddressTable, keyspace.EventTable, keyspace.FeedTable, keyspace.CheckpointTable, keyspace.SettlementTable,
		keyspace.WindowStartTable, keyspace.OutcomeTable, keyspace.WalletTable:
		return true
	default:
		return false
	}
}

// Changes selects the pairs that may have changed after a Position.
type Changes struct {
	since Position
	// addresses is a Bloom filter with one hash.
	addresses []uint64
	disproved map[claimlog.Sequence]bool
}

// NewChanges sizes the filter for a state of about addressCount addresses.
func NewChanges(since Position, addressCount uint64) *Changes {
	const maxWordCount = 1 << 22
	return &Changes{since, make([]uint64, min(1<<bits.Len64(addressCount), maxWordCount)), map[claimlog.Sequence]bool{}}
}

func (c *Changes) locateAddress(address []byte) (word *uint64, mask uint64) {
	hash := xxhash.Sum64(address)
	return &c.addresses[hash/64%uint64(len(c.addresses))], 1 << (hash % 64)
}

// AddAddress records that the row of address may have changed.
func (c *Changes) AddAddress(address []byte) {
	word, mask := c.locateAddress(address)
	*word |= mask
}

// AddWord is AddAddress for a topic or a data word, which may hold a wallet.
func (c *Changes) AddWord(word []byte) { c.AddAddress(word[max(len(word)-common.AddressLength, 0):]) }

// AddEvidence records that evidence has named the claim with sequence.
func (c *Changes) AddEvidence(sequence claimlog.Sequence) { c.disproved[sequence] = true }

// Includes reports whether the source must send a pair.
func (c *Changes) Includes(key, value []byte) bool {
	switch keyspace.Table(key[0]) {
	case keyspace.AddressTable:
		word, mask := c.locateAddress(key[1:])
		return *word&mask != 0
	case keyspace.EventTable, keyspace.FeedTable:
		return c.isLater(keyspace.ReadNumber(key[1:], 0))
	case keyspace.CheckpointTable:
		return bytes.Compare(key, c.since.Checkpoint.MakeKey()) >= 0
	case keyspace.WindowStartTable:
		return claimlog.Sequence(keyspace.ReadNumber(key[1:], 0)) >= c.since.StartedThrough
	case keyspace.SettlementTable:
		// Evidence divides the range of a settlement around its claim.
		settled := settlementtable.DecodeKey(key)
		if c.disproved[settled.First-1] || c.disproved[settled.First] || c.disproved[settled.Last+1] {
			return true
		}
		var settlement registrypb.Settlement
		return settled.Last > c.since.SettledThrough && (proto.Unmarshal(value, &settlement) != nil || c.isLater(settlement.GetCommitIndex()))
	case keyspace.OutcomeTable:
		var outcome registrypb.Outcome
		return proto.Unmarshal(value, &outcome) != nil || c.isLater(outcome.GetCommitIndex())
	case keyspace.WalletTable:
		if _, _, isMatch := matchindex.DecodeKey(key); isMatch {
			return c.isLater(uint64(matchindex.DecodeCommitIndex(value)))
		}
		lost := claimlog.Sequence(keyspace.ReadNumber(key[keyspace.WalletHeaderSize:], 0))
		return lost > c.since.SettledThrough || c.disproved[lost]
	default:
		return true
	}
}

func (c *Changes) isLater(commitIndex uint64) bool {
	return statemachine.CommitIndex(commitIndex) > c.since.CommitIndex
}
