package main

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"os"
	"runtime/pprof"
	"time"

	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/cmd/internal/ballast"
	"github.com/wuyan-lending/bcr/cmd/internal/cliflag"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/base/parallel"
	"github.com/wuyan-lending/bcr/internal/testkit/harness"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/fullbook"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/workload"
)

func newBookCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "book",
		Short: "Run the main job for a whole book of borrowers, on one machine or many",
		Long: "On one machine, use `book run`. On several: `book plan` once, `book fund` for each replica and gateway before its first start,\n" +
			"`book generate` on each generator, and then `book report` with all of their results.",
	}
	command.AddCommand(newBookRunCommand(), newBookPlanCommand(), newBookFundCommand(), newBookAgeCommand(), newBookGenerateCommand(), newBookReportCommand())
	return command
}

// bookFlags are the flags that the book commands share.
type bookFlags struct {
	runFlags
	bookPath, genesisPath string
	target                fullbook.Target
}

func (f *bookFlags) bindBookPath(command *cobra.Command) {
	command.Flags().StringVar(&f.bookPath, "book", "", "the book's `file`")
	cobra.CheckErr(command.MarkFlagRequired("book"))
}

func (f *bookFlags) bindSize(command *cobra.Command) {
	command.Flags().IntVar(&f.overrides.BookClaimCount, "claims", 0, "number of claims (default: the workload's)")
	command.Flags().IntVar(&f.overrides.BookBlockCount, "blocks", 0, "number of blocks of the chain; allow 20 for each claim (default: the workload's)")
}

func (f *bookFlags) bindTarget(command *cobra.Command) {
	command.Flags().StringVar(&f.genesisPath, "genesis", "", "genesis `file` of the cluster, with or without the book's balances")
	command.Flags().StringSliceVar(&f.target.ReplicaURLs, "registry", nil, "`URLs` of the replicas (default: those in genesis)")
	cobra.CheckErr(command.MarkFlagRequired("genesis"))
}

func (f *bookFlags) loadBookWorkload(command *cobra.Command, path string) (*workload.Workload, error) {
	config, err := f.loadWorkload(command, path)
	if err != nil {
		return nil, err
	}
	if config.BookClaimCount == 0 {
		return nil, fmt.Errorf("workload %s has no book_claims", path)
	}
	return config, config.Validate()
}

// loadInputs reads the workload, the book and the genesis file.
func (f *bookFlags) loadInputs(command *cobra.Command, workloadPath string) (*workload.Workload, *fullbook.Book, error) {
	config, err := f.loadBookWorkload(command, workloadPath)
	if err != nil {
		return nil, nil, err
	}
	if f.target.Genesis, err = genesis.Load(f.genesisPath); err != nil {
		return nil, nil, err
	}
	if len(f.target.ReplicaURLs) == 0 {
		f.target.ReplicaURLs = f.target.Genesis.ListClientURLs()
	}
	book, err := fullbook.LoadBook(f.bookPath)
	return config, book, err
}

// planBook also saves the book, if it has a path.
func (f *bookFlags) planBook(command *cobra.Command, config *workload.Workload) (*fullbook.Book, error) {
	startTime, logger := time.Now(), newLogger(command)
	logger.Info("scanning the chain and planning the book", "claim_count", config.BookClaimCount)
	book, err := fullbook.PlanBook(command.Context(), config, f.seed)
	if err != nil {
		return nil, err
	}
	logger.Info("planned the book", "duration", time.Since(startTime))
	if f.bookPath != "" {
		err = book.Save(f.bookPath)
	}
	return book, err
}

func newBookRunCommand() *cobra.Command {
	var flags bookFlags
	command := &cobra.Command{
		Use:   "run WORKLOAD.json",
		Short: "Plan a book, start a cluster, send the book and check every claim",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			config, err := flags.loadBookWorkload(command, args[0])
			if err != nil {
				return err
			}
			book, err := fullbook.LoadBook(flags.bookPath)
			if errors.Is(err, fs.ErrNotExist) {
				book, err = flags.planBook(command, config)
			} else if err == nil {
				err = book.CheckPlannedFor(config, flags.seed)
			}
			if err != nil {
				return err
			}
			return runWithHarness(command, &flags.runFlags, printFullBookRun, func(runner *harness.Harness) (*harness.FullBookReport, error) {
				return runner.RunBook(command.Context(), config, book)
			})
		},
	}
	flags.bindFlags(command)
	flags.bindSize(command)
	command.Flags().StringVar(&flags.bookPath, "book", "", "`file` of the book, to create or reuse (default: none)")
	return command
}

func newBookPlanCommand() *cobra.Command {
	var flags bookFlags
	command := &cobra.Command{
		Use:   "plan WORKLOAD.json --book FILE",
		Short: "Scan the chain and write a book, which is the same on every machine",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			config, err := flags.loadBookWorkload(command, args[0])
			if err = errors.Join(err, cliflag.CheckOutputPath(command, flags.bookPath)); err != nil {
				return err
			}
			book, err := flags.planBook(command, config)
			if err != nil {
				return err
			}
			return printResult(command, flags.isJSON, book.Summarize(), printBookSummary)
		},
	}
	flags.bindBookPath(command)
	flags.bindSize(command)
	flags.bindSeed(command)
	bindJSONFlag(command, &flags.isJSON)
	cliflag.BindForce(command)
	return command
}

