package confirm

import (
	"context"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

type answerFunc func(ledger.HeadChallenge) []ledger.HeadConfirmation

type fakeSource struct {
	bcrv1connect.SourceServiceClient
	chain  *ledgertest.Chain
	answer answerFunc
}

func (s fakeSource) ConfirmHead(_ context.Context, request *bcrv1.ConfirmHeadRequest) (*bcrv1.ConfirmHeadResponse, error) {
	challenge, err := ledger.HeadChallengeFromProto(s.chain.Source.ID, request)
	return ledger.HeadConfirmationsToProto(s.answer(challenge)), err
}

func (s fakeSource) GetHeaders(_ context.Context, request *bcrv1.GetHeadersRequest) (*bcrv1.GetHeadersResponse, error) {
	chunk, err := s.chain.Source.BuildHeaderChunk(s.chain, []ledger.Header{s.chain.Header(request.GetFromHeight())}, request.GetCheckpointHeight())
	return &bcrv1.GetHeadersResponse{Chunk: chunk}, err
}

func TestSourceCannotForgeAConfirmation(t *testing.T) {
	state := registrytest.New(t)
	state.AddBlocks(3)
	blocks, height := state.Chain, state.Chain.Head()-1
	var challengeErr error
	runChallenge := func(answer answerFunc) Status {
		sources := client.NewSourceSet(fakeSource{chain: blocks, answer: answer}).ListSources()
		confirmer := New(Config{Sources: sources, GetView: state.Store.View, Logger: slog.Default(), Metrics: prometheus.NewRegistry()})
		challengeErr = confirmer.runChallenge(t.Context(), sources[0])
		return confirmer.GetStatus()
	}
	var recorded []ledger.HeadConfirmation
	status := runChallenge(func(challenge ledger.HeadChallenge) []ledger.HeadConfirmation {
		recorded = blocks.ConfirmHead(challenge, height)[:blocks.Attestors.Threshold]
		return recorded
	})
	require.NoError(t, challengeErr)
	require.Equal(t, &height, status.ConfirmedHeight)
	require.NotZero(t, status.Attestors[0].ConfirmedAt)
	require.Zero(t, status.Attestors[blocks.Attestors.Threshold].ConfirmedAt)

	for name, answer := range map[string]answerFunc{
		"replayed": func(ledger.HeadChallenge) []ledger.HeadConfirmation { return recorded },
		"repeated attestors": func(challenge ledger.HeadChallenge) []ledger.HeadConfirmation {
			return slices.Concat(blocks.ConfirmHead(challenge, height)[1:len(recorded)], blocks.ConfirmHead(challenge, height+1)[1:len(recorded)])
		},
		"another source": func(challenge ledger.HeadChallenge) []ledger.HeadConfirmation {
			challenge.SourceID[0]++
			return blocks.ConfirmHead(challenge, height)
		},
		"another epoch": func(challenge ledger.HeadChallenge) []ledger.HeadConfirmation {
			challenge.AttestorEpoch++
			return blocks.ConfirmHead(challenge, height)
		},
		"lowered head": func(challenge ledger.HeadChallenge) []ledger.HeadConfirmation {
			confirmations := blocks.ConfirmHead(challenge, height+1)
			for i := range confirmations {
				confirmations[i].Height, confirmations[i].HeaderHash = height, blocks.Header(height).Hash()
			}
			return confirmations
		},
	} {
		require.Nil(t, runChallenge(answer).ConfirmedHeight, name)
	}
}

func TestAnswerAddsOneHeadForEachAttestor(t *testing.T) {
	state := registrytest.New(t)
	state.AddBlocks(20)
	sources := client.NewSourceSet(fakeSource{chain: state.Chain, answer: func(challenge ledger.HeadChallenge) (heads []ledger.HeadConfirmation) {
		for height := range state.Chain.Head() {
			heads = append(heads, state.Chain.ConfirmHead(challenge, height)[:2]...)
		}
		return heads
	}}).ListSources()
	confirmer := New(Config{Sources: sources, GetView: state.Store.View, Logger: slog.Default(), Metrics: prometheus.NewRegistry()})
	require.NoError(t, confirmer.runChallenge(t.Context(), sources[0]))
	require.Len(t, confirmer.tracker.heads, 2)
}

func TestFalseHeadsOfOneAttestorDelayAnotherByOneProofAtMost(t *testing.T) {
	const honestHeight = 50
	state := registrytest.New(t)
	state.AddBlocks(2 * honestHeight)
	current, _ := describeChain(state.View())
	var tracked tracker
	addHead := func(attestorIndex int, height uint64) {
		tracked.addConfirmation(current, state.Chain.Attestors, state.Chain.ConfirmHead(ledger.HeadChallenge{}, height)[attestorIndex], time.UnixMilli(int64(height)))
	}
	addHead(0, honestHeight)
	for height := range state.Chain.Head() {
		addHead(1, height)
	}
	require.Contains(t, tracked.listUncheckedHeights(current)[:2], uint64(honestHeight))
}
