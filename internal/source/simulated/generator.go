package simulated

import (
	"encoding/binary"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/ledger"
)

const (
	emptyBlockShare = 0.02
	// A large block has up to largeBlockScale times the mean event count: 10,500 events in the presets.
	largeBlockShare = 0.0005
	largeBlockScale = 140
	// ordinaryBlockScale is the mean size of the other blocks, relative to the mean of all.
	ordinaryBlockScale = (1 - largeBlockShare*largeBlockScale/2) / (1 - emptyBlockShare - largeBlockShare)

	// exchangeWalletCount is the number of wallets, from rank 0, that send withdrawals.
	exchangeWalletCount = 4
	// busiestTokenWithdrawalShare is the fraction of withdrawals that are of the token of rank 0 by choice.
	busiestTokenWithdrawalShare = 0.7

	wrappedEtherRank         = 1
	routerCount              = 16
	signaturesPerApplication = 16
)

// generator draws the events of one block. One goroutine owns it.
type generator struct {
	chain  *Chain
	random random

	// The current transaction and the ranks of its addresses.
	kind                                                   *transactionKind
	senderRank, counterpartyRank, contractRank, routerRank int
}

func (g *generator) drawEventCount() int {
	var scale float64
	switch selector := g.random.drawFraction(); {
	case selector < emptyBlockShare:
		return 0
	case selector < emptyBlockShare+largeBlockShare:
		scale = largeBlockScale * g.random.drawFraction()
	default:
		// Both factors have the mean 1, and their product is skewed to the right.
		scale = ordinaryBlockScale * (g.random.drawFraction() + g.random.drawFraction()) * (0.5 + g.random.drawFraction())
	}
	return int(float64(scale*g.chain.config.EventsPerBlock) + g.random.drawFraction())
}

// fillEvents overwrites events, which have full-size buffers, with those from position. The generator is at the start of
// that transaction, whose first skippedCount events precede position. It returns the index of the next transaction.
func (g *generator) fillEvents(events []ledger.Event, position ledger.Position, skippedCount int) (nextTxIndex uint32) {
	for ; len(events) > 0; position.TxIndex++ {
		g.drawTransaction()
		for i := range min(len(g.kind.events), skippedCount+len(events)) {
			if i < skippedCount {
				g.random.skipDraws(g.kind.events[i].drawCount)
				continue
			}
			events[0].Position = position
			g.fillEvent(&events[0], &g.kind.events[i])
			events = events[1:]
			position.LogIndex++
		}
		skippedCount = 0
	}
	return position.TxIndex
}

func (g *generator) drawTransaction() {
	g.kind = g.chain.kinds.transactions[g.random.drawBelow(len(g.chain.kinds.transactions))]
	g.senderRank = g.chain.wallets.drawRank(&g.random)
	g.counterpartyRank = g.chain.wallets.drawRank(&g.random)
	g.contractRank = g.chain.contracts.drawRank(&g.random)
	g.routerRank = g.chain.contracts.drawRank(&g.random) % routerCount
	switch {
	case g.random.drawFraction() < g.chain.liquidationShare:
		g.kind = g.chain.kinds.liquidations[g.random.drawBelow(len(g.chain.kinds.liquidations))]
		// The liquidated wallets are evenly spaced over the ranks.
		ordinal := 1 + g.random.drawBelow(g.chain.liquidatedWalletCount)
		g.counterpartyRank = ordinal*g.chain.config.WalletCount/g.chain.liquidatedWalletCount - 1
	case g.kind.isWithdrawal:
		g.senderRank = g.random.drawBelow(exchangeWalletCount)
		if g.random.drawFraction() < busiestTokenWithdrawalShare {
			g.contractRank = 0
		}
	}
}

func (g *generator) fillEvent(event *ledger.Event, layout *layout) {
	g.fillAddress(&event.Contract, layout.contract)

	event.Topics = event.Topics[:0]
	if !layout.isAnonymous {
		event.Topics = event.Topics[:1+len(layout.topics)]
		g.fillTopic0(&event.Topics[0], layout)
		for i, role := range layout.topics {
			g.fillWord(&event.Topics[1+i], role)
		}
	}

	event.DataPrefix = event.DataPrefix[:len(layout.data)*common.HashLength]
	for i, role := range layout.data {
		g.fillWord((*common.Hash)(event.DataPrefix[i*common.HashLength:]), role)
	}
	event.DataLength = uint32(len(event.DataPrefix)) + layout.restLength
	event.DataRestHash = common.Hash{}
	if layout.restLength > 0 {
		// No reader sees the data after the prefix, so only its hash is drawn.
		g.random.fillHash(&event.DataRestHash)
	}
}

// countDraws returns the number of values that fillEvent draws for l.
func (l *layout) countDraws() (drawCount uint64) {
	const drawsPerHash = common.HashLength / 8
	drawsByRole := map[role]uint64{anyWallet: 1, amount: 1, smallInteger: 1, identifier: drawsPerHash, squareRootPrice: 2}
	for _, role := range slices.Concat([]role{l.contract}, l.topics, l.data) {
		drawCount += drawsByRole[role]
	}
	if l.restLength > 0 {
		drawCount += drawsPerHash
	}
	return drawCount
}

func (g *generator) fillTopic0(topic *common.Hash, layout *layout) {
	if *topic = layout.topic0; layout.contract == application {
		signatureIndex := g.contractRank*signaturesPerApplication + len(layout.data)
		g.chain.deriveHash(topic, topicDomain, uint64(signatureIndex))
	}
}

func (g *generator) fillWord(word *common.Hash, role role) {
	*word = common.Hash{}
	switch role {
	case amount:
		value := g.random.drawBits()
		binary.BigEndian.PutUint64(word[24:], value>>(value%44))
	case smallInteger:
		value := g.random.drawBits()
		binary.BigEndian.PutUint64(word[24:], value>>(48+value%16))
	case identifier:
		g.random.fillHash(word)
	case squareRootPrice:
		binary.BigEndian.PutUint64(word[16:], g.random.drawBits()>>16)
		binary.BigEndian.PutUint64(word[24:], g.random.drawBits())
	default:
		g.fillAddress((*common.Address)(word[common.HashLength-common.AddressLength:]), role)
	}
}

func (g *generator) fillAddress(address *common.Address, role role) {
	domain, rank := walletDomain, g.contractRank
	switch role {
	case sender:
		rank = g.senderRank
	case counterparty:
		rank = g.counterpartyRank
	case anyWallet:
		rank = g.chain.wallets.drawRank(&g.random)
	case token:
		domain = tokenDomain
	case wrappedEther:
		domain, rank = tokenDomain, wrappedEtherRank
	case pool:
		domain = poolDomain
	case router:
		domain, rank = routerDomain, g.routerRank
	case collection:
		domain = collectionDomain
	case application:
		domain = applicationDomain
	case market:
		*address = g.kind.market
		return
	}
	g.chain.deriveAddress(address, domain, rank)
}
