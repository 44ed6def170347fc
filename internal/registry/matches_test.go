package registry_test

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	"github.com/wuyan-lending/bcr/ledger"
)

// eventLog applies claims, refutations and unfreezes on one wallet, and describes what the reads of its proven events answer.
type eventLog struct {
	*registrytest.Registry
	t       *testing.T
	random  *rand.Rand
	terms   []claim.Term
	answers []string
	// members has the members of every claim, by the attestor epoch of its checkpoint.
	members map[uint64][]ledger.Event
}

func (l *eventLog) drawFilter() *claim.Filter {
	return l.NewFilter(append(slices.DeleteFunc(slices.Clone(l.terms), func(claim.Term) bool { return l.random.IntN(2) == 0 }), l.terms[l.random.IntN(len(l.terms))])...)
}

func (l *eventLog) addBlocks(count int) {
	for range count {
		l.AddBlocks(1, ledgertest.NewEvent(l.terms[l.random.IntN(len(l.terms))], borrower), ledgertest.NewEvent(l.terms[l.random.IntN(len(l.terms))], borrower))
	}
}

func (l *eventLog) applyStep() {
	head := l.Chain.Head()
	if l.random.IntN(8) == 0 {
		l.Freeze()
		l.Unfreeze(head - l.random.Uint64N(4))
		l.addBlocks(4)
		return
	}
	fromHeight := l.random.Uint64N(head)
	statement, omitted := l.NewClaim(fromHeight, fromHeight+l.random.Uint64N(head+1-fromHeight)), ledger.Position{Height: fromHeight}
	statement.Filter = l.drawFilter()
	seal := l.Seal(statement, omitted)
	members, err := seal.Members.Members.Decode()
	require.NoError(l.t, err)
	l.members[seal.Checkpoint.AttestorEpoch] = append(l.members[seal.Checkpoint.AttestorEpoch], members...)
	if l.random.IntN(3) == 0 {
		l.Refute(seal, omitted) // It is refused if the event is outside the filter.
	}
}

// requireNoLaterMember checks an answer of FindEvent without hasRevokedMatch, on which a verdict relies without a search of the members.
func (l *eventLog) requireNoLaterMember(filter *claim.Filter, firstHeight uint64, latest *registry.ProvenEvent) {
	for epoch, members := range l.members {
		for _, member := range members {
			if member.Height >= firstHeight && filter.Matches(&member, &borrower) && !l.View().IsBlockRevoked(epoch, member.Height) {
				require.NotNil(l.t, latest)
				require.LessOrEqual(l.t, cmp.Or(cmp.Compare(member.Height, latest.Event.Height), cmp.Compare(member.LogIndex, latest.Event.LogIndex)), 0)
			}
		}
	}
}

func (l *eventLog) readEvents() {
	filter := l.drawFilter()
	view, query, firstHeight, maxCount := l.View(), registry.NewEventQuery(filter), l.random.Uint64N(l.Chain.Head()), 1+l.random.IntN(8)
	reader, err := view.NewWalletReader()
	require.NoError(l.t, err)
	defer reader.Close()
	reader.SelectWallet(borrower)
	latest, hasRevokedMatch, err := reader.FindEvent(query, firstHeight)
	if err == nil && !hasRevokedMatch {
		l.requireNoLaterMember(filter, firstHeight, latest)
	}
	if latest != nil && err == nil && hasRevokedMatch { // One that precedes latest hides no event, and need not be reported.
		_, hasRevokedMatch, err = reader.FindEvent(query, latest.Event.Height+1)
	}
	require.NoError(l.t, err)
	narrowed, err := reader.NarrowQuery(query)
	require.NoError(l.t, err)
	l.answers = append(l.answers, fmt.Sprint(latest, hasRevokedMatch, len(narrowed)))
	for _, listed := range []registry.EventQuery{query, narrowed} {
		events, err := view.ListEventsWithClaims(borrower, listed, ledger.Position{Height: firstHeight, LogIndex: 1}, l.random.Uint64N(2)*math.MaxUint32+firstHeight+3, maxCount, func() error { return nil })
		require.NoError(l.t, err)
		l.answers = append(l.answers, fmt.Sprint(events))
	}
}

// Under rules version 4 every match has a key. Later, those of a wallet's first claim are in its node.
func TestInlineEventsGiveTheAnswersOfKeys(t *testing.T) {
	t.Parallel()
	terms := []claim.Term{
		registrytest.Liquidation, {Contract: common.Address{1}, Topic0: common.Hash{1}, Slot: claim.Topic1},
		{Contract: common.Address{1}, Topic0: common.Hash{1}, Slot: claim.Data0}, {Contract: common.Address{2}, Topic0: common.Hash{1}, Slot: claim.Topic2},
	}
	for seed := range uint64(40) {
		var answers [2][]string
		for i, rulesVersion := range []uint32{4, statemachine.RulesVersion} {
			log := eventLog{Registry: registrytest.New(t, useSmallCache), t: t, random: rand.New(rand.NewPCG(seed, 0)), terms: terms, members: map[uint64][]ledger.Event{}}
			log.RulesVersion = rulesVersion
			log.addBlocks(8)
			for range 3 + seed%2*20 { // The longer logs complete a group of claims.
				log.applyStep()
				for range 6 {
					log.readEvents()
				}
			}
			answers[i] = log.answers
		}
		require.Equal(t, answers[0], answers[1], "seed %d", seed)
	}
}
