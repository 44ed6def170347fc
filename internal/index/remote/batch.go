package remote

import (
	"encoding/binary"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/internal/index"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// Limits of one CountEvents request.
const (
	maxBatchScopes  = 4096
	maxBatchFilters = 256
	maxRequestBytes = 1 << 20
	// maxBatchFilterBytes reserves space in a request for one more filter and for the scopes.
	maxBatchFilterBytes = maxRequestBytes / 2
)

// encodeBatch returns a request for the longest prefix of scopes that fits one, and the length of that prefix.
// The first scope must be valid.
func encodeBatch(scopes []claim.Scope) (request *bcrv1.CountEventsRequest, scopeCount int) {
	request = &bcrv1.CountEventsRequest{SourceId: scopes[0].SourceID.Hex()}
	filterIndexes := make(map[common.Hash]int)
	var filterBytes int
	for ; scopeCount < min(len(scopes), maxBatchScopes); scopeCount++ {
		scope := &scopes[scopeCount]
		if scope.SourceID != scopes[0].SourceID || index.CheckScope(scope) != nil {
			break
		}
		filter := scope.GetIndexFilter()
		filterIndex, isKnown := filterIndexes[filter.Hash()]
		if !isKnown {
			if filterIndex = len(request.Filters); filterIndex == maxBatchFilters || filterBytes > maxBatchFilterBytes {
				break
			}
			filterIndexes[filter.Hash()] = filterIndex
			filterBytes += len(filter.Encode())
			request.Filters = append(request.Filters, filter.Encode())
		}
		for _, field := range [...]uint64{uint64(filterIndex), scope.FromHeight, scope.ThroughHeight} {
			request.Scopes = binary.AppendUvarint(request.Scopes, field)
		}
		if scope.Subject != nil {
			request.Scopes = append(request.Scopes, scope.Subject[:]...)
		}
	}
	return request, scopeCount
}

// decodeBatch returns the scopes of request. Their subjects alias it.
func decodeBatch(request *bcrv1.CountEventsRequest) ([]claim.Scope, error) {
	sourceID, err := hexfield.ParseHash("source_id", request.GetSourceId())
	if err != nil {
		return nil, err
	}
	if len(request.GetFilters()) > maxBatchFilters {
		return nil, apierror.New(apierror.LimitExceeded, "the batch has more than %d filters", maxBatchFilters)
	}
	filters := make([]*claim.Filter, len(request.GetFilters()))
	for i, encoded := range request.GetFilters() {
		if filters[i], err = claim.DecodeFilter(encoded); err != nil {
			return nil, err
		}
	}
	var scopes []claim.Scope
	for packed := request.GetScopes(); len(packed) > 0; {
		if len(scopes) == maxBatchScopes {
			return nil, apierror.New(apierror.LimitExceeded, "the batch has more than %d scopes", maxBatchScopes)
		}
		scope := claim.Scope{SourceID: sourceID}
		var ok bool
		if packed, ok = decodeScope(packed, filters, &scope); !ok {
			return nil, apierror.New(apierror.InvalidArgument, "scope %d is truncated or has an unknown filter", len(scopes))
		}
		scopes = append(scopes, scope)
	}
	return scopes, nil
}

func decodeScope(packed []byte, filters []*claim.Filter, scope *claim.Scope) (rest []byte, ok bool) {
	var filterIndex uint64
	for _, field := range [...]*uint64{&filterIndex, &scope.FromHeight, &scope.ThroughHeight} {
		value, length := binary.Uvarint(packed)
		if length <= 0 {
			return nil, false
		}
		*field, packed = value, packed[length:]
	}
	if filterIndex >= uint64(len(filters)) {
		return nil, false
	}
	if scope.Filter = filters[filterIndex]; !scope.Filter.HasSlots() {
		return packed, true
	}
	if len(packed) < common.AddressLength {
		return nil, false
	}
	scope.Subject = (*common.Address)(packed)
	return packed[common.AddressLength:], true
}
