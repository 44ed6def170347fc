package registry_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/testkit/singleseal"
)

func TestSealStoresTheSignedClaimAndEscrowsItsBond(t *testing.T) {
	state := newRegistry(t)
	for _, statement := range []*claim.Claim{state.NewClaim(0, 9), state.NewClaim(0, 20)} {
		seal := state.Seal(statement)
		stored := state.GetClaim(seal.ID)
		decoded, err := claim.FromProto(stored.GetClaim())
		require.NoError(t, err)
		require.Equal(t, seal.ID, decoded.ID())
		require.Equal(t, statusOpen, stored.GetStatus())

		body, err := state.View().GetBody(registry.Sequence(stored.GetSequence()))
		require.NoError(t, err)
		require.Equal(t, statement.MembersRoot, body.MembersRoot)
		require.Equal(t, statement.MemberCount > 0, body.Pack.Number != 0)
	}
	require.Equal(t, 2*bond, state.GetBalance(borrower).GetEscrowed())
	require.Equal(t, supply-2*bond, state.GetBalance(borrower).GetAvailable())
}

func TestRefusedSealLocksNoBond(t *testing.T) {
	for name, test := range map[string]struct {
		edit     func(*registry.Seal)
		reason   apierror.Reason
		isStored bool
	}{
		"other registry":  {func(s *registry.Seal) { s.Claim.RegistryID[0]++ }, apierror.WrongRegistry, false},
		"other epoch":     {func(s *registry.Seal) { s.Claim.RegistryEpoch++ }, apierror.WrongEpoch, true},
		"other source":    {func(s *registry.Seal) { s.Claim.SourceID[0]++ }, apierror.WrongSource, true},
		"expired":         {func(s *registry.Seal) { s.Claim.ExpiryClockMs = 4 }, apierror.Expired, true},
		"small bond":      {func(s *registry.Seal) { s.Claim.Bond = 1 }, apierror.BondOutOfRange, true},
		"short window":    {func(s *registry.Seal) { s.Claim.WindowMs = 99 }, apierror.WindowOutOfRange, true},
		"overdraft":       {func(s *registry.Seal) { s.Claim.Bond = supply + 1 }, apierror.InsufficientFunds, true},
		"past checkpoint": {func(s *registry.Seal) { s.Checkpoint.Height = 11 }, apierror.RangeNotAttested, true},
		"no checkpoint":   {func(s *registry.Seal) { s.Checkpoint.Height = 21 }, apierror.HeadersMissing, false},
		"unknown filter":  {func(s *registry.Seal) { s.FilterKnown = true }, apierror.Unavailable, false},
	} {
		t.Run(name, func(t *testing.T) {
			state := newRegistry(t)
			state.Tick(5)
			seal := state.BuildSeal(state.NewClaim(0, 20))
			test.edit(seal)
			result := state.Apply(state.EncodeSeals(seal))
			requireRefusal(t, test.reason, result)
			require.Equal(t, test.isStored, result.Err.Stored)
			require.Zero(t, state.View().LastSequence())
			require.Equal(t, supply, state.GetBalance(borrower).GetAvailable())
		})
	}
}

func TestRepeatedSealLocksOneBond(t *testing.T) {
	state := newRegistry(t)
	entry := statemachine.Entry{Command: state.EncodeSeals(state.BuildSeal(state.NewClaim(0, 9)))}
	results := append(state.Append(entry, entry), state.Append(entry)...)
	require.Nil(t, results[0].Err)
	require.Equal(t, results[0], results[1])
	require.Equal(t, results[0], results[2])
	require.Equal(t, bond, state.GetBalance(borrower).GetEscrowed())
}

func TestRepeatedSealIsFoundAfterItLeftTheCache(t *testing.T) {
	state := newRegistry(t)
	command := state.EncodeSeals(state.BuildSeal(state.NewClaim(0, 9)))
	first := state.MustApply(command)
	state.Restart(func() {})
	require.Equal(t, first, state.Apply(command))
}

func TestRetryAfterExpiryReturnsTheStoredResult(t *testing.T) {
	state := newRegistry(t)
	statement := state.NewClaim(0, 9)
	statement.ExpiryClockMs = 10
	command := state.EncodeSeals(state.BuildSeal(statement))
	first := state.MustApply(command)
	state.AdvanceClock(windowMs)
	require.Equal(t, first, state.Apply(command))
}

func TestSecondClaimOnFundsForOneStaysRefused(t *testing.T) {
	state := newRegistry(t)
	entries := make([]statemachine.Entry, 2)
	for i := range entries {
		statement := state.NewClaim(0, 9)
		statement.Bond = supply
		entries[i].Command = state.EncodeSeals(state.BuildSeal(statement))
	}
	results := state.Append(entries...)
	require.Nil(t, results[0].Err)
	requireRefusal(t, apierror.InsufficientFunds, results[1])

	state.AdvanceClock(windowMs)
	require.Equal(t, supply, state.GetBalance(borrower).GetAvailable())
	require.Equal(t, results[1], state.Apply(entries[1].Command))
}

