package simulated

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
)

// role says which value fills a topic, a data word or the contract field of an event.
type role uint8

const (
	// The addresses of a transaction.
	sender role = iota
	counterparty
	token
	wrappedEther
	pool
	router
	collection
	application
	market

	// Values that are drawn for each use.
	anyWallet
	amount
	smallInteger
	identifier
	// squareRootPrice is a Q64.96 number above 1, which an index cannot tell from an address.
	squareRootPrice

	// applicationTopic is the topic 0 of an event of an application.
	applicationTopic
)

// layout describes one kind of event.
type layout struct {
	contract role
	// topic0 is zero for an event whose signature is specific to its contract.
	topic0 common.Hash
	// topics holds topics 1 to 3.
	topics []role
	// data holds the words of the data prefix.
	data []role
	// restLength is the length of the data after the prefix.
	restLength uint32
	// isAnonymous means that the event has no topics.
	isAnonymous bool
}

func newLayout(contract role, signature string, topics []role, data ...role) layout {
	return layout{contract: contract, topic0: crypto.Keccak256Hash([]byte(signature)), topics: topics, data: data}
}

func (l layout) withRest(length uint32) layout {
	l.restLength = length
	return l
}

const transferSignature = "Transfer(address,address,uint256)"

// TransferTopic is topic 0 of an ERC-20 transfer, whose topics 1 and 2 are the sender and the recipient.
var TransferTopic = crypto.Keccak256Hash([]byte(transferSignature))

func newTransfer(contract, from, to role) layout {
	return newLayout(contract, transferSignature, []role{from, to}, amount)
}

// transactionKind is a sequence of events, and its frequency.
type transactionKind struct {
	// weight is the number of such transactions among 1,000.
	weight int
	events []layout
	// isWithdrawal means that an exchange's wallet is the sender, mostly of the busiest token.
	isWithdrawal bool
	market       common.Address
	// templates has an element for each of events. expandKinds sets it.
	templates []template
}

var collectibleTransfer = newLayout(collection, transferSignature, []role{sender, counterparty, smallInteger})

var ordinaryKinds = []transactionKind{
	{weight: 330, events: []layout{newTransfer(token, sender, counterparty)}},
	{weight: 110, events: []layout{newTransfer(token, sender, counterparty)}, isWithdrawal: true},
	{weight: 5, events: slices.Repeat([]layout{newTransfer(token, sender, anyWallet)}, 30)},
	{weight: 90, events: []layout{newLayout(token, "Approval(address,address,uint256)", []role{sender, router}, amount)}},
	{weight: 120, events: []layout{
		newLayout(wrappedEther, "Deposit(address,uint256)", []role{router}, amount),
		newTransfer(wrappedEther, router, pool),
		newTransfer(token, pool, sender),
		newLayout(pool, "Sync(uint112,uint112)", nil, amount, amount),
		newLayout(pool, "Swap(address,uint256,uint256,uint256,uint256,address)", []role{router, sender}, amount, amount, amount, amount),
	}},
	{weight: 80, events: []layout{
		newTransfer(wrappedEther, pool, sender),
		newTransfer(token, sender, pool),
		newLayout(pool, "Swap(address,address,int256,int256,uint160,uint128,int24)", []role{router, sender},
			amount, amount, squareRootPrice, amount, smallInteger),
	}},
	{weight: 50, events: []layout{collectibleTransfer}},
	{weight: 35, events: []layout{
		collectibleTransfer,
		newLayout(router, "OrderFulfilled(bytes32,address,address,address,(uint8,address,uint256,uint256)[],(uint8,address,uint256,uint256,address)[])",
			[]role{sender, router},
			identifier, counterparty, smallInteger, smallInteger, smallInteger, smallInteger, collection, smallInteger).withRest(544),
	}},
	{weight: 70, events: []layout{{contract: application, topics: []role{sender}, data: []role{amount, amount}}}},
	{weight: 60, events: []layout{
		newTransfer(token, sender, application),
		{contract: application, data: []role{sender, token, amount}},
		{contract: application, topics: []role{identifier}},
	}},
	{weight: 20, events: []layout{{
		contract:   application,
		topics:     []role{identifier, sender},
		data:       []role{smallInteger, counterparty, amount, smallInteger, identifier, identifier, identifier, identifier},
		restLength: 1792,
	}}},
	{weight: 6, events: []layout{{contract: application, data: []role{sender, amount}, isAnonymous: true}}},
}

// expandKinds returns a table in which each kind occurs as often as its weight says.
func expandKinds(kinds []transactionKind) []*transactionKind {
	var table []*transactionKind
	for i := range kinds {
		for j := range kinds[i].events {
			kinds[i].templates = append(kinds[i].templates, newTemplate(&kinds[i].events[j], kinds[i].market))
		}
		table = append(table, slices.Repeat([]*transactionKind{&kinds[i]}, kinds[i].weight)...)
	}
	return table
}

// kindTables holds the tables from which a chain draws its transactions.
type kindTables struct{ transactions, liquidations []*transactionKind }

// kindTablesByChain has the tables of each chain id of lendingMarkets.
var kindTablesByChain = buildKindTables()

func buildKindTables() map[uint64]kindTables {
	tables := map[uint64]kindTables{}
	for chainID, markets := range lendingMarkets {
		tables[chainID] = kindTables{expandKinds(slices.Concat(ordinaryKinds, listLoanKinds(markets))), expandKinds(listLiquidationKinds(markets))}
	}
	return tables
}
