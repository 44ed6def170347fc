package headerlog

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/ledger"
)

// The log of a shard has the whole node file, which is 6% of a log, but a sparse header file. Of another shard's stripe it keeps
// the last boundaryLength records, which link the next stripe and suffice for a checkpoint at the stripe's end. It fetches the
// others from their owner, and verifies them against its own nodes.
const (
	boundaryLength = 2 * tileSize
	// maxCachedHeaders bounds the fetched tiles to about 10 MB. One proof reads a tile several times.
	maxCachedHeaders = 1 << 16
)

// FetchFunc returns the result of EncodeHeaders for a range within one stripe of another shard.
type FetchFunc func(fromHeight, throughHeight uint64) ([]byte, error)

// Stripe is what a log needs of one complete stripe.
type Stripe struct {
	FirstParentHash common.Hash
	TileHashes      []tlog.Hash
	// Headers end at the stripe's last height. They are all of its headers, or the boundary.
	Headers []ledger.Header
}

// NewStripe returns the stripe of all its headers.
func NewStripe(headers []ledger.Header) Stripe {
	return Stripe{FirstParentHash: headers[0].ParentHash, TileHashes: hashTiles(headers), Headers: headers}
}

// EncodeSummary returns the stripe without the headers before its boundary.
func (s Stripe) EncodeSummary() []byte {
	summary := slices.Clone(s.FirstParentHash[:])
	for i := range s.TileHashes {
		summary = append(summary, s.TileHashes[i][:]...)
	}
	return append(summary, EncodeHeaders(s.Headers[len(s.Headers)-boundaryLength:])...)
}

// DecodeSummary is the inverse of Stripe.EncodeSummary, for the stripe at fromHeight.
func (l *Log) DecodeSummary(fromHeight uint64, summary []byte) (decoded Stripe, err error) {
	hashesEnd := common.HashLength + int(l.layout.Length/tileSize)*tlog.HashSize
	if len(summary) < hashesEnd {
		return Stripe{}, fmt.Errorf("the summary of the stripe at height %d has %d bytes; expected over %d", fromHeight, len(summary), hashesEnd)
	}
	decoded.FirstParentHash = common.Hash(summary)
	for hash := range slices.Chunk(summary[common.HashLength:hashesEnd], tlog.HashSize) {
		decoded.TileHashes = append(decoded.TileHashes, tlog.Hash(hash))
	}
	boundaryHashes := decoded.TileHashes[len(decoded.TileHashes)-boundaryLength/tileSize:]
	decoded.Headers, err = l.decodeTiles(fromHeight+l.layout.Length-boundaryLength, summary[hashesEnd:], boundaryHashes)
	return decoded, err
}

// EncodeHeaders packs consecutive headers, of which there is at least one.
func EncodeHeaders(headers []ledger.Header) []byte {
	return appendPayloads(append(make([]byte, 0, common.HashLength+len(headers)*headerSize), headers[0].ParentHash[:]...), headers)
}

func appendPayloads(payloads []byte, headers []ledger.Header) []byte {
	for i := range headers {
		payloads = append(payloads, headers[i].BlockHash[:]...)
		payloads = binary.BigEndian.AppendUint64(payloads, headers[i].Timestamp)
		payloads = append(payloads, headers[i].EventsRoot[:]...)
	}
	return payloads
}

// decodeTiles is the inverse of EncodeHeaders for the tiles from fromHeight, which must have tileHashes.
func (l *Log) decodeTiles(fromHeight uint64, encoded []byte, tileHashes []tlog.Hash) ([]ledger.Header, error) {
	if len(encoded) == common.HashLength+len(tileHashes)*tileSize*headerSize {
		if headers := l.decodePayloads(fromHeight, common.Hash(encoded), encoded[common.HashLength:]); slices.Equal(hashTiles(headers), tileHashes) {
			return headers, nil
		}
	}
	return nil, apierror.New(apierror.Unavailable, "the headers from height %d that shard %d sent do not match their hashes", fromHeight, l.layout.SelectOwner(fromHeight))
}

