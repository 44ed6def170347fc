package simulated

import (
	"encoding/binary"
	"unsafe"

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

// generator draws the events of one block in order. One goroutine owns it.
type generator struct {
	chain  *Chain
	random random
	// The block has generatedCount events, and then extraEvents.
	generatedCount int
	extraEvents    []ExtraEvent

	// position is that of the current event.
	position     ledger.Position
	nextLogIndex int
	nextTxIndex  uint32
	// templates has the remaining events of the current transaction, and ranks the rank of its address in each role.
	templates []template
	ranks     [market]int
}

// startBlock makes g a generator at the first event of the block at height.
func (g *generator) startBlock(chain *Chain, height uint64) {
	*g = generator{chain: chain, random: newRandom(chain.eventSeed, eventsDomain, height), position: ledger.Position{Height: height}}
	g.generatedCount, g.extraEvents = g.drawEventCount(), chain.extraEventsByHeight[height]
}

func (g *generator) countEvents() int { return g.generatedCount + len(g.extraEvents) }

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

// startEvent advances to the next event. It returns its template, or nil and the extra event.
func (g *generator) startEvent() (next *template, extra *ExtraEvent) {
	g.position.LogIndex, g.nextLogIndex = uint32(g.nextLogIndex), g.nextLogIndex+1
	if extraIndex := int(g.position.LogIndex) - g.generatedCount; extraIndex >= 0 {
		g.position.TxIndex, g.nextTxIndex = g.nextTxIndex, g.nextTxIndex+1
		return nil, &g.extraEvents[extraIndex]
	}
	if len(g.templates) == 0 {
		g.drawTransaction()
	}
	next, g.templates = &g.templates[0], g.templates[1:]
	return next, nil
}

// appendEvent appends the next event in its packed form.
func (g *generator) appendEvent(dst []byte) []byte {
	template, extra := g.startEvent()
	if extra != nil {
		event := ledger.Event{Position: g.position, Contract: extra.Contract, Topics: extra.Topics}
		event.SetData(extra.Data)
		return event.AppendPacked(dst)
	}
	start := len(dst)
	dst = append(dst, template.packed...)
	packed := dst[start:]
	binary.BigEndian.PutUint64(packed, g.position.Height)
	binary.BigEndian.PutUint64(packed[8:], uint64(g.position.TxIndex)<<32|uint64(g.position.LogIndex))
	g.fillFields((*common.Address)(packed[contractOffset:]), packed[ledger.MinPackedEventSize:], template)
	return dst
}

// setEvent overwrites event, whose Topics must have the capacity maxWordCount, with the next one.
func (g *generator) setEvent(event *ledger.Event) {
	template, extra := g.startEvent()
	words := unsafe.Slice(&event.Topics[:maxWordCount][0][0], maxWordCount*common.HashLength)
	if event.Position = g.position; extra != nil {
		event.Contract, event.Topics, event.DataPrefix = extra.Contract, append(event.Topics[:0], extra.Topics...), words[ledger.MaxTopics*common.HashLength:]
		event.SetData(extra.Data)
		return
	}
	copy(words, template.packed[ledger.MinPackedEventSize:])
	event.Contract = common.Address(template.packed[contractOffset:])
	g.fillFields(&event.Contract, words, template)
	data := words[template.topicCount*common.HashLength:]
	event.Topics, event.DataPrefix = event.Topics[:template.topicCount], data[:template.dataWordCount*common.HashLength]
	if event.DataLength, event.DataRestHash = template.dataLength, (common.Hash{}); event.DataLength > ledger.DataPrefixSize {
		event.DataRestHash = common.Hash(data[ledger.DataPrefixSize:])
	}
}

// skipEvents passes at most count events of the current transaction.
func (g *generator) skipEvents(count int) {
	for ; count > 0 && len(g.templates) > 0; count, g.templates = count-1, g.templates[1:] {
		g.random.skipDraws(g.templates[0].drawCount)
	}
}

func (g *generator) drawTransaction() {
	chain, random := g.chain, g.random // A local copy stays in a register.
	kind := chain.kinds.transactions[random.drawBelow(len(chain.kinds.transactions))]
	senderRank, counterpartyRank := chain.wallets.getRank(random.drawBits()), chain.wallets.getRank(random.drawBits())
	contractRank, routerRank := chain.contracts.getRank(random.drawBits()), chain.contracts.getRank(random.drawBits())%routerCount
	switch {
	case random.drawFraction() < chain.liquidationShare:
		kind = chain.kinds.liquidations[random.drawBelow(len(chain.kinds.liquidations))]
		// The liquidated wallets are evenly spaced over the ranks.
		ordinal := 1 + random.drawBelow(chain.liquidatedWalletCount)
		counterpartyRank = ordinal*chain.config.WalletCount/chain.liquidatedWalletCount - 1
	case kind.isWithdrawal:
		senderRank = random.drawBelow(exchangeWalletCount)
		if random.drawFraction() < busiestTokenWithdrawalShare {
			contractRank = 0
		}
	}
	g.random, g.templates = random, kind.templates
	g.position.TxIndex, g.nextTxIndex = g.nextTxIndex, g.nextTxIndex+1
	g.ranks[sender], g.ranks[counterparty], g.ranks[router], g.ranks[wrappedEther] = senderRank, counterpartyRank, routerRank, wrappedEtherRank
	g.ranks[token], g.ranks[pool], g.ranks[collection], g.ranks[application] = contractRank, contractRank, contractRank, contractRank
}

// fillFields sets the fields that template leaves zero. words is the part of a packed event from its topics on.
func (g *generator) fillFields(contract *common.Address, words []byte, template *template) {
	if template.contractRole != market {
		g.chain.deriveAddress(contract, domainsByRole[template.contractRole], g.ranks[template.contractRole])
	}
	for _, field := range template.addresses {
		g.chain.deriveAddress((*common.Address)(words[field.offset:]), domainsByRole[field.role], g.ranks[field.role])
	}
	for _, field := range template.values {
		word := (*common.Hash)(words[field.offset:])
		switch field.role {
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
		case anyWallet:
			g.chain.deriveAddress((*common.Address)(word[addressPadding:]), walletDomain, g.chain.wallets.getRank(g.random.drawBits()))
		case applicationTopic:
			g.chain.deriveHash(word, topicDomain, uint64(g.ranks[application]*signaturesPerApplication+template.dataWordCount))
		}
	}
}
