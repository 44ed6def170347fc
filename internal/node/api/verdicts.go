package api

import (
	"context"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/registry/verdict"
	"github.com/wuyan-lending/bcr/internal/rpc/admission"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	maxBatchWallets = 10_000
	// walletsPerTask divides a batch, so that other clients get the worker in between.
	walletsPerTask = 64
)

// GetVerdict implements RegistryService.
func (s *Server) GetVerdict(ctx context.Context, request *bcrv1.GetVerdictRequest) (*bcrv1.GetVerdictResponse, error) {
	wallet, policy, err := parseWalletQuery(request.GetWallet(), request.GetPolicy())
	if err != nil {
		return nil, err
	}
	policy.OmitFullGapTerms = request.GetOmitFullGapTerms()
	return readConsistent(ctx, s, request.GetConsistency(), func(view *registry.View) (*bcrv1.GetVerdictResponse, error) {
		verdicts, err := admission.RunOnWorker(ctx, func() ([]*bcrv1.Verdict, error) {
			return s.verdicts.Evaluate(ctx, view, policy, wallet)
		})
		if err != nil {
			return nil, err
		}
		return &bcrv1.GetVerdictResponse{CommitIndex: view.CommitIndex(), Verdict: verdicts[0]}, nil
	})
}

// GetGaps implements RegistryService.
func (s *Server) GetGaps(ctx context.Context, request *bcrv1.GetGapsRequest) (*bcrv1.GetGapsResponse, error) {
	wallet, policy, err := parseWalletQuery(request.GetWallet(), request.GetPolicy())
	if err != nil {
		return nil, err
	}
	return readConsistent(ctx, s, request.GetConsistency(), func(view *registry.View) (*bcrv1.GetGapsResponse, error) {
		ranges, err := admission.RunOnWorker(ctx, func() ([]*bcrv1.HeightRange, error) {
			return s.verdicts.GetGaps(view, policy, wallet)
		})
		return &bcrv1.GetGapsResponse{CommitIndex: view.CommitIndex(), Ranges: ranges}, err
	})
}

func parseWalletQuery(walletText string, policyMessage *bcrv1.Policy) (common.Address, *verdict.Policy, error) {
	wallet, err := ledger.ParseAddress("wallet", walletText)
	if err != nil {
		return common.Address{}, nil, err
	}
	policy, err := verdict.PolicyFromProto(policyMessage)
	return wallet, policy, err
}

// BatchGetVerdicts implements RegistryService.
func (s *Server) BatchGetVerdicts(ctx context.Context, request *bcrv1.BatchGetVerdictsRequest) (*bcrv1.BatchGetVerdictsResponse, error) {
	wallets, err := parseWallets(request.GetWallets())
	if err != nil {
		return nil, err
	}
	policy, err := verdict.PolicyFromProto(request.GetPolicy())
	if err != nil {
		return nil, err
	}
	policy.OmitFullGapTerms = true
	return readConsistent(ctx, s, request.GetConsistency(), func(view *registry.View) (*bcrv1.BatchGetVerdictsResponse, error) {
		response := &bcrv1.BatchGetVerdictsResponse{CommitIndex: view.CommitIndex(), Verdicts: make([]*bcrv1.Verdict, 0, len(wallets))}
		responseBytes := 0
		for chunk := range slices.Chunk(wallets, walletsPerTask) {
			verdicts, err := admission.RunOnWorker(ctx, func() ([]*bcrv1.Verdict, error) {
				return s.verdicts.Evaluate(ctx, view, policy, chunk...)
			})
			if err != nil {
				return nil, err
			}
			response.Verdicts = append(response.Verdicts, verdicts...)
			chunkBytes := proto.Size(&bcrv1.BatchGetVerdictsResponse{Verdicts: verdicts})
			if responseBytes += chunkBytes; responseBytes > maxResponseBytes {
				return nil, apierror.New(apierror.LimitExceeded,
					"the first %d verdicts exceed the limit of %d bytes a response: send fewer wallets", len(response.Verdicts), maxResponseBytes)
			}
			if err := admission.ReserveResponse(ctx, chunkBytes); err != nil {
				return nil, err
			}
		}
		return response, nil
	})
}

func parseWallets(texts []string) (wallets []common.Address, err error) {
	if len(texts) > maxBatchWallets {
		return nil, apierror.New(apierror.LimitExceeded, "%d wallets exceed the limit of %d a request", len(texts), maxBatchWallets)
	}
	wallets = make([]common.Address, len(texts))
	for i, text := range texts {
		if wallets[i], err = ledger.ParseAddress("wallet", text); err != nil {
			return nil, fmt.Errorf("wallets[%d]: %w", i, err)
		}
	}
	return wallets, nil
}
