package admission

import (
	"crypto/tls"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// Expected to fail: the complete requests of other hosts, which the server has yet to answer, neither exclude a refuter nor set
// IsShedding, which stops the challenge clock.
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

// Expected to fail: a designated account can connect while others on its host flood the listener. The test passes while the
// flood excludes each further handshake of that host, because a credential arrives only after the handshake.
func TestKnownIssueHandshakeFloodDelaysWatcherOnSameHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		admitHandshake := limitHandshakes(newPacer(testHandshakeRate, 1))
		defer startHandshakeFlood(admitHandshake)()
		_, err := admitHandshake(&tls.ClientHelloInfo{Conn: fakeConnection{hostNumber: 2}})
		require.Error(t, err)
	})
}
