package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/cmd/internal/book"
	"github.com/wuyan-lending/bcr/cmd/internal/certificatefile"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func (f *verdictFlags) setCoveredTime(text string) (err error) {
	if text == "now" {
		f.coveredTime = time.Now()
	} else if f.coveredTime, err = time.Parse(time.RFC3339, text); err != nil {
		return errors.New("expected now, or a time with its zone such as 2027-01-09T14:30:00Z")
	}
	return nil
}

// newWaitReporter returns a function for each attempt of --covers, which explains the wait once.
func (f *verdictFlags) newWaitReporter(command *cobra.Command) func() {
	attemptCount := 0
	return func() {
		if attemptCount++; attemptCount == 2 {
			fmt.Fprintf(command.ErrOrStderr(), "Waiting for a finalized block after %s. A public chain takes 15 to 30 minutes.\n", f.coveredTime.Format(time.RFC3339))
		}
	}
}

// fetchVerdict returns the verdict on --wallet once it meets --covers, and writes --certificate if it is set.
func (f *verdictFlags) fetchVerdict(command *cobra.Command, registry *client.Client, requirement *bcrv1.Policy) (*bcrv1.GetVerdictResponse, error) {
	ctx, reportAttempt := command.Context(), f.newWaitReporter(command)
	var certified *bcrv1.CertifyVerdictResponse
	response, err := client.WaitUntilCovered(ctx, f.coveredTime, func() (_ *bcrv1.GetVerdictResponse, err error) {
		reportAttempt()
		current := book.AdvanceLenderClock(requirement)
		if f.certificatePath == "" {
			return registry.GetVerdict(ctx, &bcrv1.GetVerdictRequest{Wallet: f.wallet, Policy: current})
		}
		certified, err = registry.NewCertificateService().CertifyVerdict(ctx, &bcrv1.CertifyVerdictRequest{Wallet: f.wallet, Policy: current})
		return &bcrv1.GetVerdictResponse{CommitIndex: certified.GetCommitIndex(), Verdict: certified.GetVerdict()}, err
	})
	if err != nil || f.certificatePath == "" {
		return response, err
	}
	if err := f.checkCertifiedVerdict(requirement, certified); err != nil {
		return nil, err
	}
	return response, writeOutput(command, f.certificatePath, func(output io.Writer) error { return certificatefile.Write(output, certified.GetCertificate()) })
}

// fetchEventTimestamp returns 0 without an event, or if no replica has its header yet. The verdict stands without it.
func fetchEventTimestamp(ctx context.Context, registry *client.Client, event *bcrv1.Event) uint64 {
	if event == nil {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	response, err := registry.GetBlockTimes(ctx, &bcrv1.GetBlockTimesRequest{Heights: []uint64{event.GetPosition().GetHeight()}})
	if err != nil || len(response.GetTimestamps()) == 0 {
		return 0
	}
	return response.GetTimestamps()[0]
}
