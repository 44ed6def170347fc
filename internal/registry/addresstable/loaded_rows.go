package addresstable

import (
	"context"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/base/parallel"
)

// minParallelCount is the number of reads that take longer than waking the other cores.
const minParallelCount = 16

// LoadedRows is the ValueFinder of the writer during one commit. Once the table has outgrown its cache, it lets all cores make the reads that
// would else follow each other. No fold changes the base row of an address that the writer's deltas lack, so the values stay valid.
type LoadedRows struct {
	// Base is safe for concurrent use.
	Base   ValueFinder
	values map[common.Address][]byte
}

// FindValue implements ValueFinder.
func (l *LoadedRows) FindValue(key []byte) ([]byte, error) {
	if value, isLoaded := l.values[common.Address(key[1:])]; isLoaded {
		return value, nil
	}
	return l.Base.FindValue(key)
}

// LoadRows replaces the loaded rows with those of addresses that v lacks in memory. It overwrites addresses.
func (l *LoadedRows) LoadRows(v *Version, addresses []common.Address) error {
	uncached := addresses[:0]
	for _, address := range addresses {
		if _, isKnown := v.findRow(address); !isKnown {
			uncached = append(uncached, address)
		}
	}
	if l.values = nil; len(uncached) < minParallelCount {
		return nil
	}
	values := make([][]byte, len(uncached))
	err := parallel.ForEach(context.Background(), len(uncached), func(index int) (err error) {
		values[index], err = l.Base.FindValue(makeBaseKey(nil, uncached[index]))
		return err
	})
	if err != nil {
		return err
	}
	l.values = make(map[common.Address][]byte, len(uncached))
	for i, address := range uncached {
		l.values[address] = values[i]
	}
	return nil
}
