package keeper

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	// pipelineDepth is the number of claims of one worker that are being proved or sealed.
	pipelineDepth = 3
	// requestLifetime is how long after its snapshot, on the challenge clock, a claim can be sealed.
	requestLifetime = 10 * time.Minute
	// saltBytes is the random part of a salt. The registry stores every claim, and compresses the zero bytes.
	saltBytes = 8
)

// lostRaceError is the registry's refusal of a claim whose range the series does not need.
type lostRaceError struct {
	error
	draft draft
}

// claimRanges counts, proves and seals the claims of a task in a pipeline. The seals are in order.
func (w *worker) claimRanges(ctx context.Context, current task) error {
	if balance := w.availableBalance.Load(); balance != nil && *balance < current.definition.Bond {
		return apierror.New(apierror.InsufficientFunds, "the bond of %d exceeds the available balance of %d", current.definition.Bond, *balance)
	}
	startTime := time.Now()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(pipelineDepth)
	lastSealed := make(chan struct{})
	close(lastSealed)
	startClaim := func(next draft) {
		previousSealed, sealed := lastSealed, make(chan struct{})
		lastSealed = sealed
		next.Authorization = w.newAuthorization(current.state, time.Since(startTime))
		group.Go(func() error {
			proven, err := w.proveMembers(ctx, next)
			if err != nil {
				return fmt.Errorf("prove heights %s: %w", next.GetRange(), err)
			}
			select {
			case <-ctx.Done():
				return ctx.Err()
			case <-previousSealed:
			}
			if err = w.sealClaim(ctx, current.state, proven); err == nil {
				close(sealed)
			}
			return err
		})
	}
	var countErr error
	for i := 0; i < len(current.ranges) && countErr == nil; i++ {
		countErr = w.splitRange(ctx, current, current.ranges[i], startClaim)
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return countErr
}

// splitRange calls emit with the claims that cover unclaimed.
func (w *worker) splitRange(ctx context.Context, current task, unclaimed claim.Range, emit func(draft)) error {
	scope := claim.Scope{SourceID: w.Genesis.Source.ID, Filter: current.definition.Filter}
	scope.SetRange(unclaimed)
	claims := splitter{next: claim.Claim{Scope: scope, Bond: current.definition.Bond, WindowMs: current.definition.WindowMs}, emit: emit}
	for fromHeight := scope.FromHeight; fromHeight <= scope.ThroughHeight; {
		throughHeight, err := w.countPrefix(ctx, current.state, scope.SelectHeights(fromHeight, scope.ThroughHeight), claims.addBlock)
		if err := cmp.Or(ctx.Err(), err); err != nil {
			return fmt.Errorf("count the events from height %d: %w", fromHeight, err)
		}
		fromHeight = throughHeight + 1
	}
	claims.endRange()
	return nil
}

// newAuthorization returns the authorization of a claim that was counted snapshotAge after state was read.
func (k *keeper) newAuthorization(state *snapshot, snapshotAge time.Duration) claim.Authorization {
	authorization := claim.Authorization{
		Account:       k.account,
		RegistryID:    k.Genesis.RegistryID,
		RegistryEpoch: state.GetRegistryEpoch(),
		ExpiryClockMs: state.GetClockMs() + uint64((snapshotAge + requestLifetime).Milliseconds()),
	}
	rand.Read(authorization.Salt[len(authorization.Salt)-saltBytes:])
	return authorization
}

// provenClaim is a draft with the members that a source supplied.
type provenClaim struct {
	draft
	members claim.ProvenMembers
	source  client.Source
}

func (k *keeper) proveMembers(ctx context.Context, next draft) (provenClaim, error) {
	ctx, cancel := context.WithTimeout(ctx, sourceTimeout)
	defer cancel()
	if next.MembersRoot = claim.EmptyMembersRoot; next.MemberCount == 0 {
		return provenClaim{draft: next}, nil
	}
	request := &bcrv1.PrepareClaimRequest{Claim: next.ToEncodedProto(), CompressMembers: true, OmitTypedData: true}
	prepareClaim := func(ctx context.Context, source client.Source) (provenClaim, error) {
		response, err := source.PrepareClaim(ctx, request)
		if err != nil {
			return provenClaim{}, err
		}
		if memberCount := response.GetClaim().GetMemberCount(); memberCount != next.MemberCount {
			return provenClaim{}, fmt.Errorf("the source proved %d events, but the keeper counts %d", memberCount, next.MemberCount)
		}
		proven := provenClaim{draft: next, members: response.GetProvenMembers()}
		proven.MembersRoot, err = hexfield.ParseHash("members_root", response.GetClaim().GetMembersRoot())
		return proven, err
	}
	proven, source, err := client.CallSources(ctx, k.sources, uint64(next.MemberCount), prepareClaim)
	proven.source = source
	return proven, err
}

// sealClaim does not resolve an unknown outcome, because the registry seals only one claim for a range.
func (w *worker) sealClaim(ctx context.Context, state *snapshot, proven provenClaim) error {
	signature, err := proven.Sign(w.Key)
	if err != nil {
		return err
	}
	response, err := w.Registry.SubmitClaim(ctx, &bcrv1.SubmitClaimRequest{
		Claim: proven.ToEncodedProto(), Signature: signature.Hex(), ProvenMembers: proven.members, AttestorEpoch: state.checkpoint.AttestorEpoch,
	})
	if err == nil {
		w.minCommitIndex = response.GetCommitIndex()
		w.metrics.sealedClaims.Inc()
		return nil
	}
	err = fmt.Errorf("seal heights %s: %w", proven.GetRange(), err)
	if apierror.ReasonOf(err) == apierror.FailedPrecondition {
		return lostRaceError{err, proven.draft}
	}
	if client.IsProofRefusal(err) {
		proven.source.ReportWrongAnswer()
	}
	return err
}
