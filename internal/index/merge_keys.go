package index

import "golang.org/x/sync/errgroup"

// mergeKeys returns the union of the inputs' keys, and sets keyIDs[i] to the index in it of each key id of inputs[i].
func mergeKeys(format inputFormat, inputs []*segment, keyIDs [][]uint32) (merged []tableKey, err error) {
	if len(inputs) == 1 {
		reader := segmentReader{segment: inputs[0]}
		merged, keyIDs[0] = make([]tableKey, reader.KeyCount), make([]uint32, reader.KeyCount)
		for keyIndex := range reader.KeyCount {
			merged[keyIndex] = format.readKey(&reader, keyIndex)
			if uint64(merged[keyIndex].keyID) >= reader.KeyCount {
				reader.fail("a key's id is out of range")
				break
			}
			keyIDs[0][merged[keyIndex].keyID] = uint32(keyIndex)
		}
		return merged, reader.verifyReadPages()
	}
	middle := len(inputs) / 2
	var left, right []tableKey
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
func mergeKeyPair(left, right []tableKey) (merged []tableKey, leftIDs, rightIDs []uint32) {
	merged = make([]tableKey, 0, len(left)+len(right))
	leftIDs, rightIDs = make([]uint32, 0, len(left)), make([]uint32, 0, len(right))
	for len(left) > 0 || len(right) > 0 {
		order := len(right) - len(left)
		if len(left) > 0 && len(right) > 0 {
			order = left[0].compare(right[0].listKey)
		}
		var key tableKey
		if order <= 0 {
			key, left, leftIDs = left[0], left[1:], append(leftIDs, uint32(len(merged)))
		}
		if order >= 0 {
			key.listKey, key.postingCount = right[0].listKey, key.postingCount+right[0].postingCount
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
