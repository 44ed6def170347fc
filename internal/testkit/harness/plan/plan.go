// Package plan converts a workload into the requests of one run. The oracle labels each claim as complete, false or
// forged. Proving and signing happen here, before the timed part, except for the claims that are left to the source.
package plan

import (
	"context"
	"crypto/ecdsa"
	cryptorand "crypto/rand"
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/base/parallel"
	"github.com/wuyan-lending/bcr/internal/encoding/memberproof"
	"github.com/wuyan-lending/bcr/internal/source/simulated"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/history"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/oracle"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/workload"
)

// Each use of the seed has its own PCG stream. Verdict read i uses verdictStream+i.
const (
	corpusStream = iota
	claimStream
	verdictStream
)

const (
	// The first fundedAccountCount accounts never run out of funds. The next overdraftAccountCount hold maxBond.
	fundedAccountCount    = 256
	overdraftAccountCount = 32
	// minBond suffices for a claim of any size under the default limits.
	minBond, maxBond = 3002, 4001
	// recentBlockCount is the number of blocks below the head at which an empty claim may end.
	recentBlockCount = 100
	// shortClaimShare of the empty claims end there if the workload has default verdicts. The others reach the series.
	shortClaimShare = 0.1
)

// Registry identifies the registry that a plan is signed for.
type Registry struct {
	ID, SourceID  common.Hash
	Epoch         uint64
	ExpiryClockMs uint64
}

// Account is an account of the harness, with the amount that it needs before the run.
type Account struct {
	Address common.Address
	Funding uint64
	Key     *ecdsa.PrivateKey
}

// Plan is the signed requests of one run. It is immutable, except that the sender of a claim that is left to the
// source sets its ID.
type Plan struct {
	Accounts  []Account
	Claims    []history.Claim
	Transfers []history.Transfer
	// Liquidations holds every liquidation through OracleHeight, in ledger order.
	Liquidations []history.Liquidation
	OracleHeight uint64
	Chain        simulated.Config
	// Book is empty unless the workload reads one.
	Book Book
	// EvidenceFlood is zero unless the workload has wide false claims or self-refutations.
	EvidenceFlood EvidenceFlood

	workload *workload.Workload
	corpus   *Corpus
	registry Registry
	seed     uint64
	// saltPrefix is random, so that two runs with one seed on one registry share no request id.
	saltPrefix         common.Hash
	submissions        []submission
	transferSignatures []claim.Signature
	memberSets         []*memberSet
}

// submission holds what a history.Claim lacks for building its request.
type submission struct {
	signature    claim.Signature
	isDuplicated bool
	hasOwnFilter bool
	accountIndex uint16
	// memberSetIndex indexes Plan.memberSets, whose first element is the empty set.
	memberSetIndex uint32
}

// New draws, proves and signs the claims and transfers of config.
func New(ctx context.Context, corpus *Corpus, config *workload.Workload, registry Registry, seed uint64) (*Plan, error) {
	plan := &Plan{Chain: corpus.chain.Config(), workload: config, corpus: corpus, registry: registry, seed: seed}
	plan.Liquidations, plan.OracleHeight = corpus.listLiquidations(), corpus.scannedHeight
	if config.BookReadRate > 0 {
		plan.Book = corpus.chooseBook(plan.Liquidations)
	}
	cryptorand.Read(plan.saltPrefix[:])
	random := rand.New(rand.NewPCG(seed, claimStream))
	if err := plan.createAccounts(fundedAccountCount + overdraftAccountCount); err != nil {
		return nil, err
	}
	if err := plan.drawClaims(random); err != nil {
		return nil, err
	}
	encodeMembers := (*memberproof.Builder).CompressedMembers
	if config.PackedUploads {
		encodeMembers = (*memberproof.Builder).ProvenMembers
	}
	if err := proveMemberSets(ctx, corpus.chain, plan.listSetsToProve(), encodeMembers); err != nil {
		return nil, err
	}
	if err := plan.drawTransfers(random); err != nil {
		return nil, err
	}
	if err := plan.planEvidenceFlood(); err != nil {
		return nil, err
	}
	return plan, parallel.ForEach(ctx, len(plan.Claims), plan.signClaim)
}

