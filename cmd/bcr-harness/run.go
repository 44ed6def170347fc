package main

import (
	"errors"
	"io"

	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/cmd/internal/ballast"
	"github.com/wuyan-lending/bcr/cmd/internal/cliflag"
	"github.com/wuyan-lending/bcr/internal/testkit/harness"
)

func newRunCommand() *cobra.Command {
	var flags runFlags
	command := &cobra.Command{
		Use:   "run WORKLOAD.json",
		Short: "Run a workload and check every outcome",
		Long: "Run starts a cluster, or with --genesis uses a running one, sends the workload's open-loop load and checks\n" +
			"every outcome against an oracle. It exits with status 1 on a violation.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			if err := cliflag.CheckOutputPath(command, flags.options.HistoryPath); err != nil {
				return err
			}
			config, err := flags.loadWorkload(command, args[0])
			if err != nil {
				return err
			}
			if running := flags.options.Running; running.GenesisPath == "" && (len(running.ReplicaURLs)+len(running.GatewayURLs) > 0 || running.SourceURL != "") {
				return errors.New("--registry, --gateway and --source need --genesis and --key")
			}
			return runWithHarness(command, &flags, printReport, func(runner *harness.Harness) (*harness.Report, error) {
				return runner.Run(command.Context(), config, flags.seed)
			})
		},
	}
	flags.bindFlags(command)
	cliflag.BindForce(command)
	running := &flags.options.Running
	command.Flags().StringVar(&flags.options.HistoryPath, "history", "", "`file` for every request and response (default: saved only on a violation)")
	command.Flags().StringVar(&running.GenesisPath, "genesis", "", "genesis `file` of a running cluster")
	command.Flags().StringVar(&running.KeyPath, "key", "", "key `file` of a funded account of that cluster")
	command.Flags().StringSliceVar(&running.ReplicaURLs, "registry", nil, "`URLs` of its replicas (default: those in genesis)")
	command.Flags().StringSliceVar(&running.GatewayURLs, "gateway", nil, "`URLs` of its gateways")
	command.Flags().StringVar(&running.SourceURL, "source", "", "`URL` of its source, for a workload with refuters")
	bindStartTime(command, &flags.options.StartTime)
	command.MarkFlagsRequiredTogether("genesis", "key")
	return command
}

// checkedReport is a pointer to a report.
type checkedReport interface {
	comparable
	CountViolations() int
}

// runWithHarness prints the report that run returns, if any, and fails if that has a violation.
func runWithHarness[Report checkedReport](
	command *cobra.Command, flags *runFlags, printText func(io.Writer, Report), run func(*harness.Harness) (Report, error),
) error {
	runner, err := harness.New(flags.options)
	if err != nil {
		return err
	}
	defer runner.Close()
	var report, noReport Report
	err = ballast.RunWithBallast(func() (err error) { // The generator's garbage collection counts as latency.
		report, err = run(runner)
		return err
	})
	if report == noReport {
		return err
	}
	return errors.Join(err, printResult(command, flags.isJSON, report, printText), checkViolationCount(report.CountViolations()))
}
