package main

import (
	"context"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/base/parallel"
	"github.com/wuyan-lending/bcr/internal/encoding/bodycodec"
	"github.com/wuyan-lending/bcr/internal/source/simulated"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/plan"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/workload"
	"github.com/wuyan-lending/bcr/ledger"
)

const (
	// This many claims are encoded before the measurement, and then stored repeatedly under new keys.
	mixedClaimCount = 20_000
	bulkClaimCount  = 100
	seed            = 1
)

// values holds, for each claim, the request that the harness sends and the body that a replica stores.
type values struct{ submissions, bodies []string }

func prepareValues(ctx context.Context, workloadPath string, claimCount int) (values, error) {
	chain, planned, err := planClaims(ctx, workloadPath, claimCount)
	if err != nil {
		return values{}, err
	}
	roots := make([]common.Hash, chain.Config().BlockCount)
	err = parallel.ForEach(ctx, len(roots), func(height int) error {
		var block ledger.Block
		err := chain.ReadBlock(uint64(height), &block)
		roots[height] = block.EventsRoot()
		return err
	})
	if err != nil {
		return values{}, err
	}
	prepared := values{make([]string, len(planned.Claims)), make([]string, len(planned.Claims))}
	return prepared, parallel.ForEach(ctx, len(planned.Claims), func(index int) error {
		request := planned.BuildClaimRequest(index)
		statement, err := claim.FromProto(request.GetClaim())
		if err != nil {
			return err
		}
		verified, err := statement.VerifyMembers(request.GetProvenMembers(), func(height uint64) (common.Hash, error) { return roots[height], nil })
		if err != nil {
			return err
		}
		encoded, err := proto.Marshal(request)
		prepared.submissions[index], prepared.bodies[index] = string(encoded), string(bodycodec.CompressMembers(verified.Members))
		return err
	})
}

func planClaims(ctx context.Context, workloadPath string, claimCount int) (*simulated.Chain, *plan.Plan, error) {
	config, err := workload.Load(workloadPath)
	if err != nil {
		return nil, nil, err
	}
	config.Rate, config.Duration.Duration = float64(claimCount), time.Second
	chain, err := plan.NewPresetChain(config.Chain)
	if err != nil {
		return nil, nil, err
	}
	corpus, err := plan.ScanCorpus(ctx, chain, chain.Config().BlockCount-1, seed)
	if err != nil {
		return nil, nil, err
	}
	planned, err := plan.New(ctx, corpus, config, plan.Registry{ID: common.Hash{1}, SourceID: common.Hash{1}}, seed)
	return chain, planned, err
}