// AppendStripes durably adds stripes to a log that ends at a stripe boundary. After an error the log is unchanged.
func (l *Log) AppendStripes(stripes []Stripe) error {
	next := *l.state.Load()
	firstIndex, fromHeight := next.HeaderCount, l.NextHeight()
	parentHash, err := l.readLastHash(stripes[0].FirstParentHash)
	if err != nil {
		return err
	}
	if firstIndex == 0 {
		next.FirstParentHash = parentHash
	}
	var tileHashes []tlog.Hash
	for _, added := range stripes {
		endHeight, first := fromHeight+l.layout.Length, &added.Headers[0]
		if added.FirstParentHash != parentHash {
			return fmt.Errorf("block %d, which shard %d supplied, has parent hash %s; expected %s", fromHeight, l.layout.SelectOwner(fromHeight), added.FirstParentHash, parentHash)
		}
		if err := l.checkLinks(added.Headers, endHeight-uint64(len(added.Headers)), first.ParentHash); err != nil {
			return err
		}
		if err := l.headers.writePayloads(int64(first.Height-l.source.FirstHeight), appendPayloads(nil, added.Headers)); err != nil {
			return err
		}
		if !l.layout.IsOwned(fromHeight) {
			next.ImportedEndHeight = endHeight
		}
		tileHashes = append(tileHashes, added.TileHashes...)
		fromHeight, parentHash = endHeight, added.Headers[len(added.Headers)-1].BlockHash
	}
	next.HeaderCount = int64(fromHeight - l.source.FirstHeight)
	return l.commitAppend(next, firstIndex, tileHashes)
}

// GetHeldHeight returns the height from which the log has computed every header from its block, and the block is not pruned.
func (l *Log) GetHeldHeight() uint64 {
	current := l.state.Load()
	return max(l.source.FirstHeight, current.ImportedEndHeight, l.layout.GetRecentHeight(l.source.FirstHeight+uint64(current.HeaderCount)))
}

// IsHeld reports whether the block at height is this shard's to read, once the log has its header.
func (l *Log) IsHeld(height uint64) bool {
	return l.layout.IsOwned(height) || height >= l.GetHeldHeight()
}

// PruneStripe frees the records of the stripe at fromHeight, which is not held.
func (l *Log) PruneStripe(fromHeight uint64) error {
	firstIndex := int64(fromHeight - l.source.FirstHeight)
	return l.headers.PunchHole(l.headers.getOffset(firstIndex), l.headers.getOffset(firstIndex+int64(l.layout.Length)-boundaryLength))
}

// ReadStripeRoot returns the hash of the subtree of the stripe of height.
func (l *Log) ReadStripeRoot(height uint64) (common.Hash, error) {
	if err := l.CheckCovered(l.layout.GetEnd(height) - 1); err != nil {
		return common.Hash{}, err
	}
	root, err := l.readHash(tlog.StoredHashIndex(bits.TrailingZeros64(l.layout.Length), int64((height-l.source.FirstHeight)/l.layout.Length)))
	return common.Hash(root), err
}

// readStripes is ReadHeaders for a divided log.
func (l *Log) readStripes(fromHeight, throughHeight uint64) (headers []ledger.Header, _ error) {
	for ; fromHeight <= throughHeight; fromHeight = l.layout.GetEnd(fromHeight) {
		lastHeight := min(throughHeight, l.layout.GetEnd(fromHeight)-1)
		part, err := l.readRecords(fromHeight, lastHeight)
		if err != nil && !l.IsHeld(fromHeight) {
			part, err = l.fetchHeaders(fromHeight, lastHeight)
		}
		if err != nil {
			return nil, err
		}
		headers = append(headers, part...)
	}
	return headers, nil
}

// fetchHeaders returns verified headers of one complete stripe of another shard. The caller must not modify them.
func (l *Log) fetchHeaders(fromHeight, throughHeight uint64) ([]ledger.Header, error) {
	firstTile, lastTile := (fromHeight-l.source.FirstHeight)/tileSize, (throughHeight-l.source.FirstHeight)/tileSize
	startHeight := l.source.FirstHeight + firstTile*tileSize
	headers, isCached := l.fetchedTiles.Get(firstTile)
	if !isCached || firstTile != lastTile {
		indexes := make([]int64, lastTile-firstTile+1)
		for i := range indexes {
			indexes[i] = tlog.StoredHashIndex(tileLevel, int64(firstTile)+int64(i))
		}
		tileHashes, readErr := l.ReadHashes(indexes)
		encoded, err := l.fetch(startHeight, startHeight+uint64(len(indexes))*tileSize-1)
		if err := cmp.Or(readErr, err); err != nil {
			return nil, err
		}
		if headers, err = l.decodeTiles(startHeight, encoded, tileHashes); err != nil {
			return nil, err
		}
		l.fetchedTiles.Add(firstTile, slices.Clone(headers[:tileSize]), tileSize)
	}
	return headers[fromHeight-startHeight : throughHeight-startHeight+1], nil
}
