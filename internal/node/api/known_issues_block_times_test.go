package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// Expected to fail: every response has a commit_index.
func TestKnownIssueBlockTimesHaveNoCommitIndex(t *testing.T) {
	require.Nil(t, new(bcrv1.GetBlockTimesResponse).ProtoReflect().Descriptor().Fields().ByName("commit_index"))
}
