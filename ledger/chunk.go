package ledger

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/bits"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
)

const (
	// MaxChunkHeaders is the most headers of one header chunk.
	MaxChunkHeaders = 1 << 16

	// chunkPrefixSize is the size of the first height, the header count and the first parent hash.
	chunkPrefixSize = 8 + 4 + common.HashLength
	// chunkEntrySize is the size of a block hash, a timestamp and an events root.
	chunkEntrySize = 2*common.HashLength + 8
)

// BuildHeaderChunk packs consecutive headers with their proof under the checkpoint at checkpointHeight.
func (s Source) BuildHeaderChunk(log tlog.HashReader, headers []Header, checkpointHeight uint64) ([]byte, error) {
	if err := checkHeaderCount(uint64(len(headers))); err != nil {
		return nil, err
	}
	first, last := headers[0], headers[len(headers)-1]
	if err := cmp.Or(s.CheckHeight(first.Height, checkpointHeight), s.CheckHeight(last.Height, checkpointHeight)); err != nil {
		return nil, err
	}
	chunk := make([]byte, 0, chunkPrefixSize+len(headers)*chunkEntrySize+hexfield.MaxProofHashes*common.HashLength)
	chunk = binary.BigEndian.AppendUint64(chunk, first.Height)
	chunk = binary.BigEndian.AppendUint32(chunk, uint32(len(headers)))
	chunk = append(chunk, first.ParentHash[:]...)
	for i, header := range headers {
		if i > 0 && (header.Height != headers[i-1].Height+1 || header.ParentHash != headers[i-1].BlockHash) {
			return nil, fmt.Errorf("header %d is not the child of header %d", header.Height, headers[i-1].Height)
		}
		chunk = header.appendChunkEntry(chunk)
	}
	for _, subtree := range s.locateRecords(headers).appendComplement(nil, recordRange{0, s.logSize(checkpointHeight)}) {
		hash, err := readSubtreeHash(log, subtree.start, subtree.end)
		if err != nil {
			return nil, err
		}
		chunk = append(chunk, hash[:]...)
	}
	return chunk, nil
}

// VerifyHeaderChunk checks a packed chunk against checkpoint and returns its headers, at least one.
func (s Source) VerifyHeaderChunk(checkpoint Checkpoint, chunk []byte) ([]Header, error) {
	headers, proof, err := s.decodeChunk(chunk)
	if err != nil {
		return nil, err
	}
	fromHeight, throughHeight := headers[0].Height, headers[len(headers)-1].Height
	if err := cmp.Or(s.checkAttested(checkpoint, s.ID, fromHeight), s.CheckHeight(throughHeight, checkpoint.Height)); err != nil {
		return nil, err
	}
	verifier := chunkVerifier{records: s.locateRecords(headers), headers: headers, proof: proof}
	tree := recordRange{0, s.logSize(checkpoint.Height)}
	proofSize := len(verifier.records.appendComplement(nil, tree)) * common.HashLength
	if len(proof) != proofSize || verifier.hashSubtree(tree) != tlog.Hash(checkpoint.HeadersRoot) {
		return nil, apierror.New(apierror.InvalidProof, "invalid proof of headers %d through %d under checkpoint %d",
			fromHeight, throughHeight, checkpoint.Height)
	}
	return headers, nil
}

func checkHeaderCount(headerCount uint64) error {
	if headerCount == 0 || headerCount > MaxChunkHeaders {
		return apierror.New(apierror.LimitExceeded, "header chunk has %d headers; expected 1 to %d", headerCount, MaxChunkHeaders)
	}
	return nil
}

