package main

import (
	"crypto/ed25519"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"connectrpc.com/connect"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/certificate"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/base/credential"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	"github.com/wuyan-lending/bcr/internal/ops/devnet"
	"github.com/wuyan-lending/bcr/internal/source/attestor"
	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
	"github.com/wuyan-lending/bcr/ledger"
	"github.com/wuyan-lending/bcr/merkle"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// replayCase signs one statement for the chain signedFor, writes the ids of labeledAs into it, and presents it to receiver.
type replayCase func(t *testing.T, signedFor, labeledAs, receiver *devnet.Cluster) error

// Package provision tests the peer and gateway certificates.
func TestNothingThatASharedKeySignsIsValidOnAnotherChain(t *testing.T) {
	t.Parallel()
	deployment, operator := startTwoChains(t)
	ethereum, base := deployment.Clusters[0], deployment.Clusters[1]
	require.Equal(t, ethereum.Genesis.Attestors, base.Genesis.Attestors)
	require.Equal(t, ethereum.Genesis.Sweep, base.Genesis.Sweep)
	require.Equal(t, ethereum.Genesis.Balances, base.Genesis.Balances)
	for _, test := range []struct {
		name    string
		present replayCase
	}{
		{"claim", presentClaim}, {"transfer", presentTransfer}, {"watermark", presentWatermark(false)}, {"series watermark", presentWatermark(true)},
		{"credential", presentCredential}, {"operator token", presentOperatorToken}, {"certificate", presentCertificate}, {"succession", presentSuccession},
		{"checkpoint", presentCheckpoint}, {"head confirmation", presentConfirmation},
		// These two change the registry that accepts them.
		{"rotation", presentRotation}, {"conflict", presentConflict},
	} {
		t.Run(test.name, func(t *testing.T) {
			for _, pair := range [][2]*devnet.Cluster{{ethereum, base}, {base, ethereum}} {
				require.Error(t, test.present(t, pair[0], pair[0], pair[1]), "unchanged")
				require.Error(t, test.present(t, pair[0], pair[1], pair[1]), "with the receiver's ids")
			}
			require.NoError(t, test.present(t, base, base, base))
		})
	}

	// A copy of operator.token from before the second chain is not even sent to it.
	token, err := provision.ReadChainToken(ethereum.Layout.OperatorTokenPath(), ethereum.Genesis.RegistryID)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(operator.directory, "earlier.token"), []byte(token), 0o600))
	operator.requireRefusal(`only the token of chain ethereum`, "cluster set-limits --min-bond 2 --chain base --token-file earlier.token")
}

func newAuthorization(t *testing.T, cluster *devnet.Cluster, receiver *client.Client) claim.Authorization {
	state, err := receiver.GetRegistry(t.Context(), &bcrv1.GetRegistryRequest{})
	require.NoError(t, err)
	account := crypto.PubkeyToAddress(devnettest.LoadFundedKey(t, cluster).PublicKey)
	return claim.Authorization{Account: account, RegistryID: cluster.Genesis.RegistryID, RegistryEpoch: 1, ExpiryClockMs: state.GetClockMs() + 60_000}
}

func presentClaim(t *testing.T, signedFor, labeledAs, receiver *devnet.Cluster) error {
	registry := devnettest.NewClient(t, receiver)
	filter, err := claim.NewFilter([]claim.Term{{Contract: common.Address{1}, Slot: claim.Topic1}})
	require.NoError(t, err)
	statement := claim.Claim{
		Authorization: newAuthorization(t, signedFor, registry), Bond: 1000, WindowMs: 1000, MembersRoot: merkle.ComputeRoot(nil),
		Scope: claim.Scope{SourceID: signedFor.Genesis.Source.ID, ThroughHeight: 10, Subject: &common.Address{2}, Filter: filter},
	}
	signature, err := statement.Sign(devnettest.LoadFundedKey(t, signedFor))
	require.NoError(t, err)
	statement.RegistryID, statement.SourceID = labeledAs.Genesis.RegistryID, labeledAs.Genesis.Source.ID
	_, err = registry.SubmitClaim(t.Context(), &bcrv1.SubmitClaimRequest{Claim: statement.ToProto(), Signature: signature.Hex()})
	return err
}

