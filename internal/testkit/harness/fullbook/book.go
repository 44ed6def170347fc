// Package fullbook runs the main job for a whole book of borrowers, from any number of machines.
//
// PlanBook scans the chain and draws the claims. Each generator sends some of them with Generate, and reads their
// verdicts. BuildReport merges the generators' results, and checks every claim against the plan and the registry.
package fullbook

import (
	"bufio"
	"crypto/sha256"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"os"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/source/simulated"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/oracle"
	"github.com/wuyan-lending/bcr/ledger"
	"github.com/wuyan-lending/bcr/policy"
)

// These index the filters of a book.
const (
	liquidationFilter = iota
	transferFilter
	filterCount
)

// transferTokenCount busiest tokens have 30% of the chain's events, which leaves room to spread the members over many wallets.
const transferTokenCount = 8

// Claim is one planned claim. The ranges of two claims with one wallet and filter are disjoint, and an event matches only one
// wallet, so no two claims share a member, and none makes the registry hold the event that another omits.
type Claim struct {
	WalletRank                uint32
	FromHeight, ThroughHeight uint32
	// EventCount is the number of matching events on the chain, an omitted one included.
	EventCount uint32
	// A false claim omits the match with the index OmittedOrdinal among those of the block at OmittedHeight.
	OmittedHeight, OmittedOrdinal uint32
	IsFalse                       bool
	FilterIndex                   uint8
}

// CountMembers returns the number of events that the claim lists.
func (c *Claim) CountMembers() uint32 {
	if c.IsFalse {
		return c.EventCount - 1
	}
	return c.EventCount
}

// Book is the plan of a run. It depends on no registry, so any number of runs can use it.
type Book struct {
	Chain  simulated.Config
	Seed   uint64
	Claims []Claim
	// Accounts[i] bonds Claims[i].
	Accounts []common.Address
}

// computeDigest returns a value that differs between books.
func (b *Book) computeDigest() common.Hash {
	hasher := sha256.New()
	fmt.Fprintln(hasher, b.Chain, b.Seed)
	_ = binary.Write(hasher, binary.LittleEndian, b.Claims) // A hash accepts every write, and Claim has a fixed size.
	return common.Hash(hasher.Sum(nil))
}

// Save writes the book to a file.
func (b *Book) Save(path string) error { return saveFile(path, b) }

// LoadBook reads a file that Book.Save wrote.
func LoadBook(path string) (*Book, error) {
	book, err := loadFile[Book](path)
	if err == nil && (len(book.Claims) == 0 || len(book.Accounts) != len(book.Claims)) {
		return nil, fmt.Errorf("%s has %d claims and %d accounts, so it is no book", path, len(book.Claims), len(book.Accounts))
	}
	return book, err
}

func saveFile(path string, value any) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(gob.NewEncoder(file).Encode(value), file.Close())
}

func loadFile[Value any](path string) (*Value, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	value := new(Value)
	if err := gob.NewDecoder(bufio.NewReader(file)).Decode(value); err != nil {
		return nil, fmt.Errorf("decode %s: %w", path, err)
	}
	return value, nil
}

// groundTruth is the chain of a book with its filters. It is safe for concurrent use.
type groundTruth struct {
	chain         *simulated.Chain
	filters       [filterCount]*claim.Filter
	oracleFilters [filterCount]oracle.Filter
}

func newGroundTruth(config simulated.Config) (*groundTruth, error) {
	chain, err := simulated.New(config, nil)
	if err != nil {
		return nil, err
	}
	builtin, err := policy.GetBuiltin(policy.NeverLiquidated)
	if err != nil {
		return nil, err
	}
	var terms []claim.Term
	for rank := range transferTokenCount { // With one slot for each token, a transfer matches only one wallet.
		terms = append(terms, claim.Term{Contract: chain.Token(rank), Topic0: simulated.TransferTopic, Slot: claim.Topic1 + claim.Slot(rank%2)})
	}
	transfers, err := claim.NewFilter(terms)
	if err != nil {
		return nil, err
	}
	truth := &groundTruth{chain: chain, filters: [...]*claim.Filter{builtin.Filter, transfers}}
	for index, filter := range truth.filters {
		truth.oracleFilters[index] = oracle.NewFilter(filter.Terms())
	}
	return truth, nil
}

func (t *groundTruth) getWallet(planned *Claim) common.Address {
	return t.chain.Wallet(int(planned.WalletRank))
}

// listMatches reads the block at height into block, and returns the log indexes that match the wallet and filter of planned.
func (t *groundTruth) listMatches(planned *Claim, height uint64, block *ledger.Block) []uint32 {
	logIndexes, _ := t.oracleFilters[planned.FilterIndex].ListMatches(t.chain, height, t.getWallet(planned), block) // A simulated chain cannot fail.
	return logIndexes
}