func (s Source) decodeChunk(chunk []byte) (headers []Header, proof []byte, err error) {
	if len(chunk) < chunkPrefixSize {
		return nil, nil, newTruncatedError("header chunk", len(chunk), chunkPrefixSize)
	}
	fromHeight, headerCount, parentHash := binary.BigEndian.Uint64(chunk), binary.BigEndian.Uint32(chunk[8:]), common.Hash(chunk[12:])
	if err := checkHeaderCount(uint64(headerCount)); err != nil {
		return nil, nil, err
	}
	proofStart := chunkPrefixSize + int(headerCount)*chunkEntrySize
	if len(chunk) < proofStart {
		return nil, nil, newTruncatedError("header chunk", len(chunk), proofStart)
	}
	headers = make([]Header, headerCount)
	for i := range headers {
		entry := chunk[chunkPrefixSize+i*chunkEntrySize:]
		headers[i] = Header{
			SourceID:   s.ID,
			Height:     fromHeight + uint64(i),
			ParentHash: parentHash,
			BlockHash:  common.Hash(entry),
			Timestamp:  binary.BigEndian.Uint64(entry[32:]),
			EventsRoot: common.Hash(entry[40:]),
		}
		parentHash = headers[i].BlockHash
	}
	return headers, chunk[proofStart:], nil
}

// recordRange is the half-open range [start, end) of record indexes in the header log.
type recordRange struct {
	start, end int64
}

func (s Source) locateRecords(headers []Header) recordRange {
	start := s.recordIndex(headers[0].Height)
	return recordRange{start, start + int64(len(headers))}
}

func (r recordRange) getSize() int64 { return r.end - r.start }

func (r recordRange) overlapsRange(other recordRange) bool {
	return r.start < other.end && other.start < r.end
}

// splitSubtree returns the children of the RFC 6962 subtree r, which has at least two records.
func (r recordRange) splitSubtree() (left, right recordRange) {
	middle := r.start + 1<<(bits.Len64(uint64(r.getSize()-1))-1)
	return recordRange{r.start, middle}, recordRange{middle, r.end}
}

// appendComplement appends, from left to right, the maximal subtrees of subtree that have no record of r.
// Their hashes are the proof of r.
func (r recordRange) appendComplement(dst []recordRange, subtree recordRange) []recordRange {
	if !r.overlapsRange(subtree) {
		return append(dst, subtree)
	}
	if r.start <= subtree.start && subtree.end <= r.end {
		return dst
	}
	left, right := subtree.splitSubtree()
	return r.appendComplement(r.appendComplement(dst, left), right)
}

// chunkVerifier recomputes the header log's root. proof holds one hash per subtree of the records' complement.
type chunkVerifier struct {
	records recordRange
	headers []Header
	proof   []byte
}

func (v *chunkVerifier) hashSubtree(subtree recordRange) tlog.Hash {
	if !v.records.overlapsRange(subtree) {
		hash := tlog.Hash(v.proof)
		v.proof = v.proof[tlog.HashSize:]
		return hash
	}
	if subtree.getSize() == 1 {
		return tlog.Hash(v.headers[subtree.start-v.records.start].Hash())
	}
	left, right := subtree.splitSubtree()
	return tlog.NodeHash(v.hashSubtree(left), v.hashSubtree(right))
}

// readSubtreeHash returns the hash of the subtree over records [start, end). The log stores only complete
// subtrees, so one on the tree's right edge is computed from its children.
func readSubtreeHash(log tlog.HashReader, start, end int64) (tlog.Hash, error) {
	if size := uint64(end - start); bits.OnesCount64(size) == 1 {
		level := bits.TrailingZeros64(size)
		hashes, err := log.ReadHashes([]int64{tlog.StoredHashIndex(level, start>>level)})
		if err != nil {
			return tlog.Hash{}, fmt.Errorf("read the hash of header log records [%d, %d): %w", start, end, err)
		}
		return hashes[0], nil
	}
	left, right := recordRange{start, end}.splitSubtree()
	leftHash, leftErr := readSubtreeHash(log, left.start, left.end)
	rightHash, rightErr := readSubtreeHash(log, right.start, right.end)
	return tlog.NodeHash(leftHash, rightHash), cmp.Or(leftErr, rightErr)
}
