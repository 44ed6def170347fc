package registry_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
)

const stepsPerPhase = 150

// releasedLogs has, for each seed, the rules versions of three phases and the digests that the state machine of v0.5.0 computed.
var releasedLogs = []struct {
	rulesVersions            [3]uint32
	resultDigest, readDigest string
}{
	{[...]uint32{0, 0, 0}, "8ee96ad304aaca89", "94968c0e19fed1ed"},
	{[...]uint32{1, 1, 1}, "6ef887dd7f93d290", "09641bb8c781946f"},
	{[...]uint32{2, 2, 2}, "dab789af5d0feb2d", "7ba39a76a3e09994"},
	{[...]uint32{3, 3, 3}, "d99789d003dcfbc1", "2e298755839952ad"},
	{[...]uint32{4, 4, 4}, "2429cdbb16f11b66", "7fb62a6bfdeadd53"},
	{[...]uint32{4, 4, 4}, "5e08a4d31e6c1006", "d9ff66cc63062cf4"},
	{[...]uint32{4, 4, 4}, "e408944c04f0befa", "528c74c10e974755"},
	{[...]uint32{0, 1, 2}, "ac7b27ea7905d339", "6d512fd759437862"},
	{[...]uint32{1, 2, 3}, "1434e981b90559a6", "be2676642ece13c2"},
	{[...]uint32{2, 3, 4}, "64f3986f444bed68", "a0980f860fd743ef"},
	{[...]uint32{1, 4, 4}, "d7229cf7a97fa182", "df61d433177db40f"},
	{[...]uint32{3, 4, 4}, "65e85fe3c03aa31c", "950d78e0f163c522"},
}

// useSmallCache makes Pebble flush by itself, the buffers of the logs wrap, the index merge its runs, and the address table evict rows.
func useSmallCache(config *registry.Config) { config.CacheBytes = 512 << 10 }

func applyRandomLog(t *testing.T, seed int, rulesVersions [3]uint32, edits ...func(*registry.Config)) *registrytest.RandomLog {
	log := registrytest.NewRandomLog(t, uint64(seed), rulesVersions[0], edits...)
	for _, log.RulesVersion = range rulesVersions {
		log.ApplySteps(stepsPerPhase)
	}
	return log
}

func requireReleasedDigests(t *testing.T, seed int, log *registrytest.RandomLog) {
	require.Equal(t, releasedLogs[seed].resultDigest, log.DigestResults().Hex()[2:18], "results")
	require.Equal(t, releasedLogs[seed].readDigest, log.DigestReads(log.Registry).Hex()[2:18], "reads")
}

func TestRandomLogsGiveTheAnswersOfTheReleasedStateMachine(t *testing.T) {
	for seed, released := range releasedLogs {
		t.Run(fmt.Sprint(seed, released.rulesVersions), func(t *testing.T) {
			t.Parallel()
			requireReleasedDigests(t, seed, applyRandomLog(t, seed, released.rulesVersions))
		})
	}
}

// Version 5 changes the commands and what is stored, but no decision.
func TestBatchesOfOneSealGiveTheAnswersOfRulesVersion4(t *testing.T) {
	for seed, released := range releasedLogs {
		for phase := range released.rulesVersions {
			if released.rulesVersions[phase] != 4 {
				continue
			}
			rulesVersions := released.rulesVersions
			for later := phase; later < len(rulesVersions); later++ {
				rulesVersions[later] = statemachine.RulesVersion
			}
			t.Run(fmt.Sprint(seed, rulesVersions), func(t *testing.T) {
				t.Parallel()
				requireReleasedDigests(t, seed, applyRandomLog(t, seed, rulesVersions, useSmallCache))
			})
		}
	}
}
