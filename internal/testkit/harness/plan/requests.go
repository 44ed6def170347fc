package plan

import (
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/history"
	"github.com/wuyan-lending/bcr/ledger"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// IsDuplicated reports whether the claim at index goes to two replicas at once.
func (p *Plan) IsDuplicated(index int) bool { return p.submissions[index].isDuplicated }

// IsLeftToSource reports whether the claim at index is neither proven nor signed. A source builds only complete claims.
func (p *Plan) IsLeftToSource(index int) bool {
	return p.workload.ProveAtSource && p.Claims[index].Truth == history.Complete
}

// IsSentWithPrevious reports whether the claim at index is the second of a pair that competes for one bond.
func (p *Plan) IsSentWithPrevious(index int) bool {
	return index%2 == 1 && index < len(p.submissions) && p.submissions[index-1].accountIndex >= fundedAccountCount
}

// BuildScope returns the scope of the claim at index.
func (p *Plan) BuildScope(index int) claim.Scope {
	planned := &p.Claims[index]
	return claim.Scope{
		SourceID:      p.registry.SourceID,
		FromHeight:    planned.FromHeight,
		ThroughHeight: planned.ThroughHeight,
		Subject:       &planned.Subject,
		Filter:        p.corpus.filters[planned.FilterIndex],
	}
}

func (p *Plan) buildStatement(index int) claim.Claim {
	planned := &p.Claims[index]
	return claim.Claim{
		Authorization: p.authorize(planned.Account, index),
		Scope:         p.BuildScope(index),
		Bond:          planned.Bond,
		WindowMs:      uint64(p.workload.Window.Milliseconds()),
		MemberCount:   planned.MemberCount,
		MembersRoot:   p.memberSets[p.submissions[index].memberSetIndex].root,
	}
}

// BuildClaimRequest returns the request for the claim at index. Its ProvenMembers are shared and read-only.
func (p *Plan) BuildClaimRequest(index int) *bcrv1.SubmitClaimRequest {
	statement := p.buildStatement(index)
	return &bcrv1.SubmitClaimRequest{
		Claim:         statement.ToEncodedProto(),
		Signature:     p.submissions[index].signature.Hex(),
		ProvenMembers: p.memberSets[p.submissions[index].memberSetIndex].proven,
	}
}

func (p *Plan) buildTransfer(index int) claim.Transfer {
	planned := &p.Transfers[index]
	return claim.Transfer{Authorization: p.authorize(planned.Sender, index), Recipient: planned.Recipient, Amount: planned.Amount}
}

// BuildTransferRequest returns the request for the transfer at index.
func (p *Plan) BuildTransferRequest(index int) *bcrv1.SubmitTransferRequest {
	transfer := p.buildTransfer(index)
	return &bcrv1.SubmitTransferRequest{Transfer: transfer.ToProto(), Signature: p.transferSignatures[index].Hex()}
}

// BuildInvalidProof returns a well-formed proof of an invented event in the scope of the claim at index. It passes
// every cheap check, so the registry has to hash it.
func (p *Plan) BuildInvalidProof(index int) *bcrv1.EventProof {
	const inventedTxIndex = 1 << 19
	scope := p.BuildScope(index)
	term := scope.Filter.Terms()[0]
	subjectWord := common.BytesToHash(scope.Subject[:])
	event := ledger.Event{
		Position: ledger.Position{Height: scope.FromHeight, TxIndex: inventedTxIndex},
		Contract: term.Contract,
		Topics:   []common.Hash{term.Topic0, subjectWord, subjectWord, subjectWord},
	}
	event.SetData(slices.Repeat(subjectWord[:], ledger.DataPrefixSize/common.HashLength))
	block := ledger.Block{Height: event.Height, Events: []ledger.Event{event}}
	proof := ledger.EventProof{
		Event:      event,
		EventCount: 1,
		Header:     block.Header(scope.SourceID),
		HeaderPath: slices.Repeat([]common.Hash{subjectWord}, bits.Len64(p.corpus.headHeight)),
	}
	return proof.ToProto()
}

// DrawVerdictRead returns the question of the verdict read with sequenceNumber. It asks about one of the
// claimCount claims that end with lastClaimIndex. Most reads require exactly the claim's range; the others require
// the full history or a minimum bond, which the claim may not meet.
func (p *Plan) DrawVerdictRead(sequenceNumber, lastClaimIndex, claimCount int) history.VerdictRead {
	const variantCount = 8
	random := rand.New(rand.NewPCG(p.seed, verdictStream+uint64(sequenceNumber)))
	read := history.VerdictRead{Policy: p.Claims[lastClaimIndex-random.IntN(claimCount)].Scope}
	switch random.IntN(variantCount) {
	case 0:
		read.Policy.FromHeight = 0
	case 1:
		read.MinBond = drawAmount(random)
	}
	return read
}

// BuildWalletRead returns the question whether the wallet at rank was never liquidated, up to a recent height.
func (p *Plan) BuildWalletRead(rank int) history.VerdictRead {
	head := p.corpus.headHeight
	return history.VerdictRead{Policy: history.Scope{
		Subject: p.corpus.chain.Wallet(rank), FilterIndex: liquidationFilter, ThroughHeight: head - min(recentBlockCount, head),
	}}
}

// BuildPolicy returns the policy of a verdict read.
func (p *Plan) BuildPolicy(read *history.VerdictRead) *bcrv1.Policy {
	built := &bcrv1.Policy{
		FirstHeight: read.Policy.FromHeight,
		MinBond:     read.MinBond,
		Target:      &bcrv1.Policy_ThroughHeight{ThroughHeight: read.Policy.ThroughHeight},
	}
	if read.Policy.FilterIndex == liquidationFilter {
		built.Builtin = policy.NeverLiquidated
	} else {
		built.Filter = p.corpus.filters[read.Policy.FilterIndex].ToEncodedProto()
	}
	return built
}