func presentTransfer(t *testing.T, signedFor, labeledAs, receiver *devnet.Cluster) error {
	registry := devnettest.NewClient(t, receiver)
	transfer := claim.Transfer{Authorization: newAuthorization(t, signedFor, registry), Recipient: common.Address{3}, Amount: 1000}
	signature, err := transfer.Sign(devnettest.LoadFundedKey(t, signedFor))
	require.NoError(t, err)
	transfer.RegistryID = labeledAs.Genesis.RegistryID
	_, err = registry.SubmitTransfer(t.Context(), &bcrv1.SubmitTransferRequest{Transfer: transfer.ToProto(), Signature: signature.Hex()})
	return err
}

func presentWatermark(isSeriesOnly bool) replayCase {
	return func(t *testing.T, signedFor, labeledAs, receiver *devnet.Cluster) error {
		key, err := client.LoadKey(signedFor.Layout.WatcherKeyPath(1))
		require.NoError(t, err)
		watermark := claim.Watermark{Watcher: crypto.PubkeyToAddress(key.PublicKey), RegistryID: signedFor.Genesis.RegistryID, RegistryEpoch: 1, CommitIndex: 1, SeriesOnly: isSeriesOnly}
		signature, err := watermark.Sign(key)
		require.NoError(t, err)
		watermark.RegistryID = labeledAs.Genesis.RegistryID
		_, err = devnettest.NewClient(t, receiver).ReportSweep(t.Context(), &bcrv1.ReportSweepRequest{Watermark: watermark.ToProto(), Signature: signature.Hex()})
		return err
	}
}

// presentCredential sends a keeper's heartbeat, which a replica records only with the credential of a designated account.
func presentCredential(t *testing.T, signedFor, _, receiver *devnet.Cluster) error {
	key, err := client.LoadKey(signedFor.Layout.KeeperKeyPath(1))
	require.NoError(t, err)
	ctx, call := connect.NewClientContext(t.Context())
	require.NoError(t, (&credential.Issuer{Key: key, Audience: signedFor.Genesis.RegistryID}).SetHeader(call.RequestHeader()))
	response, err := receiver.GetReplica(1).Client.ReportReadiness(ctx, &bcrv1.ReportReadinessRequest{Role: bcrv1.DaemonRole_DAEMON_ROLE_KEEPER})
	if err == nil && !response.GetRecorded() {
		return errors.New("the heartbeat was not recorded")
	}
	return err
}

func presentOperatorToken(t *testing.T, signedFor, _, receiver *devnet.Cluster) error {
	token, err := provision.ReadChainToken(signedFor.Layout.OperatorTokenPath(), signedFor.Genesis.RegistryID)
	require.NoError(t, err)
	_, err = devnettest.NewClient(t, receiver).NewAdmin(token).RevokeGateway(t.Context(), &bcrv1.RevokeGatewayRequest{GatewayId: 9})
	return err
}

func presentCertificate(t *testing.T, signedFor, labeledAs, receiver *devnet.Cluster) error {
	filter, err := claim.NewFilter([]claim.Term{{Contract: common.Address{1}, Slot: claim.Topic1}})
	require.NoError(t, err)
	response, err := devnettest.NewClient(t, signedFor).NewCertificateService().CertifyVerdict(t.Context(),
		&bcrv1.CertifyVerdictRequest{Wallet: common.Address{2}.Hex(), Policy: &bcrv1.Policy{Filter: filter.ToProto()}})
	require.NoError(t, err)
	certified, err := certificate.FromProto(response.GetCertificate())
	require.NoError(t, err)
	certified.RegistryID, certified.ChainID, certified.SignerSet = labeledAs.Genesis.RegistryID, labeledAs.Genesis.Source.ChainID, labeledAs.Genesis.Signers.BuildSet(0)
	if err := certified.Verify(receiver.Genesis.BuildRequirements(certified.Policy), common.Address{2}); !errors.Is(err, certificate.ErrNotClean) {
		return err
	}
	return nil // The verdict is checked after the signatures.
}

