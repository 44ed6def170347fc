package index

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
)

// frequentKeyCount is the number of a segment's keys, from id 0, whose lists may form dense groups.
// One key costs more in a dense group than alone, so this bounds the cost of a filter with one key in each group.
const frequentKeyCount = 1 << 16

// keyClass is what the keys that one clause of a filter selects in one record usually have in common.
type keyClass struct {
	topic0     common.Hash
	slots      claim.SlotMask
	topicOwner uint16
}

// assignKeyIDs numbers sorted keys in descending order of the largest posting count of their topic 0 and contract, so
// that neighboring lists have similar lengths and all keys of a filter's term are equally frequent. It then gathers the
// frequent keys by class, so that a filter finds them in few groups.
func assignKeyIDs(keys []tableKey) {
	const maxCount = 1<<(64-keyIDWidth) - 1
	order := make([]uint64, 0, len(keys))
	var largestCount uint64
	for i, key := range keys {
		largestCount = max(largestCount, key.postingCount)
		if i+1 < len(keys) && keys[i+1].hasPrefix(key.listKey) {
			continue
		}
		for len(order) <= i {
			order = append(order, (maxCount-min(largestCount, maxCount))<<keyIDWidth|uint64(len(order)))
		}
		largestCount = 0
	}
	slices.Sort(order)
	gatherByClass(keys, order[:min(len(order), frequentKeyCount)])
	for keyID, element := range order {
		keys[element&maxKeyCount].keyID = uint32(keyID)
	}
}

// gatherByClass sorts order stably by the first occurrence of each class, with the classes without a subject last. The
// low keyIDWidth bits of an element are an index in keys, and the others are overwritten.
func gatherByClass(keys []tableKey, order []uint64) {
	classes := dictionary[keyClass]{ids: make(map[keyClass]uint32, len(order))}
	for i, element := range order {
		key := keys[element&maxKeyCount]
		class, classRank := keyClass{topic0: common.Hash(key.listKey[:]), slots: key.slots()}, uint64(0)
		if class.slots == claim.NoSlot.Mask() {
			class.topicOwner, classRank = uint16(key.selectTopicOwner()), frequentKeyCount
		}
		classRank += uint64(classes.intern(&class))
		order[i] = (classRank*frequentKeyCount+uint64(i))<<keyIDWidth | element&maxKeyCount
	}
	slices.Sort(order)
}
