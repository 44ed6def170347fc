package registrytest

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func writeMessage(writer io.Writer, message proto.Message) {
	encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(message) // The messages have no invalid strings.
	fmt.Fprintf(writer, "%d:%s", len(encoded), encoded)
}

// clearSignatures removes the fields of decision that rules version 5 added.
func clearSignatures(decision *bcrv1.Decision) {
	if sealed := decision.GetSeal(); sealed != nil {
		sealed.Signature = ""
	}
	if applied := decision.GetTransfer(); applied != nil {
		applied.Transfer, applied.Signature = nil, ""
	}
}

// DigestResults returns a hash of the result of every command of l.
func (l *RandomLog) DigestResults() common.Hash { return common.Hash(l.resultDigest.Sum(nil)) }

// DigestReads is DigestView for the current view of state.
func (l *RandomLog) DigestReads(state *Registry) common.Hash { return l.DigestView(state.View()) }

// DigestView returns a hash of what view answers about the claims and wallets of l. It does not depend on how they are stored.
func (l *RandomLog) DigestView(view *registry.View) common.Hash {
	digest := sha256.New()
	writeResponse := func(response proto.Message, err error) {
		require.NoError(l.t, err)
		writeMessage(digest, response)
	}
	writeMessage(digest, view.GetRegistry())
	writeMessage(digest, view.GetSupply())
	writeResponse(view.ListSeries())
	for _, decision := range l.listDecisions(view, nil) {
		clearSignatures(decision)
		writeMessage(digest, decision)
	}
	for _, seal := range l.seals {
		result, isStored, err := view.GetStoredResult(seal.ID)
		require.NoError(l.t, err)
		if fmt.Fprintln(digest, isStored, result.CommitIndex, result.Sequence, result.Err); result.Sequence == 0 {
			continue
		}
		sealed, claimErr := view.GetClaim(result.Sequence)
		positions, positionsErr := LoadPositions(view, result.Sequence)
		require.NoError(l.t, cmp.Or(claimErr, positionsErr))
		sealed.Signature = ""
		writeMessage(digest, sealed)
		fmt.Fprintf(digest, "%v\n", positions)
	}
	for status := range bcrv1.ClaimStatus_CLAIM_STATUS_VOID + 1 {
		l.writeClaimList(digest, view, registry.ClaimQuery{Status: status})
		l.writeClaimList(digest, view, registry.ClaimQuery{Status: status, SeriesID: 1})
		l.writeClaimList(digest, view, registry.ClaimQuery{Status: status, HasLateEvidence: new(true)})
	}
	for i := range randomWalletCount {
		wallet := DeriveWallet(i)
		writeResponse(view.GetBalance(wallet))
		l.writeClaimList(digest, view, registry.ClaimQuery{Subject: &wallet})
		l.writeClaimList(digest, view, registry.ClaimQuery{Account: &wallet, NewestFirst: true})
		l.writeEvents(digest, view, wallet)
		for _, stage := range []registry.Stage{registry.StageOpen, registry.StageSwept, registry.StageFinal} {
			fmt.Fprintln(digest, l.listCoverage(view, wallet, stage))
		}
	}
	return common.Hash(digest.Sum(nil))
}

func (l *RandomLog) writeClaimList(digest io.Writer, view *registry.View, query registry.ClaimQuery) {
	for isFirstPage := true; isFirstPage || query.FromSequence != 0; isFirstPage = false {
		page, err := view.ListClaims(query)
		require.NoError(l.t, err)
		for _, sealed := range page.GetClaims() {
			fmt.Fprintln(digest, sealed.GetSequence())
		}
		query.FromSequence = registry.Sequence(page.GetNextSequence())
	}
}

func (l *RandomLog) writeEvents(digest io.Writer, view *registry.View, wallet common.Address) {
	reader, err := view.NewWalletReader()
	require.NoError(l.t, err)
	defer reader.Close()
	for _, filter := range l.filters {
		query := registry.NewEventQuery(filter)
		reader.SelectWallet(wallet)
		latest, hasRevokedMatch, findErr := reader.FindEvent(query, 0)
		events, listErr := view.ListEventsWithClaims(wallet, query, ledger.Position{}, math.MaxUint64, math.MaxInt, func() error { return nil })
		require.NoError(l.t, cmp.Or(findErr, listErr))
		fmt.Fprintln(digest, latest, hasRevokedMatch, events)
	}
}

// listCoverage describes each claim on wallet that covers its range at stage. It trusts a group that does, as a verdict would.
func (l *RandomLog) listCoverage(view *registry.View, wallet common.Address, stage registry.Stage) (descriptions []string) {
	reader, err := view.NewWalletReader()
	require.NoError(l.t, err)
	defer reader.Close()
	type pendingSpan struct {
		registry.Span
		isCovered bool
	}
	var pending []pendingSpan
	appendSpans := func(isCovered bool) registry.SpanVisitor {
		return func(span *registry.Span) error {
			pending = append(pending, pendingSpan{*span, isCovered})
			return nil
		}
	}
	reader.SelectWallet(wallet)
	require.NoError(l.t, reader.VisitRecord(appendSpans(false)))
	covering := make(map[registry.Sequence]string)
	for ; len(pending) > 0; pending = pending[1:] {
		span := pending[0]
		isCovered, err := reader.CoversRange(&span.Span, stage)
		require.NoError(l.t, err)
		if isCovered = isCovered || span.isCovered; span.IsGroup() {
			require.NoError(l.t, reader.VisitChildren(&span.Span, appendSpans(isCovered)))
		} else if isCovered {
			covering[span.LastSequence] = fmt.Sprint(span.ClaimID, span.FilterID, span.FromHeight, span.ThroughHeight, span.ThroughTimestamp, span.MinBond, span.MinWindowMs)
		}
	}
	for _, sequence := range slices.Sorted(maps.Keys(covering)) {
		descriptions = append(descriptions, covering[sequence])
	}
	return descriptions
}
