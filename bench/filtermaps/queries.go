package main

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/source/simulated"
	"github.com/wuyan-lending/bcr/policy"
)

const (
	roundCount = 3
	// lowestWalletRank leaves out the exchanges and other wallets whose histories have millions of events.
	lowestWalletRank = 100
)

type queryMethod struct {
	name  string
	query func(context.Context, claim.Scope) (uint64, error)
}

// compareQueries alternates between the indexes, with new wallets from a Zipf distribution in each round.
func compareQueries(ctx context.Context, ours *bcrIndex, theirs *gethIndex, queryCount int) error {
	liquidations, err := policy.GetBuiltin("aave-v3")
	if err != nil {
		return err
	}
	transfers, err := claim.NewFilter([]claim.Term{{Contract: ours.chain.Token(0), Topic0: simulated.TransferTopic, Slot: claim.Topic1}})
	if err != nil {
		return err
	}
	methods := []queryMethod{{"bcr count", ours.countEvents}, {"bcr fetch", ours.fetchEvents}, {"filtermaps", theirs.fetchEvents}}
	config, random := ours.chain.Config(), rand.New(rand.NewPCG(1, 2))
	for _, query := range slices.Repeat([]policy.Policy{liquidations, {Name: "transfers", Filter: transfers}}, roundCount) {
		scopes := make([]claim.Scope, queryCount)
		for i := range scopes {
			rank := lowestWalletRank * math.Pow(float64(config.WalletCount)/lowestWalletRank, random.Float64())
			scopes[i] = claim.Scope{ThroughHeight: config.BlockCount - 1, Subject: new(ours.chain.Wallet(int(rank))), Filter: query.Filter}
		}
		if err := runRound(ctx, query.Name, scopes, methods); err != nil {
			return err
		}
	}
	return nil
}

// runRound prints each method's mean time for a query.
func runRound(ctx context.Context, name string, scopes []claim.Scope, methods []queryMethod) error {
	fmt.Printf("%-10s", name)
	var expectedCounts []uint64
	var eventCount uint64
	for _, method := range methods {
		start := time.Now()
		for i, scope := range scopes {
			count, err := method.query(ctx, scope)
			if err != nil {
				return fmt.Errorf("%s: %w", method.name, err)
			}
			if i == len(expectedCounts) {
				expectedCounts, eventCount = append(expectedCounts, count), eventCount+count
			}
			if count != expectedCounts[i] {
				return fmt.Errorf("%s found %d events of wallet %s, expected %d", method.name, count, scope.Subject, expectedCounts[i])
			}
		}
		fmt.Printf("  %s %.1f µs,", method.name, float64(time.Since(start).Microseconds())/float64(len(scopes)))
	}
	fmt.Printf("  %.1f events a query\n", float64(eventCount)/float64(len(scopes)))
	return nil
}