// listSetsToProve returns the unproven member sets that the plan sends, or whose digest the audit needs.
func (p *Plan) listSetsToProve() (sets []*memberSet) {
	isNeeded := make([]bool, len(p.memberSets))
	for index, planned := range p.submissions {
		isNeeded[planned.memberSetIndex] = !p.IsLeftToSource(index)
	}
	for _, index := range p.ListAuditedClaims() {
		isNeeded[p.submissions[index].memberSetIndex] = true
	}
	for index, set := range p.memberSets {
		if isNeeded[index] && len(set.positions) > 0 {
			sets = append(sets, set)
		}
	}
	return sets
}

// ListAuditedClaims returns the evenly spaced indexes of the claims that are read back from every replica.
func (p *Plan) ListAuditedClaims() []int {
	indexes := make([]int, min(len(p.Claims), p.workload.AuditClaimCount))
	for i := range indexes {
		indexes[i] = i * len(p.Claims) / len(indexes)
	}
	return indexes
}

// CountMemberSets returns the number of distinct non-empty member sets among the first claimCount claims.
func (p *Plan) CountMemberSets(claimCount int) (setCount int) {
	for _, planned := range p.submissions[:claimCount] {
		setCount = max(setCount, int(planned.memberSetIndex))
	}
	return setCount
}

func (p *Plan) createAccounts(accountCount int) error {
	for range accountCount {
		key, err := crypto.GenerateKey()
		if err != nil {
			return err
		}
		p.Accounts = append(p.Accounts, Account{Address: crypto.PubkeyToAddress(key.PublicKey), Key: key})
	}
	return nil
}

func (p *Plan) drawClaims(random *rand.Rand) error {
	claimCount := p.workload.CountClaims()
	p.Claims, p.submissions = make([]history.Claim, claimCount), make([]submission, claimCount)
	p.memberSets = []*memberSet{{root: claim.EmptyMembersRoot}}
	drawer := claimDrawer{
		Plan: p, random: random,
		useCounts: map[poolKey]int{}, memberSetIndexes: map[*memberSet]uint32{}, usedMemberSets: map[memberSetKey]bool{},
	}
	for index := range claimCount {
		if err := drawer.drawContent(index); err != nil {
			return err
		}
		drawer.drawOwnFilter(index)
		drawer.drawBond(index)
		p.submissions[index].isDuplicated = random.Float64() < p.workload.DuplicateShare
	}
	return nil
}

// claimDrawer holds the state that is needed only while the claims are drawn.
type claimDrawer struct {
	*Plan
	random           *rand.Rand
	useCounts        map[poolKey]int
	memberSetIndexes map[*memberSet]uint32
	usedMemberSets   map[memberSetKey]bool
	omissionCount    int
	nextWalletRank   int
}

func (d *claimDrawer) drawContent(index int) (err error) {
	planned := &d.Claims[index]
	class := d.workload.DrawClass(d.random)
	var set *memberSet
	switch truth := d.drawTruth(class); {
	case class.MaxMembers > 0 && d.workload.ProveAtSource:
		set, err = d.drawUnusedMemberSet(class, truth)
	case class.MaxMembers > 0:
		set, err = d.corpus.takeMemberSet(d.random, class, truth, d.useCounts)
	case truth == history.OmitsOnlyEvent:
		set, err = drawMemberSet(d.random, d.corpus.liquidatedPostings, 0, truth)
	default:
		planned.Scope, err = d.drawEmptyScope()
		return err
	}
	if err != nil {
		return err
	}
	planned.Scope, planned.Members = set.drawScope(d.random), set.Members
	if set.MemberCount > 0 && d.memberSetIndexes[set] == 0 {
		d.memberSetIndexes[set] = uint32(len(d.memberSets))
		d.memberSets = append(d.memberSets, set)
	}
	d.submissions[index].memberSetIndex = d.memberSetIndexes[set]
	return nil
}

// drawTruth takes the kinds of omission round-robin, so that a short run has all of them.
func (d *claimDrawer) drawTruth(class workload.SizeClass) history.Truth {
	switch draw := d.random.Float64(); {
	case draw < d.workload.FalseShare && class.MaxMembers == 0:
		return history.OmitsOnlyEvent
	case draw < d.workload.FalseShare:
		d.omissionCount++
		return history.OmitsFirst + history.Truth(d.omissionCount%int(history.OmitsOnlyEvent-history.OmitsFirst))
	case draw < d.workload.FalseShare+d.workload.ForgedShare && class.MaxMembers > 0:
		return history.Forged
	default:
		return history.Complete
	}
}

