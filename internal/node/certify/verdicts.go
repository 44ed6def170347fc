package certify

import (
	"context"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/certificate"
	"github.com/wuyan-lending/bcr/internal/node/certify/certifypb"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/registry/verdict"
	"github.com/wuyan-lending/bcr/internal/rpc/admission"
	"github.com/wuyan-lending/bcr/ledger"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	// bytesPerWallet is the memory of one wallet in a proposal, in its encoding and in the tree.
	bytesPerWallet = 384
	// minHedgeDelay is the least time for which only a majority of the signers checks a book.
	minHedgeDelay = 200 * time.Millisecond
)

// Form is the kind of statement that a certificate signs.
type Form int

const (
	// SingleVerdict is the dated verdict on exactly one wallet.
	SingleVerdict Form = iota
	// DatedBook is the root of a tree of dated verdicts.
	DatedBook
	// UndatedBook is for a caller that computes the leaves from the verdicts alone.
	UndatedBook
)

// CertifyWallets returns the verdicts on wallets with their certificate.
func (c *Certifier) CertifyWallets(ctx context.Context, requested *bcrv1.Policy, wallets []common.Address, form Form) (*bcrv1.CertifyBookResponse, error) {
	isBook, startTime := form != SingleVerdict, time.Now()
	proposal := &certifypb.Proposal{Policy: removeCallerClock(requested), IsBook: isBook, NowTimestamp: uint64(startTime.Unix())}
	current, messages, err := c.readVerdicts(ctx, proposal.GetPolicy(), wallets)
	if err != nil {
		return nil, err
	}
	readTimestamp := proposal.GetNowTimestamp()
	if form == UndatedBook {
		readTimestamp = 0
	}
	digest, err := admission.RunOnWorker(ctx, func() (common.Hash, error) {
		verdicts, err := certificate.DateVerdicts(messages, readTimestamp)
		if err != nil {
			return common.Hash{}, err
		}
		proposal.PackedVerdicts = packVerdicts(verdicts)
		return current.setVerdicts(verdicts, isBook), nil
	})
	if err != nil {
		return nil, err
	}
	method, hedgeDelay := verdictMethod, time.Duration(0)
	if isBook { // Each signer repeats the work that this replica has done so far.
		method, hedgeDelay = bookMethod, min(minHedgeDelay+4*time.Since(startTime), peerTimeout/4)
	}
	if current.Signatures, err = c.collectSignatures(ctx, current, method, proposal, digest, hedgeDelay); err != nil {
		return nil, err
	}
	return &bcrv1.CertifyBookResponse{CommitIndex: current.commitIndex, Verdicts: messages, Certificate: current.ToProto(), ReadTimestamp: readTimestamp}, nil
}

// removeCallerClock returns a copy of requested that each signer evaluates on its own clock. Otherwise a caller could
// backdate the verdict without changing the policy hash.
func removeCallerClock(requested *bcrv1.Policy) *bcrv1.Policy {
	message := new(bcrv1.Policy)
	proto.Merge(message, requested)
	message.NowTimestamp = 0
	if _, isDerived := message.GetTarget().(*bcrv1.Policy_ThroughTimestamp); isDerived && message.GetMaxAgeMs() != 0 {
		message.Target = nil
	}
	return message
}

// readVerdicts returns this replica's verdicts, and the statement of the same state with its policy set.
func (c *Certifier) readVerdicts(ctx context.Context, message *bcrv1.Policy, wallets []common.Address) (*statement, []*bcrv1.Verdict, error) {
	if len(wallets) == 0 {
		return nil, nil, apierror.New(apierror.InvalidArgument, "wallets must not be empty")
	}
	if err := admission.ReserveMemory(ctx, len(wallets)*bytesPerWallet); err != nil {
		return nil, nil, err
	}
	current, required, err := c.beginStatement(ctx, message)
	if err != nil {
		return nil, nil, err
	}
	verdicts, err := c.config.Replica.ReadVerdicts(ctx, required, wallets, func(view *registry.View) error { return c.loadStatement(view, current) })
	return current, verdicts, err
}

// beginStatement returns a statement with only the policy of message, and that policy for an evaluation.
func (c *Certifier) beginStatement(ctx context.Context, message *bcrv1.Policy) (*statement, *verdict.Policy, error) {
	if err := admission.ReserveMemory(ctx, 2*proto.Size(message)); err != nil {
		return nil, nil, err
	}
	required, err := c.config.ParsePolicy(ctx, message)
	if err != nil {
		return nil, nil, err
	}
	required.OmitFullGapTerms = true
	current := new(statement)
	current.Policy, err = policy.ResolveCertified(message, required.Filter)
	return current, required, err
}

// setVerdicts completes s and returns its digest.
func (s *statement) setVerdicts(verdicts []certificate.Verdict, isBook bool) common.Hash {
	if isBook {
		s.BookRoot = certificate.NewBookTree(verdicts).Root()
	} else {
		s.Verdict = &verdicts[0]
	}
	return s.ComputeDigest()
}

