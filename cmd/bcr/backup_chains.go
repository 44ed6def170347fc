package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/base/filesystem"
	"github.com/wuyan-lending/bcr/internal/node/backup"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	backupExtension = ".backup"
	// incompleteMarker is in a backup directory from before its first backup until after its last. Only then does a repeated
	// command keep a backup that it finds, so that a daily job with one path cannot succeed without a new backup.
	incompleteMarker = "INCOMPLETE"
)

// locateChainFile returns the file of a chain if path is a directory, and otherwise path.
func locateChainFile(path, chainName, extension string) string {
	if info, err := os.Stat(path); err == nil && info.IsDir() && chainName != "" {
		return filepath.Join(path, chainName+extension)
	}
	return path
}

// createChainFileDirectory creates the directory at path, which gets a file for each of several chains.
func createChainFileDirectory(path string) error {
	if info, err := os.Stat(path); isStandardOutput(path) || err == nil && !info.IsDir() {
		return fmt.Errorf("%s is not a directory, which several chains need: name a directory, or set --chain", path)
	}
	return filesystem.CreateDirectory(path, 0o700)
}

// backUpChains saves the backup of the only chain at arguments[0], or else that of each chain in the directory arguments[0].
func (f *clusterFlags) backUpChains(command *cobra.Command, arguments []string) error {
	split, err := f.splitByChain()
	if err != nil {
		return err
	}
	isForced, _ := command.Flags().GetBool("force")
	markerPath, isResumed := filepath.Join(arguments[0], incompleteMarker), false
	if len(split) > 1 {
		if isResumed, err = startBackupDirectory(arguments[0], isForced); err != nil {
			return err
		}
	}
	err = f.forEachChain(func(command *cobra.Command, flags *clusterFlags, _ []string) error {
		path := locateChainFile(arguments[0], flags.chainName, backupExtension)
		if isResumed && filesystem.MayExist(path) {
			_, err := fmt.Fprintf(command.ErrOrStderr(), "Kept %s, which the incomplete command saved.\n", path)
			return err
		}
		if len(split) > 1 {
			return flags.saveBackup(command, path, "backing up "+flags.chainName)
		}
		return flags.saveBackup(command, path, "backing up")
	})(command, arguments)
	if err == nil && len(split) > 1 {
		if err = os.Remove(markerPath); errors.Is(err, fs.ErrNotExist) {
			return nil
		}
	}
	return err
}

// startBackupDirectory reports whether directory holds only backups of an earlier command that did not finish.
func startBackupDirectory(directory string, isForced bool) (isResumed bool, _ error) {
	if err := createChainFileDirectory(directory); err != nil {
		return false, err
	}
	markerPath := filepath.Join(directory, incompleteMarker)
	existing, err := fs.Glob(os.DirFS(directory), "*"+backupExtension)
	switch {
	case err != nil || filesystem.MayExist(markerPath):
		return !isForced, err
	case len(existing) == 0:
		return false, filesystem.ReplaceFile(markerPath, nil, 0o644)
	case !isForced:
		return false, fmt.Errorf("%s already has %s: name another directory, or add --force to replace its backups", directory, existing[0])
	}
	return false, nil
}

// restoreChains restores the chain nameOrID, or else every chain, within the cluster directory config.Layout.
func restoreChains(command *cobra.Command, config backup.RestoreConfig, nameOrID string) error {
	chains, err := config.Layout.SelectChains(nameOrID)
	if err != nil {
		return err
	}
	if info, err := os.Stat(config.Path); len(chains) > 1 && config.ArchiveURL == "" && (err != nil || !info.IsDir()) {
		return fmt.Errorf("%s is not a directory of bcr backup, which several chains need: name that directory, or set --chain", config.Path)
	}
	if len(chains) > 1 && (config.Point.CommitIndex != 0 || config.Point.Epoch != 0) {
		return errors.New("--commit-index and --from-epoch apply to one chain: set --chain, or use --time")
	}
	var tasks []chainTask
	for _, chain := range chains {
		tasks = append(tasks, chainTask{chain.Name, func(command *cobra.Command) error {
			layoutMutex.Lock() // Each restore rewrites chains.json and the hosts' files.
			defer layoutMutex.Unlock()
			report, err := restoreChain(command.Context(), config, chain)
			if err != nil {
				return err
			}
			return printResult(command, report, fmt.Sprintf("%s\nInstall the hosts' files with %s, and publish %s.",
				describeRestore(config, report), provision.GetDataDirectory(filepath.Join(string(chain.Layout), "replica-N")), chain.Layout.ChainsPath()))
		}})
	}
	return runChainTasks(command, tasks)
}

func restoreChain(ctx context.Context, config backup.RestoreConfig, chain provision.Chain) (report *bcrv1.BackupReport, _ error) {
	current, err := genesis.Load(chain.Layout.GenesisPath())
	if err != nil {
		return nil, err
	}
	if config.Published == nil || config.Published.RegistryID != current.RegistryID {
		config.Published = current
	}
	config.Path = locateChainFile(config.Path, chain.Name, backupExtension)
	err = provision.RestoreChain(chain, func(staged provision.Layout) (err error) {
		config.Layout = staged
		report, err = backup.Restore(ctx, config)
		return err
	})
	return report, err
}
