// Package packedproof is the form in which the log and the state hold the proof of an omission from rules version 5 on. It has half
// the size of the API's hexadecimal form:
//
//	packed event, event count (uint32), header, length of the event path (uint32), event path, header path
//	header: source id, parent hash, block hash, events root, height (uint64), timestamp (uint64)
package packedproof

import (
	"encoding/binary"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/ledger"
)

const (
	headerHashCount = 4
	// fixedSize is that of the fields between the event and its path.
	fixedSize = 4 + headerHashCount*common.HashLength + 8 + 8 + 4
)

// Encode returns the packed form of proof, whose event must be valid.
func Encode(proof *ledger.EventProof) []byte {
	header, hashCount := &proof.Header, len(proof.EventPath)+len(proof.HeaderPath)
	packed := proof.Event.AppendPacked(make([]byte, 0, ledger.MaxPackedEventSize+fixedSize+hashCount*common.HashLength))
	packed = appendHashes(binary.BigEndian.AppendUint32(packed, proof.EventCount), header.SourceID, header.ParentHash, header.BlockHash, header.EventsRoot)
	packed = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(packed, header.Height), header.Timestamp)
	packed = binary.BigEndian.AppendUint32(packed, uint32(len(proof.EventPath)))
	return appendHashes(appendHashes(packed, proof.EventPath...), proof.HeaderPath...)
}

func appendHashes(dst []byte, hashes ...common.Hash) []byte {
	for i := range hashes {
		dst = append(dst, hashes[i][:]...)
	}
	return dst
}

// Decode is the inverse of Encode. It does not verify the proof, whose event aliases packed.
func Decode(packed []byte) (proof ledger.EventProof, _ error) {
	rest, err := proof.Event.Decode(packed)
	if err != nil {
		return proof, err
	}
	pathBytes := len(rest) - fixedSize
	if pathBytes < 0 || pathBytes%common.HashLength != 0 || int64(binary.BigEndian.Uint32(rest[fixedSize-4:]))*common.HashLength > int64(pathBytes) {
		return proof, apierror.New(apierror.InvalidProof, "packed proof of %d bytes is malformed", len(packed))
	}
	proof.EventCount, rest = binary.BigEndian.Uint32(rest), rest[4:]
	header := &proof.Header
	for _, hash := range [headerHashCount]*common.Hash{&header.SourceID, &header.ParentHash, &header.BlockHash, &header.EventsRoot} {
		*hash, rest = common.Hash(rest), rest[common.HashLength:]
	}
	header.Height, header.Timestamp = binary.BigEndian.Uint64(rest), binary.BigEndian.Uint64(rest[8:])
	hashes, eventPathLength := make([]common.Hash, 0, pathBytes/common.HashLength), binary.BigEndian.Uint32(rest[16:])
	for hash := range slices.Chunk(packed[len(packed)-pathBytes:], common.HashLength) {
		hashes = append(hashes, common.Hash(hash))
	}
	proof.EventPath, proof.HeaderPath = hashes[:eventPathLength:eventPathLength], hashes[eventPathLength:]
	return proof, nil
}