func newBookFundCommand() *cobra.Command {
	var flags bookFlags
	command := &cobra.Command{
		Use:   "fund GENESIS.json... --book FILE",
		Short: "Add the book's accounts to the genesis files of replicas and gateways that have never started",
		Long:  "Fund adds the book's accounts to genesis files. Anyone can derive their keys, so use it only for a test registry.",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			startTime := time.Now()
			book, err := fullbook.LoadBook(flags.bookPath)
			if err != nil {
				return err
			}
			for _, path := range paths {
				document, err := genesis.Load(path)
				if err != nil {
					return err
				}
				balances := book.ListBalances()
				maps.Copy(balances, document.Balances)
				document.Balances = balances
				if err := document.Save(path); err != nil {
					return err
				}
			}
			newLogger(command).Info("funded the accounts", "account_count", len(book.Accounts), "duration", time.Since(startTime))
			return nil
		},
	}
	flags.bindBookPath(command)
	return command
}

func newBookGenerateCommand() *cobra.Command {
	var flags bookFlags
	var options fullbook.Options
	var dispatcherURL, listenAddress, resultPath, profilePath string
	command := &cobra.Command{
		Use:   "generate WORKLOAD.json --book FILE --genesis FILE --source URLS --result FILE",
		Short: "Send a book to a running cluster, alone or with other generators, and read its verdicts",
		Long:  "Generate writes its result also after an interrupt or the workload's duration. Only `book report` checks it.",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) (err error) {
			options.Logger = newLogger(command)
			if err = errors.Join(cliflag.CheckOutputPath(command, resultPath), cliflag.CheckOutputPath(command, profilePath)); err != nil {
				return err
			}
			dispatcher := new(fullbook.Dispatcher)
			if options.Chunks = dispatcher; dispatcherURL != "" {
				options.Chunks = fullbook.RemoteDispatcher(dispatcherURL)
			} else if listenAddress != "" {
				listener, err := new(net.ListenConfig).Listen(command.Context(), "tcp", listenAddress)
				if err != nil {
					return err
				}
				server := &http.Server{Handler: dispatcher, ReadHeaderTimeout: time.Minute}
				defer server.Close()
				go func() { _ = server.Serve(listener) }() // It ends with Close.
			}
			config, book, err := flags.loadInputs(command, args[0])
			if err != nil {
				return err
			}
			if profilePath != "" {
				options.ObserveLoad = func(sendLoad func()) { profileLoad(profilePath, options.Logger, sendLoad) }
			}
			return ballast.RunWithBallast(func() error {
				result, err := fullbook.Generate(command.Context(), book, config, flags.target, options)
				if err != nil {
					return err
				}
				return result.Save(resultPath)
			})
		},
	}
	flags.bindBookPath(command)
	flags.bindTarget(command)
	flags.bindPace(command)
	cliflag.BindForce(command)
	bindStartTime(command, &options.StartTime)
	command.Flags().StringVar(&listenAddress, "listen", "", "`address` at which other generators take chunks of the book from this one")
	command.Flags().StringVar(&dispatcherURL, "dispatcher", "", "`URL` of the generator that has --listen")
	command.MarkFlagsMutuallyExclusive("listen", "dispatcher")
	command.Flags().StringSliceVar(&flags.target.SourceURLs, "source", nil, "`URLs` of the sources, which share the load")
	command.Flags().StringSliceVar(&flags.target.GatewayURLs, "gateway", nil, "`URLs` of the gateways")
	command.Flags().StringSliceVar(&flags.target.WatcherURLs, "watcher", nil, "`URLs` at which the watcher processes listen")
	command.Flags().StringVar(&resultPath, "result", "", "`file` for the result")
	command.Flags().StringVar(&profilePath, "cpu-profile", "", "`file` for a CPU profile of the load")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("source"), command.MarkFlagRequired("result")))
	return command
}

// profileLoad calls sendLoad, also if the profile fails.
func profileLoad(path string, logger *slog.Logger, sendLoad func()) {
	file, err := os.Create(path)
	if err == nil {
		defer file.Close()
		err = pprof.StartCPUProfile(file)
		defer pprof.StopCPUProfile()
	}
	if err != nil {
		logger.Warn("the CPU profile is missing", "error", err)
	}
	sendLoad()
}

func newBookReportCommand() *cobra.Command {
	var flags bookFlags
	var crashCount int
	command := &cobra.Command{
		Use:   "report WORKLOAD.json RESULT... --book FILE --genesis FILE",
		Short: "Merge the generators' results, and check every claim against the running cluster",
		Long:  "Report needs the result of every generator. It exits with status 1 on a violation.",
		Args:  cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, args []string) error {
			config, book, err := flags.loadInputs(command, args[0])
			if err != nil {
				return err
			}
			results := make([]*fullbook.Result, len(args)-1)
			err = parallel.ForEach(command.Context(), len(results), func(index int) (err error) {
				results[index], err = fullbook.LoadResult(args[1+index])
				return err
			})
			if err != nil {
				return err
			}
			if !command.Flags().Changed("crashes") {
				crashCount = fullbook.CountCrashes(config)
			}
			report, err := fullbook.BuildReport(command.Context(), book, config, flags.target, results, crashCount)
			if err != nil {
				return err
			}
			return errors.Join(printResult(command, flags.isJSON, report, printFullBook), checkViolationCount(report.ViolationCount))
		},
	}
	flags.bindBookPath(command)
	flags.bindTarget(command)
	bindJSONFlag(command, &flags.isJSON)
	command.Flags().IntVar(&crashCount, "crashes", 0, "number of crashes of the leader that the load must include (default: the workload's)")
	command.Flags().IntVar(&flags.overrides.WatcherCount, "watchers", 0, "number of watchers that must have kept up (default: the workload's)")
	return command
}
