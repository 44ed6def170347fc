package registry_test

import (
	"errors"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
)

func TestPageOfLargeFiltersEndsAtItsSizeLimitOrItsBudget(t *testing.T) {
	state, terms := registrytest.New(t), make([]claim.Term, claim.MaxTerms)
	for i := range terms {
		terms[i] = claim.Term{Topic0: common.Hash{byte(i), byte(i >> 8)}, Slot: claim.Topic1}
	}
	state.AddBlocks(2)
	filter := state.NewFilter(terms...)
	for range 150 {
		statement := state.NewClaim(0, 1)
		statement.Filter = filter
		state.Seal(statement)
	}
	page, err := state.View().ListClaims(registry.ClaimQuery{PageSize: registry.MaxPageSize})
	require.NoError(t, err)
	require.InDelta(t, 16<<20, proto.Size(page), 256<<10)
	require.EqualValues(t, len(page.GetClaims())+1, page.GetNextSequence())

	refusal, reservationCount := errors.New("the budget is exhausted"), 0
	_, err = state.View().ListClaims(registry.ClaimQuery{ReserveClaim: func(int) error {
		reservationCount++
		return refusal
	}})
	require.ErrorIs(t, err, refusal)
	require.Equal(t, 1, reservationCount)
}
