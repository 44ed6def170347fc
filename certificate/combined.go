package certificate

import (
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// ErrChains means that a Combined does not have exactly one part for each required registry.
var ErrChains = errors.New("certificate does not cover exactly the required chains")

// Combined is the certificates of one wallet, or of one book, on several chains. Nothing signs the list, so only the verifier's
// requirements say which chains it must have.
type Combined struct {
	Parts []*Certificate
}

// MatchParts returns, for each of required, the index of its part. It fails with ErrChains if required is empty or repeats a
// registry or a chain, or if a part is missing, repeated or not required. It verifies nothing else.
func (c *Combined) MatchParts(required []Requirements) (indexes []int, _ error) {
	if len(required) == 0 {
		return nil, fmt.Errorf("%w: no chain is required", ErrChains)
	}
	for i, expected := range required {
		if slices.ContainsFunc(required[:i], func(earlier Requirements) bool {
			return earlier.RegistryID == expected.RegistryID || earlier.ChainID == expected.ChainID
		}) {
			return nil, fmt.Errorf("%w: the requirements repeat chain %d or registry %s", ErrChains, expected.ChainID, expected.RegistryID)
		}
		index := slices.IndexFunc(c.Parts, func(part *Certificate) bool { return part.RegistryID == expected.RegistryID })
		if index < 0 {
			return nil, fmt.Errorf("%w: it has no part for chain %d, registry %s", ErrChains, expected.ChainID, expected.RegistryID)
		}
		indexes = append(indexes, index)
	}
	for index, part := range c.Parts {
		if !slices.Contains(indexes, index) {
			return nil, fmt.Errorf("%w: its part for chain %d, registry %s is repeated or not required", ErrChains, part.ChainID, part.RegistryID)
		}
	}
	return indexes, nil
}

// Verify returns nil only if c proves that wallet is CLEAN under each of required. Its other errors are those of MatchParts and
// Certificate.Verify, and ErrNotClean only if every part is authentic.
func (c *Combined) Verify(required []Requirements, wallet common.Address) error {
	indexes, err := c.MatchParts(required)
	if err != nil {
		return err
	}
	var notClean []error
	for i, index := range indexes {
		if err := c.Parts[index].Verify(required[i], wallet); errors.Is(err, ErrNotClean) {
			notClean = append(notClean, fmt.Errorf("chain %d: %w", required[i].ChainID, err))
		} else if err != nil {
			return fmt.Errorf("chain %d: %w", required[i].ChainID, err)
		}
	}
	return errors.Join(notClean...)
}

// VerifyVerdicts is Certificate.VerifyVerdicts for each part. verdicts has a list for each of c.Parts, and all lists must have the
// same wallets in the same order. The caller combines their kinds.
func (c *Combined) VerifyVerdicts(required []Requirements, verdicts [][]Verdict) error {
	indexes, err := c.MatchParts(required)
	if err != nil {
		return err
	}
	if len(verdicts) != len(c.Parts) {
		return fmt.Errorf("%w: there are %d lists of verdicts for %d parts", ErrProof, len(verdicts), len(c.Parts))
	}
	for i, index := range indexes {
		if err := c.Parts[index].VerifyVerdicts(required[i], verdicts[index]); err != nil {
			return fmt.Errorf("chain %d: %w", required[i].ChainID, err)
		}
		if !slices.EqualFunc(verdicts[index], verdicts[0], func(left, right Verdict) bool { return left.Wallet == right.Wallet }) {
			return fmt.Errorf("%w: the parts for chains %d and %d are about different wallets", ErrWallet, c.Parts[0].ChainID, required[i].ChainID)
		}
	}
	return nil
}

// ExtractWallet is Certificate.ExtractWallet for each part. verdicts has a list for each of c.Parts.
func (c *Combined) ExtractWallet(verdicts [][]Verdict, wallet common.Address) (*Combined, error) {
	extracted := new(Combined)
	for index, part := range c.Parts {
		certified, err := part.ExtractWallet(verdicts[index], wallet)
		if err != nil {
			return nil, fmt.Errorf("chain %d: %w", part.ChainID, err)
		}
		extracted.Parts = append(extracted.Parts, certified)
	}
	return extracted, nil
}

// ToProto returns the API form of c.
func (c *Combined) ToProto() *bcrv1.CombinedCertificate {
	message := new(bcrv1.CombinedCertificate)
	for _, part := range c.Parts {
		message.Parts = append(message.Parts, part.ToProto())
	}
	return message
}

// CombinedFromProto is the inverse of Combined.ToProto. It verifies nothing.
func CombinedFromProto(message *bcrv1.CombinedCertificate) (*Combined, error) {
	parsed := new(Combined)
	for index, partMessage := range message.GetParts() {
		part, err := FromProto(partMessage)
		if err != nil {
			return nil, fmt.Errorf("parts[%d]: %w", index, err)
		}
		parsed.Parts = append(parsed.Parts, part)
	}
	return parsed, nil
}
