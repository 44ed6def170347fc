package headerlog

import (
	"cmp"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/wuyan-lending/bcr/ledger"
)

// A tile is an aligned run of tileSize headers. The node file holds the tree whose records are the complete
// tiles, in the order of tlog.StoredHashIndex.
const (
	tileLevel = 4
	tileSize  = 1 << tileLevel
)

func countNodes(headerCount int64) int64 { return tlog.StoredHashCount(headerCount / tileSize) }

// hashLookup is a tlog.HashReader that reads one hash at a time.
type hashLookup func(index int64) (tlog.Hash, error)

func (lookup hashLookup) ReadHashes(indexes []int64) (hashes []tlog.Hash, err error) {
	hashes = make([]tlog.Hash, len(indexes))
	for i, index := range indexes {
		if hashes[i], err = lookup(index); err != nil {
			return nil, err
		}
	}
	return hashes, nil
}

// ReadHashes implements tlog.HashReader.
func (l *Log) ReadHashes(indexes []int64) ([]tlog.Hash, error) {
	return hashLookup(l.readHash).ReadHashes(indexes)
}

func (l *Log) readHash(index int64) (tlog.Hash, error) {
	level, ordinal := tlog.SplitStoredHashIndex(index)
	if level >= tileLevel {
		return l.readNode(tlog.StoredHashIndex(level-tileLevel, ordinal))
	}
	fromHeight := l.source.FirstHeight + uint64(ordinal)<<level
	headers, err := l.ReadHeaders(fromHeight, fromHeight+1<<level-1)
	if err != nil {
		return tlog.Hash{}, err
	}
	return hashSubtree(headers), nil
}

func (l *Log) readNode(index int64) (tlog.Hash, error) {
	payload, err := l.nodes.readPayloads(index, 1)
	if err != nil {
		return tlog.Hash{}, err
	}
	return tlog.Hash(payload), nil
}

// hashSubtree returns the root over headers, whose number is a power of two.
func hashSubtree(headers []ledger.Header) tlog.Hash {
	if len(headers) == 1 {
		return tlog.Hash(headers[0].Hash())
	}
	half := len(headers) / 2
	return tlog.NodeHash(hashSubtree(headers[:half]), hashSubtree(headers[half:]))
}

// hashTiles returns the root of each complete tile of headers, which start at a tile boundary.
func hashTiles(headers []ledger.Header) []tlog.Hash {
	hashes := make([]tlog.Hash, len(headers)/tileSize)
	for i := range hashes {
		hashes[i] = hashSubtree(headers[i*tileSize:][:tileSize])
	}
	return hashes
}

// writeNodes durably stores the nodes that become complete when tiles follow the complete ones of headerCount headers.
func (l *Log) writeNodes(headerCount int64, tileHashes []tlog.Hash) error {
	if len(tileHashes) == 0 {
		return nil
	}
	var payloads []byte
	storedCount := countNodes(headerCount)
	readPendingNode := hashLookup(func(index int64) (tlog.Hash, error) {
		if index < storedCount {
			return l.readNode(index)
		}
		return tlog.Hash(payloads[(index-storedCount)*tlog.HashSize:]), nil
	})
	for i, tileHash := range tileHashes {
		nodes, err := tlog.StoredHashesForRecordHash(headerCount/tileSize+int64(i), tileHash, readPendingNode)
		if err != nil {
			return err
		}
		for _, node := range nodes {
			payloads = append(payloads, node[:]...)
		}
	}
	return cmp.Or(l.nodes.writePayloads(storedCount, payloads), l.nodes.Sync())
}
