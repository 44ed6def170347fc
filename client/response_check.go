package client

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"strings"

	"connectrpc.com/connect"
	"github.com/ethereum/go-ethereum/common"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// addResponseCheck makes an attempt fail if checkResponse rejects its response.
func addResponseCheck(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		if err != nil {
			return nil, err
		}
		return response, checkResponse(request.Any(), response.Any())
	}
}

// checkResponse returns an error if the message response is incomplete, or does not match the message request. A proxy can
// relay a part of a body as the whole, and Protobuf that ends at a field boundary still decodes.
func checkResponse(request, response any) error {
	if certified, ok := response.(interface{ GetCertificate() *bcrv1.Certificate }); ok && certified.GetCertificate() == nil {
		return newMissingFieldError("certificate")
	}
	switch message := response.(type) {
	case *bcrv1.BatchGetVerdictsResponse:
		batch := request.(*bcrv1.BatchGetVerdictsRequest)
		packedCount := len(batch.GetPackedWallets()) / common.AddressLength
		if batch.GetOutline() {
			return checkOutlines(len(batch.GetWallets())+packedCount, message)
		}
		if packedCount > 0 {
			return checkBatchSize("verdicts", len(message.GetVerdicts()), packedCount)
		}
		return checkWalletBatch("verdicts", batch.GetWallets(), message.GetVerdicts())
	case *bcrv1.CertifyBookResponse:
		return checkWalletBatch("verdicts", request.(*bcrv1.CertifyBookRequest).GetWallets(), message.GetVerdicts())
	case *bcrv1.GetSummariesResponse:
		return checkWalletBatch("summaries", request.(*bcrv1.GetSummariesRequest).GetWallets(), message.GetSummaries())
	case *bcrv1.CertifySummaryResponse:
		return checkWalletBatch("summaries", []string{request.(*bcrv1.CertifySummaryRequest).GetWallet()}, []*bcrv1.Summary{message.GetSummary()})
	case *bcrv1.GetBlockTimesResponse:
		return checkBatchSize("timestamps", len(message.GetTimestamps()), len(request.(*bcrv1.GetBlockTimesRequest).GetHeights()))
	case *bcrv1.GetVerdictResponse:
		if message.GetVerdict() == nil {
			return newMissingFieldError("verdict")
		}
	case *bcrv1.GetClaimResponse:
		if message.GetClaim() == nil {
			return newMissingFieldError("claim")
		}
	case *bcrv1.GetHistoryResponse:
		return checkTotalCount("events", len(message.GetEvents()), message.GetEventCount()+message.GetUncountedEventCount())
	case *bcrv1.PlanClaimsResponse:
		if message.GetContext() == nil {
			return newMissingFieldError("context")
		}
		for _, planned := range message.GetRanges() {
			if listed := planned.GetRequiredMembers(); listed != nil {
				if err := checkResponse(nil, listed); err != nil {
					return err
				}
			}
		}
	case *bcrv1.ListRequiredMembersResponse:
		if message.EventCount == nil {
			return newMissingFieldError("event_count")
		}
		return cmp.Or(checkBatchSize("heights", len(message.GetHeights()), int(message.GetEventCount())),
			checkBatchSize("log_indexes", len(message.GetLogIndexes()), int(message.GetEventCount())))
	case *bcrv1.ListMembersResponse:
		return checkTotalCount("members", len(message.GetMembers()), uint64(message.GetMemberCount()))
	case *bcrv1.ListVerdictClaimsResponse:
		return checkTotalCount("claim_ids", len(message.GetClaimIds()), message.GetClaimCount())
	}
	return nil
}

func checkWalletBatch[Answer interface{ GetWallet() string }](field string, wallets []string, answers []Answer) error {
	if err := checkBatchSize(field, len(answers), len(wallets)); err != nil {
		return err
	}
	for index, answer := range answers {
		if !strings.EqualFold(answer.GetWallet(), wallets[index]) {
			return fmt.Errorf("%s[%d] of the response has the wallet %q, expected %s", field, index, answer.GetWallet(), wallets[index])
		}
	}
	return nil
}

func checkOutlines(walletCount int, response *bcrv1.BatchGetVerdictsResponse) error {
	indexes := listOutlineIndexes(response)
	for _, index := range indexes {
		if int(index) >= len(response.GetOutlines()) {
			return fmt.Errorf("the response has the outline index %d, but %d outlines", index, len(response.GetOutlines()))
		}
	}
	return checkBatchSize("outline_indexes", len(indexes), walletCount)
}

// listOutlineIndexes returns the indexes of response from either of their fields.
func listOutlineIndexes(response *bcrv1.BatchGetVerdictsResponse) []uint32 {
	packed := response.GetPackedOutlineIndexes()
	if len(packed) == 0 {
		return response.GetOutlineIndexes()
	}
	indexes := make([]uint32, len(packed)/2)
	for i := range indexes {
		indexes[i] = uint32(binary.LittleEndian.Uint16(packed[2*i:]))
	}
	return indexes
}

func checkBatchSize(field string, count, expectedCount int) error {
	if count != expectedCount {
		return fmt.Errorf("the response has %d %s, expected %d", count, field, expectedCount)
	}
	return nil
}

// checkTotalCount detects a body that ends within the list of a page, because totalCount is encoded after that list.
func checkTotalCount(field string, count int, totalCount uint64) error {
	if uint64(count) > totalCount {
		return fmt.Errorf("the response has %d %s, but a total count of %d", count, field, totalCount)
	}
	return nil
}

func newMissingFieldError(field string) error {
	return fmt.Errorf("the response has no %s", field)
}
