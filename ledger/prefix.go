package ledger

import (
	"math/bits"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
)

// IsPrefix reports whether the headers of older are a prefix of those of newer. chunk must be the header chunk of
// older.Height alone under newer. Unlike a failed consistency proof, a result of false shows that the two conflict.
func (s Source) IsPrefix(older, newer Checkpoint, chunk []byte) (bool, error) {
	headers, err := s.VerifyHeaderChunk(newer, chunk)
	if err != nil {
		return false, err
	}
	if len(headers) != 1 || headers[0].Height != older.Height {
		return false, apierror.New(apierror.InvalidProof, "header chunk has %d headers from height %d; expected only height %d", len(headers), headers[0].Height, older.Height)
	}
	// A proof starts with the subtrees to the left of the header, which are the same in a log of any size.
	leftSubtreeCount := bits.OnesCount64(uint64(s.recordIndex(older.Height)))
	_, mismatch := s.VerifyHeaderChunk(older, chunk[:chunkPrefixSize+chunkEntrySize+leftSubtreeCount*common.HashLength])
	return mismatch == nil, nil
}
