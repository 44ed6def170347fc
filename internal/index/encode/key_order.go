package encode

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/index/segment"
)

// keyClass is what the keys that one clause of a filter selects in one record usually have in common.
type keyClass struct {
	topic0     common.Hash
	slots      claim.SlotMask
	topicOwner uint16
}

// assignKeyIDs numbers sorted keys in descending order of the largest posting count of their topic 0 and contract, so
// that neighboring lists have similar lengths and all keys of a filter's term are equally frequent. It then gathers the
// frequent keys by class, so that a filter finds them in few groups.
func assignKeyIDs(keys []segment.TableKey) {
	const maxCount = 1<<(64-segment.KeyIDWidth) - 1
	order := make([]uint64, 0, len(keys))
	var largestCount uint64
	for i, key := range keys {
		largestCount = max(largestCount, key.PostingCount)
		if i+1 < len(keys) && keys[i+1].HasPrefix(key.ListKey) {
			continue
		}
		for len(order) <= i {
			order = append(order, (maxCount-min(largestCount, maxCount))<<segment.KeyIDWidth|uint64(len(order)))
		}
		largestCount = 0
	}
	slices.Sort(order)
	gatherByClass(keys, order[:min(len(order), segment.FrequentKeyCount)])
	for keyID, element := range order {
		keys[element&segment.MaxKeyCount].KeyID = uint32(keyID)
	}
}

// gatherByClass sorts order stably by the first occurrence of each class, with the classes without a subject last. The
// low KeyIDWidth bits of an element are an index in keys, and the others are overwritten.
func gatherByClass(keys []segment.TableKey, order []uint64) {
	classes := dictionary[keyClass]{ids: make(map[keyClass]uint32, len(order))}
	for i, element := range order {
		key := keys[element&segment.MaxKeyCount]
		class, classRank := keyClass{topic0: common.Hash(key.ListKey[:]), slots: key.GetSlots()}, uint64(0)
		if class.slots == claim.NoSlot.Mask() {
			class.topicOwner, classRank = uint16(key.SelectTopicOwner()), segment.FrequentKeyCount
		}
		classRank += uint64(classes.internValue(&class))
		order[i] = (classRank*segment.FrequentKeyCount+uint64(i))<<segment.KeyIDWidth | element&segment.MaxKeyCount
	}
	slices.Sort(order)
}
