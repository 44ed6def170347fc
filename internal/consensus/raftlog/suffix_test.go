package raftlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func TestSuffixOutlastsRestartsUntilTheLogIsComplete(t *testing.T) {
	disk := vfs.NewMem()
	writeRecords(t, disk, 5, 10_000)
	require.NoError(t, disk.Remove(firstSegmentPath))
	state := EntryID{Term: 1, Index: 5}
	for range 2 * maxSpareCount {
		log, writer := openLog(t, disk)
		require.NotNil(t, log.TakeSuffix())
		log.Reset(state)
		require.NoError(t, writer.Write(log.TakeRecord()))
	}
	log, writer := openLog(t, disk)
	require.True(t, log.RestoreSuffix(log.TakeSuffix()))
	require.NoError(t, writer.Write(log.TakeRecord()))
	names, err := disk.List("/log")
	require.NoError(t, err)
	require.Len(t, names, 1+maxSpareCount+headFileCount)
	reopened, _ := openLog(t, disk)
	require.True(t, reopened.Complete)
	require.Nil(t, reopened.TakeSuffix())
}

func TestSuffixExtendsOnlyALogOfItsTermThatReachesIt(t *testing.T) {
	createEntries := func(firstIndex uint64, terms ...uint64) (entries []*raftpb.Entry) {
		for offset, term := range terms {
			entries = append(entries, &raftpb.Entry{Term: &term, Index: new(firstIndex + uint64(offset))})
		}
		return entries
	}
	withEntries := &Suffix{Last: EntryID{Term: 3, Index: 5}, entries: createEntries(4, 2, 3)}
	withoutEntries := &Suffix{Last: EntryID{Term: 2, Index: 4}}
	for _, test := range []struct {
		suffix *Suffix
		terms  []uint64
		// expectedLast is the zero value if the suffix is refused.
		expectedLast EntryID
	}{
		{withEntries, []uint64{1, 2, 2}, withEntries.Last},
		{withEntries, []uint64{1, 2, 2, 2, 2, 2}, withEntries.Last},
		{withEntries, []uint64{1, 2}, EntryID{}},
		{withEntries, []uint64{1, 1, 1}, EntryID{}},
		{withEntries, []uint64{1, 1, 4}, EntryID{}},
		{withoutEntries, []uint64{1, 2, 2, 2}, withoutEntries.Last},
		{withoutEntries, []uint64{1, 2, 2}, EntryID{}},
		{withoutEntries, []uint64{1, 1, 1, 1}, EntryID{}},
	} {
		log := NewLog()
		log.Append(createEntries(1, test.terms...))
		isAccepted := test.expectedLast != EntryID{}
		require.Equal(t, isAccepted, log.RestoreSuffix(test.suffix), "terms %v", test.terms)
		require.Equal(t, isAccepted, log.Complete, "terms %v", test.terms)
		if isAccepted {
			require.Equal(t, test.expectedLast, log.GetLast(), "terms %v", test.terms)
		}
	}
}
