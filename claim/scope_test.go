package claim_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/ledger"
)

func TestScopeThatAnIndexCannotCountIsInvalid(t *testing.T) {
	smallSubject := common.Address{8: 0xff}
	for expected, scope := range map[string]claim.Scope{
		"above through_height": {FromHeight: 1, Subject: &wallet, Filter: newFilter(t, topicTerm)},
		"no filter":            {Subject: &wallet},
		"no slots":             {Subject: &wallet, Filter: newFilter(t, claim.Term{})},
		"below 2^96":           {Subject: &smallSubject, Filter: newFilter(t, topicTerm, dataTerm)},
	} {
		requireReason(t, apierror.InvalidScope, scope.Validate())
		require.ErrorContains(t, scope.Validate(), expected)
	}
	require.NoError(t, (&claim.Scope{Subject: &smallSubject, Filter: newFilter(t, topicTerm)}).Validate())
	require.NoError(t, (&claim.Scope{Subject: &common.Address{7: 1}, Filter: newFilter(t, dataTerm)}).Validate())
}

func TestScopeMustLieBetweenFirstHeightAndCheckpoint(t *testing.T) {
	scope := claim.Scope{FromHeight: 10, ThroughHeight: 20}
	require.NoError(t, scope.CheckAttested(ledger.Source{FirstHeight: 10}, 20))
	requireReason(t, apierror.RangeNotAttested, scope.CheckAttested(ledger.Source{FirstHeight: 11}, 20))
	requireReason(t, apierror.RangeNotAttested, scope.CheckAttested(ledger.Source{}, 19))
	requireReason(t, apierror.WrongSource, scope.CheckAttested(ledger.Source{ID: common.Hash{1}}, 20))
}

func TestOnlyAProvenNonMemberInScopeIsAnOmission(t *testing.T) {
	chain, statement := newHistory(t, 4)
	statement.ThroughHeight = 2
	omitted := ledger.Position{Height: 1, LogIndex: 3}
	verified, err := statement.VerifyMembers(chain.ProveMembers(statement, omitted), chain.LookupRoot)
	require.NoError(t, err)
	verifyOmission := func(proof *ledger.EventProof) error {
		return statement.VerifyOmission(chain.Source, chain.SignCheckpoint(3).Checkpoint, verified.Positions, proof)
	}

	require.NoError(t, verifyOmission(chain.ProveEvent(omitted, 3)))
	requireReason(t, apierror.InvalidProof, verifyOmission(chain.ProveEvent(omitted, 2)))
	requireReason(t, apierror.OutOfScope, verifyOmission(chain.ProveEvent(ledger.Position{Height: 3}, 3)))
	requireReason(t, apierror.OutOfScope, verifyOmission(chain.ProveEvent(ledger.Position{LogIndex: 1}, 3)))
	member := chain.ProveEvent(ledger.Position{Height: 2}, 3)
	requireMemberError(t, apierror.EventIsMember, 3, verifyOmission(member))
	member.Event.TxIndex++
	requireReason(t, apierror.InvalidProof, verifyOmission(member))
}
