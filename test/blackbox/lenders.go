package main

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"google.golang.org/protobuf/proto"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// buildDefaultPolicy sets only the first height, to the lowest that both the chain and the series have.
func (l *load) buildDefaultPolicy() *bcrv1.Policy {
	return &bcrv1.Policy{Builtin: l.builtinName, FirstHeight: max(l.chain.firstHeight, l.series.GetDefinition().GetFirstHeight())}
}

// pickCurrentPolicy returns the default policy, in half of the cases with one change.
func (s *scenario) pickCurrentPolicy() *bcrv1.Policy {
	policy := s.buildDefaultPolicy()
	switch s.random.IntN(8) {
	case 0, 1: // A short lag lets a short fault outlast it.
		policy.MaxLagMs = 1000 + s.random.Uint64N(2000)
	case 2:
		policy.FirstHeight = s.chain.firstHeight
	case 3: // The series then counts only for the tail.
		policy.MinWindowMs = s.series.GetDefinition().GetWindowMs() + 1
	}
	return policy
}

// pickWallets returns wallets that were just liquidated, have a claim, are in the book or are unknown.
func (s *scenario) pickWallets(count int) []string {
	wallets := make([]string, count)
	for i := range wallets {
		liquidated, claimed := s.liquidated.pickRecent(s.random, meanLiquidationAge), s.pickSealedClaim(meanReadAge).GetScope().GetSubject()
		wallets[i] = cmp.Or(pickElement(s.random, []string{liquidated, claimed, pickElement(s.random, s.book), ""}), generateAddress())
	}
	return wallets
}

// selectBook returns the walletCount wallets that have the most distinct matches.
func (c *chain) selectBook(walletCount int) []string {
	matchCounts := map[string]int{}
	for key := range c.byMatch {
		if canHoldSubject(firstDataSlot, key.subject[:]) {
			matchCounts[hexutil.Encode(key.subject[:])]++
		}
	}
	wallets := slices.SortedFunc(maps.Keys(matchCounts), func(left, right string) int {
		return cmp.Or(matchCounts[right]-matchCounts[left], cmp.Compare(left, right))
	})
	return append(wallets[:min(walletCount, len(wallets))], generateAddress())
}

// readCurrentVerdicts reads verdicts with a tail, the series that they rest on, and a history.
func (s *scenario) readCurrentVerdicts(ctx context.Context) {
	wallets, policy := s.pickWallets(8), s.pickCurrentPolicy()
	sendOnce(ctx, s.pickEndpoint(), registry.GetHistory,
		&bcrv1.GetHistoryRequest{Consistency: s.pickConsistency(), Wallet: wallets[0], Policy: policy})
	if s.random.IntN(8) == 0 {
		policy.NowTimestamp = uint64(time.Now().Add(2 * defaultMaxHeadAge).Unix())
	}
	s.readVerdict(ctx, wallets[0], policy)
	sendOnce(ctx, s.pickEndpoint(), registry.BatchGetVerdicts,
		&bcrv1.BatchGetVerdictsRequest{Consistency: s.pickConsistency(), Wallets: wallets, Policy: policy})
	sendOnce(ctx, s.pickEndpoint(), registry.ListSeries, &bcrv1.ListSeriesRequest{Consistency: s.pickConsistency()})
}

// requestCertificates certifies a wallet and two books. It has the books merged, and then again with one of them altered.
func (s *scenario) requestCertificates(ctx context.Context) {
	policy, merge := s.pickCurrentPolicy(), &bcrv1.MergeBooksRequest{}
	sendOnce(ctx, s.pickEndpoint(), registry.CertifyVerdict, &bcrv1.CertifyVerdictRequest{Wallet: s.pickWallets(1)[0], Policy: policy})
	for range 2 {
		request := &bcrv1.CertifyBookRequest{Wallets: s.pickWallets(1 + s.random.IntN(7)), Policy: policy}
		response, op := sendOnce(ctx, s.pickEndpoint(), registry.CertifyBook, request)
		if !op.isSuccess() {
			return
		}
		merge.Books = append(merge.Books, response.GetCertificate())
	}
	sendOnce(ctx, s.pickEndpoint(), registry.MergeBooks, merge)
	forged := proto.CloneOf(merge)
	switch book := pickElement(s.random, forged.GetBooks()); s.random.IntN(3) {
	case 0:
		book.BookRoot = hexutil.Encode(s.flipBit(parseWord(book.GetBookRoot())))
	case 1:
		book.Signatures = book.GetSignatures()[:len(book.GetSignerSet().GetSigners())/2]
	case 2:
		forged.Books[0].Policy.MinBond++
		forged.Books[1].Policy.MinBond++
	}
	sendOnce(ctx, s.pickEndpoint().withForgery("altered book"), registry.MergeBooks, forged)
}

// monitorBook follows the default verdicts of the book until ctx ends, or until they are current at a commit index of
// at least l.settledIndex. All its streams share a StreamID, and only the first message of each has the request.
func (l *load) monitorBook(ctx context.Context, replica, stride int) {
	cursors, streamID := map[string]uint64{}, l.lastStreamID.Add(1)
	l.repeatStream(ctx, replica, stride, func(ctx context.Context, to endpoint) bool {
		request := &bcrv1.StreamVerdictsRequest{Wallets: l.book, Policy: l.buildDefaultPolicy()}
		for _, wallet := range l.book {
			request.Cursors = append(request.Cursors, cursors[wallet])
		}
		// Liquidations must also be reported if they are proven while the subscriber is away.
		sleepFor(ctx, time.Duration(stride)*time.Second)
		call := to.beginOperation(request)
		stream, err := to.getClient().StreamVerdicts(ctx, request)
		if err != nil {
			return false
		}
		defer stream.Close()
		for op := new(*call); stream.Receive(); op = to.beginOperation(&bcrv1.StreamVerdictsRequest{}) {
			op.StreamID = streamID
			l.endOperation(op, stream.Msg(), nil)
			for _, change := range stream.Msg().GetChanges() {
				for _, wallet := range change.GetWallets() {
					cursors[wallet] = change.GetCursor()
				}
			}
			if stream.Msg().GetPendingCount() == 0 && op.getCommitIndex() >= cmp.Or(l.settledIndex.Load(), math.MaxUint64) {
				return true
			}
		}
		call.Request.Message = &bcrv1.StreamVerdictsRequest{}
		l.recordStreamError(ctx, call, stream.Err())
		return false
	})
}

// waitForCurrentVerdicts reads from each replica until an unknown wallet is CLEAN through the present head.
func (l *load) waitForCurrentVerdicts(ctx context.Context) {
	head := l.getRegistry(ctx).GetCheckpoint().GetHeight()
	request := &bcrv1.GetVerdictRequest{Wallet: generateAddress(), Policy: l.buildDefaultPolicy(), OmitFullGapTerms: true}
	for replica := range l.replicas {
		retryUntil(ctx, func() bool {
			response, _ := sendOnce(ctx, endpoint{cluster: l.cluster, replica: replica}, registry.GetVerdict, request)
			return response.GetVerdict().GetKind() == kindClean && response.GetVerdict().GetSweptHeight() >= head
		})
	}
}
