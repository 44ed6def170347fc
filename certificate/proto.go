package certificate

import (
	"cmp"

	"github.com/ethereum/go-ethereum/crypto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// ToProto returns the API form of c.
func (c *Certificate) ToProto() *bcrv1.Certificate {
	message := &bcrv1.Certificate{
		RegistryId: c.RegistryID.Hex(), RegistryEpoch: c.RegistryEpoch, AttestorEpoch: c.AttestorEpoch, ChainId: c.ChainID,
		SignerSet: c.SignerSet.ToProto(), Policy: c.Policy.ToProto(),
		Proof: hexfield.FormatHashes(c.Proof), Signatures: formatSignatures(c.Signatures),
	}
	if c.Verdict != nil {
		message.Verdict = c.Verdict.ToProto()
	}
	if c.IsSummary() {
		message.Summary = c.Summary.ToProto()
	}
	if c.IsBook() {
		message.BookRoot = c.BookRoot.Hex()
	}
	for _, succession := range c.Successions {
		message.Successions = append(message.Successions, succession.ToProto())
	}
	return message
}

// FromProto is the inverse of Certificate.ToProto. It verifies nothing.
func FromProto(message *bcrv1.Certificate) (*Certificate, error) {
	var parser hexfield.FieldParser
	terms := message.GetPolicy()
	parsed := &Certificate{
		RegistryID:    parser.ParseHash("registry_id", message.GetRegistryId()),
		RegistryEpoch: message.GetRegistryEpoch(), AttestorEpoch: message.GetAttestorEpoch(), ChainID: message.GetChainId(),
		SignerSet: parseSignerSet(&parser, message.GetSignerSet()),
		Policy: Policy{
			FilterHash:  parser.ParseHash("policy.filter_hash", terms.GetFilterHash()),
			FirstHeight: terms.GetFirstHeight(), MinBond: terms.GetMinBond(), MinWindowMs: terms.GetMinWindowMs(), MaxAgeMs: terms.GetMaxAgeMs(),
			MaxLagMs: terms.GetMaxLagMs(), MaxHeadAgeMs: terms.GetMaxHeadAgeMs(), ThroughHeight: terms.GetThroughHeight(), LookbackMs: terms.GetLookbackMs(),
		},
		Signatures: parseSignatures(&parser, message.GetSignatures()),
	}
	if message.GetBookRoot() != "" {
		parsed.BookRoot = parser.ParseHash("book_root", message.GetBookRoot())
	}
	for _, text := range message.GetProof() {
		parsed.Proof = append(parsed.Proof, parser.ParseHash("proof", text))
	}
	parsed.Successions = parseSuccessions(&parser, message.GetSuccessions())
	var err error
	switch {
	case (message.GetSummary() != nil) == (message.GetVerdict() != nil || parsed.IsBook()):
		err = apierror.New(apierror.InvalidArgument, "the certificate must have either a summary, or a verdict or a book_root")
	case message.GetSummary() != nil:
		parsed.Summary, err = SummaryFromProto(message.GetSummary())
	case message.GetVerdict() != nil:
		parsed.Verdict = new(Verdict)
		*parsed.Verdict, err = VerdictFromProto(message.GetVerdict())
	}
	return parsed, cmp.Or(parser.Err(), err)
}

// ToProto returns the API form of p.
func (p Policy) ToProto() *bcrv1.CertifiedPolicy {
	message := &bcrv1.CertifiedPolicy{
		FilterHash: p.FilterHash.Hex(), FirstHeight: p.FirstHeight, MinBond: p.MinBond, MinWindowMs: p.MinWindowMs,
		MaxAgeMs: p.MaxAgeMs, MaxLagMs: p.MaxLagMs, MaxHeadAgeMs: p.MaxHeadAgeMs, ThroughHeight: p.ThroughHeight,
	}
	if p.LookbackMs != 0 { // A verifier of an earlier release refuses a file with this field.
		message.LookbackMs = &p.LookbackMs
	}
	return message
}

// ToProto returns the API form of v.
func (v Verdict) ToProto() *bcrv1.CertifiedVerdict {
	return &bcrv1.CertifiedVerdict{
		Wallet: hexfield.FormatAddress(v.Wallet), Kind: v.Kind, FinalHeight: v.FinalHeight, SweptHeight: v.SweptHeight, SweptTimestamp: v.SweptTimestamp,
	}
}

// verdictMessage is a *bcrv1.Verdict or a *bcrv1.CertifiedVerdict.
type verdictMessage interface {
	GetWallet() string
	GetKind() bcrv1.VerdictKind
	GetFinalHeight() uint64
	GetSweptHeight() uint64
	GetSweptTimestamp() uint64
}

// VerdictFromProto returns the signed fields of message.
func VerdictFromProto(message verdictMessage) (Verdict, error) {
	wallet, err := hexfield.ParseAddress("verdict.wallet", message.GetWallet())
	return Verdict{wallet, message.GetKind(), message.GetFinalHeight(), message.GetSweptHeight(), message.GetSweptTimestamp()}, err
}

// DateVerdicts returns the signed form of messages that were read at readTimestamp. With 0, it is that of an undated book.
func DateVerdicts(messages []*bcrv1.Verdict, readTimestamp uint64) ([]Verdict, error) {
	verdicts, err := VerdictsFromProto(messages)
	for i := range verdicts {
		verdict := &verdicts[i]
		if readTimestamp != 0 && verdict.Kind != bcrv1.VerdictKind_VERDICT_KIND_CLEAN {
			verdict.SweptTimestamp = readTimestamp
		}
		if readTimestamp != 0 && verdict.Kind == bcrv1.VerdictKind_VERDICT_KIND_EVENTS_FOUND {
			verdict.FinalHeight = messages[i].GetEvent().GetPosition().GetHeight()
		}
	}
	return verdicts, err
}

// VerdictsFromProto applies VerdictFromProto to each message.
func VerdictsFromProto[Message verdictMessage](messages []Message) (verdicts []Verdict, err error) {
	verdicts = make([]Verdict, len(messages))
	for i, message := range messages {
		if verdicts[i], err = VerdictFromProto(message); err != nil {
			return nil, err
		}
	}
	return verdicts, nil
}

// ToProto returns the API form of s.
func (s SignerSet) ToProto() *bcrv1.SignerSet {
	message := &bcrv1.SignerSet{Sequence: s.Sequence}
	for _, signer := range s.Signers {
		message.Signers = append(message.Signers, hexfield.FormatAddress(signer))
	}
	return message
}

// ToProto returns the API form of s.
func (s Succession) ToProto() *bcrv1.Succession {
	return &bcrv1.Succession{NextSet: s.NextSet.ToProto(), Signatures: formatSignatures(s.Signatures)}
}

func parseSignerSet(parser *hexfield.FieldParser, message *bcrv1.SignerSet) SignerSet {
	set := SignerSet{Sequence: message.GetSequence()}
	for _, text := range message.GetSigners() {
		set.Signers = append(set.Signers, parser.ParseAddress("signers", text))
	}
	return set
}

func parseSignatures(parser *hexfield.FieldParser, texts []string) []claim.Signature {
	signatures := make([]claim.Signature, len(texts))
	for i, text := range texts {
		copy(signatures[i][:], parser.ParseBytes("signatures", text, crypto.SignatureLength))
	}
	return signatures
}

func formatSignatures(signatures []claim.Signature) (texts []string) {
	for _, signature := range signatures {
		texts = append(texts, signature.Hex())
	}
	return texts
}

// SuccessionsFromProto is the inverse of Succession.ToProto for each of messages. It verifies nothing.
func SuccessionsFromProto(messages []*bcrv1.Succession) ([]Succession, error) {
	var parser hexfield.FieldParser
	successions := parseSuccessions(&parser, messages)
	return successions, parser.Err()
}

func parseSuccessions(parser *hexfield.FieldParser, messages []*bcrv1.Succession) (successions []Succession) {
	for _, message := range messages {
		successions = append(successions, Succession{parseSignerSet(parser, message.GetNextSet()), parseSignatures(parser, message.GetSignatures())})
	}
	return successions
}
