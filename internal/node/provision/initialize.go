package provision

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/base/filesystem"
	"github.com/wuyan-lending/bcr/internal/rpc/pki"
	"github.com/wuyan-lending/bcr/ledger"
)

// The defaults of the commands that create a registry.
const (
	DefaultReplicaCount   = 5
	DefaultWatcherCount   = 3
	DefaultSweepThreshold = 2
	DefaultFundedBalance  = 1_000_000_000_000
)

// Config describes a new registry.
type Config struct {
	Source    ledger.Source
	Attestors ledger.AttestorSet
	Replicas  []genesis.Replica
	Limits    claim.Limits
	// FundedBalance is the balance of the account of Layout.FundedKeyPath.
	FundedBalance uint64
	// Balances funds other accounts.
	Balances map[common.Address]uint64
	// WatcherCount is the number of designated watchers whose keys are in the layout.
	WatcherCount int
	// ExternalWatchers are designated watchers that hold their own keys.
	ExternalWatchers []common.Address
	SweepThreshold   int
	// Designated names the keepers and relays. Each keeper gets KeeperBalance, unless Balances names it.
	Designated claim.DesignatedAccounts
	// KeeperBalance defaults to a million bonds of the series.
	KeeperBalance uint64
	Series        []claim.SeriesDefinition
}

// InitializeCluster writes a new cluster directory, and fails if it already has a genesis file. It uses the account
// keys that exist in it, and generates the others. Within AddChain, it also uses the root's authority and replica keys.
func InitializeCluster(layout Layout, config Config) (*genesis.Genesis, error) {
	// A source of another chain refuses to relay its checkpoints to this registry.
	config.Source.ChainID = cmp.Or(config.Source.ChainID, ledger.MainnetChainID)
	if err := layout.createDirectory(); err != nil {
		return nil, err
	}
	authority, err := pki.NewAuthority()
	if !layout.isRoot() {
		authority, err = loadAuthority(layout)
	}
	if err != nil {
		return nil, err
	}
	token := rand.Text()
	document := &genesis.Genesis{
		Source:             config.Source,
		Attestors:          config.Attestors,
		Replicas:           config.Replicas,
		CACertificate:      string(authority.KeyPair().CertificatePEM),
		OperatorTokenHash:  sha256.Sum256([]byte(token)),
		Limits:             config.Limits,
		Series:             config.Series,
		DesignatedAccounts: config.Designated,
	}
	rand.Read(document.RegistryID[:])
	if err := addAccounts(layout, config, document); err != nil {
		return nil, err
	}
	if err := document.Validate(); err != nil {
		return nil, err
	}
	err = filesystem.ReplaceFile(layout.joinPath(tokenFile), []byte(token+"\n"), privateFileMode)
	if err == nil && layout.isRoot() {
		err = writeKeyPair(layout.joinPath(authorityName), authority.KeyPair())
	}
	if err != nil {
		return nil, err
	}
	return document, writeCluster(layout, document)
}

// writeCluster saves document and the directories of its replicas, and sets its signers.
func writeCluster(layout Layout, document *genesis.Genesis) (err error) {
	if err := document.Save(layout.GenesisPath()); err != nil {
		return err
	}
	for _, replica := range document.Replicas {
		if err := AddReplica(layout, replica); err != nil {
			return err
		}
	}
	document.Signers, err = publishSigners(layout, document.Replicas)
	return err
}

// createDirectory fails if l holds a registry.
func (l Layout) createDirectory() error {
	if filesystem.MayExist(l.GenesisPath()) {
		return fmt.Errorf("%s already holds a registry: %w", l, fs.ErrExist)
	}
	return filesystem.CreateDirectory(string(l), directoryMode)
}

func addAccounts(layout Layout, config Config, document *genesis.Genesis) error {
	funded, err := EnsureAccountKey(layout.FundedKeyPath())
	if err != nil {
		return err
	}
	document.Balances = map[common.Address]uint64{funded: config.FundedBalance}
	for _, keeper := range config.Designated.Keepers {
		if document.Balances[keeper], err = config.getKeeperBalance(); err != nil {
			return err
		}
	}
	maps.Copy(document.Balances, config.Balances)
	document.Sweep.Threshold = config.SweepThreshold
	watchers, err := ensureNumberedKeys(layout.WatcherKeyPath, config.WatcherCount)
	document.Sweep.Watchers = slices.Concat(watchers, config.ExternalWatchers)
	return err
}

func ensureNumberedKeys(getPath func(number int) string, count int) (addresses []common.Address, err error) {
	for i := range count {
		address, err := EnsureAccountKey(getPath(i + 1))
		if err != nil {
			return nil, err
		}
		addresses = append(addresses, address)
	}
	return addresses, nil
}

// EnsureAccountKey returns the address of the key at path, which it generates if the file does not exist.
func EnsureAccountKey(path string) (common.Address, error) {
	key, err := client.CreateKey(path)
	if errors.Is(err, fs.ErrExist) {
		key, err = client.LoadKey(path)
	}
	if err != nil {
		return common.Address{}, err
	}
	return crypto.PubkeyToAddress(key.PublicKey), nil
}

// IssueServerCertificate writes pathPrefix.crt and pathPrefix.key for a listener on hosts, such as a source's.
// Every client that has the genesis file trusts it.
func IssueServerCertificate(layout Layout, pathPrefix string, hosts ...string) error {
	return issueKeyPair(layout, pathPrefix, func(authority *pki.Authority) (pki.KeyPair, error) {
		return authority.IssueServer(append([]string{"localhost", "127.0.0.1", "::1"}, hosts...)...)
	})
}

func issueKeyPair(layout Layout, pathPrefix string, issue func(*pki.Authority) (pki.KeyPair, error)) error {
	authority, err := loadAuthority(layout)
	if err != nil {
		return err
	}
	for _, path := range []string{pathPrefix + keyExtension, pathPrefix + certificateExtension} {
		if filesystem.MayExist(path) {
			return fmt.Errorf("%s: %w", path, fs.ErrExist)
		}
	}
	pair, err := issue(authority)
	if err != nil {
		return err
	}
	return writeKeyPair(pathPrefix, pair)
}
