// Package fingerprint identifies the part of a genesis file that decides the initial state.
package fingerprint

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/base/parallel"
	"github.com/wuyan-lending/bcr/internal/registry/keyspace"
)

// Fingerprint identifies the fields of a genesis file on which all replicas must agree, as name=value pairs with commas
// between them. It leaves out the fields that a rotation or a restore changes. It is stored, so its hashes are a format.
type Fingerprint string

// Compute returns the fingerprint that peers compare. It has the chain id only once the file has one, because
// an upgrade adds it to one replica at a time.
func Compute(initial *genesis.Genesis) Fingerprint {
	if initial.Source.ChainID == 0 {
		return ComputeWithoutChain(initial)
	}
	return ComputeWithoutChain(initial) + formatChainField(initial.Source.ChainID)
}

// Balance is the initial funds of an account.
type Balance struct {
	Account common.Address
	Amount  uint64
}

// SortBalances returns balances in ascending order of the accounts.
// It runs at each start, so it distributes the accounts by their first byte, and sorts on all cores.
func SortBalances(balances map[common.Address]uint64) []Balance {
	var buckets [256][]Balance
	for index := range buckets {
		buckets[index] = make([]Balance, 0, len(balances)/len(buckets)*9/8)
	}
	for account, amount := range balances {
		buckets[account[0]] = append(buckets[account[0]], Balance{account, amount})
	}
	_ = parallel.ForEach(context.Background(), len(buckets), func(index int) error { // Neither can fail.
		slices.SortFunc(buckets[index], func(left, right Balance) int {
			if order := cmp.Compare(keyspace.ReadNumber(left.Account[:], 0), keyspace.ReadNumber(right.Account[:], 0)); order != 0 {
				return order
			}
			return left.Account.Cmp(right.Account)
		})
		return nil
	})
	return slices.Concat(buckets[:]...)
}

func formatChainField(chainID uint64) Fingerprint {
	return Fingerprint(fmt.Sprintf(",source.chain_id=%d", chainID))
}

// ComputeWithoutChain returns the fingerprint of the fields that the initial state stores.
func ComputeWithoutChain(initial *genesis.Genesis) Fingerprint {
	source := initial.Source.ToProto(initial.Attestors)
	source.ChainId = 0
	balances := sha256.New()
	var series, pair []byte
	for _, next := range SortBalances(initial.Balances) {
		pair = keyspace.AppendNumbers(append(pair[:0], next.Account[:]...), next.Amount)
		balances.Write(pair)
	}
	for _, definition := range initial.Series {
		series = protowire.AppendBytes(series, keyspace.AppendMessage(nil, definition.ToProto()))
	}
	return Fingerprint(fmt.Sprintf("registry_id=%.8x,source=%.8x,balances=%.8x,limits=%.8x,sweep=%.8x,series=%.8x,designated_accounts=%.8x",
		sha256.Sum256(initial.RegistryID[:]), sha256.Sum256(keyspace.AppendMessage(nil, source)), balances.Sum(nil),
		sha256.Sum256(keyspace.AppendMessage(nil, initial.Limits.ToProto())), sha256.Sum256(keyspace.AppendMessage(nil, initial.Sweep.ToProto())),
		sha256.Sum256(series), sha256.Sum256(keyspace.AppendMessage(nil, initial.DesignatedAccounts.ToProto()))))
}

// listDifferences returns the names of the fields that both fingerprints have, with different values.
func (f Fingerprint) listDifferences(other Fingerprint) (names []string) {
	for field := range strings.SplitSeq(string(f), ",") {
		name, _, _ := strings.Cut(field, "=")
		for otherField := range strings.SplitSeq(string(other), ",") {
			if strings.HasPrefix(otherField, name+"=") && otherField != field {
				names = append(names, name)
			}
		}
	}
	return names
}

// CheckPeer returns an error unless a peer with peerFingerprint may exchange log entries with this replica.
func (f Fingerprint) CheckPeer(peerFingerprint []byte) error {
	if names := f.listDifferences(Fingerprint(peerFingerprint)); len(names) > 0 {
		return apierror.New(apierror.WrongRegistry, "the genesis files of the two replicas differ in %s", strings.Join(names, ", "))
	}
	return nil
}

// ListEdits returns the names of the fields in which later differs from f. It may add the chain id, but not remove it.
func (f Fingerprint) ListEdits(later Fingerprint) []string {
	if !strings.Contains(string(later), ",source.chain_id=") {
		later += formatChainField(0)
	}
	return f.listDifferences(later)
}
