package certificate

import (
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/wuyan-lending/bcr/internal/base/eip712"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/summary"
)

var summaryType = eip712.NewType("Summary", commonFields+"address wallet,bool complete,uint64 fromHeight,uint64 throughHeight,uint64 timestamp,uint64[] tallies")

// Summary has the signed fields of a bcrv1.Summary.
type Summary struct {
	Wallet                               common.Address
	IsComplete                           bool
	FromHeight, ThroughHeight, Timestamp uint64
	Tallies                              []*bcrv1.EventTally
}

// SummaryFromProto returns the signed fields of message.
func SummaryFromProto(message *bcrv1.Summary) (*Summary, error) {
	wallet, err := hexfield.ParseAddress("summary.wallet", message.GetWallet())
	return &Summary{wallet, message.GetComplete(), message.GetFromHeight(), message.GetThroughHeight(), message.GetTimestamp(), message.GetTallies()}, err
}

// ToProto returns the API form of s.
func (s *Summary) ToProto() *bcrv1.Summary {
	return &bcrv1.Summary{
		Wallet: hexfield.FormatAddress(s.Wallet), Complete: s.IsComplete, FromHeight: s.FromHeight, ThroughHeight: s.ThroughHeight, Timestamp: s.Timestamp, Tallies: s.Tallies,
	}
}

// HashTallies returns the EIP-712 encoding of the field tallies.
func (s *Summary) HashTallies() common.Hash {
	var encoded []byte
	for _, tally := range s.Tallies {
		for _, word := range appendNumbers(nil, uint64(tally.GetKind()), tally.GetCount(), tally.GetFirstTimestamp(), tally.GetLastTimestamp(), tally.GetUncountedCount()) {
			encoded = append(encoded, word[:]...)
		}
	}
	return crypto.Keccak256Hash(encoded)
}

func (s *Summary) appendWords(words []common.Hash) []common.Hash {
	var complete uint64
	if s.IsComplete {
		complete = 1
	}
	return append(appendNumbers(append(words, eip712.EncodeAddress(s.Wallet)), complete, s.FromHeight, s.ThroughHeight, s.Timestamp), s.HashTallies())
}

// IsSummary reports whether the signatures are over Summary.
func (c *Certificate) IsSummary() bool { return c.Summary != nil && c.Verdict == nil && !c.IsBook() }

// VerifySummary returns the summary that c proves about wallet under required. Pass it to summary.Bounds.Check: it need not be
// complete. Every summary expires, because one that is not complete can still meet a lower bound.
func (c *Certificate) VerifySummary(required Requirements, wallet common.Address) (*bcrv1.Summary, error) {
	if !c.IsSummary() || c.Summary.Wallet != wallet {
		return nil, fmt.Errorf("%w: expected a summary of %s", ErrWallet, wallet)
	}
	if err := c.verifyStatement(required, c.Summary.Timestamp); err != nil {
		return nil, err
	}
	if err := required.checkAge(Verdict{Wallet: wallet, Kind: bcrv1.VerdictKind_VERDICT_KIND_CLEAN, SweptTimestamp: c.Summary.Timestamp}); err != nil {
		return nil, err
	}
	verified := c.Summary.ToProto()
	verified.ChainId = c.ChainID
	return verified, nil
}

// VerifySummary is Certificate.VerifySummary for exactly each of required. The parts of the result are in that order, and have no names.
func (c *Combined) VerifySummary(required []Requirements, wallet common.Address) (*bcrv1.CombinedSummary, error) {
	indexes, err := c.MatchParts(required)
	if err != nil {
		return nil, err
	}
	parts := make([]*bcrv1.SummaryPart, len(indexes))
	for i, index := range indexes {
		parts[i] = &bcrv1.SummaryPart{RegistryId: required[i].RegistryID.Hex()}
		if parts[i].Summary, err = c.Parts[index].VerifySummary(required[i], wallet); err != nil {
			return nil, fmt.Errorf("chain %d: %w", required[i].ChainID, err)
		}
	}
	return summary.CombineParts(parts...), nil
}