func TestStaleSealIsRefusedAndCanBeRepeated(t *testing.T) {
	for rulesVersion, encode := range map[uint32]func(*registry.Seal, registry.PackReference) []byte{
		singleseal.RulesVersion: func(seal *registry.Seal, pack registry.PackReference) []byte {
			return singleseal.Encode(seal, nil, pack)
		},
		statemachine.RulesVersion: func(seal *registry.Seal, pack registry.PackReference) []byte {
			return registry.EncodeSealBatch(&pack, []*registry.Seal{seal})
		},
	} {
		state := newRegistryWithRules(t, rulesVersion)
		seal := buildPackedSeal(state, 0)
		pack := registry.PackReference{Name: seal.ID, Size: seal.BodySize, Term: 2, ConfigurationIndex: 1, KeepUntilIndex: state.View().CommitIndex() + 2}
		command := encode(seal, pack)
		for _, result := range state.Append(
			statemachine.Entry{Command: command, Term: 3, ConfigurationIndex: 1},
			statemachine.Entry{Command: command, Term: 2, ConfigurationIndex: 2},
			statemachine.Entry{Command: command, Term: 2, ConfigurationIndex: 1},
		) {
			requireRefusal(t, apierror.StaleSeal, result)
		}

		pack.KeepUntilIndex = state.View().CommitIndex() + 1
		require.Nil(t, state.Append(statemachine.Entry{Command: encode(seal, pack), Term: 2, ConfigurationIndex: 1})[0].Err)
		expected := registry.Pack{Number: 1, Name: seal.ID, Size: seal.BodySize, FirstSequence: 1}
		if rulesVersion == singleseal.RulesVersion {
			expected.Size, expected.MembersRoot = 0, seal.Claim.MembersRoot
		}
		require.Equal(t, []registry.Pack{expected}, listPacks(t, state))
	}
}

func TestInlineBodyOfEarlierRulesStaysInTheState(t *testing.T) {
	state := newRegistryWithRules(t, singleseal.RulesVersion)
	seal := state.Seal(state.NewClaim(0, 20))
	state.RulesVersion = statemachine.RulesVersion
	state.Seal(state.NewClaim(0, 20))
	state.Restart(func() {})
	for sequence, expected := range map[registry.Sequence][]byte{1: seal.Members.Members, 2: nil} {
		body, err := state.View().GetBody(sequence)
		require.NoError(t, err)
		require.Equal(t, expected, body.Inline)
	}
}

func TestSealOmitsARegisteredFilter(t *testing.T) {
	state := newRegistry(t)
	state.Seal(state.NewClaim(0, 9))
	seal := state.BuildSeal(state.NewClaim(0, 9))
	var err error
	seal.FilterKnown, err = state.View().HasFilter(seal.Claim.Filter)
	require.NoError(t, err)
	require.True(t, seal.FilterKnown)
	state.MustApply(state.EncodeSeals(seal))
}

func TestNewLimitsApplyToLaterSeals(t *testing.T) {
	state := newRegistry(t)
	state.MustApply(registry.EncodeLimits(claim.Limits{MinBond: bond + 1, MinWindowMs: 1, MaxWindowMs: windowMs}))
	requireRefusal(t, apierror.BondOutOfRange, state.Apply(state.EncodeSeals(state.BuildSeal(state.NewClaim(0, 9)))))
}

func TestRepeatedTransferMovesFundsOnce(t *testing.T) {
	state := newRegistry(t)
	command := encodeTransfer(state, watcher, 7)
	require.Equal(t, state.MustApply(command), state.MustApply(command))
	require.EqualValues(t, 7, state.GetBalance(watcher).GetAvailable())
	require.Equal(t, supply-7, state.GetBalance(borrower).GetAvailable())
}

func TestTransferOfZeroIsRefused(t *testing.T) {
	state := newRegistry(t)
	requireRefusal(t, apierror.InvalidArgument, state.Apply(encodeTransfer(state, watcher, 0)))
}

func TestTransferToTheSenderCreatesNoFunds(t *testing.T) {
	state := newRegistry(t)
	state.MustApply(encodeTransfer(state, borrower, supply))
	requireRefusal(t, apierror.InsufficientFunds, state.Apply(encodeTransfer(state, borrower, supply+1)))
	require.Equal(t, supply, state.GetBalance(borrower).GetAvailable())
}

func TestListClaimsSelectsAndPaginates(t *testing.T) {
	state := newRegistry(t)
	other := common.Address{0xee}
	for _, subject := range []*common.Address{&borrower, &other, nil, &other} {
		state.AdvanceClock(windowMs)
		statement := state.NewClaim(0, 9)
		if statement.Subject = subject; subject == nil {
			statement.Filter = state.NewFilter(claim.Term{Contract: other})
		}
		state.Seal(statement)
	}
	for name, test := range map[string]struct {
		query    registry.ClaimQuery
		expected []uint64
	}{
		"all":                {registry.ClaimQuery{}, []uint64{1, 2, 3, 4}},
		"account":            {registry.ClaimQuery{Account: &borrower}, []uint64{1, 2, 3, 4}},
		"subject":            {registry.ClaimQuery{Subject: &borrower}, []uint64{1}},
		"subject as account": {registry.ClaimQuery{Account: &other}, nil},
		"open":               {registry.ClaimQuery{Status: statusOpen}, []uint64{4}},
		"newest first":       {registry.ClaimQuery{NewestFirst: true}, []uint64{4, 3, 2, 1}},
		"newest of subject":  {registry.ClaimQuery{NewestFirst: true, Subject: &other, FromSequence: 1<<64 - 1}, []uint64{4, 2}},
		"open below oldest":  {registry.ClaimQuery{NewestFirst: true, Status: statusOpen, FromSequence: 2}, nil},
		"disproved":          {registry.ClaimQuery{HasLateEvidence: new(true)}, nil},
		"final of subject":   {registry.ClaimQuery{Subject: &other, Status: statusFinal}, []uint64{2}},
	} {
		var sequences []uint64
		for test.query.PageSize = 1; ; {
			page, err := state.View().ListClaims(test.query)
			require.NoError(t, err)
			for _, listed := range page.GetClaims() {
				sequences = append(sequences, listed.GetSequence())
			}
			if test.query.FromSequence = registry.Sequence(page.GetNextSequence()); page.GetNextSequence() == 0 {
				break
			}
		}
		require.Equal(t, test.expected, sequences, name)
	}
}
