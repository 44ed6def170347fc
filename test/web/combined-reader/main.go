// Command combined-reader is the Go lender of combined.benchmark.js. Its arguments are a chains.json and a file with a wallet on each
// line. For each input line "METHOD CHAIN", where CHAIN may be "all", it prints the milliseconds that the read took.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// These are as in `bcr verdict --wallets`.
const batchSize, maxBatchesInFlight = 2000, 16

// lender reads all chains through combined, or one chain through registry. Outlines always come from combined.
type lender struct {
	combined *client.Combined
	registry *client.Client
	policy   policy.Policy
}

func main() {
	if err := serveReads(context.Background(), os.Args[1], os.Args[2]); !errors.Is(err, io.EOF) {
		log.Fatal(err)
	}
}

func serveReads(ctx context.Context, chainsPath, bookPath string) error {
	lenders, err := connectLenders(ctx, chainsPath)
	book, readErr := os.ReadFile(bookPath)
	wallets := strings.Fields(string(book))
	for err = errors.Join(err, readErr); err == nil; {
		var method, chain string
		if _, err := fmt.Scanln(&method, &chain); err != nil {
			return err
		}
		startTime := time.Now()
		switch method {
		case "wallet":
			err = lenders[chain].readWallet(ctx, wallets[0])
		case "outlines":
			err = readBook(ctx, wallets, lenders[chain].readOutlines)
		default:
			err = readBook(ctx, wallets, lenders[chain].readVerdicts)
		}
		if err == nil {
			fmt.Println(time.Since(startTime).Seconds() * 1000)
		}
	}
	return err
}

func connectLenders(ctx context.Context, chainsPath string) (map[string]lender, error) {
	chains, chainsErr := genesis.LoadChains(chainsPath)
	required, err := policy.LoadRequirements("never-liquidated")
	if err := errors.Join(chainsErr, err); err != nil {
		return nil, err
	}
	all, err := client.NewCombined(chains, required, client.Config{})
	if err != nil {
		return nil, err
	}
	lenders := map[string]lender{"all": {combined: all}}
	for _, chain := range chains {
		alone := lender{registry: all.GetClient(chain.Name)}
		if alone.combined, err = client.NewCombined([]genesis.Chain{chain}, required, client.Config{}); err != nil {
			return nil, err
		}
		if alone.policy, err = alone.registry.LoadPolicy(ctx, "never-liquidated"); err != nil {
			return nil, err
		}
		lenders[chain.Name] = alone
	}
	return lenders, nil
}

func readBook(ctx context.Context, wallets []string, readBatch func(context.Context, []string) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxBatchesInFlight)
	for batch := range slices.Chunk(wallets, batchSize) {
		group.Go(func() error { return readBatch(ctx, batch) })
	}
	return group.Wait()
}

func (l lender) readWallet(ctx context.Context, wallet string) error {
	if l.registry == nil {
		verdict, err := l.combined.GetVerdict(ctx, wallet)
		return checkKinds(err, 1, func(int) bcrv1.VerdictKind { return verdict.GetKind() })
	}
	response, err := l.registry.GetVerdict(ctx, &bcrv1.GetVerdictRequest{Wallet: wallet, Policy: l.policy.ToProtoAtTime(time.Now())})
	return checkKinds(err, 1, func(int) bcrv1.VerdictKind { return response.GetVerdict().GetKind() })
}

func (l lender) readOutlines(ctx context.Context, wallets []string) error {
	outlines, indexes, err := l.combined.GetOutlines(ctx, wallets)
	return checkKinds(err, len(wallets), func(i int) bcrv1.VerdictKind { return outlines[indexes[i]].GetKind() })
}

func (l lender) readVerdicts(ctx context.Context, wallets []string) error {
	if l.registry == nil {
		verdicts, err := l.combined.GetVerdicts(ctx, wallets)
		return checkKinds(err, len(wallets), func(i int) bcrv1.VerdictKind { return verdicts[i].GetKind() })
	}
	response, err := l.registry.BatchGetVerdicts(ctx, &bcrv1.BatchGetVerdictsRequest{Wallets: wallets, Policy: l.policy.ToProtoAtTime(time.Now())})
	return checkKinds(err, len(wallets), func(i int) bcrv1.VerdictKind { return response.GetVerdicts()[i].GetKind() })
}

// checkKinds returns readErr, or an error unless the kinds of a batch are those that combined.benchmark.js expects.
func checkKinds(readErr error, walletCount int, getKind func(walletIndex int) bcrv1.VerdictKind) error {
	for i := 0; readErr == nil && i < walletCount; i++ {
		expected := bcrv1.VerdictKind_VERDICT_KIND_CLEAN
		if i%100 == 99 {
			expected = bcrv1.VerdictKind_VERDICT_KIND_EVENTS_FOUND
		}
		if kind := getKind(i); kind != expected {
			return fmt.Errorf("wallet %d of a batch is %v, expected %v", i, kind, expected)
		}
	}
	return readErr
}
