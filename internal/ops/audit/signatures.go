package audit

import (
	"errors"
	"fmt"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// startSignatureCheck verifies in the background that the account of a seal or a transfer has signed it. Only the decisions of
// a release that stored no signatures may lack one, and those precede all others.
func (a *auditor) startSignatureCheck(decision *bcrv1.Decision) {
	verify, signatureText := verifyClaimSignature, decision.GetSeal().GetSignature()
	if decision.GetTransfer() != nil {
		verify, signatureText = verifyTransferSignature, decision.GetTransfer().GetSignature()
	}
	if signatureText == "" && !a.replay.HasSeenSignature {
		a.replay.UnsignedCount++
		return
	}
	a.replay.HasSeenSignature = true
	a.startCheck(func() error {
		signature, err := claim.ParseSignature(signatureText)
		if err == nil {
			err = verify(decision, signature)
		}
		if err != nil {
			a.addFeedViolation(decision, fmt.Errorf("lacks its account's signature: %w", err))
		}
		return nil
	})
}

func verifyClaimSignature(decision *bcrv1.Decision, signature claim.Signature) error {
	statement, err := claim.FromProto(decision.GetSeal().GetClaim())
	if err != nil {
		return err
	}
	return statement.VerifySignature(signature)
}

func verifyTransferSignature(decision *bcrv1.Decision, signature claim.Signature) error {
	applied := decision.GetTransfer()
	transfer, err := claim.TransferFromProto(applied.GetTransfer())
	if err != nil {
		return err
	}
	if transfer.ID().Hex() != applied.GetTransferId() || transfer.Amount != applied.GetAmount() ||
		hexfield.FormatAddress(transfer.Account) != applied.GetSender() || hexfield.FormatAddress(transfer.Recipient) != applied.GetRecipient() {
		return errors.New("the signed transfer has another id, sender, recipient or amount")
	}
	return transfer.VerifySignature(signature)
}
