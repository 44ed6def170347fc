package provision

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/base/filesystem"
)

// markerDirectory is the subdirectory of a replica directory for the facts that must outlast its data directory and an
// outdated genesis file. Each fact is an empty file, so a copy of older files over the directory deletes none.
const markerDirectory = "markers"

// The kinds of marker.
const (
	memberMarker        = "member-"
	usedTokenMarker     = "used-token-"
	replacedTokenMarker = "replaced-token-"
	retiredTokenMarker  = "retired-token-"
)

// Markers is the path prefix of one replica's markers. It includes the registry id and the restored epoch, because a new
// or restored registry may be installed over the replica directory.
type Markers string

func locateMarkers(replicaDirectory string, registryID common.Hash, restoredEpoch uint64) Markers {
	return Markers(filepath.Join(replicaDirectory, markerDirectory, fmt.Sprintf("%.8x-%d-", registryID[:], restoredEpoch)))
}

func (m Markers) listValues(kind string) (values []string, _ error) {
	directory, prefix := filepath.Split(string(m) + kind)
	entries, err := os.ReadDir(directory)
	if os.IsNotExist(err) {
		return nil, nil
	}
	for _, entry := range entries {
		if value, isMatch := strings.CutPrefix(entry.Name(), prefix); isMatch {
			values = append(values, value)
		}
	}
	return values, err
}

// prepareFiles creates the directory of m, and returns the files of those values that have no marker yet.
func (m Markers) prepareFiles(kind string, values ...string) (files []filesystem.File, _ error) {
	for _, value := range values {
		path := string(m) + kind + value
		if _, err := os.Stat(path); err != nil {
			files = append(files, filesystem.File{Path: path, Mode: publicFileMode})
		}
	}
	if len(files) == 0 {
		return nil, nil
	}
	return files, filesystem.CreateDirectory(filepath.Dir(string(m)), directoryMode)
}

func (m Markers) recordValues(kind string, values ...string) error {
	files, err := m.prepareFiles(kind, values...)
	if err != nil {
		return err
	}
	return filesystem.ReplaceFiles(files...)
}

// ListMembers returns every id of RecordMembers.
func (m Markers) ListMembers() (ids []uint64, _ error) {
	values, err := m.listValues(memberMarker)
	for _, value := range values {
		if id, err := strconv.ParseUint(value, 10, 64); err == nil {
			ids = append(ids, id)
		}
	}
	return ids, err
}

// RecordMembers records that the registry has started, and that the replicas ids may hold its data.
func (m Markers) RecordMembers(ids ...uint64) error {
	var values []string
	for _, id := range ids {
		values = append(values, strconv.FormatUint(id, 10))
	}
	return m.recordValues(memberMarker, values...)
}

// TokenState is what a replica's markers say about an operator token. Replicas exchange its values.
type TokenState byte

const (
	// TokenUsable means that no marker excludes the token.
	TokenUsable TokenState = iota
	// TokenReplaced means that the replica has run with the token, and later with another one, which need not be newer.
	TokenReplaced
	// TokenRetired means that bcr rotate token has replaced the token.
	TokenRetired
)

// LoadTokenStates returns the state of each operator token that is not usable, for a replica that starts with tokenHash.
func (m Markers) LoadTokenStates(tokenHash common.Hash) (map[common.Hash]TokenState, error) {
	used, usedErr := m.listValues(usedTokenMarker)
	replaced, replacedErr := m.listValues(replacedTokenMarker)
	retired, retiredErr := m.listValues(retiredTokenMarker)
	if !slices.Contains(slices.Concat(replaced, retired), tokenHash.Hex()) { // Otherwise the genesis file is outdated.
		replaced = append(replaced, slices.DeleteFunc(used, func(value string) bool { return value == tokenHash.Hex() })...)
	}
	states := map[common.Hash]TokenState{}
	for _, value := range replaced {
		states[common.HexToHash(value)] = TokenReplaced
	}
	for _, value := range retired {
		states[common.HexToHash(value)] = TokenRetired
	}
	return states, cmp.Or(usedErr, replacedErr, retiredErr)
}

// RetireToken records that bcr rotate token has replaced the operator token with tokenHash.
func (m Markers) RetireToken(tokenHash common.Hash) error {
	return m.recordValues(retiredTokenMarker, tokenHash.Hex())
}

// RecordToken marks the operator token of every earlier call as replaced, except that with tokenHash. It covers a rotation of
// which the replica has received only the genesis file.
func (m Markers) RecordToken(tokenHash common.Hash) error {
	used, err := m.listValues(usedTokenMarker)
	earlier := slices.DeleteFunc(used, func(value string) bool { return value == tokenHash.Hex() })
	return cmp.Or(err, m.recordValues(replacedTokenMarker, earlier...), m.recordValues(usedTokenMarker, tokenHash.Hex()))
}

// listMarkers returns the markers of each replica directory in l, including those in the hosts' files, and the ids of l's own.
func (l Layout) listMarkers(registryID common.Hash) (markers []Markers, ids []uint64, _ error) {
	ownPaths := l.listPaths("replica-*/" + replicaFile)
	for index, path := range slices.Concat(ownPaths, l.listHostPaths(filepath.Join(l.getInstalledPaths().ReplicaDirectory, replicaFile))) {
		settings, err := readSettings(path)
		if err != nil {
			return nil, nil, err
		}
		markers = append(markers, locateMarkers(filepath.Dir(path), registryID, settings.RestoredEpoch))
		if index < len(ownPaths) {
			ids = append(ids, settings.ID)
		}
	}
	return markers, ids, nil
}

// RecordStart gives each replica directory in layout a marker for each other one and for addedIDs, so that the hosts'
// files start no second registry after a loss of their disks. Call it only once the registry is known to have started.
func RecordStart(layout Layout, addedIDs ...uint64) error {
	document, err := genesis.Load(layout.GenesisPath())
	if err != nil {
		return err
	}
	markers, ids, err := layout.listMarkers(document.RegistryID)
	for _, replicaMarkers := range markers {
		err = cmp.Or(err, replicaMarkers.RecordMembers(slices.Concat(ids, addedIDs)...))
	}
	return err
}

// buildRetiredTokenFiles returns the markers that retire the present operator token of layout on each of its replicas.
func buildRetiredTokenFiles(layout Layout) (files []filesystem.File, _ error) {
	document, err := genesis.Load(layout.GenesisPath())
	if err != nil {
		return nil, err
	}
	markers, _, err := layout.listMarkers(document.RegistryID)
	for _, replicaMarkers := range markers {
		added, prepareErr := replicaMarkers.prepareFiles(retiredTokenMarker, document.OperatorTokenHash.Hex())
		files, err = append(files, added...), cmp.Or(err, prepareErr)
	}
	return files, err
}

// copyMarkers gives destination the markers of every replica directory in layout.
func copyMarkers(layout Layout, destination Markers, registryID common.Hash) error {
	markers, _, err := layout.listMarkers(registryID)
	for _, origin := range markers {
		for _, kind := range []string{memberMarker, replacedTokenMarker, retiredTokenMarker} {
			values, listErr := origin.listValues(kind)
			err = cmp.Or(err, listErr, destination.recordValues(kind, values...))
		}
	}
	return err
}
