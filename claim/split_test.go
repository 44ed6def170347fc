package claim_test

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
)

func TestSignatureCoversTheLogIndexes(t *testing.T) {
	_, statement := newHistory(t, 3)
	statement.Subject = nil
	seenIDs := map[string]bool{}
	for _, logIndexes := range [][2]uint32{{0, 0}, {1, 0}, {0, 1}, {1, 1}, {2, 1}} {
		statement.FromLogIndex, statement.EndLogIndex = logIndexes[0], logIndexes[1]
		decoded, err := claim.FromProto(statement.ToProto())
		require.NoError(t, err)
		require.Equal(t, statement.ID(), decoded.ID())
		seenIDs[statement.ID().Hex()] = true
	}
	require.Len(t, seenIDs, 5)
}

// Such a member would offset an omission in the watchers' count.
func TestMemberOutsideTheLogIndexesIsRefused(t *testing.T) {
	chain, statement := newHistory(t, 3)
	statement.Subject, statement.FromLogIndex, statement.EndLogIndex = nil, 2, 3
	proven := chain.ProveMembers(statement)
	_, err := statement.VerifyMembers(proven, chain.LookupRoot)
	require.NoError(t, err)
	for _, logIndexes := range [][2]uint32{{3, 3}, {2, 2}} {
		statement.FromLogIndex, statement.EndLogIndex = logIndexes[0], logIndexes[1]
		_, err := statement.VerifyMembers(proven, chain.LookupRoot)
		requireReason(t, apierror.OutOfScope, err)
	}
}

func TestOnlyAnAllWalletScopeMayBeSplit(t *testing.T) {
	_, statement := newHistory(t, 1)
	statement.FromLogIndex = 2
	requireReason(t, apierror.InvalidScope, statement.Validate())
	statement.Subject = nil
	require.NoError(t, statement.Validate())
	statement.EndLogIndex = 2
	requireReason(t, apierror.InvalidScope, statement.Validate())
}

// A watcher of v0.3.0 refuses a record whose first varint, divided by 4, exceeds MaxMembers.
func TestSplitSweepRecordIsMalformedForAnEarlierRelease(t *testing.T) {
	for _, record := range []claim.SweepRecord{{FromLogIndex: 1}, {EndLogIndex: 1}} {
		prefix, _ := binary.Uvarint(claim.AppendSweepRecords(nil, []claim.SweepRecord{record}))
		require.Greater(t, prefix/4, uint64(claim.MaxMembers))
	}
}
