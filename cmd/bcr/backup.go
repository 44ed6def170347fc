package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/cmd/internal/cliflag"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/base/progress"
	"github.com/wuyan-lending/bcr/internal/node/backup"
	"github.com/wuyan-lending/bcr/internal/node/logarchive"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func init() {
	registerCommand(newBackupCommand)
	registerCommand(newRestoreCommand)
}

func newBackupCommand() *cobra.Command {
	var flags clusterFlags
	command := &cobra.Command{
		Use:   "backup FILE",
		Short: "Copy a running registry's state and bodies to FILE, or to standard output for -",
		Long: "Copy a running registry's state and bodies to FILE, or to standard output for -.\n\n" +
			"With several chains, FILE is a directory that gets NAME.backup for each. If some fail, the same command then saves only those.",
		Example: "  bcr backup --genesis cluster/genesis.json --token-file cluster/operator.token registry.backup",
		Args:    cobra.ExactArgs(1),
		RunE:    flags.backUpChains,
	}
	flags.bindFlags(command)
	cliflag.BindForce(command)
	return command
}

func (f *clusterFlags) saveBackup(command *cobra.Command, path, progressMessage string) error {
	registry, token, err := f.newOperatorClient()
	if err != nil {
		return err
	}
	defer registry.Close()
	config, err := f.getClientConfig()
	if err != nil {
		return err
	}
	var report *bcrv1.BackupReport
	err = writeOutput(command, path, func(output io.Writer) (err error) {
		report, err = backup.Download(command.Context(), registry, token, output, progress.NewLogger(progressMessage))
		return cmp.Or(err, genesis.CheckRegistryID(config.RegistryID, report.GetRegistryId()))
	})
	if err != nil || isStandardOutput(path) {
		return err
	}
	return printResult(command, report, "Saved "+formatBackupReport(report))
}

func newRestoreCommand() *cobra.Command {
	config := backup.RestoreConfig{ReportProgress: progress.NewLogger("restoring")}
	var publishedPath, pointTime, chainName string
	command := &cobra.Command{
		Use:   "restore --dir DIRECTORY FILE|ARCHIVE_URL",
		Short: "Restore FILE, standard input for -, or an archive into a new cluster directory and registry epoch",
		Long: "Restore FILE, standard input for -, or an archive into a new cluster directory and registry epoch.\n\n" +
			"With several chains, --dir is the existing cluster directory, and FILE may be the directory that bcr backup wrote.",
		Example: `  bcr init --dir restored --source source.json --hosts bcr1,bcr2,bcr3,bcr4,bcr5
  bcr restore --dir restored registry.backup
  bcr restore --dir restored --genesis genesis.json --time 2027-01-10T09:30:00Z s3://bcr-archive
  bcr restore --dir cluster --chain base backups`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			config.Epoch = cmp.Or(config.Epoch, uint64(time.Now().Unix()))
			if err := selectRestoreInput(&config, arguments[0], pointTime); err != nil {
				return err
			}
			if publishedPath != "" {
				published, err := genesis.Load(publishedPath)
				if err != nil {
					return err
				}
				config.Published = published
			}
			if config.Layout.HasSeveralChains() {
				return restoreChains(command, config, chainName)
			} else if chainName != "" {
				return fmt.Errorf("--chain needs a cluster directory with several chains, which %s is not", config.Layout)
			}
			report, err := backup.Restore(command.Context(), config)
			if err != nil {
				return err
			}
			return printResult(command, report, describeRestore(config, report))
		},
	}
	flags := command.Flags()
	flags.StringVar((*string)(&config.Layout), "dir", "", "cluster `directory` from bcr init --source whose replicas have never run (required)")
	flags.StringVar(&chainName, "chain", "", "`name` or id of the one chain of --dir to restore (default: all)")
	flags.Uint64Var(&config.Epoch, "epoch", 0, "new registry `epoch`, above every earlier one (default: the Unix time)")
	flags.BoolVar(&config.Freeze, "freeze", false, "start frozen, so that bcr cluster unfreeze can replace lost or faulty attestors")
	flags.BoolVar(&config.FirstReplicaOnly, "first-replica-only", false, "fill only the first replica's data directory, which you copy to the others")
	flags.StringVar(&publishedPath, "genesis", "", "old genesis `file`, for an archive, or if the backup lacks the attestors of an earlier release's unfreeze")
	flags.Uint64Var(&config.Point.Epoch, "from-epoch", 0, "registry `epoch` to read from the archive (default: its newest)")
	flags.Uint64Var(&config.Point.CommitIndex, "commit-index", 0, "last commit `index` to restore from the archive (default: its last)")
	flags.StringVar(&pointTime, "time", "", "restore the archive as of this RFC 3339 `time`, to the second")
	flags.BoolVar(&config.KeepArchive, "keep-archive", false, "make the new cluster continue with the archive, and copy no evicted pack")
	flags.BoolVar(&config.OnReplicas, "on-replicas", false, "write only a plan, with which each replica downloads its data from the archive at its first start")
	requireFlags(command, "dir")
	serializeCommands(&config.Layout, command)
	bindJSONFlag(command)
	return command
}

func selectRestoreInput(config *backup.RestoreConfig, argument, pointTime string) (err error) {
	if pointTime != "" {
		if config.Point.Time, err = time.Parse(time.RFC3339, pointTime); err != nil {
			return fmt.Errorf("--time is %q, expected the form 2027-01-10T09:30:00Z", pointTime)
		}
	}
	switch {
	case strings.Contains(argument, "://"):
		config.ArchiveURL = argument
	case config.Point != logarchive.RestorePoint{} || config.KeepArchive || config.OnReplicas:
		return errors.New("--from-epoch, --commit-index, --time, --keep-archive and --on-replicas need the URL of an archive in place of a backup file")
	default:
		config.Path = argument
	}
	return nil
}

func describeRestore(config backup.RestoreConfig, report *bcrv1.BackupReport) string {
	if config.OnReplicas {
		return fmt.Sprintf("Planned registry %s in epoch %d at commit index %d; each replica restores it at its first start",
			report.GetRegistryId(), report.GetRegistryEpoch(), report.GetCommitIndex())
	}
	return "Restored " + formatBackupReport(report)
}

func formatBackupReport(report *bcrv1.BackupReport) string {
	return fmt.Sprintf("registry %s in epoch %d at commit index %d: %d claims, of which %d are open",
		report.GetRegistryId(), report.GetRegistryEpoch(), report.GetCommitIndex(), report.GetClaimCount(), report.GetOpenClaimCount())
}
