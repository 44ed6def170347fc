package load

import (
	"bytes"
	"context"
	"io"
	"net/http"

	"github.com/wuyan-lending/bcr/internal/base/wait"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// stalledUploadSize is the declared size of a stalled upload, about that of a 10,000-member claim.
const stalledUploadSize = 4 << 20

// stallConnections keeps the workload's stalled uploads and stalled feed subscribers open until ctx ends.
func (d *Driver) stallConnections(ctx context.Context) {
	firstHalf := make([]byte, stalledUploadSize/2)
	RunConcurrently(d.workload.StalledUploadCount+d.workload.StalledSubscriberCount, func(index int) {
		target := d.replicas[index%len(d.replicas)]
		for wait.Sleep(ctx, maxBackoff) == nil {
			if index < d.workload.StalledUploadCount {
				d.stallUpload(ctx, target, firstHalf)
			} else {
				stallSubscriber(ctx, target)
			}
		}
	})
}

// stallUpload sends half of a submission, and returns when the replica or ctx ends the request.
func (d *Driver) stallUpload(ctx context.Context, target *replica, firstHalf []byte) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	secondHalf, _ := io.Pipe()
	context.AfterFunc(ctx, func() { secondHalf.Close() })
	body := io.MultiReader(bytes.NewReader(firstHalf), secondHalf)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, target.url+bcrv1connect.RegistryServiceSubmitClaimProcedure, body)
	if err != nil {
		d.RecordFailure("build a stalled upload", err)
		return
	}
	request.ContentLength = stalledUploadSize
	request.Header.Set("Content-Type", "application/proto")
	if response, err := d.HTTPClient.Do(request); err == nil {
		response.Body.Close()
	}
}

// stallSubscriber opens the decision feed and never reads it.
func stallSubscriber(ctx context.Context, target *replica) {
	if stream, err := target.streams.StreamDecisions(ctx, &bcrv1.StreamDecisionsRequest{}); err == nil {
		<-ctx.Done()
		stream.Close()
	}
}
