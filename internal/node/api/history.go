package api

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/registry/verdict"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	defaultHistoryPageSize, maxHistoryPageSize = 1000, 2000
	maxHistoryRanges                           = 1024
	// A page token is tokenVersion, a verdict.HistoryCursor, and the totals of the earlier pages.
	maxTokenBytes = 32 * maxHistoryRanges
	// Tokens without a version began with a big-endian height, which is invalid if it begins with this byte. So replicas of
	// either format refuse the other's tokens.
	tokenVersion = 0xf2
)

// GetHistory implements RegistryService.
func (s *readService) GetHistory(ctx context.Context, request *bcrv1.GetHistoryRequest) (*bcrv1.GetHistoryResponse, error) {
	wallet, policy, err := s.parseWalletQuery(ctx, request.GetWallet(), request.GetPolicy())
	if err != nil {
		return nil, err
	}
	pageSize := int(cmp.Or(request.GetPageSize(), defaultHistoryPageSize))
	if pageSize > maxHistoryPageSize {
		return nil, apierror.New(apierror.LimitExceeded, "page_size %d exceeds the limit of %d", pageSize, maxHistoryPageSize)
	}
	start, response, err := decodeHistoryToken(request.GetPageToken())
	if err != nil {
		return nil, err
	}
	var chainID uint64
	page, err := readConsistent(ctx, s.backend, request.GetConsistency(), func(view *registry.View) (verdict.HistoryPage, error) {
		response.CommitIndex, chainID = uint64(view.CommitIndex()), view.Source().ChainID
		if view.IsFrozen() {
			response.CompleteRanges = nil
		}
		return runEvaluation(ctx, func(ctx context.Context) (verdict.HistoryPage, error) {
			return s.verdicts.ReadHistory(ctx, view, policy, wallet, start, pageSize)
		})
	})
	if err == nil {
		err = s.addHistoryEvents(ctx, response, chainID, page.Events)
	}
	if err != nil {
		return nil, err
	}
	ranges := appendCompleteRanges(response.GetCompleteRanges(), page.CompleteRanges)
	if page.HasMissedEvents {
		ranges = nil
	}
	response.FirstHeight = page.FirstHeight
	// An earlier page can be older than the coverage, so its ranges must agree.
	response.CompleteRanges, response.Complete = ranges, page.TargetHeight != nil && len(ranges) > 0 &&
		ranges[0].GetFromHeight() == page.FirstHeight && ranges[0].GetThroughHeight() >= *page.TargetHeight
	if page.Next != nil {
		response.NextPageToken, err = encodeHistoryToken(*page.Next, response)
	}
	return response, err
}

// appendCompleteRanges joins the ranges of a page to those before it, and keeps the longest maxHistoryRanges.
func appendCompleteRanges(ranges, added []*bcrv1.HeightRange) []*bcrv1.HeightRange {
	if last := len(ranges) - 1; last >= 0 && len(added) > 0 && added[0].GetFromHeight() <= ranges[last].GetThroughHeight()+1 {
		ranges[last].ThroughHeight, added = added[0].GetThroughHeight(), added[1:]
	}
	if ranges = append(ranges, added...); len(ranges) <= maxHistoryRanges {
		return ranges
	}
	slices.SortStableFunc(ranges, func(left, right *bcrv1.HeightRange) int {
		return cmp.Compare(right.GetThroughHeight()-right.GetFromHeight(), left.GetThroughHeight()-left.GetFromHeight())
	})
	return slices.SortedFunc(slices.Values(ranges[:maxHistoryRanges]), func(left, right *bcrv1.HeightRange) int {
		return cmp.Compare(left.GetFromHeight(), right.GetFromHeight())
	})
}

func (s *readService) addHistoryEvents(ctx context.Context, response *bcrv1.GetHistoryResponse, chainID uint64, events []ledger.Event) error {
	if len(events) == 0 {
		return nil
	}
	headers, err := s.config.Headers.WaitForHeight(ctx, events[len(events)-1].Height)
	if err != nil {
		return err
	}
	for i := range events {
		timestamp, err := headers.GetTimestamp(events[i].Height)
		if err != nil {
			return err
		}
		appendHistoryEvent(response, chainID, &events[i], timestamp)
	}
	return nil
}

func encodeHistoryToken(next verdict.HistoryCursor, response *bcrv1.GetHistoryResponse) ([]byte, error) {
	position, err := binary.Append([]byte{tokenVersion}, binary.BigEndian, next)
	if err != nil {
		return nil, err
	}
	return proto.MarshalOptions{}.MarshalAppend(position, &bcrv1.GetHistoryResponse{
		EventCount: response.GetEventCount(), FirstTimestamp: response.GetFirstTimestamp(), LastTimestamp: response.GetLastTimestamp(),
		CompleteRanges: response.GetCompleteRanges(), UncountedEventCount: response.GetUncountedEventCount(),
	})
}

func decodeHistoryToken(token []byte) (start verdict.HistoryCursor, totals *bcrv1.GetHistoryResponse, _ error) {
	if totals = new(bcrv1.GetHistoryResponse); len(token) == 0 {
		return start, totals, nil
	}
	token, hasVersion := bytes.CutPrefix(token, []byte{tokenVersion})
	cursorBytes, err := binary.Decode(token, binary.BigEndian, &start)
	if !hasVersion || err != nil || len(token) > maxTokenBytes || max(start.Height, start.FirstHeight) > ledger.MaxHeight || proto.Unmarshal(token[cursorBytes:], totals) != nil {
		return start, nil, apierror.New(apierror.InvalidArgument,
			"page_token is not the next_page_token of a GetHistory response of this release: read the history from its first page")
	}
	return start, totals, nil
}
