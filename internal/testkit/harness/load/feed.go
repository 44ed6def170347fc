package load

import (
	"cmp"
	"context"
	"fmt"
	"hash/maphash"
	"io"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/testkit/harness/history"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const feedIdleTimeout = 10 * time.Second

var feedDigestSeed = maphash.MakeSeed()

// feedReader reads the decision feed of one replica. Unlike client.FollowDecisions it never fails over.
type feedReader struct {
	next *bcrv1.Cursor
	// digest is a hash chain over the decisions so far.
	digest uint64
	// decisions are kept only if the slice is not nil.
	decisions []history.Decision
}

// readFrom continues the feed through throughCommitIndex.
func (r *feedReader) readFrom(ctx context.Context, target *replica, throughCommitIndex uint64) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	idleTimer := time.AfterFunc(feedIdleTimeout, cancel)
	defer idleTimer.Stop()
	stream, err := target.streams.StreamDecisions(ctx, &bcrv1.StreamDecisionsRequest{From: r.next, ThroughCommitIndex: throughCommitIndex})
	if err != nil {
		return fmt.Errorf("%s: %w", target.url, err)
	}
	defer stream.Close()
	for stream.Receive() {
		idleTimer.Reset(feedIdleTimeout)
		for _, decision := range stream.Msg().GetDecisions() {
			r.add(decision)
		}
		if stream.Msg().GetCommitIndex() >= throughCommitIndex {
			return nil
		}
	}
	return fmt.Errorf("%s: %w", target.url, cmp.Or(stream.Err(), io.ErrUnexpectedEOF))
}

func (r *feedReader) add(message *bcrv1.Decision) {
	type chainLink struct {
		previous uint64
		decision history.Decision
	}
	decision := convertDecision(message)
	r.digest = maphash.Comparable(feedDigestSeed, chainLink{r.digest, decision})
	if r.decisions != nil {
		r.decisions = append(r.decisions, decision)
	}
	cursor := message.GetCursor()
	r.next = &bcrv1.Cursor{RegistryEpoch: cursor.GetRegistryEpoch(), CommitIndex: cursor.GetCommitIndex(), Ordinal: cursor.GetOrdinal() + 1}
}

// convertDecision needs no error result: a malformed address or id becomes one that the checker does not expect.
func convertDecision(message *bcrv1.Decision) history.Decision {
	var decision history.Decision
	switch kind := message.GetKind().(type) {
	case *bcrv1.Decision_GenesisBalance:
		decision = history.Decision{
			Kind:    history.GenesisBalance,
			Account: common.HexToAddress(kind.GenesisBalance.GetAccount()),
			Amount:  kind.GenesisBalance.GetAmount(),
		}
	case *bcrv1.Decision_Transfer:
		decision = history.Decision{
			Kind:         history.AppliedTransfer,
			ID:           common.HexToHash(kind.Transfer.GetTransferId()),
			Account:      common.HexToAddress(kind.Transfer.GetSender()),
			Counterparty: common.HexToAddress(kind.Transfer.GetRecipient()),
			Amount:       kind.Transfer.GetAmount(),
		}
	case *bcrv1.Decision_Seal:
		decision = history.Decision{
			Kind:         history.Seal,
			ID:           common.HexToHash(kind.Seal.GetClaimId()),
			Account:      common.HexToAddress(kind.Seal.GetClaim().GetAuthorization().GetAccount()),
			Counterparty: common.HexToAddress(kind.Seal.GetClaim().GetScope().GetSubject()),
			Amount:       kind.Seal.GetClaim().GetBond(),
			StatementID:  computeStatementID(kind.Seal.GetClaim()),
		}
	case *bcrv1.Decision_Settlement:
		decision = history.Decision{
			Kind:         history.Settlement,
			ID:           common.HexToHash(kind.Settlement.GetClaimId()),
			Account:      common.HexToAddress(kind.Settlement.GetAccount()),
			Counterparty: common.HexToAddress(kind.Settlement.GetPayee()),
			Amount:       kind.Settlement.GetReturnedAmount(),
			PaidAmount:   kind.Settlement.GetPaidAmount(),
			BurnedAmount: kind.Settlement.GetBurnedAmount(),
			Status:       kind.Settlement.GetStatus(),
			Omission:     ledger.PositionFromProto(kind.Settlement.GetOmission().GetEvent().GetPosition()),
		}
	case *bcrv1.Decision_Evidence:
		decision = history.Decision{
			Kind:     history.Evidence,
			ID:       common.HexToHash(kind.Evidence.GetClaimId()),
			Omission: ledger.PositionFromProto(kind.Evidence.GetEvent().GetPosition()),
		}
	}
	decision.CommitIndex, decision.ClockMs = message.GetCursor().GetCommitIndex(), message.GetClockMs()
	return decision
}
