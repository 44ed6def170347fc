package api

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/node/sealing"
	"github.com/wuyan-lending/bcr/internal/registry"
)

func TestRefutationDoesNotWaitForADuplicateSealOfItsClaim(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, claimID := new(Server), common.Hash{1}
		statement := &claim.Claim{Scope: claim.Scope{Subject: new(common.Address)}}
		release, err := server.acquireSealLock(t.Context(), &sealing.Candidate{Seal: registry.Seal{ID: claimID, Claim: statement}})
		require.NoError(t, err)
		defer release()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		refusal := errors.New("the claim is settled")
		_, err = server.submitUnbonded(ctx, unbondedWrite{key: claimID, getSharedRefusal: func() error { return refusal }})
		require.ErrorIs(t, err, refusal)
		require.NoError(t, ctx.Err())
	})
}
