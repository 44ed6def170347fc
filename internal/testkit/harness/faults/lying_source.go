package faults

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// falsification is what the keepers' source does to its responses.
type falsification string

const (
	omitMembers falsification = "omits the members of claims"
	omitEvents  falsification = "omits the members of claims and the events of blocks"
	forgeProofs falsification = "forges proofs"
)

// deceiveKeepers affects only the keepers, so the replicas and watchers still get true answers.
func (f *fault) deceiveKeepers(ctx context.Context) error {
	falsifications := []falsification{omitMembers, omitEvents, forgeProofs}
	chosen := falsifications[f.random.IntN(len(falsifications))]
	f.record.Detail = string(chosen)
	f.injector.sourceProxy.current.Store(chosen)
	f.holdFault(ctx)
	f.injector.sourceProxy.current.Store(falsification(""))
	return nil
}

// sourceProxy forwards the keepers' requests to the source.
type sourceProxy struct {
	// current holds a falsification, which is empty outside a fault.
	current atomic.Value

	startOnce sync.Once
	server    *httptest.Server
	source    bcrv1connect.SourceServiceClient
}

// startServer returns the proxy's URL. Only the first call starts it.
func (p *sourceProxy) startServer(sourceURL string) string {
	p.startOnce.Do(func() {
		p.source = bcrv1connect.NewSourceServiceClient(http.DefaultClient, sourceURL, client.WithDefaults())
		forwarder := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: strings.TrimPrefix(sourceURL, "http://")})
		forwarder.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
		mux := http.NewServeMux()
		mux.Handle("/", forwarder)
		mux.Handle(bcrv1connect.SourceServiceGetBlocksProcedure, connect.NewUnaryHandlerSimple(bcrv1connect.SourceServiceGetBlocksProcedure, p.getBlocks))
		mux.Handle(bcrv1connect.SourceServicePrepareClaimProcedure, connect.NewUnaryHandlerSimple(bcrv1connect.SourceServicePrepareClaimProcedure, p.prepareClaim))
		p.server = httptest.NewServer(mux)
	})
	return p.server.URL
}

func (p *sourceProxy) getBlocks(ctx context.Context, request *bcrv1.GetBlocksRequest) (*bcrv1.GetBlocksResponse, error) {
	response, err := p.source.GetBlocks(ctx, request)
	if p.current.Load() != omitEvents {
		return response, err
	}
	for index, packed := range response.GetBlocks() {
		var block ledger.Block
		if err := block.Decode(packed); err != nil {
			return nil, err
		}
		block.Events = nil
		response.Blocks[index] = block.AppendPacked(nil)
	}
	return response, err
}

func (p *sourceProxy) prepareClaim(ctx context.Context, request *bcrv1.PrepareClaimRequest) (*bcrv1.PrepareClaimResponse, error) {
	response, err := p.source.PrepareClaim(ctx, request)
	if len(response.GetProvenMembers()) == 0 {
		return response, err
	}
	switch p.current.Load() {
	case forgeProofs:
		response.ProvenMembers[len(response.GetProvenMembers())-1] ^= 1
	case omitMembers, omitEvents:
		return p.keepLastBlock(ctx, response)
	}
	return response, nil
}

// keepLastBlock returns a valid claim with the scope of complete and fewer members: those of its last block, or none.
func (p *sourceProxy) keepLastBlock(ctx context.Context, complete *bcrv1.PrepareClaimResponse) (*bcrv1.PrepareClaimResponse, error) {
	lastBlock := proto.CloneOf(complete.GetClaim())
	lastBlock.Scope.FromHeight = lastBlock.GetScope().GetThroughHeight()
	partial, err := p.source.PrepareClaim(ctx, &bcrv1.PrepareClaimRequest{Claim: lastBlock})
	if err != nil {
		return nil, err
	}
	partial.Claim.Scope = complete.GetClaim().GetScope()
	if partial.GetClaim().GetMemberCount() == complete.GetClaim().GetMemberCount() {
		partial.Claim.MemberCount, partial.Claim.MembersRoot, partial.ProvenMembers = 0, claim.EmptyMembersRoot.Hex(), nil
	}
	return partial, nil
}
