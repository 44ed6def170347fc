package load

import (
	"context"
	"crypto/ecdsa"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/crypto"
	"golang.org/x/sync/errgroup"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/hostile"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/workload"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	lowBond        = 2
	resendInterval = 200 * time.Millisecond
)

// runHostileClients runs the workload's hostile clients until ctx ends. The history has only their failures.
func (d *Driver) runHostileClients(ctx context.Context) {
	config := d.workload.Hostile
	if config == (workload.HostileClients{}) {
		return
	}
	largestIndex := 0
	for index := range d.plan.Claims {
		if d.plan.Claims[index].MemberCount > d.plan.Claims[largestIndex].MemberCount {
			largestIndex = index
		}
	}
	request := d.plan.BuildClaimRequest(largestIndex)
	largest, parseErr := claim.FromProto(request.GetClaim())
	unfundedKey, keyErr := crypto.GenerateKey()
	if err := errors.Join(parseErr, keyErr); err != nil {
		d.RecordFailure("prepare the hostile clients", err)
		return
	}
	underbonded, proven := largest, request.GetProvenMembers()
	underbonded.Bond = lowBond
	var clients sync.WaitGroup
	defer clients.Wait()
	for _, target := range d.replicas {
		clients.Go(func() { d.resendClaim(ctx, target, config.UnfundedSenderCount, unfundedKey, largest, proven) })
		clients.Go(func() {
			d.resendClaim(ctx, target, config.LowBondSenderCount, d.plan.Accounts[0].Key, underbonded, proven)
		})
		if config.Nginx {
			clients.Go(func() {
				if err := runClientBehindNginx(ctx, target, unfundedKey, largest, proven); ctx.Err() == nil {
					d.RecordFailure("use a replica through nginx", err)
				}
			})
		}
	}
}

// resendClaim has senderCount senders repeat statement with new salts. A seal is a failure.
func (d *Driver) resendClaim(ctx context.Context, target *replica, senderCount int, key *ecdsa.PrivateKey, statement claim.Claim, proven []byte) {
	statement.Account = crypto.PubkeyToAddress(key.PublicKey)
	hostile.RepeatConcurrently(ctx, senderCount, resendInterval, func() {
		salted := statement
		rand.Read(salted.Salt[:])
		signature, err := salted.Sign(key)
		d.RecordFailure("sign a hostile claim", err)
		request := &bcrv1.SubmitClaimRequest{Claim: salted.ToEncodedProto(), Signature: signature.Hex(), ProvenMembers: proven}
		if _, err := target.streams.SubmitClaim(ctx, request); err == nil {
			d.RecordFailure("resend a hostile claim", fmt.Errorf("%d members were sealed for a bond of %d", salted.MemberCount, salted.Bond))
		}
	})
}

// runClientBehindNginx returns before ctx ends if a feed is silent, or if statement, which must exceed nginx's limit of
// 1 MiB, is not refused.
func runClientBehindNginx(ctx context.Context, target *replica, key *ecdsa.PrivateKey, statement claim.Claim, proven []byte) error {
	url, stop, err := hostile.StartNginx(ctx, target.url)
	if err != nil {
		return err
	}
	defer stop()
	const timeout = 5 * time.Second
	proxied, err := client.New(client.Config{ReplicaURLs: []string{url}, RetryTimeout: timeout})
	if err != nil {
		return err
	}
	defer proxied.Close()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		return proxied.FollowSweep(ctx, &bcrv1.StreamSweepRequest{}, func(*bcrv1.StreamSweepResponse) error { return nil })
	})
	group.Go(func() error {
		return proxied.FollowDecisions(ctx, &bcrv1.StreamDecisionsRequest{}, func(*bcrv1.StreamDecisionsResponse) error { return nil })
	})
	group.Go(func() error {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		if _, err := client.NewAccount(proxied, key).SubmitClaim(ctx, statement, proven); apierror.ReasonOf(err) != apierror.FailedPrecondition {
			return fmt.Errorf("a claim of %d bytes ended with %w", len(proven), err)
		}
		return nil
	})
	return group.Wait()
}
