package certificate

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// DefaultMaxAge applies if Requirements.MaxAge is 0.
const DefaultMaxAge = time.Hour

// Each error of Verify and VerifyBook wraps one of these. They are listed in the order of the checks.
var (
	ErrRegistry   = errors.New("certificate is of another registry or chain")
	ErrEpoch      = errors.New("certificate is of an old epoch")
	ErrPolicy     = errors.New("certificate is for another policy")
	ErrSignerSet  = errors.New("signer set is not trusted")
	ErrSignatures = errors.New("signatures are invalid")
	ErrWallet     = errors.New("certificate is not about this wallet")
	ErrProof      = errors.New("verdict is not in the signed book")
	// ErrFromFuture means that a verdict of any kind is dated over 60 s after Requirements.Now.
	ErrFromFuture = errors.New("certificate is from the future")
	ErrExpired    = errors.New("certificate has expired")
	// ErrNotClean means that the certificate is authentic and its verdict is not CLEAN. Such a verdict does not expire.
	ErrNotClean = errors.New("certified verdict is not CLEAN")
)

// Requirements is what the consumer of a certificate trusts and accepts. Never take a value from the certificate itself.
type Requirements struct {
	RegistryID common.Hash
	ChainID    uint64
	// SignerSet is that of the genesis file, or a verified successor, which then excludes the earlier sets.
	SignerSet SignerSet
	// SignerChanges are those of the genesis file. A set that one of them replaced can certify no later block, and name no
	// other successor.
	SignerChanges []SignerChange
	PolicyHash    common.Hash
	// Raise MinRegistryEpoch after a restore, and MinAttestorEpoch after an unfreeze.
	MinRegistryEpoch, MinAttestorEpoch uint64
	// MaxAge bounds the time from the swept block to Now. The defaults are DefaultMaxAge and the current time.
	MaxAge time.Duration
	Now    time.Time
}

// Verify returns nil only if c proves that wallet is CLEAN under required.
func (c *Certificate) Verify(required Requirements, wallet common.Address) error {
	var sweptTimestamp uint64
	if c.Verdict != nil {
		sweptTimestamp = c.Verdict.getMinSigningTimestamp()
	}
	if err := c.verifyStatement(required, sweptTimestamp); err != nil {
		return err
	}
	switch {
	case c.Verdict == nil || c.Verdict.Wallet != wallet:
		return fmt.Errorf("%w: expected %s", ErrWallet, wallet)
	case c.IsBook() && computeProofRoot(c.Verdict.HashLeaf(), c.Proof) != c.BookRoot, !c.IsBook() && len(c.Proof) > 0:
		return fmt.Errorf("%w: the proof does not lead to root %s", ErrProof, c.BookRoot)
	}
	if err := required.checkAge(*c.Verdict); err != nil || c.Verdict.Kind == bcrv1.VerdictKind_VERDICT_KIND_CLEAN {
		return err
	}
	return fmt.Errorf("%w: it is %s", ErrNotClean, c.Verdict.Kind)
}

// getMinSigningTimestamp returns a time before which v cannot have been signed. The time of a read is from a replica's clock,
// which may be ahead.
func (v Verdict) getMinSigningTimestamp() uint64 {
	if v.Kind == bcrv1.VerdictKind_VERDICT_KIND_CLEAN {
		return v.SweptTimestamp
	}
	return v.SweptTimestamp - min(v.SweptTimestamp, ledger.GetMaxTimestamp(0))
}

// VerifyBook returns nil only if verdicts are exactly the book that c certifies under required, none is from the future,
// and no CLEAN one has expired. The caller reads the kind of each.
func (c *Certificate) VerifyBook(required Requirements, verdicts []Verdict) error {
	var sweptTimestamp uint64
	for _, verdict := range verdicts {
		sweptTimestamp = max(sweptTimestamp, verdict.getMinSigningTimestamp())
	}
	if err := c.verifyStatement(required, sweptTimestamp); err != nil {
		return err
	}
	if len(verdicts) == 0 || NewBookTree(verdicts).Root() != c.BookRoot {
		return fmt.Errorf("%w: the %d verdicts do not have root %s", ErrProof, len(verdicts), c.BookRoot)
	}
	return required.checkAge(verdicts...)
}

