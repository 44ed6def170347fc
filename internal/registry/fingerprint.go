package registry

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/registry/keyspace"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
)

// genesisMarkerName holds the Fingerprint of the initial state.
const genesisMarkerName = "genesis"

// Fingerprint identifies the fields of a genesis file on which all replicas must agree, as name=value pairs with commas
// between them. It leaves out the fields that a rotation or a restore changes. It is stored, so its hashes are a format.
type Fingerprint string

// ComputeFingerprint returns the fingerprint that peers compare. It has the chain id only once the file has one, because
// an upgrade adds it to one replica at a time.
func ComputeFingerprint(initial *genesis.Genesis) Fingerprint {
	if initial.Source.ChainID == 0 {
		return hashInitialState(initial)
	}
	return hashInitialState(initial) + formatChainField(initial)
}

// GetFingerprint returns the ComputeFingerprint of Config.Genesis, which takes seconds for millions of balances.
func (s *Store) GetFingerprint() Fingerprint { return s.fingerprint }

type initialBalance struct {
	account common.Address
	amount  uint64
}

func sortBalances(balances map[common.Address]uint64) []initialBalance {
	sorted := make([]initialBalance, 0, len(balances))
	for account, amount := range balances {
		sorted = append(sorted, initialBalance{account, amount})
	}
	slices.SortFunc(sorted, func(left, right initialBalance) int {
		if order := cmp.Compare(keyspace.ReadNumber(left.account[:], 0), keyspace.ReadNumber(right.account[:], 0)); order != 0 {
			return order
		}
		return left.account.Cmp(right.account)
	})
	return sorted
}

func formatChainField(initial *genesis.Genesis) Fingerprint {
	return Fingerprint(fmt.Sprintf(",source.chain_id=%d", initial.Source.ChainID))
}

// hashInitialState returns the fingerprint of the fields that writeGenesis stores.
func hashInitialState(initial *genesis.Genesis) Fingerprint {
	source := initial.Source.ToProto(initial.Attestors)
	source.ChainId = 0
	balances := sha256.New()
	var series, pair []byte
	for _, next := range sortBalances(initial.Balances) {
		pair = keyspace.AppendNumbers(append(pair[:0], next.account[:]...), next.amount)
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

// checkGenesis returns an error unless the configured genesis has the fingerprint original. It may add the chain id.
func (s *Store) checkGenesis(original Fingerprint) error {
	if names := original.listDifferences(s.fingerprint + formatChainField(s.config.Genesis)); len(names) > 0 {
		names = slices.Compact(names) // The chain id may be there twice.
		return apierror.New(apierror.WrongRegistry, "the genesis file differs in %s from the one that created the state in %s: "+
			"restore the file, and change a running registry with the operator's commands", strings.Join(names, ", "), s.directory.Path)
	}
	return nil
}

// openWithGenesis opens the current generation, unless another genesis created it. The fingerprint is kept outside the
// generations, so that it also guards the replay that replaces a corrupt one.
func (s *Store) openWithGenesis() error {
	stored, err := s.directory.ReadMarker(genesisMarkerName)
	if err != nil {
		return err
	}
	current, err := s.directory.ReadCurrent()
	switch {
	case err != nil:
	case stored != "":
		if err = s.checkGenesis(Fingerprint(stored)); err == nil && Fingerprint(stored) != s.fingerprint {
			err = s.storeFingerprint()
		}
	case current.Number == 0:
		err = s.storeFingerprint()
	default:
		return s.openWithoutFingerprint()
	}
	if err != nil {
		return err
	}
	return s.openCurrent(nil)
}

func (s *Store) storeFingerprint() error {
	return s.directory.MoveMarker(genesisMarkerName, string(s.fingerprint))
}

// openWithoutFingerprint opens a state that is of v0.2.0 or earlier, or has lost its marker, and compares the genesis with what
// that state retains of its own. That excludes the limits and the sweep quorum, which commands overwrite.
func (s *Store) openWithoutFingerprint() error {
	original := *s.config.Genesis
	if err := s.openCurrent(nil); err != nil {
		return err
	}
	view := s.latest.Load()
	original.Series = original.Series[:min(len(original.Series), len(view.series))]
	if designated := view.settings.designated; len(view.series)+len(designated.Keepers)+len(designated.Relays) == 0 {
		original.DesignatedAccounts = claim.DesignatedAccounts{}
	}
	original.Source, original.Balances = view.settings.source, make(map[common.Address]uint64)
	if view.settings.attestors.Epoch <= original.Attestors.Epoch {
		original.Attestors = view.settings.attestors
	}
	var record registrypb.FeedRecord
	err := view.tables.ScanRange(keyspace.FeedTable.MakeKey(0), keyspace.FeedTable.MakeKey(1), func(key, value []byte) (bool, error) {
		err := view.tables.DecodeValue(key, value, &record)
		for _, balance := range record.GetGenesisBalances() {
			original.Balances[common.HexToAddress(balance.GetAccount())] = balance.GetAmount()
		}
		return true, err
	})
	if err == nil {
		err = s.checkGenesis(hashInitialState(&original))
	}
	if err != nil {
		return err
	}
	return s.storeFingerprint()
}
