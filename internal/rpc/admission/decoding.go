package admission

import (
	"context"
	"math"

	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/encoding/protosize"
)

// waitToDecode takes the worker on which the handler starts, unless its message of messageBytes costs as little as its headers.
func (e *exchange) waitToDecode(ctx context.Context, messageBytes int) error {
	switch {
	case e.class.startsOnWorker:
		return e.holdWorker(ctx, e.class.workers)
	case e.class.ignoresBody, e.class.isBidirectional: // The handler may wait before its first output.
		return nil
	case messageBytes > progressBytes:
		ctx, cancel := context.WithTimeout(ctx, queueTimeout)
		defer cancel()
		return e.holdWorker(ctx, decodeWorkers)
	case messageBytes > trivialBytes:
		return e.holdWorker(ctx, smallMessageWorkers)
	default:
		return nil
	}
}

// finishDecoding charges the request for message instead of its body, and releases the worker. An error is a refusal.
func (e *exchange) finishDecoding(message proto.Message) error {
	if e.worker == nil {
		return nil // The overhead of the class covers a message of trivialBytes.
	}
	defer e.releaseWorker()
	if e.body.Len() > 0 { // Connect would decode the rest without a worker.
		return apierror.New(apierror.InvalidArgument, "the request has %d bytes after its message", e.body.Len())
	}
	encoded, err := proto.Marshal(message) // The request may have been in JSON.
	if err != nil {
		return err
	}
	addedBytes := protosize.Estimate(encoded, message.ProtoReflect().Descriptor(), math.MaxInt)
	if e.payload == nil {
		addedBytes -= len(*e.buffer)
		e.body.Reset(nil)
		putBuffer(e.buffer)
		e.buffer = nil
	}
	// A small addition is never refused, so that an admitted refutation or upload is not.
	if addedBytes <= e.class.overheadBytes/2 {
		e.memory.chargeAmount(max(addedBytes, 0))
	} else if !e.memory.extendAmount(addedBytes) {
		return errFull
	}
	return nil
}
