package provision

import (
	"cmp"
	"crypto/ecdsa"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/base/filesystem"
	"github.com/wuyan-lending/bcr/internal/rpc/pki"
)

const replicaFormatVersion = 1

// replicaSettings is the content of replica.json.
type replicaSettings struct {
	FormatVersion int `json:"format_version"`
	genesis.Replica
	RestoredEpoch uint64 `json:"restored_epoch,omitempty"`
}

func (s replicaSettings) encodeFile() ([]byte, error) {
	content, err := json.MarshalIndent(s, "", "  ")
	return append(content, '\n'), err
}

// Replica is the content of a replica directory.
type Replica struct {
	genesis.Replica
	Genesis            *genesis.Genesis
	Identity           *pki.PeerIdentity
	APICertificatePath string
	APIKeyPath         string
	DataDirectory      string
	// SignerKey is nil if Genesis has no signers.
	SignerKey *ecdsa.PrivateKey
	// RestoredEpoch is the registry epoch of the restore that filled DataDirectory, or 0.
	RestoredEpoch uint64
	Markers       Markers
	// IsGenesisOriginal is true if Genesis is known to be unedited since the first start.
	IsGenesisOriginal bool
}

// LoadReplica reads a replica directory and checks that its files belong together.
func LoadReplica(directory string) (*Replica, error) {
	settings, err := readSettings(filepath.Join(directory, replicaFile))
	if err != nil {
		return nil, err
	}
	document, err := genesis.Load(filepath.Join(directory, genesisFile))
	if err != nil {
		return nil, err
	}
	pair, err := readKeyPair(filepath.Join(directory, peerName))
	if err != nil {
		return nil, err
	}
	identity, err := pki.NewPeerIdentity([]byte(document.CACertificate), pair)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", directory, err)
	}
	if identity.ReplicaID != settings.ID {
		return nil, fmt.Errorf("%s: %s names replica %d, but the peer certificate names replica %d",
			directory, replicaFile, settings.ID, identity.ReplicaID)
	}
	var signerKey *ecdsa.PrivateKey
	if document.Signers != nil {
		if signerKey, err = client.LoadKey(filepath.Join(directory, signerKeyFile)); err != nil {
			return nil, err
		}
	}
	return &Replica{
		Replica:            settings.Replica,
		Genesis:            document,
		Identity:           identity,
		APICertificatePath: filepath.Join(directory, apiName+certificateExtension),
		APIKeyPath:         filepath.Join(directory, apiName+keyExtension),
		DataDirectory:      GetDataDirectory(directory),
		SignerKey:          signerKey,
		RestoredEpoch:      settings.RestoredEpoch,
		Markers:            locateMarkers(directory, document.RegistryID, settings.RestoredEpoch),
		IsGenesisOriginal:  isGenesisOriginal(document, filepath.Join(directory, genesisFile), GetDataDirectory(directory)),
	}, nil
}

func readSettings(path string) (replicaSettings, error) {
	var settings replicaSettings
	content, err := os.ReadFile(path)
	if err != nil {
		return settings, fmt.Errorf("expected a replica directory written by bcr init: %w", err)
	}
	if err := json.Unmarshal(content, &settings); err != nil {
		return settings, fmt.Errorf("parse %s: %w", path, err)
	}
	if settings.FormatVersion != replicaFormatVersion {
		return settings, fmt.Errorf("%s has format_version %d, expected %d", path, settings.FormatVersion, replicaFormatVersion)
	}
	return settings, nil
}

// AddReplica writes the directory of a replica, with certificates from the authority in layout. It fails if
// that directory exists. It does not change the membership of a running cluster.
func AddReplica(layout Layout, replica genesis.Replica) error {
	if err := replica.Validate(); err != nil {
		return err
	}
	clientURL, err := genesis.ParseURL(replica.ClientURL)
	if err != nil {
		return err
	}
	document, err := genesis.Load(layout.GenesisPath())
	if err != nil {
		return err
	}
	settings, err := replicaSettings{FormatVersion: replicaFormatVersion, Replica: replica}.encodeFile()
	if err != nil {
		return err
	}
	directory := layout.ReplicaDirectory(replica.ID)
	if err := filesystem.CreateNewDirectory(directory, directoryMode); err != nil {
		return err
	}
	issuePeer := func(authority *pki.Authority) (pki.KeyPair, error) { return authority.IssuePeer(replica.ID) }
	_, signerKeyErr := client.CreateKey(layout.getSignerKeyPath(replica.ID))
	if err := cmp.Or(
		signerKeyErr,
		document.Save(filepath.Join(directory, genesisFile)),
		issueKeyPair(layout, filepath.Join(directory, peerName), issuePeer),
		IssueServerCertificate(layout, filepath.Join(directory, apiName), clientURL.Hostname()),
		copyMarkers(layout, locateMarkers(directory, document.RegistryID, 0), document.RegistryID),
		filesystem.ReplaceFile(filepath.Join(directory, replicaFile), settings, publicFileMode),
	); err != nil {
		return errors.Join(err, os.RemoveAll(directory))
	}
	return nil
}

// ReplaceGenesis saves document in layout and in the directory of each of its replicas.
func ReplaceGenesis(layout Layout, document *genesis.Genesis) error {
	content, err := document.Encode()
	if err != nil {
		return err
	}
	var files []filesystem.File
	for _, replica := range document.Replicas {
		files = append(files, filesystem.File{Path: filepath.Join(layout.ReplicaDirectory(replica.ID), genesisFile), Content: content, Mode: publicFileMode})
	}
	return filesystem.ReplaceFiles(append(files, filesystem.File{Path: layout.GenesisPath(), Content: content, Mode: publicFileMode})...)
}

// RecordRestore saves document in layout and in the directory of each replica and gateway. The replicas of document then
// serve only the registry epoch restoredEpoch.
func RecordRestore(layout Layout, document *genesis.Genesis, restoredEpoch uint64) error {
	var files []filesystem.File
	for _, replica := range document.Replicas {
		path := filepath.Join(layout.ReplicaDirectory(replica.ID), replicaFile)
		settings, readErr := readSettings(path)
		settings.RestoredEpoch = restoredEpoch
		content, encodeErr := settings.encodeFile()
		if err := cmp.Or(readErr, encodeErr); err != nil {
			return err
		}
		files = append(files, filesystem.File{Path: path, Content: content, Mode: publicFileMode})
	}
	genesisFiles, err := buildGenesisFiles(layout, func(replaced *genesis.Genesis) { *replaced = *document })
	if err != nil {
		return err
	}
	return filesystem.ReplaceFiles(append(files, genesisFiles...)...)
}

// CheckNoRestoredData fails while a replica's directory holds the output of a restore, on which no replica has started there and
// created a log. A copy of that directory would overwrite the newer data on the replica's host.
func (l Layout) CheckNoRestoredData() error {
	for _, dataDirectory := range l.listPaths(GetDataDirectory("replica-*")) {
		if filesystem.MayExist(filepath.Join(dataDirectory, StateDirectory)) && !filesystem.MayExist(filepath.Join(dataDirectory, LogDirectory)) {
			return fmt.Errorf("%s holds restored data, and a copy of it would overwrite the replica's newer data: "+
				"first move the data directory of each replica that runs elsewhere out of %s", dataDirectory, l)
		}
	}
	return nil
}
