package evm

import (
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/wuyan-lending/bcr/ledger"
)

// ReadFiles verifies the blocks in the files at paths, which in any order must form one linked run, and
// returns them by ascending height. excludedLogCount counts the state-sync logs that are left out.
//
// A file holds {"block": ..., "receipts": ...} with the results of eth_getBlockByNumber and
// eth_getBlockReceipts. It is compressed with gzip if its name ends in .gz.
func ReadFiles(paths ...string) (blocks []ledger.Block, excludedLogCount int, err error) {
	blocks = make([]ledger.Block, len(paths))
	var excludedTotal atomic.Int64
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, path := range paths {
		group.Go(func() error {
			block, excludedCount, err := readFile(path)
			if err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
			blocks[i] = block
			excludedTotal.Add(int64(excludedCount))
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, 0, err
	}
	slices.SortFunc(blocks, func(left, right ledger.Block) int { return cmp.Compare(left.Height, right.Height) })
	for i := 1; i < len(blocks); i++ {
		if blocks[i].Height == blocks[i-1].Height {
			return nil, 0, fmt.Errorf("block %d is in two files", blocks[i].Height)
		}
		if err := checkLink(&blocks[i-1], &blocks[i]); err != nil {
			return nil, 0, err
		}
	}
	return blocks, int(excludedTotal.Load()), nil
}

func readFile(path string) (block ledger.Block, excludedLogCount int, err error) {
	file, err := os.Open(path)
	if err != nil {
		return block, 0, err
	}
	defer file.Close()
	var reader io.ReadCloser = file
	if strings.HasSuffix(path, ".gz") {
		if reader, err = gzip.NewReader(file); err != nil {
			return block, 0, err
		}
	}
	text, err := io.ReadAll(http.MaxBytesReader(nil, reader, maxResponseBytes))
	if err != nil {
		return block, 0, fmt.Errorf("read at most %d bytes: %w", maxResponseBytes, err)
	}
	return parseBlockFile(text)
}

func parseBlockFile(text []byte) (block ledger.Block, excludedLogCount int, err error) {
	var content struct {
		Header   *verifiedHeader `json:"block"`
		Receipts []receipt       `json:"receipts"`
	}
	if err := json.Unmarshal(text, &content); err != nil {
		return block, 0, err
	}
	if content.Header == nil {
		return block, 0, errors.New(`the key "block" is missing`)
	}
	return content.Header.buildBlockFromJSON(content.Receipts)
}
