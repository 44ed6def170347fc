package main

import (
	"context"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"google.golang.org/protobuf/proto"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const (
	sourceTimeout             = 3 * time.Second
	confirmationProbeInterval = 500 * time.Millisecond
)

type source = bcrv1connect.SourceServiceClient

// sourceMethod is a method expression of source, such as source.GetBlocks.
type sourceMethod[Request, Response proto.Message] func(source, context.Context, Request) (Response, error)

// callSource makes one unrecorded attempt. The sources take turns.
func callSource[Request, Response proto.Message](
	ctx context.Context, c *cluster, call sourceMethod[Request, Response], request Request,
) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, sourceTimeout)
	defer cancel()
	return call(c.sources[c.sourceRequestCount.Add(1)%uint64(len(c.sources))], ctx, request)
}

// probeConfirmations asks one source for head confirmations as a replica does, but more often, until ctx ends.
func (l *load) probeConfirmations(ctx context.Context, index int) {
	var probes sync.WaitGroup
	defer probes.Wait()
	for sleepFor(ctx, confirmationProbeInterval) {
		probes.Go(func() {
			request := &bcrv1.ConfirmHeadRequest{
				AttestorEpoch: l.initial.GetCheckpoint().GetAttestorEpoch(), Nonce: hexutil.Encode(generateUniqueBytes(common.HashLength)),
			}
			op := endpoint{cluster: l.cluster, replica: sourceIndex}.beginOperation(request)
			op.Source = index
			ctx, cancel := context.WithTimeout(ctx, sourceTimeout)
			defer cancel()
			response, err := l.sources[index].ConfirmHead(ctx, request)
			l.endOperation(op, response, err)
		})
	}
}