// VerifyVerdicts returns nil only if c is a valid certificate of exactly verdicts, which may be of any kind. It is VerifyBook for
// a whole book.
func (c *Certificate) VerifyVerdicts(required Requirements, verdicts []Verdict) error {
	if c.Verdict == nil {
		return c.VerifyBook(required, verdicts)
	}
	if !slices.Equal(verdicts, []Verdict{*c.Verdict}) {
		return fmt.Errorf("%w: it signs the verdict %+v, expected %+v", ErrProof, *c.Verdict, verdicts)
	}
	if err := c.Verify(required, c.Verdict.Wallet); !errors.Is(err, ErrNotClean) {
		return err
	}
	return nil
}

func (c *Certificate) verifyStatement(required Requirements, sweptTimestamp uint64) error {
	switch {
	case c.Verdict == nil && !c.IsBook() && !c.IsSummary():
		return fmt.Errorf("%w: it has no verdict, summary or book root", ErrWallet)
	case c.RegistryID != required.RegistryID || c.ChainID != required.ChainID:
		return fmt.Errorf("%w: it names registry %s on chain %d, expected %s on chain %d",
			ErrRegistry, c.RegistryID, c.ChainID, required.RegistryID, required.ChainID)
	case c.RegistryEpoch < required.MinRegistryEpoch || c.AttestorEpoch < required.MinAttestorEpoch:
		return fmt.Errorf("%w: it has registry epoch %d and attestor epoch %d, expected at least %d and %d",
			ErrEpoch, c.RegistryEpoch, c.AttestorEpoch, required.MinRegistryEpoch, required.MinAttestorEpoch)
	case c.Policy.Hash() != required.PolicyHash:
		return fmt.Errorf("%w: it has policy hash %s, expected %s", ErrPolicy, c.Policy.Hash(), required.PolicyHash)
	}
	known := required.SignerSet
	for _, change := range required.SignerChanges {
		switch sequence := change.NextSet.Sequence; {
		case sequence > c.SignerSet.Sequence && sweptTimestamp > change.Timestamp:
			return fmt.Errorf("%w: set %d was retired by timestamp %d, but certifies a block of timestamp %d", ErrSignerSet, c.SignerSet.Sequence, change.Timestamp, sweptTimestamp)
		case sequence <= c.SignerSet.Sequence && sequence > known.Sequence:
			known = change.NextSet
		}
	}
	trusted, err := known.ApplySuccessions(required.RegistryID, c.Successions)
	if err != nil {
		return err
	}
	if trusted.Hash() != c.SignerSet.Hash() {
		return fmt.Errorf("%w: the certificate names set %d %v, expected set %d %v",
			ErrSignerSet, c.SignerSet.Sequence, c.SignerSet.Signers, trusted.Sequence, trusted.Signers)
	}
	return trusted.VerifySignatures(c.ComputeDigest(), c.Signatures)
}

func (r Requirements) checkAge(verdicts ...Verdict) error {
	maxAge := cmp.Or(r.MaxAge, DefaultMaxAge)
	if r.Now.IsZero() {
		r.Now = time.Now()
	}
	minTimestamp := uint64(max(r.Now.Add(-maxAge).Unix(), 0))
	maxTimestamp := ledger.GetMaxTimestamp(uint64(max(r.Now.Unix(), 0)))
	for _, verdict := range verdicts {
		switch {
		case verdict.SweptTimestamp > maxTimestamp:
			return fmt.Errorf("%w: the verdict on %s has the timestamp %d, expected at most %d", ErrFromFuture, verdict.Wallet, verdict.SweptTimestamp, maxTimestamp)
		case verdict.Kind == bcrv1.VerdictKind_VERDICT_KIND_CLEAN && verdict.SweptTimestamp < minTimestamp:
			return fmt.Errorf("%w: the swept block of %s is from %s, more than %s before %s", ErrExpired, verdict.Wallet,
				time.Unix(int64(verdict.SweptTimestamp), 0).UTC().Format(time.RFC3339), maxAge, r.Now.UTC().Format(time.RFC3339))
		}
	}
	return nil
}
