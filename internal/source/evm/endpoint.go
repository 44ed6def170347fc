package evm

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/rpc"
	"golang.org/x/time/rate"

	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/base/responselimit"
	"github.com/wuyan-lending/bcr/ledger"
)

// Endpoint reads finalized blocks from a JSON-RPC endpoint. It trusts the endpoint to say which chain is
// final, and verifies everything else. One goroutine calls its methods.
type Endpoint struct {
	url                        string
	client                     *http.Client
	logger                     *slog.Logger
	requestTimeout, retryDelay time.Duration
	getTime                    func() time.Time
	// chainID is the expected id, or 0, until isChainChecked.
	chainID        uint64
	isChainChecked bool
	// identifiedHead is the latest finalized head after whose reading the endpoint reported chainID.
	identifiedHead anchor

	// The fields below adapt to what the endpoint accepts. The goroutines of one range share them.
	limiter              *adaptiveLimiter
	sizer                *batchSizer
	pacer                pacer
	rawReceiptsRefusedAt atomic.Pointer[time.Time]
	// prefetched is the range that follows the last one returned, or nil.
	prefetched *rangeFetch
	// anchors has the ends of the backlog's ranges, highest first.
	anchors       []anchor
	traversalLogs rate.Sometimes

	skips skipPolicy

	// finalized is the head that FetchBlocks last read. fork is the error of followChain once it has seen a fork.
	finalized *anchor
	fork      error
}

// NewEndpoint returns the Endpoint at an HTTP or HTTPS URL, which must serve the chain chainID unless that is 0. It does no I/O.
func NewEndpoint(endpointURL string, chainID uint64, logger *slog.Logger) (*Endpoint, error) {
	if _, err := genesis.ParseURL(endpointURL); err != nil {
		// err quotes the URL, which often holds an API key.
		return nil, errors.New("the JSON-RPC URL is not of the form http://HOST or https://HOST")
	}
	transport := http.DefaultTransport.(*http.Transport).Clone()
	// One HTTP/2 connection would limit the responses to its flow-control window for each round trip.
	transport.Protocols = new(http.Protocols)
	transport.Protocols.SetHTTP1(true)
	transport.TLSClientConfig, transport.MaxIdleConnsPerHost = nil, maxConcurrency
	endpoint := &Endpoint{
		url: endpointURL, client: &http.Client{Transport: transport, CheckRedirect: responselimit.RefuseRedirect}, logger: logger, chainID: chainID,
		requestTimeout: defaultRequestTimeout, retryDelay: defaultRetryDelay, limiter: newAdaptiveLimiter(), sizer: newBatchSizer(), getTime: time.Now,
		traversalLogs: rate.Sometimes{Interval: 10 * time.Second},
	}
	return endpoint, nil
}

// Close closes the endpoint's connections.
func (e *Endpoint) Close() {
	e.prefetched.discardBlocks()
	e.client.CloseIdleConnections()
}

// FetchBlocks returns the next batch of blocks from fromHeight, each linked by hashes to a finalized header. With an
// error it may return blocks that precede the failure. isBehind means that more blocks are final; they may then be
// fetched under ctx while the caller stores these. The batch is empty while the anchors of a backlog are being found.
func (e *Endpoint) FetchBlocks(ctx context.Context, fromHeight uint64) (blocks []ledger.Block, isBehind bool, err error) {
	head, err := e.fetchHead(ctx)
	if err != nil {
		return nil, false, fmt.Errorf("wait for block %d: %w", fromHeight, err)
	}
	if e.finalized = &head; head.height+1 < fromHeight {
		return nil, false, fmt.Errorf("wait for block %d: the endpoint lags, with the finalized height %d", fromHeight, head.height)
	}
	e.discardAnchorsBelow(fromHeight)
	e.skips.endHeight.Store(e.skips.layout.GetRecentHeight(head.height + 1))
	if end, endsRange := e.selectAnchor(fromHeight, head); endsRange {
		blocks, err = e.takeRange(ctx, fromHeight, end, head)
	} else {
		err = e.addAnchor(ctx, fromHeight, end)
	}
	if errors.Is(err, errUnlinked) {
		e.anchors = nil // They may be of a chain that the endpoint does not serve any more.
	}
	return blocks, fromHeight+uint64(len(blocks)) <= head.height, err
}

// takeRange returns the blocks from fromHeight through end, and prefetches the next range unless that ends at head: the
// last range must end at the head of its own call, or a chain that finalizes continuously would always be ahead.
func (e *Endpoint) takeRange(ctx context.Context, fromHeight uint64, end, head anchor) ([]ledger.Block, error) {
	current := e.prefetched
	if e.prefetched = nil; current == nil || current.fromHeight != fromHeight || current.end.height >= head.height {
		current.discardBlocks()
		current = e.startRange(ctx, fromHeight, end)
	}
	<-current.done
	if next, endsRange := e.selectAnchor(current.end.height+1, head); current.err == nil && endsRange && next != head {
		e.prefetched = e.startRange(ctx, current.end.height+1, next)
	}
	return current.blocks, current.err
}

// fetchHead returns the finalized head. It checks the chain id after each new head, because a URL can be routed to
// another chain at any time.
func (e *Endpoint) fetchHead(ctx context.Context) (anchor, error) {
	if !e.isChainChecked {
		if _, err := e.CheckChainID(ctx); err != nil {
			return anchor{}, err
		}
	}
	finalized, err := e.fetchHeader(ctx, rpc.FinalizedBlockNumber)
	if err != nil {
		return anchor{}, fmt.Errorf("read the finalized block: %w", err)
	}
	if head := (anchor{finalized.height, finalized.hash}); head != e.identifiedHead {
		if _, err := e.CheckChainID(ctx); err != nil {
			return anchor{}, err
		}
		e.identifiedHead = head
	}
	return e.identifiedHead, nil
}

func (e *Endpoint) fetchHeader(ctx context.Context, number rpc.BlockNumber) (*verifiedHeader, error) {
	var header *verifiedHeader
	err := e.callMethod(ctx, &header, "eth_getBlockByNumber", number, false)
	switch {
	case err != nil || header != nil:
	case number == rpc.FinalizedBlockNumber:
		err = errors.New("the endpoint has none: wait until it has synchronized")
	default:
		err = errPruned
	}
	return header, err
}
