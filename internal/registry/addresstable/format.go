package addresstable

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/ethereum/go-ethereum/common"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/wuyan-lending/bcr/internal/base/failstop"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
)

// Row is what the state holds about one address, as an account and as the subject of claims. See registrypb.AddressRow.
type Row struct {
	Available, Escrowed uint64
	LastSequence        uint64
	TopicFilter         uint64
	UngroupedCount      uint16
	MatchStorage        MatchStorage
	HasLoss             bool
}

// MatchStorage says where the proven events of an address are listed. See package matchindex.
type MatchStorage uint8

// The values are part of the format.
const (
	KeysOnly MatchStorage = iota
	InlineOnly
	InlineAndKeys
)

const (
	rowWordCount = 5
	// maxRowBytes bounds the encoding of a row, so that its size is a varint of one byte.
	maxRowBytes = 127
)

func (r *Row) packWords() [rowWordCount]uint64 {
	words := [...]uint64{r.Available, r.Escrowed, r.LastSequence, r.TopicFilter, uint64(r.UngroupedCount) | uint64(r.MatchStorage)<<16}
	if r.HasLoss {
		words[rowWordCount-1] |= 1 << 32
	}
	return words
}

func unpackRow(words [rowWordCount]uint64) Row {
	return Row{words[0], words[1], words[2], words[3], uint16(words[4]), MatchStorage(words[4] >> 16), words[4]>>32 != 0}
}

func (r *Row) appendEncoded(dst []byte) []byte {
	message := registrypb.AddressRow{
		Available: r.Available, Escrowed: r.Escrowed, LastSequence: r.LastSequence, TopicFilter: r.TopicFilter, UngroupedCount: uint32(r.UngroupedCount), HasLoss: r.HasLoss,
		MatchStorage: uint32(r.MatchStorage),
	}
	// Through registrypb.AppendEncoded, message would be allocated.
	dst = slices.Grow(dst, maxRowBytes)
	size, _ := message.MarshalToVT(dst[len(dst):cap(dst)]) // A message of numbers cannot fail.
	return dst[:len(dst)+size]
}

func decodeRow(value []byte) (Row, error) {
	var message registrypb.AddressRow
	if err := message.UnmarshalVTUnsafe(value); err != nil {
		return Row{}, fmt.Errorf("%w: row %x of the address table: %w", failstop.ErrCorrupt, value, err)
	}
	return Row{
		message.Available, message.Escrowed, message.LastSequence, message.TopicFilter, uint16(message.UngroupedCount), MatchStorage(message.MatchStorage), message.HasLoss,
	}, nil
}

func makeBaseKey(dst []byte, address common.Address) []byte {
	return append(append(dst, BasePrefix), address[:]...)
}

func decodeBasePair(key, value []byte) (common.Address, Row, error) {
	if len(key) != 1+common.AddressLength {
		return common.Address{}, Row{}, fmt.Errorf("%w: key %x of the address table is not an address", failstop.ErrCorrupt, key)
	}
	row, err := decodeRow(value)
	return common.Address(key[1:]), row, err
}

func writeBaseRows(database *pebble.DB, changes []*change) error {
	batch, key, value := database.NewBatch(), make([]byte, 0, 1+common.AddressLength), make([]byte, 0, maxRowBytes)
	for _, next := range changes {
		_ = batch.Set(makeBaseKey(key, next.address), next.row.appendEncoded(value), nil) // Only an indexed batch can fail.
	}
	return errors.Join(batch.Commit(pebble.NoSync), batch.Close())
}

func makeLogKey(number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{ChangeLogPrefix}, number)
}

func appendChanges(dst []byte, changes []change) []byte {
	for i := range changes {
		dst = append(append(dst, changes[i].address[:]...), 0)
		start := len(dst)
		dst = changes[i].row.appendEncoded(dst)
		dst[start-1] = byte(len(dst) - start)
	}
	return dst
}

// loadChangeLog fills the deltas. A value can span two of them, and is then deleted with the second.
func (t *Table) loadChangeLog() error {
	err := scanPrefix(t.config.Database, ChangeLogPrefix, func(key, value []byte) (bool, error) {
		isValid := len(key) == len(makeLogKey(0))
		for isValid && len(value) > 0 {
			encoded, size := protowire.ConsumeBytes(value[min(len(value), common.AddressLength):])
			row, err := decodeRow(encoded)
			if isValid = size > 0 && err == nil; isValid {
				t.PutRow(common.Address(value), row)
				value = value[common.AddressLength+size:]
			}
		}
		if !isValid {
			return false, fmt.Errorf("%w: pair with key %x of the address table's change log is malformed", failstop.ErrCorrupt, key)
		}
		t.lastLogNumber = binary.BigEndian.Uint64(key[1:])
		t.current.getNewestDelta().lastLogNumber = t.lastLogNumber
		return true, nil
	})
	for _, next := range t.current.deltas {
		next.committedCount = next.count
	}
	return err
}
