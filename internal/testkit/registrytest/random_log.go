package registrytest

import (
	"crypto/sha256"
	"fmt"
	"hash"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	"github.com/wuyan-lending/bcr/ledger"
)

const (
	// A RandomLog uses the derived wallets below randomWalletCount. Genesis funds those below fundedWalletCount, and those
	// below eventWalletCount have events.
	randomWalletCount, fundedWalletCount, eventWalletCount = 60, 40, 6
	randomWatcherCount                                     = 3
)

// transferTerm is a second kind of event beside Liquidation.
var transferTerm = claim.Term{Contract: common.Address{0xc1}, Topic0: common.Hash{0x71}, Slot: claim.Topic1}

// RandomLog applies a seeded sequence of every kind of command that changes a claim or a balance, valid or not. Its choices
// depend only on the seed and on what the registry answers, so two implementations that agree get the same log.
//
// Tests compare its digests with those of a released state machine. A change of this file invalidates them.
type RandomLog struct {
	*Registry
	// MaxBatchSize bounds the seals of one command from rules version 5 on. With 1, the commit indexes are those of version 4.
	MaxBatchSize int
	// ReasonCounts counts the results of seals and other commands by the name of their reason.
	ReasonCounts map[string]int

	random  *rand.Rand
	filters []*claim.Filter
	seals   []*registry.Seal
	// nextHeights has the height at which each wallet's next renewal starts.
	nextHeights  [randomWalletCount]uint64
	resultDigest hash.Hash
}

// FundRandomWallets is the part of the configuration that a registry needs to replay a RandomLog.
func FundRandomWallets(config *registry.Config) {
	for i := range fundedWalletCount {
		config.Genesis.Balances[DeriveWallet(i)] = Bond * 20_000 >> (i / 3)
	}
}

// NewRandomLog returns a log that has a few checkpoints of rulesVersion.
func NewRandomLog(t TB, seed uint64, rulesVersion uint32, edits ...func(*registry.Config)) *RandomLog {
	l := &RandomLog{
		Registry: New(t, append(edits, FundRandomWallets)...), MaxBatchSize: 1, ReasonCounts: make(map[string]int),
		random: rand.New(rand.NewPCG(seed, 0)), resultDigest: sha256.New(),
	}
	l.RulesVersion = rulesVersion
	l.filters = []*claim.Filter{l.NewFilter(Liquidation), l.NewFilter(transferTerm), l.NewFilter(Liquidation, transferTerm)}
	for range 20 {
		l.addRandomBlocks()
	}
	return l
}

// ApplySteps applies stepCount random steps, each of one or several entries.
func (l *RandomLog) ApplySteps(stepCount int) {
	for range stepCount {
		switch choice := l.random.IntN(100); {
		case choice < 35:
			l.sealRandomClaims()
		case choice < 55:
			tick := &statemachine.Tick{CreditMs: []uint64{0, 1, WindowMs / 4, WindowMs}[l.random.IntN(4)], StartDelayMs: l.random.Uint64N(3)}
			l.applyAndRecord(statemachine.Entry{Tick: tick})
		case choice < 75:
			l.proveRandomOmission()
		case choice < 80:
			l.transferRandomAmount()
		case choice < 88:
			l.applyCommand(registry.EncodeWatermark(&claim.Watermark{
				Watcher: common.Address{byte(1 + l.random.IntN(randomWatcherCount))}, RegistryID: l.Config.Genesis.RegistryID, RegistryEpoch: 1,
				CommitIndex: l.drawRecent(uint64(l.View().CommitIndex()), 30), SeriesOnly: l.RulesVersion >= 2 && l.random.IntN(4) == 0,
			}))
		case choice < 92:
			l.addRandomBlocks()
		case choice < 97:
			l.extendSeries()
		case choice < 99:
			l.applyCommand(registry.EncodeSweepQuorum(claim.SweepQuorum{Watchers: []common.Address{{1}, {2}, {3}}, Threshold: l.random.IntN(randomWatcherCount)}))
		default:
			l.Freeze()
			l.sealRandomClaims()
			l.Unfreeze(l.drawRecent(l.Chain.Head(), 8))
			l.addRandomBlocks()
		}
	}
}

// drawRecent returns latest minus less than maxDistance, or 0.
func (l *RandomLog) drawRecent(latest, maxDistance uint64) uint64 {
	return latest - min(latest, l.random.Uint64N(maxDistance))
}

// drawWalletIndex returns 0 for a third of its calls.
func (l *RandomLog) drawWalletIndex() int {
	return int(randomWalletCount * math.Pow(l.random.Float64(), 4))
}

func (l *RandomLog) drawEarlierSeal() *registry.Seal {
	count := uint64(len(l.seals))
	return l.seals[l.drawRecent(count-1, []uint64{20, 200, count}[l.random.IntN(3)])]
}

func (l *RandomLog) applyCommand(command []byte) {
	l.applyAndRecord(statemachine.Entry{Command: command})
}

func (l *RandomLog) applyAndRecord(entries ...statemachine.Entry) {
	for _, result := range l.Append(entries...) {
		for _, next := range listResults(result) {
			reason := "OK"
			if fmt.Fprintln(l.resultDigest, next.CommitIndex, next.Sequence); next.Err != nil {
				reason = next.Err.Reason.String()
				fmt.Fprintln(l.resultDigest, reason, next.Err.Message, next.Err.Stored, next.Err.CommitIndex)
			}
			l.ReasonCounts[reason]++
			writeMessage(l.resultDigest, next.DescribeSettlement())
		}
	}
}

