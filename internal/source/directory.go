package source

import (
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/wuyan-lending/bcr/internal/base/filesystem"
	"github.com/wuyan-lending/bcr/internal/base/jsonfile"
	"github.com/wuyan-lending/bcr/internal/source/attestor"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// The entries of a data directory.
const (
	// DescriptorFile holds the source's public identity.
	DescriptorFile = "source.json"

	lockFile         = "LOCK"
	signedStateFile  = "signed.json"
	keyDirectory     = "attestors"
	headersDirectory = "headers"
	groupsDirectory  = "groups"
	indexDirectory   = "index"
)

// DefaultAttestorCount is the number of keys that Init generates for a source without external attestors.
const DefaultAttestorCount = 7

// Descriptor is the public identity of a source, with its first attestor set.
type Descriptor struct {
	Source    ledger.Source
	Attestors ledger.AttestorSet
}

// InitOptions describes a new source.
type InitOptions struct {
	FirstHeight uint64
	// ChainID 0 leaves it to the chain to give its id, once the source follows one.
	ChainID uint64
	// AttestorCount is the number of keys to generate in the data directory. Without ExternalKeys, 0 means
	// DefaultAttestorCount.
	AttestorCount int
	// ExternalKeys belong to attestors that run as their own processes.
	ExternalKeys []ed25519.PublicKey
	// Threshold 0 means more than two thirds of the attestors.
	Threshold int
}

// Init creates a source with a random id in dataDirectory. If the directory holds a source, the error wraps
// fs.ErrExist.
func Init(dataDirectory string, options InitOptions) (Descriptor, error) {
	path := filepath.Join(dataDirectory, DescriptorFile)
	if options.AttestorCount < 0 || options.AttestorCount > ledger.MaxAttestors || options.FirstHeight > ledger.MaxHeight {
		return Descriptor{}, fmt.Errorf("attestor count is %d and first height is %d; expected 0 to %d and at most %d",
			options.AttestorCount, options.FirstHeight, ledger.MaxAttestors, uint64(ledger.MaxHeight))
	}
	lock, err := filesystem.LockDirectory(dataDirectory, lockFile)
	if err != nil {
		return Descriptor{}, err
	}
	defer lock.Close()
	if _, err := os.Stat(path); err == nil {
		return Descriptor{}, fmt.Errorf("create %s: %w", path, fs.ErrExist)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return Descriptor{}, err
	}
	if len(options.ExternalKeys) == 0 {
		options.AttestorCount = cmp.Or(options.AttestorCount, DefaultAttestorCount)
	}
	localKeys, err := ensureKeys(filepath.Join(dataDirectory, keyDirectory), options.AttestorCount)
	if err != nil {
		return Descriptor{}, err
	}
	publicKeys := slices.Concat(localKeys, options.ExternalKeys)
	descriptor := Descriptor{
		Source:    ledger.Source{FirstHeight: options.FirstHeight, ChainID: options.ChainID},
		Attestors: NewAttestorSet(1, options.Threshold, publicKeys),
	}
	rand.Read(descriptor.Source.ID[:])
	if err := descriptor.Attestors.Validate(); err != nil {
		return Descriptor{}, err
	}
	return descriptor, descriptor.saveFile(path)
}

// EnsureInitialized is Init unless dataDirectory holds a source. An existing source takes options.ChainID if it has no chain id,
// and must not have another.
func EnsureInitialized(dataDirectory string, options InitOptions) error {
	if _, err := Init(dataDirectory, options); !errors.Is(err, fs.ErrExist) {
		return err
	}
	lock, err := filesystem.LockDirectory(dataDirectory, lockFile)
	if err != nil {
		return err
	}
	defer lock.Close()
	path := filepath.Join(dataDirectory, DescriptorFile)
	descriptor, err := LoadDescriptor(path)
	switch {
	case err != nil || options.ChainID == 0 || options.ChainID == descriptor.Source.ChainID:
		return err
	case descriptor.Source.ChainID != 0:
		return fmt.Errorf("the chain id is %d, but chain_id in %s is %d", options.ChainID, path, descriptor.Source.ChainID)
	}
	descriptor.Source.ChainID = options.ChainID
	return descriptor.saveFile(path)
}

// saveFile atomically writes a DescriptorFile. The caller holds the directory's lock.
func (d Descriptor) saveFile(path string) error {
	text, err := protojson.MarshalOptions{UseProtoNames: true, Multiline: true}.Marshal(d.Source.ToProto(d.Attestors))
	if err != nil {
		return err
	}
	return filesystem.ReplaceFile(path, append(text, '\n'), 0o644)
}

// NewAttestorSet returns an unvalidated set. A threshold of 0 means more than two thirds of the keys.
func NewAttestorSet(epoch uint64, threshold int, publicKeys []ed25519.PublicKey) ledger.AttestorSet {
	return ledger.AttestorSet{Epoch: epoch, Threshold: cmp.Or(threshold, 2*len(publicKeys)/3+1), PublicKeys: publicKeys}
}

// ensureKeys generates count keys in directory, reusing those that a failed Init left.
func ensureKeys(directory string, count int) ([]ed25519.PublicKey, error) {
	if err := filesystem.CreateDirectory(directory, 0o700); err != nil {
		return nil, err
	}
	publicKeys := make([]ed25519.PublicKey, count)
	for i := range publicKeys {
		path := filepath.Join(directory, fmt.Sprintf("attestor-%d.key", i+1))
		if keys, err := attestor.LoadKeys(path); err == nil {
			publicKeys[i] = keys[0].Public().(ed25519.PublicKey)
		} else if publicKeys[i], err = attestor.CreateKey(path); err != nil {
			return nil, err
		}
	}
	return publicKeys, nil
}

// LoadDescriptor reads a DescriptorFile.
func LoadDescriptor(path string) (descriptor Descriptor, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return descriptor, err
	}
	var message bcrv1.SourceDescriptor
	if err = jsonfile.Unmarshal(text, &message); err == nil {
		descriptor.Source, descriptor.Attestors, err = ledger.SourceFromProto(&message)
	}
	if err != nil {
		return descriptor, fmt.Errorf("parse %s: %w", path, err)
	}
	return descriptor, nil
}

// loadLocalKeys returns the attestor keys in a data directory.
func loadLocalKeys(dataDirectory string) ([]ed25519.PrivateKey, error) {
	entries, err := os.ReadDir(filepath.Join(dataDirectory, keyDirectory))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var paths []string
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) == ".key" {
			paths = append(paths, filepath.Join(dataDirectory, keyDirectory, entry.Name()))
		}
	}
	return attestor.LoadKeys(paths...)
}
