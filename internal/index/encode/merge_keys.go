package encode

import (
	"golang.org/x/sync/errgroup"

	"github.com/wuyan-lending/bcr/internal/index/segment"
)

// mergeKeys returns the union of the inputs' keys, and sets keyIDs[i] to the index in it of each key id of inputs[i].
func mergeKeys(format inputFormat, inputs []*segment.Segment, keyIDs [][]uint32) (merged []segment.TableKey, err error) {
	err = segment.CatchPageFaults(func() (err error) { merged, err = mergeKeyTables(format, inputs, keyIDs); return err }, inputs...)
	return merged, err
}

// mergeKeyTables is mergeKeys without protection from page faults.
func mergeKeyTables(format inputFormat, inputs []*segment.Segment, keyIDs [][]uint32) (merged []segment.TableKey, err error) {
	if len(inputs) == 1 {
		reader := segment.Reader{Segment: inputs[0]}
		merged, keyIDs[0] = make([]segment.TableKey, reader.KeyCount), make([]uint32, reader.KeyCount)
		for keyIndex := range reader.KeyCount {
			merged[keyIndex] = format.readKey(&reader, keyIndex)
			if uint64(merged[keyIndex].KeyID) >= reader.KeyCount {
				reader.Fail("a key's id is out of range")
				break
			}
			keyIDs[0][merged[keyIndex].KeyID] = uint32(keyIndex)
		}
		return merged, reader.VerifyReadPages()
	}
	middle := len(inputs) / 2
	var left, right []segment.TableKey
	var group errgroup.Group
	group.Go(func() (err error) { left, err = mergeKeys(format, inputs[:middle], keyIDs[:middle]); return err })
	group.Go(func() (err error) { right, err = mergeKeys(format, inputs[middle:], keyIDs[middle:]); return err })
	if err := group.Wait(); err != nil {
		return nil, err
	}
	merged, leftIDs, rightIDs := mergeKeyPair(left, right)
	translateKeyIDs(keyIDs[:middle], leftIDs)
	translateKeyIDs(keyIDs[middle:], rightIDs)
	return merged, nil
}

// mergeKeyPair returns the union of two sorted key tables, and the index in it of each of their entries.
func mergeKeyPair(left, right []segment.TableKey) (merged []segment.TableKey, leftIDs, rightIDs []uint32) {
	merged = make([]segment.TableKey, 0, len(left)+len(right))
	leftIDs, rightIDs = make([]uint32, 0, len(left)), make([]uint32, 0, len(right))
	for len(left) > 0 || len(right) > 0 {
		order := len(right) - len(left)
		if len(left) > 0 && len(right) > 0 {
			order = left[0].Compare(right[0].ListKey)
		}
		var key segment.TableKey
		if order <= 0 {
			key, left, leftIDs = left[0], left[1:], append(leftIDs, uint32(len(merged)))
		}
		if order >= 0 {
			key.ListKey, key.PostingCount = right[0].ListKey, key.PostingCount+right[0].PostingCount
			right, rightIDs = right[1:], append(rightIDs, uint32(len(merged)))
		}
		merged = append(merged, key)
	}
	return merged, leftIDs, rightIDs
}

func translateKeyIDs(keyIDs [][]uint32, translation []uint32) {
	for _, inputIDs := range keyIDs {
		for i, keyID := range inputIDs {
			inputIDs[i] = translation[keyID]
		}
	}
}
