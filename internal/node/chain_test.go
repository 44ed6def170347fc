package node_test

import (
	"context"
	"math/rand/v2"
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// history is a wallet with one matching event in each block from height 1 to eventCount.
type history struct {
	wallet     common.Address
	eventCount uint64
}

var (
	emptyHistory    = history{common.Address{0xe0}, 0}
	inlineHistory   = history{common.Address{0xe1}, 3}
	externalHistory = history{common.Address{0xe2}, 500}
	largestHistory  = history{common.Address{0xe3}, claim.MaxMembers}

	testTerm      = claim.Term{Contract: common.Address{0xc0}, Topic0: common.Hash{0x70}, Slot: claim.Topic1}
	testFilter, _ = claim.NewFilter([]claim.Term{testTerm})
)

// getChain returns the chain of every test cluster, whose head is the only committed checkpoint.
var getChain = sync.OnceValue(func() *ledgertest.Chain {
	chain, random := ledgertest.NewChain(0), rand.NewChaCha8([32]byte{})
	chain.AddBlock()
	for height := uint64(1); height <= largestHistory.eventCount; height++ {
		var events []ledger.Event
		for _, history := range []history{inlineHistory, externalHistory, largestHistory} {
			if height <= history.eventCount {
				event, data := ledgertest.NewEvent(testTerm, history.wallet), make([]byte, ledger.DataPrefixSize)
				_, _ = random.Read(data)
				event.SetData(data)
				events = append(events, event)
			}
		}
		chain.AddBlock(events...)
	}
	return chain
})

// omittedPosition is the second event of inlineHistory.
var omittedPosition = ledger.Position{Height: 2}

func proveEvent(position ledger.Position) *bcrv1.EventProof {
	return getChain().ProveEvent(position, getChain().Head()).ToProto()
}

// headerSource serves the headers of the chain to the replicas.
type headerSource struct {
	bcrv1connect.UnimplementedSourceServiceHandler
}

func (headerSource) GetHeaders(_ context.Context, request *bcrv1.GetHeadersRequest) (*bcrv1.GetHeadersResponse, error) {
	var headers []ledger.Header
	for height := request.GetFromHeight(); height <= request.GetThroughHeight(); height++ {
		headers = append(headers, getChain().Header(height))
	}
	chunk, err := getChain().Source.BuildHeaderChunk(getChain(), headers, request.GetCheckpointHeight())
	return &bcrv1.GetHeadersResponse{Chunk: chunk}, err
}

func (headerSource) GetSource(context.Context, *bcrv1.GetSourceRequest) (*bcrv1.GetSourceResponse, error) {
	return &bcrv1.GetSourceResponse{Checkpoint: getChain().SignCheckpoint(getChain().Head()).ToProto()}, nil
}

func (headerSource) ConfirmHead(_ context.Context, request *bcrv1.ConfirmHeadRequest) (*bcrv1.ConfirmHeadResponse, error) {
	challenge, err := ledger.HeadChallengeFromProto(getChain().Source.ID, request)
	return ledger.HeadConfirmationsToProto(getChain().ConfirmHead(challenge, getChain().Head())), err
}
