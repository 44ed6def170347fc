package provision

import (
	"cmp"
	"crypto/ecdsa"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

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
	// SharesKeys means that the directory is PARENT/chains/CHAIN/NAME, and that PARENT/NAME has its keys and API certificate.
	SharesKeys bool `json:"shares_keys,omitempty"`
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
	keyDirectory := directory
	if settings.SharesKeys {
		absolute, err := filepath.Abs(directory)
		if err != nil {
			return nil, err
		}
		keyDirectory = filepath.Join(absolute, "../../..", filepath.Base(absolute))
	}
	pair, err := readSplitKeyPair(filepath.Join(directory, peerName), filepath.Join(keyDirectory, peerName))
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
		if signerKey, err = client.LoadKey(filepath.Join(keyDirectory, signerKeyFile)); err == nil {
			signerKey, err = deriveSignerKey(signerKey, identity.Scope)
		}
		if err != nil {
			return nil, err
		}
	}
	return &Replica{
		Replica:            settings.Replica,
		Genesis:            document,
		Identity:           identity,
		APICertificatePath: filepath.Join(keyDirectory, apiName+certificateExtension),
		APIKeyPath:         filepath.Join(keyDirectory, apiName+keyExtension),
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

// ListReplicas returns the replicas that have a directory in l and in its root, by ascending id.
func (l Layout) ListReplicas() (replicas []genesis.Replica, _ error) {
	for _, path := range l.listPaths("replica-*/" + replicaFile) {
		settings, err := readSettings(path)
		if err != nil {
			return nil, err
		}
		if l.isRoot() || filesystem.MayExist(l.GetRoot().ReplicaDirectory(settings.ID)) {
			replicas = append(replicas, settings.Replica)
		}
	}
	slices.SortFunc(replicas, func(left, right genesis.Replica) int { return cmp.Compare(left.ID, right.ID) })
	return replicas, nil
}

// AddReplica writes the directory of a replica of one chain, with certificates from the authority in layout. For the first
// chain it generates the keys, and fails if the directory exists. It does not change the membership of a running cluster.
func AddReplica(layout Layout, replica genesis.Replica) error {
	if err := replica.Validate(); err != nil {
		return err
	}
	document, genesisErr := genesis.Load(layout.GenesisPath())
	settings, settingsErr := replicaSettings{FormatVersion: replicaFormatVersion, Replica: replica, SharesKeys: !layout.isRoot()}.encodeFile()
	if err := cmp.Or(genesisErr, settingsErr); err != nil {
		return err
	}
	directory := layout.ReplicaDirectory(replica.ID)
	writePublicFiles := func() error {
		return cmp.Or(
			document.Save(filepath.Join(directory, genesisFile)),
			copyMarkers(layout, locateMarkers(directory, document.RegistryID, 0), document.RegistryID),
			filesystem.ReplaceFile(filepath.Join(directory, replicaFile), settings, publicFileMode),
		)
	}
	if !layout.isRoot() {
		if err := certifySharedPeerKey(layout, replica.ID); err != nil {
			return err
		}
		return writePublicFiles()
	}
	if err := filesystem.CreateNewDirectory(directory, directoryMode); err != nil {
		return err
	}
	if err := cmp.Or(generateReplicaKeys(layout, replica), writePublicFiles()); err != nil {
		return errors.Join(err, os.RemoveAll(directory))
	}
	return nil
}

func generateReplicaKeys(root Layout, replica genesis.Replica) error {
	clientURL, err := genesis.ParseURL(replica.ClientURL)
	if err != nil {
		return err
	}
	directory := root.ReplicaDirectory(replica.ID)
	_, signerKeyErr := client.CreateKey(root.getSignerKeyPath(replica.ID))
	return cmp.Or(
		signerKeyErr,
		issueKeyPair(root, filepath.Join(directory, peerName), func(authority *pki.Authority) (pki.KeyPair, error) { return authority.IssuePeer(replica.ID) }),
		IssueServerCertificate(root, filepath.Join(directory, apiName), clientURL.Hostname()),
	)
}

// certifySharedPeerKey gives a further chain's replica a peer certificate for the key of the root's replica with that id.
func certifySharedPeerKey(layout Layout, id uint64) error {
	const name = peerName + certificateExtension
	keyOwner, ownerErr := os.ReadFile(filepath.Join(layout.GetRoot().ReplicaDirectory(id), name))
	authority, authorityErr := loadAuthority(layout)
	if err := cmp.Or(ownerErr, authorityErr); err != nil {
		return err
	}
	certificate, err := authority.CertifyPeer(id, keyOwner)
	if err := cmp.Or(err, filesystem.CreateDirectory(layout.ReplicaDirectory(id), directoryMode)); err != nil {
		return err
	}
	return filesystem.ReplaceFile(filepath.Join(layout.ReplicaDirectory(id), name), certificate, publicFileMode)
}

// AddReplicaToChains is AddReplica for every chain. replica has the first chain's addresses. It returns the replica of each
// chain of Layout.ListChains. After an interruption, WriteHostFiles writes the missing directories.
func AddReplicaToChains(root Layout, replica genesis.Replica) (added []genesis.Replica, _ error) {
	chains, err := root.ListChains()
	if err := cmp.Or(replica.Validate(), err); err != nil {
		return nil, err
	}
	for _, chain := range chains {
		shifted, err := replica.ShiftPorts(chain.PortOffset)
		if err != nil {
			return nil, err
		}
		added = append(added, shifted)
	}
	for i, chain := range chains {
		if err := AddReplica(chain.Layout, added[i]); err != nil {
			return nil, err
		}
	}
	return added, nil
}

// ListShiftedReplicas returns the replicas of a chain with portOffset on the hosts of root.
func ListShiftedReplicas(root Layout, portOffset int) ([]genesis.Replica, error) {
	replicas, err := root.ListReplicas()
	for i := 0; i < len(replicas) && err == nil; i++ {
		replicas[i], err = replicas[i].ShiftPorts(portOffset)
	}
	return replicas, err
}

// addMissingReplicas gives each further chain a directory for each replica of the first.
func addMissingReplicas(root Layout) error {
	chains, err := root.ListChains()
	if err != nil {
		return err
	}
	for _, chain := range chains[1:] {
		replicas, err := ListShiftedReplicas(root, chain.PortOffset)
		for _, replica := range replicas {
			if err == nil && !filesystem.MayExist(filepath.Join(chain.Layout.ReplicaDirectory(replica.ID), replicaFile)) {
				err = AddReplica(chain.Layout, replica)
			}
		}
		if err != nil {
			return err
		}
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
		isRestored := filesystem.MayExist(filepath.Join(dataDirectory, StateDirectory)) || filesystem.MayExist(filepath.Join(dataDirectory, RestorePlanFile))
		if isRestored && !filesystem.MayExist(filepath.Join(dataDirectory, LogDirectory)) {
			return fmt.Errorf("%s holds restored data, and a copy of it would overwrite the replica's newer data: "+
				"first move the data directory of each replica that runs elsewhere out of %s", dataDirectory, l)
		}
	}
	return nil
}