// checkVerdicts returns the digest of proposal if this replica's own read supports every verdict in it.
func (c *Certifier) checkVerdicts(ctx context.Context, proposal *certifypb.Proposal) (common.Hash, error) {
	proposed, err := admission.RunOnWorker(ctx, func() ([]certificate.Verdict, error) { return unpackVerdicts(proposal.GetPackedVerdicts()) })
	if err != nil {
		return common.Hash{}, err
	}
	wallets := make([]common.Address, len(proposed))
	for i := range proposed {
		wallets[i] = proposed[i].Wallet
	}
	current, own, err := c.readVerdicts(ctx, proposal.GetPolicy(), wallets)
	if err != nil {
		return common.Hash{}, err
	}
	if err := c.checkProposerClock(ctx, proposal, proposed, own); err != nil {
		return common.Hash{}, err
	}
	return admission.RunOnWorker(ctx, func() (common.Hash, error) {
		for i := range proposed {
			undated, err := removeDate(proposed[i], own[i], proposal.GetNowTimestamp())
			if err != nil {
				return common.Hash{}, err
			}
			if !isSupported(undated, own[i]) {
				return common.Hash{}, apierror.New(apierror.Unavailable, "the verdict on %s is %s through height %d here, not %s through height %d",
					wallets[i], own[i].GetKind(), own[i].GetSweptHeight(), proposed[i].Kind, proposed[i].SweptHeight)
			}
		}
		return current.setVerdicts(proposed, proposal.GetIsBook()), nil
	})
}

// checkProposerClock returns an error if the proposer's wall clock may be why a proposed verdict has another kind than this
// replica's own. A wrong clock gives a false unknown verdict, which looks like an earlier one.
func (c *Certifier) checkProposerClock(ctx context.Context, proposal *certifypb.Proposal, proposed []certificate.Verdict, own []*bcrv1.Verdict) error {
	var wallets []common.Address
	var differing []*bcrv1.Verdict
	for i := range proposed {
		if proposed[i].Kind != own[i].GetKind() {
			wallets, differing = append(wallets, proposed[i].Wallet), append(differing, own[i])
		}
	}
	if len(wallets) == 0 {
		return nil
	}
	ownTimestamp, proposedTimestamp := uint64(time.Now().Unix()), proposal.GetNowTimestamp()
	if isWithinClockSkew(ownTimestamp, proposedTimestamp) {
		message := proto.CloneOf(proposal.GetPolicy())
		message.NowTimestamp = proposedTimestamp
		_, onProposerClock, err := c.readVerdicts(ctx, message, wallets)
		if err != nil || slices.EqualFunc(onProposerClock, differing, func(first, second *bcrv1.Verdict) bool { return first.GetKind() == second.GetKind() }) {
			return err
		}
	}
	return apierror.New(apierror.Unavailable, "a verdict may depend on the clock, which is at %d here and at %d on the proposer", ownTimestamp, proposedTimestamp)
}

func isWithinClockSkew(firstTimestamp, secondTimestamp uint64) bool {
	return max(firstTimestamp, secondTimestamp) <= ledger.GetMaxTimestamp(min(firstTimestamp, secondTimestamp))
}

// removeDate checks the fields that certificate.DateVerdicts has set in proposed, if any, and returns it without them.
func removeDate(proposed certificate.Verdict, own *bcrv1.Verdict, proposedTimestamp uint64) (certificate.Verdict, error) {
	if proposed.Kind == bcrv1.VerdictKind_VERDICT_KIND_CLEAN || proposed.SweptTimestamp != proposedTimestamp {
		return proposed, nil
	}
	if ownTimestamp := uint64(time.Now().Unix()); !isWithinClockSkew(ownTimestamp, proposedTimestamp) {
		return proposed, apierror.New(apierror.Unavailable, "the verdict is dated %d, but the clock is at %d here", proposedTimestamp, ownTimestamp)
	}
	if event := own.GetEvent(); event != nil && event.GetPosition().GetHeight() == proposed.FinalHeight {
		proposed.FinalHeight = 0
	}
	proposed.SweptTimestamp = 0
	return proposed, nil
}

// isSupported reports whether own, which is read after proposed, is the same verdict or differs only by added coverage.
// Requiring equality would fail at every block, and for a large book at every claim.
func isSupported(proposed certificate.Verdict, own *bcrv1.Verdict) bool {
	const clean, pending, unknown = bcrv1.VerdictKind_VERDICT_KIND_CLEAN, bcrv1.VerdictKind_VERDICT_KIND_PENDING, bcrv1.VerdictKind_VERDICT_KIND_UNKNOWN
	hasAdvanced := own.GetKind() == clean && (proposed.Kind == pending || proposed.Kind == unknown) || own.GetKind() == pending && proposed.Kind == unknown
	return (own.GetKind() == proposed.Kind || hasAdvanced) && own.GetFinalHeight() >= proposed.FinalHeight &&
		own.GetSweptHeight() >= proposed.SweptHeight && own.GetSweptTimestamp() >= proposed.SweptTimestamp
}