func presentSuccession(t *testing.T, signedFor, _, receiver *devnet.Cluster) error {
	replica, err := provision.LoadReplica(signedFor.Layout.ReplicaDirectory(1))
	require.NoError(t, err)
	next := certificate.SignerSet{Sequence: 1, Signers: []common.Address{{4}}}
	digest := signedFor.Genesis.Signers.BuildSet(0).ComputeSuccessionDigest(signedFor.Genesis.RegistryID, next)
	signature, err := crypto.Sign(digest[:], replica.SignerKey)
	require.NoError(t, err)
	signature[crypto.RecoveryIDOffset] += 27
	_, err = receiver.Genesis.Signers.BuildSet(0).ApplySuccessions(receiver.Genesis.RegistryID,
		[]certificate.Succession{{NextSet: next, Signatures: []claim.Signature{claim.Signature(signature)}}})
	return err
}

func loadAttestorKey(t *testing.T, cluster *devnet.Cluster) ed25519.PrivateKey {
	keys, err := attestor.LoadKeys(cluster.Hosts[0].AttestorKey)
	require.NoError(t, err)
	return keys[0]
}

func presentCheckpoint(t *testing.T, signedFor, labeledAs, receiver *devnet.Cluster) error {
	checkpoint := fetchCheckpoint(t, signedFor)
	checkpoint.SourceID = labeledAs.Genesis.Source.ID
	// A registry also refuses a valid checkpoint that is not its latest, so this calls its check of the signatures.
	return receiver.Genesis.Attestors.VerifyCheckpoint(receiver.Genesis.Source.ID, checkpoint)
}

func presentConfirmation(t *testing.T, signedFor, _, receiver *devnet.Cluster) error {
	challenge := ledger.HeadChallenge{SourceID: signedFor.Genesis.Source.ID, AttestorEpoch: 1, Nonce: common.Hash{5}}
	confirmation := challenge.Sign(loadAttestorKey(t, signedFor), 10, common.Hash{6})
	challenge.SourceID = receiver.Genesis.Source.ID
	return receiver.Genesis.Attestors.VerifyConfirmation(challenge, confirmation)
}

func presentRotation(t *testing.T, signedFor, labeledAs, receiver *devnet.Cluster) error {
	rotation := ledger.Rotation{SourceID: signedFor.Genesis.Source.ID, Next: signedFor.Genesis.Attestors}
	rotation.Next.Epoch++
	rotation.Attestations, rotation.SourceID = []ledger.Attestation{rotation.Sign(loadAttestorKey(t, signedFor))}, labeledAs.Genesis.Source.ID
	_, err := devnettest.NewClient(t, receiver).SubmitRotation(t.Context(), &bcrv1.SubmitRotationRequest{Rotation: rotation.ToProto()})
	return err
}

// presentConflict pairs a checkpoint of receiver with one of the same height and other hashes, as another chain's has.
func presentConflict(t *testing.T, signedFor, labeledAs, receiver *devnet.Cluster) error {
	registry := devnettest.NewClient(t, receiver)
	state, err := registry.GetRegistry(t.Context(), &bcrv1.GetRegistryRequest{})
	require.NoError(t, err)
	signCheckpoint := func(cluster *devnet.Cluster, headerHash common.Hash) ledger.SignedCheckpoint {
		checkpoint := ledger.Checkpoint{SourceID: cluster.Genesis.Source.ID, AttestorEpoch: state.GetSource().GetAttestors().GetEpoch(), Height: 10, HeaderHash: headerHash}
		return ledger.SignedCheckpoint{Checkpoint: checkpoint, Attestations: []ledger.Attestation{checkpoint.Sign(loadAttestorKey(t, cluster))}}
	}
	own, other := signCheckpoint(receiver, common.Hash{7}), signCheckpoint(signedFor, common.Hash{8})
	other.SourceID = labeledAs.Genesis.Source.ID
	_, err = registry.SubmitConflict(t.Context(), &bcrv1.SubmitConflictRequest{First: own.ToProto(), Second: other.ToProto()})
	return err
}
