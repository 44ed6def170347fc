package simulation

import (
	"io"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/consensus/core"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/testkit/singleseal"
)

const quarantinePath = "/state/quarantine"

func (h *host) getGenerationPath() string {
	name, err := atomicfs.ReadMarker(h.disk.state, "/state", "current")
	require.NoError(h.cluster.t, err)
	return "/state/" + name
}

// damageInlineBody flips a bit at offset in the inline bodies of a stopped replica's state.
func (h *host) damageInlineBody(offset int64) {
	t := h.cluster.t
	file, err := h.disk.state.OpenReadWrite(h.getGenerationPath()+"/inline-bodies.values.0", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	data, err := io.ReadAll(file)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{data[offset] ^ 1}, offset)
	require.NoError(t, err)
	require.NoError(t, file.Sync())
	require.NoError(t, file.Close())
}

func (h *host) readBody(sequence registry.Sequence) error {
	view, err := h.process.store.View()
	require.NoError(h.cluster.t, err)
	defer view.Release()
	_, err = view.GetBody(sequence)
	return err
}

// startWithDamagedClaims returns five ready replicas with compacted logs. Claim N is damaged on replica N, for N up to damagedCount.
func startWithDamagedClaims(t *testing.T, damagedCount int) *cluster {
	const bodyBytes = 100
	c := startCluster(t, 5)
	checkpoint := registry.EncodeCheckpoint(getLedger().checkpoint, nil)
	require.NoError(t, c.waitForAnswer(c.proposeCommand(c.hosts[0], core.PriorityNormal, checkpoint)))
	for range len(c.hosts) + 1 { // A start reads the last body, so that one stays intact.
		statement := &claim.Claim{Authorization: c.workload.createAuthorization(), Scope: getLedger().scope, Bond: 11, WindowMs: 500, MemberCount: 1}
		seal := &registry.Seal{ID: statement.ID(), Claim: statement, Checkpoint: getLedger().checkpoint.Checkpoint}
		require.NoError(t, c.waitForAnswer(c.proposeCommand(c.hosts[0], core.PriorityNormal, singleseal.Encode(seal, make([]byte, bodyBytes), registry.PackReference{}))))
	}
	c.runFor(15 * time.Second) // The log is compacted.
	for index, damaged := range c.hosts[:damagedCount] {
		damaged.stopProcess()
		damaged.damageInlineBody(int64(index) * bodyBytes)
	}
	c.startHosts()
	return c
}

// scanStates reads each whole state, as an audit does, and returns the number of reads that failed.
func (c *cluster) scanStates() (failureCount int) {
	for _, scanned := range c.hosts {
		if scanned.process.store.WriteSnapshot(io.Discard) != nil {
			failureCount++
		}
	}
	return failureCount
}

// Expected to fail: the cluster should recover while each claim has four intact copies. The test passes while that takes one state
// without any damage. See journal/bug-one-flipped-bit-per-state-stops-cluster.md.
func TestKnownIssueDamagedStatesDoNotRepairEachOther(t *testing.T) {
	c := startWithDamagedClaims(t, 4)
	require.Equal(t, 4, c.scanStates())
	c.runFor(5 * time.Second)
	c.waitUntilReady(c.hosts...)
	require.Zero(t, c.scanStates(), "one intact state repairs the others")

	c = startWithDamagedClaims(t, 5)
	require.Equal(t, 5, c.scanStates())
	for range 2 { // A restart does not end the outage.
		c.runFor(livenessTimeout)
		for _, damaged := range c.hosts {
			require.ErrorContains(t, damaged.getStatus().Refusal, "no reachable member has an intact state")
			damaged.stopProcess()
		}
		for _, damaged := range c.hosts {
			damaged.startProcess()
		}
	}

	// The procedure in docs/storage.md ends the outage, and leaves the damage.
	for _, damaged := range c.hosts {
		damaged.stopProcess()
		require.NoError(t, damaged.disk.state.RemoveAll(damaged.getGenerationPath()))
		require.NoError(t, damaged.disk.state.Rename(quarantinePath, damaged.getGenerationPath()))
	}
	c.startHosts()
	c.requireWrite(c.hosts[0])
	require.NoError(t, c.hosts[1].readBody(1))
	require.Equal(t, 5, c.scanStates())
	for _, damaged := range c.hosts { // The cleanup cannot close a failed store.
		require.ErrorContains(t, damaged.process.store.Close(), "database files are corrupt")
		damaged.process = nil
	}
}
