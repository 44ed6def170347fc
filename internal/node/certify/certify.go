// Package certify implements CertificateService on one replica.
//
// The replica that gets a request proposes the statement to the other signers, and returns the first majority of
// signatures. Each signer builds the statement from its own linearizable read. Only a change of signers writes to the log.
package certify

import (
	"context"
	"crypto/ecdsa"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/base/eip712"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/registry/verdict"
	"github.com/wuyan-lending/bcr/internal/rpc/admission"
	"github.com/wuyan-lending/bcr/internal/rpc/transport"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const (
	// peerTimeout bounds a call to another signer, at both ends.
	peerTimeout = 5 * time.Second
	// maxForwardBytes keeps large proposals off the lane on which followers forward writes.
	maxForwardBytes = 16 << 10
)

// A method between replicas is named after the procedure whose admission class it uses.
const (
	verdictMethod    = bcrv1connect.CertificateServiceCertifyVerdictProcedure
	bookMethod       = bcrv1connect.CertificateServiceCertifyBookProcedure
	summaryMethod    = bcrv1connect.CertificateServiceCertifySummaryProcedure
	mergeMethod      = bcrv1connect.CertificateServiceMergeBooksProcedure
	successionMethod = "certify.SignSuccession"
	addressMethod    = "certify.GetSignerAddress"
)

// Replica is what a Certifier needs from the replica that it runs on.
type Replica interface {
	// ReadState calls read with the state after a linearizable read.
	ReadState(ctx context.Context, read func(*registry.View) error) error
	// ReadVerdicts is ReadState, and then returns the verdicts on wallets in that state.
	ReadVerdicts(ctx context.Context, policy *verdict.Policy, wallets []common.Address, read func(*registry.View) error) ([]*bcrv1.Verdict, error)
	// ReadSummary is ReadVerdicts for the summary of one wallet.
	ReadSummary(ctx context.Context, policy *verdict.Policy, wallet common.Address, read func(*registry.View) error) (*bcrv1.Summary, error)
	CommitCommand(ctx context.Context, command []byte) error
	ListVoters() []uint64
	// CancelOnRefusal returns a copy of ctx that ends once the replica refuses requests, as when it is cut off.
	CancelOnRefusal(ctx context.Context) (context.Context, context.CancelFunc)
}

// Config configures a Certifier. Key is nil if Genesis has no signers; the other fields are required.
type Config struct {
	Genesis   *genesis.Genesis
	Key       *ecdsa.PrivateKey
	Replica   Replica
	Transport *transport.Transport
	Gate      *admission.Gate
	// ParsePolicy validates a policy, and resolves its bare name.
	ParsePolicy func(context.Context, *bcrv1.Policy) (*verdict.Policy, error)
}

// Certifier proposes and signs certificates. It is safe for concurrent use.
type Certifier struct {
	config     Config
	genesisSet common.Hash
	ranking    signerRanking
}

// New returns a Certifier that answers its peers once config.Transport starts.
func New(config Config) *Certifier {
	c := &Certifier{config: config, genesisSet: config.Genesis.Signers.BuildSet(0).Hash()}
	handleProposals(c, verdictMethod, c.checkVerdicts)
	handleProposals(c, bookMethod, c.checkVerdicts)
	handleProposals(c, summaryMethod, c.checkSummary)
	handleProposals(c, mergeMethod, c.checkMerge)
	handleProposals(c, successionMethod, c.checkSuccession)
	config.Transport.HandleCall(addressMethod, func(context.Context, uint64, []byte) ([]byte, error) { return c.getAddress() })
	return c
}

// handleProposals answers each call of method with a signature over the digest that check returns.
func handleProposals[Message any, Pointer interface {
	*Message
	proto.Message
}](c *Certifier, method string, check func(context.Context, Pointer) (common.Hash, error)) {
	c.config.Transport.HandleReadCall(method, func(ctx context.Context, peerID uint64, request []byte) ([]byte, error) {
		ctx, cancel := context.WithTimeout(ctx, peerTimeout)
		defer cancel()
		return c.config.Gate.AdmitPeerCall(ctx, method, peerID, len(request), func(ctx context.Context) ([]byte, error) {
			proposal := Pointer(new(Message))
			if err := admission.RunTask(ctx, func() error { return proto.Unmarshal(request, proposal) }); err != nil {
				return nil, err
			}
			digest, err := check(ctx, proposal)
			if err != nil {
				return nil, err
			}
			return c.signDigest(ctx, digest)
		})
	})
}

func (c *Certifier) getAddress() ([]byte, error) {
	if c.config.Key == nil {
		return nil, errNoSigners
	}
	return crypto.PubkeyToAddress(c.config.Key.PublicKey).Bytes(), nil
}

func (c *Certifier) signDigest(ctx context.Context, digest common.Hash) ([]byte, error) {
	return admission.RunOnWorker(ctx, func() ([]byte, error) {
		signature, err := eip712.Sign(digest, c.config.Key)
		return signature[:], err
	})
}
