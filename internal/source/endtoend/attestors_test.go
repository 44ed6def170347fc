package endtoend

import (
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/source"
	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
	"github.com/wuyan-lending/bcr/internal/testkit/sourcetest"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	// runPattern matches three consecutive blocks from runStart.
	runPattern = "mainnet-1400001[012]"
	runStart   = 14_000_010
)

var firstHeightFlag = fmt.Sprint("--first-height=", runStart)

// attestorIdentity is the key and the listen address of an attestor process.
type attestorIdentity struct{ keyPath, publicKey, address string }

// createAttestors returns count identities, and the flag with which a source reaches them all.
func (c *cluster) createAttestors(count int) (identities []attestorIdentity, sourceFlag string) {
	var urls []string
	for range count {
		identity := attestorIdentity{keyPath: filepath.Join(c.t.TempDir(), "attestor.key"), address: devnettest.FindFreeAddress(c.t)}
		identity.publicKey = c.runCommand("attestor", "new-key", identity.keyPath)
		identities, urls = append(identities, identity), append(urls, "http://"+identity.address)
	}
	return identities, "--attestor=" + strings.Join(urls, ",")
}

// initializeSource returns the data directory of a source without keys of its own.
func (c *cluster) initializeSource(threshold int, identities ...attestorIdentity) string {
	directory := c.t.TempDir()
	arguments := []string{"source", "init", "--data-dir", directory, firstHeightFlag, "--threshold", fmt.Sprint(threshold)}
	for _, identity := range identities {
		arguments = append(arguments, "--attestor-public-key", identity.publicKey)
	}
	c.runCommand(arguments...)
	return directory
}

// startDaemon runs a command until killDaemon is called or the test ends.
func (c *cluster) startDaemon(arguments ...string) (killDaemon func()) {
	command := c.newCommand(arguments...)
	require.NoError(c.t, command.Start())
	killDaemon = sync.OnceFunc(func() { _, _ = command.Process.Kill(), command.Wait() })
	c.t.Cleanup(killDaemon)
	return killDaemon
}

func (c *cluster) startAttestor(identity attestorIdentity, dataDirectory, sourceDirectory string, endpoint *sourcetest.Endpoint) (killAttestor func()) {
	return c.startDaemon("attestor", "--data-dir", dataDirectory, "--key", identity.keyPath, "--listen", identity.address,
		"--descriptor", filepath.Join(sourceDirectory, source.DescriptorFile), "--rpc-url", endpoint.URL)
}

func TestCheckpointsContinueAcrossCrashesAndRotation(t *testing.T) {
	t.Parallel()
	cluster, blocks := &cluster{t: t}, sourcetest.LoadBlocks(t, runPattern)
	identities, attestorFlag := cluster.createAttestors(4)
	first, second, absent, successor := identities[0], identities[1], identities[2], identities[3]
	sourceDirectory, firstDirectory := cluster.initializeSource(2, first, second, absent), t.TempDir()
	currentEndpoint, laggingEndpoint := sourcetest.NewEndpoint(t, blocks), sourcetest.NewEndpoint(t, blocks[:1])
	killFirst := cluster.startAttestor(first, firstDirectory, sourceDirectory, laggingEndpoint)
	cluster.startAttestor(second, t.TempDir(), sourceDirectory, currentEndpoint)
	cluster.startAttestor(successor, t.TempDir(), sourceDirectory, currentEndpoint)
	cluster.startProcesses(sourceDirectory, attestorFlag, "--rpc-url", currentEndpoint.URL)
	cluster.waitForCheckpoint(1, runStart)

	killFirst()
	cluster.Source.Kill()
	laggingEndpoint.SetBlocks(blocks[1:2])
	cluster.startAttestor(first, firstDirectory, sourceDirectory, laggingEndpoint)
	require.NoError(t, cluster.Source.Start())
	cluster.waitForCheckpoint(1, runStart+1)

	rotationPath := filepath.Join(t.TempDir(), "rotation.json")
	cluster.runCommand("attestor", "propose-rotation", rotationPath, successor.publicKey)
	require.Error(t, cluster.newCommand("attestor", "propose-rotation", first.keyPath, successor.publicKey).Run(), "the output is a key file")
	require.Error(t, cluster.newCommand("attestor", "sign-rotation", rotationPath, successor.keyPath).Run(), "the key is not in the current set")
	cluster.runCommand("attestor", "sign-rotation", rotationPath, first.keyPath, first.keyPath)
	require.Error(t, cluster.newCommand("attestor", "submit-rotation", rotationPath).Run())
	cluster.runCommand("attestor", "sign-rotation", rotationPath, absent.keyPath)
	cluster.runCommand("attestor", "submit-rotation", rotationPath)
	cluster.waitForCheckpoint(2, runStart+2)

	cluster.waitForSettlement(cluster.submitClaim(unliquidatedWallet), bcrv1.ClaimStatus_CLAIM_STATUS_FINAL)
	cluster.requireVerdict(bcrv1.VerdictKind_VERDICT_KIND_CLEAN, unliquidatedWallet, runStart+2, firstHeightFlag)
}
