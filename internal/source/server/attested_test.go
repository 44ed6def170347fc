package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/testkit/sourcetest"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func TestSourceAnswersOnlyFromAttestedBlocks(t *testing.T) {
	fixture := newFixture(t, []ledger.Event{topicMatch})
	fixture.source.SetAttestors(fixture.chain.Attestors) // The source has none of these keys.
	attestedRequest := fixture.newPrepareRequest(0)
	fixture.scope.ThroughHeight = fixture.chain.AddBlock().Height
	require.NoError(t, fixture.source.Build(t.Context(), sourcetest.IgnoreProgress))

	scope := fixture.scope.SelectHeights(1, 1)
	_, prepareErr := fixture.PrepareClaim(t.Context(), fixture.newPrepareRequest(1))
	_, proveErr := fixture.ProveEvents(t.Context(), &bcrv1.ProveEventsRequest{Scope: scope.ToProto(), CheckpointHeight: 1})
	_, findErr := fixture.FindOmissions(t.Context(), &bcrv1.FindOmissionsRequest{Scope: scope.ToProto(), CheckpointHeight: 1})
	_, blocksErr := fixture.GetBlocks(t.Context(), &bcrv1.GetBlocksRequest{ThroughHeight: 1})
	for i, err := range []error{prepareErr, proveErr, findErr, blocksErr} {
		require.Equal(t, apierror.RangeNotCovered, apierror.ReasonOf(err), "call %d", i)
	}

	require.NoError(t, fixture.source.Close())
	restarted, err := sourcetest.Open(t, fixture.dataDirectory, fixture.chain)
	require.NoError(t, err)
	_, err = newService(restarted).PrepareClaim(t.Context(), attestedRequest)
	require.NoError(t, err, "attested blocks are served before any attestor answers")
}
