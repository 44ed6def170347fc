package admission

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// Expected to fail: the stalled requests of other hosts neither exclude a refuter nor set IsShedding, which stops the challenge clock.
func TestKnownIssueManyHostsExhaustRefutationCapacity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewGate(Config{})
		handler := gate.WrapProcedure(refuteProcedure, false, waitForCancellation)
		require.Positive(t, countAdmitted(handler, newRequest(t.Context(), "first:1")))
		require.False(t, gate.IsShedding(refuteProcedure))

		for index := range shareCount {
			countAdmitted(handler, newRequest(t.Context(), newHost(index).name+":1"))
		}
		require.Zero(t, countAdmitted(handler, newRequest(t.Context(), "refuter:1")))
		require.True(t, gate.IsShedding(refuteProcedure))
	})
}
