// Package packcodec encodes packs: immutable groups of claim bodies, named by the SHA-256 hash of their bytes.
//
//	pack  = 0x05 ‖ entries
//	entry = CRC-32C of the rest of the entry u32 ‖ body size u32 ‖ claim id ‖ body
//
// A claim's record has the offset of its entry, so a reader needs only that range. The name verifies a whole pack, the
// checksum verifies an entry on a local disk, and the claim's members root verifies an entry from anywhere else.
package packcodec

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/encoding/bodycodec"
)

const (
	formatVersion = 5
	checksumBytes = 4
	claimIDOffset = 8

	// EntryHeaderBytes is the size of an entry without its body.
	EntryHeaderBytes = claimIDOffset + common.HashLength
	// TargetBytes is the size from which a pack takes no further entry.
	TargetBytes = 1 << 20
	// MaxBytes is the size limit of a pack.
	MaxBytes = TargetBytes + EntryHeaderBytes + bodycodec.MaxBodySize
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// AppendHeader appends the start of a pack, which its entries must follow.
func AppendHeader(buffer []byte) []byte { return append(buffer, formatVersion) }

// AppendEntry appends the body of a claim.
func AppendEntry(buffer []byte, claimID common.Hash, body []byte) []byte {
	start := len(buffer)
	buffer = binary.BigEndian.AppendUint32(append(buffer, make([]byte, checksumBytes)...), uint32(len(body)))
	buffer = append(append(buffer, claimID[:]...), body...)
	binary.BigEndian.PutUint32(buffer[start:], crc32.Checksum(buffer[start+checksumBytes:], checksumTable))
	return buffer
}

// ComputeName returns the name of pack.
func ComputeName(pack []byte) common.Hash { return sha256.Sum256(pack) }

// findEntry returns the intact entry at offset, or nil.
func findEntry(pack []byte, offset int) []byte {
	if len(pack)-offset < EntryHeaderBytes {
		return nil
	}
	entry := pack[offset:]
	size := EntryHeaderBytes + int(binary.BigEndian.Uint32(entry[checksumBytes:]))
	if size > len(entry) || binary.BigEndian.Uint32(entry) != crc32.Checksum(entry[checksumBytes:size], checksumTable) {
		return nil
	}
	return entry[:size]
}

// DecodeEntry returns the body in entry, which it aliases. It fails unless entry is intact and belongs to claimID.
func DecodeEntry(entry []byte, claimID common.Hash) ([]byte, error) {
	if len(entry) == 0 || len(findEntry(entry, 0)) != len(entry) {
		return nil, fmt.Errorf("the pack entry of claim %s fails its checksum", claimID)
	}
	if actualID := common.Hash(entry[claimIDOffset:]); actualID != claimID {
		return nil, fmt.Errorf("the pack entry belongs to claim %s, expected %s", actualID, claimID)
	}
	return entry[EntryHeaderBytes:], nil
}

// MergeCopies returns the pack with name and size, or nil. It takes each entry from any copy in which that entry is intact,
// so it succeeds although every copy is damaged.
func MergeCopies(name common.Hash, size int, copies [][]byte) []byte {
	for _, pack := range copies {
		if len(pack) == size && ComputeName(pack) == name {
			return pack
		}
	}
	merged := AppendHeader(nil)
	for len(merged) < size {
		var entry []byte
		for i := 0; i < len(copies) && entry == nil; i++ {
			entry = findEntry(copies[i], len(merged))
		}
		if entry == nil {
			return nil
		}
		merged = append(merged, entry...)
	}
	if ComputeName(merged) != name {
		return nil
	}
	return merged
}
