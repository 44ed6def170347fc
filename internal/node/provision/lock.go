package provision

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"github.com/gofrs/flock"

	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/base/filesystem"
)

const lockPollInterval = 50 * time.Millisecond

// temporarySecretPattern matches the name that a filesystem.Replacement gives a key or token until it is committed.
var temporarySecretPattern = regexp.MustCompile(`^\..+\.(key|token)\d{8,}$`)

// Lock waits until no other command changes l, and excludes them until the result is closed. It calls reportWait once if it
// has to wait. The lock is on the directory itself, so it adds no file, and ends with the process. Lock deletes the
// temporary secrets of an earlier holder.
func (l Layout) Lock(ctx context.Context, reportWait func(Layout)) (*flock.Flock, error) {
	l = l.GetRoot()
	lock := flock.New(filepath.Clean(string(l)), flock.SetFlag(os.O_RDONLY))
	isLocked, err := lock.TryLock()
	if !isLocked && err == nil {
		reportWait(l)
		_, err = lock.TryLockContext(ctx, lockPollInterval)
	}
	if err != nil {
		return nil, fmt.Errorf("lock directory %s: %w", l, err)
	}
	if err := l.deleteTemporarySecrets(); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

// deleteTemporarySecrets deletes the copies of keys and tokens that a killed command was about to rename.
func (l Layout) deleteTemporarySecrets() error {
	var paths []string
	for _, layout := range l.listChainLayouts() {
		paths = slices.Concat(paths, layout.listPaths(".*"), layout.listNodePaths(".*"))
	}
	// An unreadable directory fails the command that needs it.
	_ = filepath.WalkDir(l.HostsDirectory(), func(path string, _ fs.DirEntry, _ error) error {
		paths = append(paths, path)
		return nil
	})
	for _, path := range paths {
		if !temporarySecretPattern.MatchString(filepath.Base(path)) {
			continue
		}
		if err := os.Remove(path); err != nil {
			return err
		}
	}
	return nil
}

// CreateAndLock is Lock for a directory that need not exist.
func (l Layout) CreateAndLock(ctx context.Context, reportWait func(Layout)) (*flock.Flock, error) {
	if err := filesystem.CreateDirectory(string(l), directoryMode); err != nil {
		return nil, err
	}
	return l.Lock(ctx, reportWait)
}

// EditGenesis loads, edits and saves a genesis under the lock of its cluster directory, or else of its own directory. path is
// a genesis.json, or a chains.json with the chain chainName.
func EditGenesis(ctx context.Context, path, chainName string, reportWait func(Layout), edit func(*genesis.Genesis) error) error {
	target, err := filepath.EvalSymlinks(path)
	if err == nil {
		target, err = filepath.Abs(target)
	}
	if err != nil {
		return err
	}
	layout := Layout(filepath.Dir(target))
	for ancestor := target; ancestor != filepath.Dir(ancestor); ancestor = filepath.Dir(ancestor) {
		if layouts := findLayouts(ancestor); len(layouts) > 0 {
			layout = layouts[0]
			break
		}
	}
	lock, err := layout.Lock(ctx, reportWait)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := editGenesisFile(path, chainName, edit); err != nil {
		return err
	}
	return WriteChainsFile(layout)
}

func editGenesisFile(path, chainName string, edit func(*genesis.Genesis) error) error {
	content, readErr := os.ReadFile(path)
	chains, parseErr := genesis.ParseChains(content)
	if err := cmp.Or(readErr, parseErr); err != nil {
		return fmt.Errorf("genesis file %s: %w", path, err)
	}
	chain, err := chains[0], error(nil)
	if genesis.IsChainsFile(content) {
		chain, err = genesis.FindChain(chains, chainName)
	}
	if err == nil {
		err = edit(chain.Genesis)
	}
	if err != nil {
		return err
	}
	if !genesis.IsChainsFile(content) {
		return chain.Genesis.Save(path)
	}
	if content, err = genesis.EncodeChains(chains); err != nil {
		return err
	}
	return filesystem.ReplaceFile(path, content, publicFileMode)
}
