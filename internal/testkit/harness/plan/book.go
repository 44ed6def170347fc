package plan

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sort"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/source/simulated"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/history"
)

const (
	cleanWalletCount = 64
	// pastLiquidationCount wallets of the book were liquidated shortly before the run.
	pastLiquidationCount = 32
	// Reads prefer the wallets of the last recentLiquidationCount liquidations, and of the next upcomingLiquidationCount.
	recentLiquidationCount, upcomingLiquidationCount = 24, 4
)

// Book is a lender's wallets. The borrower of each claims as much of its history as is free of liquidations, and never
// renews the claim.
type Book struct {
	// CleanWallets are never liquidated.
	CleanWallets []common.Address
	// FirstLiquidations has one element for each other wallet, in ledger order.
	FirstLiquidations []history.Liquidation
}

// ListLiveLiquidations returns extra events that liquidate a wallet without any other event in two of every three blocks
// of a range. Each depends only on its height, so consecutive runs on one chain agree.
func ListLiveLiquidations(chain *simulated.Chain, fromHeight, throughHeight uint64) (events []simulated.ExtraEvent) {
	pool := common.HexToAddress("0x87870Bca3F3fD6335C3F4ce8392D69350B4fA4E2") // Aave v3
	topic0 := crypto.Keccak256Hash([]byte("LiquidationCall(address,address,address,uint256,uint256,address,bool)"))
	for height := fromHeight; height <= throughHeight; height++ {
		if wallet := chain.Wallet(chain.Config().WalletCount + int(height)); height%3 != 0 {
			events = append(events, simulated.ExtraEvent{Height: height, Contract: pool, Topics: []common.Hash{topic0, {}, {}, common.BytesToHash(wallet[:])}})
		}
	}
	return events
}

func (c *Corpus) listLiquidations() (liquidations []history.Liquidation) {
	for wallet, positions := range c.liquidations {
		for _, position := range positions {
			liquidations = append(liquidations, history.Liquidation{Wallet: wallet, Position: position})
		}
	}
	slices.SortFunc(liquidations, func(left, right history.Liquidation) int {
		return cmp.Or(cmp.Compare(left.Position.Height, right.Position.Height), cmp.Compare(left.Position.LogIndex, right.Position.LogIndex))
	})
	return liquidations
}

func (c *Corpus) chooseBook(liquidations []history.Liquidation) (book Book) {
	for rank := 0; len(book.CleanWallets) < cleanWalletCount; rank += 1 + rank/6 { // Both busy and rare wallets.
		if wallet := c.chain.Wallet(rank); len(c.liquidations[wallet]) == 0 {
			book.CleanWallets = append(book.CleanWallets, wallet)
		}
	}
	for _, liquidation := range liquidations {
		if c.liquidations[liquidation.Wallet][0] == liquidation.Position && liquidation.Position.Height > 0 {
			book.FirstLiquidations = append(book.FirstLiquidations, liquidation)
		}
	}
	book.FirstLiquidations = book.FirstLiquidations[max(0, book.CountLiquidated(c.headHeight)-pastLiquidationCount):]
	return book
}

// CountLiquidated returns the number of FirstLiquidations through height.
func (b *Book) CountLiquidated(height uint64) int {
	return sort.Search(len(b.FirstLiquidations), func(i int) bool { return b.FirstLiquidations[i].Position.Height > height })
}

// DrawWallet returns a clean wallet, any wallet that was liquidated by headHeight, or one that is liquidated near it.
func (b *Book) DrawWallet(headHeight uint64) common.Address {
	end := min(b.CountLiquidated(headHeight)+upcomingLiquidationCount, len(b.FirstLiquidations))
	switch variant := rand.IntN(4); {
	case variant == 0 || end == 0:
		return b.CleanWallets[rand.IntN(len(b.CleanWallets))]
	case variant == 1:
		return b.FirstLiquidations[rand.IntN(end)].Wallet
	default:
		return b.FirstLiquidations[end-1-rand.IntN(min(end, recentLiquidationCount+upcomingLiquidationCount))].Wallet
	}
}

// ListBookClaims returns the unsigned claims of the book's borrowers, which are all empty and true.
func (p *Plan) ListBookClaims(windowMs uint64) (claims []claim.Claim) {
	addClaim := func(wallet common.Address, throughHeight uint64) {
		scope := claim.Scope{SourceID: p.registry.SourceID, ThroughHeight: throughHeight, Subject: &wallet, Filter: p.GetLiquidationFilter()}
		claims = append(claims, claim.Claim{Scope: scope, Bond: minBond, WindowMs: windowMs, MembersRoot: claim.EmptyMembersRoot})
	}
	for _, wallet := range p.Book.CleanWallets {
		addClaim(wallet, p.corpus.headHeight)
	}
	for _, first := range p.Book.FirstLiquidations {
		addClaim(first.Wallet, min(p.corpus.headHeight, first.Position.Height-1))
	}
	return claims
}