// drawEmptyScope returns a scope without a liquidation: the full history, or a renewal over up to a tenth of it.
func (d *claimDrawer) drawEmptyScope() (history.Scope, error) {
	head := d.corpus.headHeight
	isRenewal := d.random.IntN(2) == 0
	for range maxDrawAttempts {
		heights := oracle.HeightRange{Through: head - d.random.Uint64N(min(recentBlockCount, head+1))}
		if d.workload.DefaultVerdicts && d.random.Float64() >= shortClaimShare {
			heights.Through = head
		}
		if isRenewal {
			heights.From = heights.Through - d.random.Uint64N(heights.Through/10+1)
		}
		wallet := d.corpus.chain.Wallet(d.drawWalletRank())
		if len(d.corpus.liquidations[wallet].SelectRange(heights)) == 0 {
			return history.Scope{Subject: wallet, FilterIndex: history.LiquidationFilter, FromHeight: heights.From, ThroughHeight: heights.Through}, nil
		}
	}
	return history.Scope{}, errors.New("the chain has no wallet without a liquidation")
}

// drawWalletRank inverts the distribution function of the continuous Zipf density rank^-skew.
func (d *claimDrawer) drawWalletRank() int {
	if d.workload.WalletSkew == 0 {
		d.nextWalletRank++
		return d.nextWalletRank % d.workload.WalletCount
	}
	exponent := 1 - d.workload.WalletSkew
	total := math.Pow(float64(d.workload.WalletCount+1), exponent) - 1
	return int(math.Pow(1+d.random.Float64()*total, 1/exponent)) - 1
}

func (d *claimDrawer) drawBond(index int) {
	planned, accountIndex := &d.Claims[index], &d.submissions[index].accountIndex
	switch {
	case d.IsSentWithPrevious(index):
		*accountIndex, planned.Bond = d.submissions[index-1].accountIndex, maxBond
	case index%2 == 0 && d.random.Float64() < d.workload.OverdraftShare:
		*accountIndex, planned.Bond = uint16(fundedAccountCount+d.random.IntN(overdraftAccountCount)), maxBond
		d.Accounts[*accountIndex].Funding = maxBond
	default:
		*accountIndex, planned.Bond = uint16(d.random.IntN(fundedAccountCount)), drawAmount(d.random)
		if d.workload.MainAccountShare > 0 && d.random.Float64() < d.workload.MainAccountShare {
			*accountIndex = 0
		}
		d.Accounts[*accountIndex].Funding += planned.Bond
	}
	planned.Account = d.Accounts[*accountIndex].Address
}

func drawAmount(random *rand.Rand) uint64 { return minBond + random.Uint64N(maxBond-minBond+1) }

// signClaim completes the claim at index, whose member set must be proven.
func (p *Plan) signClaim(index int) (err error) {
	p.Claims[index].MembersDigest = p.memberSets[p.submissions[index].memberSetIndex].MembersDigest
	if p.IsLeftToSource(index) {
		return nil
	}
	statement := p.buildStatement(index)
	p.Claims[index].ID = statement.ID()
	p.submissions[index].signature, err = statement.Sign(p.Accounts[p.submissions[index].accountIndex].Key)
	return err
}

func (p *Plan) drawTransfers(random *rand.Rand) error {
	for index := range p.workload.CountRequests(p.workload.TransferRate) {
		sender, recipient := &p.Accounts[random.IntN(fundedAccountCount)], &p.Accounts[random.IntN(fundedAccountCount)]
		p.Transfers = append(p.Transfers, history.Transfer{Sender: sender.Address, Recipient: recipient.Address, Amount: drawAmount(random)})
		transfer := p.buildTransfer(index)
		signature, err := transfer.Sign(sender.Key)
		if err != nil {
			return err
		}
		sender.Funding += transfer.Amount
		p.Transfers[index].ID = transfer.ID()
		p.transferSignatures = append(p.transferSignatures, signature)
	}
	return nil
}

func (p *Plan) buildAuthorization(account common.Address, index int) claim.Authorization {
	salt := p.saltPrefix
	binary.BigEndian.PutUint64(salt[common.HashLength-8:], uint64(index))
	return claim.Authorization{
		Account: account, RegistryID: p.registry.ID, RegistryEpoch: p.registry.Epoch, Salt: salt, ExpiryClockMs: p.registry.ExpiryClockMs,
	}
}
