package registry_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/registry"
)

func TestRefutationsInOneApplyHaveTheResultsOfSingleOnes(t *testing.T) {
	t.Parallel()
	source, batched := newRegistry(t), newRegistry(t)
	sealClaims := func(count int) (seals []*registry.Seal) {
		for range count {
			seals = append(seals, source.BuildSeal(source.NewClaim(0, 20), firstEvent))
		}
		source.MustApply(source.EncodeSeals(seals...))
		return seals
	}
	start := len(source.Log)
	targets := sealClaims(60)
	source.AddBlocks(3)
	batched.Append(source.Log[start:]...)

	start = len(source.Log)
	targets = append(targets, sealClaims(1000)[:10]...) // These give the verifier time to get ahead.
	var expected []string
	reasons := map[apierror.Reason]bool{}
	for i, target := range targets {
		forged := source.Chain.ProveEvent(firstEvent, target.Checkpoint.Height)
		forged.Header.Timestamp++
		commands := [][]byte{
			registry.EncodeRefutation(target.ID, watcher, forged),
			registry.EncodeRefutation(target.ID, watcher, source.Chain.ProveEvent(firstEvent, source.Chain.Head())),
			source.EncodeRefutation(target, watcher, secondEvent), // A member.
			source.EncodeRefutation(target, watcher, firstEvent),
			source.EncodeRefutation(target, watcher, firstEvent),
			source.EncodeRefutation(target, borrower, firstEvent),
		}
		if i == 50 {
			commands = append(commands[:3], registry.EncodeConflict(source.Chain.SignCheckpoint(source.Chain.Head()), source.SignFork(source.Chain.Head())), commands[3])
			source.Chain.Attestors.Epoch++
			commands = append(commands, registry.EncodeUnfreeze(source.Chain.Attestors, source.Chain.Head()))
		}
		for _, command := range commands {
			result := source.Apply(command)
			if expected = append(expected, describeResult(result)); result.Err != nil {
				reasons[result.Err.Reason] = true
			}
		}
	}
	require.Equal(t, map[apierror.Reason]bool{apierror.InvalidProof: true, apierror.EventIsMember: true, apierror.ClaimSettled: true, apierror.Frozen: true}, reasons)
	for i, result := range batched.Append(source.Log[start:]...)[1:] {
		require.Equal(t, expected[i], describeResult(result), "entry %d", i+1)
	}
	require.Equal(t, hashState(t, source), hashState(t, batched))
}
