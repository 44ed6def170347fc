package sealing

import (
	"reflect"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
)

func TestEveryFieldOfAClaimSurvivesTheWire(t *testing.T) {
	sent := &claim.Claim{
		Authorization: claim.Authorization{Account: common.Address{1}, RegistryID: common.Hash{2}, RegistryEpoch: 3, Salt: common.Hash{4}, ExpiryClockMs: 5},
		Scope:         claim.Scope{SourceID: common.Hash{6}, FromHeight: 7, ThroughHeight: 8, FromLogIndex: 9, EndLogIndex: 10, Subject: &common.Address{11}},
		Bond:          12, WindowMs: 13, MemberCount: 14, MembersRoot: common.Hash{15},
	}
	sent.Filter = createCandidate(0, 0).Claim.Filter
	for _, field := range reflect.VisibleFields(reflect.TypeFor[claim.Claim]()) {
		require.False(t, reflect.ValueOf(*sent).FieldByIndex(field.Index).IsZero(), "the test sets no %s", field.Name)
	}
	received, err := decodeClaim(encodeClaim(sent), sent.Filter)
	require.Equal(t, sent.Validate(), err)
	require.Equal(t, sent, received)
}
