// Command availability measures what lenders see during faults: the time without CLEAN, the time without a certificate, and
// the delay from a liquidation to its verdict and to a follower. Unlike its parent, it uses the product's client, whose
// failover is part of those figures. It injects no faults.
//
// With -duration it appends to -samples. It then prints the largest sample of each kind for each line of -faults.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"
)

type config struct {
	genesisPath, sourceURLs, wallet, policy   string
	liquidationsPath, samplesPath, faultsPath string
	duration, blockInterval                   time.Duration
}

func main() {
	var cfg config
	flag.StringVar(&cfg.genesisPath, "genesis", os.Getenv("BCR_GENESIS"), "genesis `file`, with the replicas and their CA")
	flag.StringVar(&cfg.sourceURLs, "source", os.Getenv("BCR_SOURCE"), "comma-separated `URLs` of all sources")
	flag.StringVar(&cfg.wallet, "wallet", "", "`address` of a wallet that is CLEAN")
	flag.StringVar(&cfg.policy, "policy", "never-liquidated", "`name` of a built-in policy")
	flag.StringVar(&cfg.liquidationsPath, "liquidations", "",
		"`file` with extra events of the simulated chain, each of which liquidates the wallet in its last topic for the first time")
	flag.DurationVar(&cfg.blockInterval, "block-interval", 500*time.Millisecond, "time between the blocks of the simulated chain")
	flag.StringVar(&cfg.samplesPath, "samples", "samples.jsonl", "`file` for the samples")
	flag.StringVar(&cfg.faultsPath, "faults", "", "`file` with a line for each fault: its Unix time in milliseconds, a space and its name")
	flag.DurationVar(&cfg.duration, "duration", 0, "duration of the measurement")
	flag.Parse()
	if err := runCommand(cfg); err != nil {
		fmt.Fprintln(os.Stderr, "availability:", err)
		os.Exit(1)
	}
}

func runCommand(cfg config) error {
	if cfg.duration > 0 {
		ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
		defer stop()
		ctx, cancel := context.WithTimeout(ctx, cfg.duration)
		defer cancel()
		if err := measureAvailability(ctx, cfg); err != nil {
			return err
		}
	}
	return printReport(os.Stdout, cfg.samplesPath, cfg.faultsPath)
}
