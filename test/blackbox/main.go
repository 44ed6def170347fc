// Command blackbox sends load to a running registry, records every request and response, and checks the
// record against the promises of docs/guarantees.md.
//
// It is written from the documentation and shares only the generated protobuf packages with the product,
// so a bug in the product's encodings, client or harness cannot hide itself here. It injects no faults.
// It must be able to reach every running replica, because it counts an unreachable majority as an outage.
// It must also reach every source that a replica reaches, and a replica that is ready must reach those that it reaches.
// The registry needs a series of -policy with a keeper, and -blocks blocks from the last 22 hours.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"time"
)

type config struct {
	genesisPath  string
	sourceURLs   string
	gatewayURLs  string
	builtinName  string
	bookPath     string
	keyPath      string
	historyPath  string
	duration     time.Duration
	drainTimeout time.Duration
	seed         uint64
	rate         uint
	blockCount   uint64
	walletCount  uint
	checkOnly    bool
}

func main() {
	var cfg config
	flag.StringVar(&cfg.genesisPath, "genesis", os.Getenv("BCR_GENESIS"), "genesis `file`, with the replicas and their CA")
	flag.StringVar(&cfg.sourceURLs, "source", os.Getenv("BCR_SOURCE"), "comma-separated `URLs` of all sources")
	flag.StringVar(&cfg.gatewayURLs, "gateway", os.Getenv("BCR_GATEWAY"), "comma-separated `URLs` of gateways, which get half of the claims and relay sweep feeds")
	flag.StringVar(&cfg.bookPath, "book", "", "`file` with further wallets to monitor, one on each line")
	flag.StringVar(&cfg.builtinName, "policy", "never-liquidated", "`name` of a built-in policy whose terms do not change during the run")
	flag.StringVar(&cfg.keyPath, "key", os.Getenv("BCR_KEY"), "key `file` of a funded account")
	flag.StringVar(&cfg.historyPath, "history", "history.jsonl.gz", "`file` for the recorded operations")
	flag.DurationVar(&cfg.duration, "duration", time.Minute, "duration of the load")
	flag.DurationVar(&cfg.drainTimeout, "drain-timeout", 2*time.Minute,
		"time after the load to settle every claim and read it from every replica; raise it with -rate")
	flag.Uint64Var(&cfg.seed, "seed", 1, "seed of the scenarios")
	flag.UintVar(&cfg.rate, "rate", 50, "scenarios started each second")
	flag.Uint64Var(&cfg.blockCount, "blocks", 1000, "number of latest source blocks that the claims are about")
	flag.UintVar(&cfg.walletCount, "wallets", 1000, "number of busiest wallets to monitor, below 10,000")
	flag.BoolVar(&cfg.checkOnly, "check-only", false, "check an existing history and send nothing")
	flag.Parse()
	if err := runChecker(context.Background(), cfg, os.Stdout); err != nil {
		fmt.Fprintln(os.Stderr, "blackbox:", err)
		os.Exit(1)
	}
}

// runChecker obtains a history, prints its report to output, and fails if a rule is violated.
func runChecker(ctx context.Context, cfg config, output io.Writer) error {
	operations, err := obtainHistory(ctx, cfg)
	if err != nil {
		return err
	}
	result, err := checkHistory(operations)
	if err != nil {
		return err
	}
	result.print(output)
	if count := result.countViolations(); count > 0 {
		return fmt.Errorf("%d violations; operation N is line N of %s", count, cfg.historyPath)
	}
	return nil
}

func obtainHistory(ctx context.Context, cfg config) ([]*operation, error) {
	if cfg.checkOnly {
		return readHistory(cfg.historyPath)
	}
	if cfg.rate == 0 || cfg.blockCount == 0 || cfg.duration <= 0 {
		return nil, errors.New("-rate, -blocks and -duration must be positive")
	}
	operations, err := runLoad(ctx, cfg)
	if err != nil {
		return nil, err
	}
	return operations, writeHistory(cfg.historyPath, operations)
}
