package certificate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// newSummaryBuilder returns a signed summary, the CLEAN verdict of the same wallet, and requirements that accept either.
func newSummaryBuilder(t *testing.T) (*vectorBuilder, *Verdict, Requirements) {
	b := newVectorBuilder(t)
	clean := b.Verdict
	b.Verdict, b.Summary = nil, &Summary{Wallet: clean.Wallet, FromHeight: 7, ThroughHeight: 90, Timestamp: sweptTimestamp, Tallies: []*bcrv1.EventTally{
		{Kind: bcrv1.EventKind_EVENT_KIND_LIQUIDATION, Count: 2, FirstTimestamp: 10, LastTimestamp: 20},
	}}
	b.signStatement()
	return b, clean, Requirements{RegistryID: b.RegistryID, ChainID: 1, SignerSet: b.trusted, PolicyHash: b.Policy.Hash(), Now: time.Unix(sweptTimestamp, 0)}
}

func TestEveryFieldOfASummaryIsSigned(t *testing.T) {
	for name, change := range map[string]func(*Summary){
		"complete":  func(s *Summary) { s.IsComplete = true },
		"from":      func(s *Summary) { s.FromHeight-- },
		"through":   func(s *Summary) { s.ThroughHeight++ },
		"timestamp": func(s *Summary) { s.Timestamp++ },
		"tallies":   func(s *Summary) { s.Tallies = nil },
		"kind":      func(s *Summary) { s.Tallies[0].Kind++ },
		"count":     func(s *Summary) { s.Tallies[0].Count-- },
		"first":     func(s *Summary) { s.Tallies[0].FirstTimestamp-- },
		"last":      func(s *Summary) { s.Tallies[0].LastTimestamp-- },
		"uncounted": func(s *Summary) { s.Tallies[0].UncountedCount++ },
	} {
		b, clean, required := newSummaryBuilder(t)
		_, err := b.VerifySummary(required, clean.Wallet)
		require.NoError(t, err)
		change(b.Summary)
		_, err = b.VerifySummary(required, clean.Wallet)
		require.ErrorIs(t, err, ErrSignatures, name)
	}
}

func TestSummaryAndVerdictDoNotShareSignatures(t *testing.T) {
	b, clean, required := newSummaryBuilder(t)
	require.ErrorIs(t, b.Verify(required, clean.Wallet), ErrWallet)
	require.ErrorIs(t, b.VerifyVerdicts(required, nil), ErrProof)
	b.Verdict = clean
	require.ErrorIs(t, b.Verify(required, clean.Wallet), ErrSignatures)
	b.signStatement()
	_, err := b.VerifySummary(required, clean.Wallet)
	require.ErrorIs(t, err, ErrWallet)
}

func TestIncompleteSummaryExpires(t *testing.T) {
	b, clean, required := newSummaryBuilder(t)
	required.Now = required.Now.Add(DefaultMaxAge + time.Second)
	_, err := b.VerifySummary(required, clean.Wallet)
	require.ErrorIs(t, err, ErrExpired)
}