func (l *RandomLog) addRandomBlocks() {
	for range 1 + l.random.IntN(8) {
		var events []ledger.Event
		for range l.random.IntN(3) {
			term := []claim.Term{Liquidation, transferTerm, transferTerm}[l.random.IntN(3)]
			events = append(events, ledgertest.NewEvent(term, DeriveWallet(l.random.IntN(eventWalletCount))))
		}
		l.Chain.AddBlock(events...)
	}
	l.applyCommand(l.EncodeCheckpoint(l.Chain.Head()))
}

// listPositions returns the positions of the events in the scope of statement.
func (l *RandomLog) listPositions(statement claim.Claim) []ledger.Position {
	verified, _ := statement.VerifyMembers(l.Chain.ProveMembers(&statement), l.Chain.LookupRoot) // The chain's proofs are valid.
	positions, _ := verified.Members.ListPositions()
	return positions
}

// buildRandomSeal omits the first event of statement from one seal in four, and makes one body in four external before rules version 5.
func (l *RandomLog) buildRandomSeal(statement *claim.Claim) *registry.Seal {
	var omitted []ledger.Position
	if positions := l.listPositions(*statement); len(positions) > 0 && l.random.IntN(4) == 0 {
		omitted = positions[:1]
	}
	seal := l.BuildSeal(statement, omitted...)
	if l.random.IntN(4) == 0 {
		seal.BodySize = 1
	}
	l.seals = append(l.seals, seal)
	return seal
}

func (l *RandomLog) drawClaim() *claim.Claim {
	walletIndex, head := l.drawWalletIndex(), l.Chain.Head()
	fromHeight := l.random.Uint64N(head + 1)
	statement := l.NewClaim(fromHeight, min(fromHeight+l.random.Uint64N(30), head))
	statement.Subject, statement.Account = new(DeriveWallet(walletIndex)), DeriveWallet(walletIndex)
	if isRenewal := walletIndex%2 == 1 || walletIndex == 8; isRenewal {
		height := l.nextHeights[walletIndex] % (head + 1)
		statement.FromHeight, statement.ThroughHeight, l.nextHeights[walletIndex] = height, height, height+1
	} else {
		statement.Filter = l.filters[l.random.IntN(len(l.filters))]
	}
	switch l.random.IntN(40) {
	case 0:
		statement.Bond = 1
	case 1:
		statement.ExpiryClockMs = 1
	case 2, 3, 4:
		statement.WindowMs *= 2 + l.random.Uint64N(8)
	case 5, 6, 7:
		statement.Bond *= 3
	case 8, 9, 10, 11:
		statement.Account = DeriveWallet(l.drawWalletIndex())
	}
	return statement
}

func (l *RandomLog) sealRandomClaims() {
	seals := make([]*registry.Seal, 1+l.random.IntN(25))
	for i := range seals {
		if len(l.seals) > 0 && l.random.IntN(15) == 0 {
			seals[i] = l.drawEarlierSeal()
			continue
		}
		if seals[i] = l.buildRandomSeal(l.drawClaim()); l.random.IntN(2) == 0 {
			seals[i].FirstUnseenSequence = 1 + registry.Sequence(l.drawRecent(uint64(l.View().LastSequence()), []uint64{1, 50, 5000}[l.random.IntN(3)]))
		}
	}
	l.applySeals(seals...)
}

func (l *RandomLog) applySeals(seals ...*registry.Seal) {
	var entries []statemachine.Entry
	for batch := range slices.Chunk(seals, l.MaxBatchSize) {
		entries = append(entries, statemachine.Entry{Command: l.EncodeSeals(batch...)})
	}
	l.applyAndRecord(entries...)
}

// proveRandomOmission submits an event in the scope of an earlier claim, which may be a member, as a refutation or as evidence.
func (l *RandomLog) proveRandomOmission() {
	for attempt := 0; attempt < 20 && len(l.seals) > 0; attempt++ {
		seal := l.drawEarlierSeal()
		positions := l.listPositions(*seal.Claim)
		if len(positions) == 0 || len(positions) == int(seal.Claim.MemberCount) && l.random.IntN(30) > 0 {
			continue
		}
		proof := l.Chain.ProveEvent(positions[0], seal.Checkpoint.Height)
		l.applyCommand(registry.EncodeRefutation(seal.ID, DeriveWallet(l.drawWalletIndex()), proof))
		if l.random.IntN(4) > 0 {
			l.applyCommand(registry.EncodeEvidence(seal.ID, proof))
		}
		return
	}
}

func (l *RandomLog) transferRandomAmount() {
	transfer := &claim.Transfer{Authorization: l.NewAuthorization(), Recipient: DeriveWallet(l.random.IntN(randomWalletCount)), Amount: l.random.Uint64N(20) * Bond}
	transfer.Account = DeriveWallet(l.random.IntN(randomWalletCount))
	for range 1 + l.random.IntN(2) {
		l.applyCommand(registry.EncodeTransfer(transfer, claim.Signature{1}))
	}
}

// extendSeries adds the series, or claims its first gap or its tail.
func (l *RandomLog) extendSeries() {
	if l.RulesVersion < 2 {
		return
	}
	listed, _ := l.View().ListSeries() // After an error, the next entry fails.
	if len(listed.GetSeries()) == 0 {
		l.AddSeries(0)
		return
	}
	series, statement := listed.GetSeries()[0], l.NewSeriesClaim(0, l.Chain.Head())
	if gaps := series.GetGaps(); len(gaps) > 0 {
		statement.FromHeight, statement.ThroughHeight = gaps[0].GetFromHeight(), gaps[0].GetThroughHeight()
	} else if series.TipHeight != nil {
		statement.FromHeight = min(series.GetTipHeight()+1, statement.ThroughHeight)
	}
	l.applySeals(l.buildRandomSeal(statement))
}
