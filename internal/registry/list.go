package registry

import (
	"cmp"

	"github.com/ethereum/go-ethereum/common"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/registry/claimlog"
	"github.com/wuyan-lending/bcr/internal/registry/statuscounts"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	defaultPageSize = 100
	// MaxPageSize is the largest ClaimQuery.PageSize.
	MaxPageSize = 1000
	// A page ends with the claim at which its encoded size reaches maxPageBytes.
	maxPageBytes = 16 << 20
	// maxListScanCount is the number of claims that one ListClaims call examines.
	maxListScanCount = 10_000
)

// ClaimQuery selects claims. A nil or zero condition holds for every claim.
type ClaimQuery struct {
	Subject, Account *common.Address
	Status           bcrv1.ClaimStatus
	SeriesID         uint64
	ExcludeSeries    bool
	HasLateEvidence  *bool
	FromSequence     Sequence
	// NewestFirst lists from FromSequence downwards, or from the last claim if that is 0.
	NewestFirst bool
	// PageSize is at most MaxPageSize; 0 selects 100.
	PageSize uint32
	// ReserveClaim, unless nil, is called as each claim joins the page. Its error ends the call.
	ReserveClaim func(encodedBytes int) error
}

func (q ClaimQuery) matchesClaim(stored storedClaim) bool {
	subject := getSubject(stored.record)
	return (q.Subject == nil || subject != nil && *subject == *q.Subject) &&
		(q.Account == nil || getAccount(stored.record) == *q.Account) &&
		(q.SeriesID == 0 || stored.record.GetSeriesId() == q.SeriesID) &&
		(!q.ExcludeSeries || stored.record.GetSeriesId() == 0) &&
		(q.HasLateEvidence == nil || stored.settlement.GetHasLateEvidence() == *q.HasLateEvidence) &&
		(q.Status == 0 || stored.getStatus() == q.Status)
}

// scanCandidates calls visit, in the order of query, for each claim of candidates that query may select.
func (v *View) scanCandidates(query ClaimQuery, candidates claimlog.Range, visit func(Sequence) (bool, error)) error {
	if address := cmp.Or(query.Subject, query.Account); address != nil {
		return v.scanAddressClaims(*address, candidates, query.NewestFirst, visit)
	}
	counted := statuscounts.Query{
		Tables: &v.tables, LastSequence: v.LastSequence(), Status: query.Status, IsDescending: query.NewestFirst,
		RequiresSeries: query.SeriesID != 0, ExcludesSeries: query.ExcludeSeries, RequiresDisproof: query.HasLateEvidence != nil && *query.HasLateEvidence,
	}
	return counted.ScanCandidates(candidates.First, candidates.Last, visit)
}

// ListClaims returns one page of the claims that query selects.
func (v *View) ListClaims(query ClaimQuery) (*bcrv1.ListClaimsResponse, error) {
	if query.PageSize > MaxPageSize {
		return nil, apierror.New(apierror.LimitExceeded, "page_size %d exceeds the limit of %d", query.PageSize, MaxPageSize)
	}
	pageSize := int(cmp.Or(query.PageSize, defaultPageSize))
	first, last := query.FromSequence, v.counters.LastSequence
	if query.NewestFirst {
		first, last = 0, min(cmp.Or(query.FromSequence, last), last)
	}
	if query.Status == statusOpen {
		first = max(first, v.OldestOpenSequence())
	}
	first = min(max(first, 1), last+1)
	loader := v.newClaimLoader()
	defer loader.closeCursors()
	response := &bcrv1.ListClaimsResponse{CommitIndex: uint64(v.CommitIndex())}
	scannedCount, pageBytes := 0, 0
	err := v.scanCandidates(query, claimlog.Range{First: first, Last: last}, func(sequence Sequence) (bool, error) {
		if scannedCount++; scannedCount > maxListScanCount || len(response.Claims) == pageSize || pageBytes >= maxPageBytes {
			response.NextSequence = uint64(sequence)
			return false, nil
		}
		stored, err := loader.loadClaim(sequence)
		if err != nil || !query.matchesClaim(stored) {
			return true, err
		}
		described, err := loader.describeClaim(stored)
		encodedBytes := proto.Size(described)
		response.Claims, pageBytes = append(response.Claims, described), pageBytes+encodedBytes
		if err == nil && query.ReserveClaim != nil {
			err = query.ReserveClaim(encodedBytes)
		}
		return true, err
	})
	if err != nil {
		return nil, err
	}
	return response, nil
}
