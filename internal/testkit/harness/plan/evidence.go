package plan

import (
	"fmt"
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/source/simulated"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/history"
	"github.com/wuyan-lending/bcr/ledger"
)

// EvidenceFlood is the empty claims on the busiest wallet that leave watchers with late evidence to submit. The history
// knows them only from the decision feed.
type EvidenceFlood struct {
	// Account holds exactly their bonds.
	Account Account
	// WideClaims have claim.MaxTerms terms, each with an omission.
	WideClaims []claim.Claim
	// SelfRefutedClaim has several omissions. Its sender repeats it with new salts, and refutes each copy.
	SelfRefutedClaim claim.Claim
}

func (p *Plan) planEvidenceFlood() error {
	config, flood := p.workload.Hostile, &p.EvidenceFlood
	claimCount := config.WideFalseClaimCount + p.workload.CountRequests(config.SelfRefutationRate)
	if claimCount == 0 {
		return nil
	}
	if err := p.createAccounts(1); err != nil {
		return err
	}
	p.Accounts[len(p.Accounts)-1].Funding = uint64(claimCount) * minBond
	flood.Account = p.Accounts[len(p.Accounts)-1]
	wallet, head := p.corpus.chain.Wallet(0), p.corpus.headHeight
	flood.SelfRefutedClaim = claim.Claim{
		Scope: claim.Scope{SourceID: p.registry.SourceID, ThroughHeight: head, Subject: &wallet, Filter: p.corpus.filters[history.TransferFilter]},
		Bond:  minBond, WindowMs: uint64(p.workload.Window.Milliseconds()), MembersRoot: claim.EmptyMembersRoot,
	}
	filter, matchedHeight, err := p.corpus.buildWideFilter(wallet)
	for index := range uint64(config.WideFalseClaimCount) {
		wide := flood.SelfRefutedClaim
		// Different heights give the claims different latest omissions.
		wide.Filter, wide.ThroughHeight = filter, head-(head-matchedHeight)*index/uint64(config.WideFalseClaimCount)
		flood.WideClaims = append(flood.WideClaims, wide)
	}
	return err
}

// buildWideFilter returns a filter of claim.MaxTerms terms, each of which matches a transfer from wallet by matchedHeight.
func (c *Corpus) buildWideFilter(wallet common.Address) (filter *claim.Filter, matchedHeight uint64, err error) {
	terms := map[claim.Term]bool{}
	var block ledger.Block
	for height := range c.headHeight + 1 {
		if err := c.chain.ReadBlock(height, &block); err != nil {
			return nil, 0, err
		}
		for _, event := range block.Events {
			if len(event.Topics) > 1 && event.Topics[0] == simulated.TransferTopic && event.Topics[1] == common.BytesToHash(wallet[:]) {
				terms[claim.Term{Contract: event.Contract, Topic0: simulated.TransferTopic, Slot: claim.Topic1}] = true
			}
			if len(terms) == claim.MaxTerms {
				filter, err = claim.NewFilter(slices.Collect(maps.Keys(terms)))
				return filter, height, err
			}
		}
	}
	return nil, 0, fmt.Errorf("the busiest wallet sends %d tokens, expected %d", len(terms), claim.MaxTerms)
}
