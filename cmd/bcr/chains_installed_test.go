package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/testkit/gethtest"
)

const bothChainsAreClean = `== ethereum ==.*CLEAN is available.*== base ==.*CLEAN is available`

var chainVariables = []string{"BCR_GENESIS=cluster/chains.json", "BCR_TOKEN_FILE=cluster/operator.token", "BCR_KEY=cluster/funded.key"}

func TestSecondEVMChainIsAddedToARunningDeployment(t *testing.T) {
	t.Parallel()
	hosts := newInstalledHosts(t, 3)
	cleanWallet, baseBorrower := common.HexToAddress("0x1111111111111111111111111111111111111111"), common.Address{0xba}
	for name, config := range map[string]gethtest.Config{
		"ethereum": {ChainID: 1, Pool: common.HexToAddress("0x87870Bca3F3fD6335C3F4ce8392D69350B4fA4E2"), Borrowers: []common.Address{{0xe0}}},
		"base":     {ChainID: 8453, Pool: common.HexToAddress("0xA238Dd80C259a72e81d7e4664a9801593F98d1c5"), Borrowers: []common.Address{baseBorrower}},
	} {
		config.EmptyBlockCount = gethtest.EpochLength - 1
		backend, url := gethtest.Start(t, config)
		backend.Commit()
		require.NoError(t, os.WriteFile(filepath.Join(hosts.directory, name+".txt"), []byte(strings.Repeat(url+"\n", len(hosts.names))), 0o600))
	}
	hosts.runCommand("init --dir cluster --hosts %s --rpc-urls-file ethereum.txt --chain-id 1 --min-window 1s --series-first-height 0", strings.Join(hosts.names, ","))
	hosts.installFiles(hosts.names...)
	hosts.waitForOutput(`Verdict +CLEAN`, "verdict --genesis cluster/genesis.json --wallet %s", baseBorrower)

	hosts.runCommand("init chain --dir cluster base,rpc-urls-file=base.txt --series-first-height 0")
	hosts.installFiles(hosts.names...) // The first chain's daemons keep running.
	hosts.variables = chainVariables
	hosts.waitForOutput(bothChainsAreClean, "cluster status")
	hosts.waitForOutput(`Verdict +CLEAN`, "verdict --wallet %s", cleanWallet)
	hosts.waitForOutput(`Verdict +EVENTS_FOUND`, "verdict --wallet %s", baseBorrower)
	hosts.waitForOutput(`Verdict +CLEAN`, "verdict --chain ethereum --wallet %s", baseBorrower)
	hosts.waitForOutput(`Status +REFUTED`, "claim submit --chain base --wallet %s --empty --window 1m --wait", baseBorrower)
	require.Len(t, regexp.MustCompile(`Violations: 0`).FindAllString(hosts.runCommand("audit"), -1), 2)
}

func TestInstalledChainsSurviveRotationRestoreAndAChangeOfHosts(t *testing.T) {
	t.Parallel()
	hosts := newInstalledHosts(t, 4)
	initial, added := hosts.names[:3], hosts.names[3]
	hosts.runCommand("init --dir cluster --hosts %s --simulated --blocks 300 --min-window 1s --chain ethereum --chain base", strings.Join(initial, ","))
	hosts.installFiles(initial...)
	hosts.variables = chainVariables
	hosts.waitForOutput(bothChainsAreClean, "cluster status")
	const wallet = "0x1111111111111111111111111111111111111111"
	hosts.runCommand("claim submit --chain base --wallet %s --wait", wallet)
	hosts.runCommand("claim submit --chain ethereum --wallet %s --wait", wallet)

	// All hosts restart together, so one installation suffices for all steps.
	for _, step := range rotationSteps {
		hosts.runCommand("rotate %s --dir cluster", step)
	}
	hosts.stopUnits("")
	hosts.installFiles(initial...)
	hosts.waitForOutput(bothChainsAreClean, "cluster status")
	hosts.waitForOutput(`Verdict +CLEAN`, "verdict --wallet %s --certificate certificate.json --force", wallet)
	hosts.runCommand("certificate verify --wallet %s certificate.json", wallet)

	// Each chain is restored by itself, and the other keeps its epoch.
	hosts.runCommand("backup backups")
	for _, chain := range []struct{ name, units, directory, other string }{
		{"base", `node@base`, "chains/base", "ethereum"}, {"ethereum", `node\.service`, "", "base"},
	} {
		otherEpoch := regexp.MustCompile(`Registry epoch \d+:`).FindString(hosts.runCommand("cluster status --chain %s", chain.other))
		hosts.stopUnits(chain.units)
		hosts.runCommand("restore --dir cluster --chain %s --epoch 7 backups", chain.name)
		for i, name := range initial {
			destination := filepath.Join(hosts.getRoot(name), "var/lib/bcr", chain.directory, "replica/data")
			require.NoError(t, os.RemoveAll(destination))
			require.NoError(t, os.Rename(filepath.Join(hosts.directory, "cluster", chain.directory, fmt.Sprint("replica-", i+1), "data"), destination))
		}
		hosts.installFiles(initial...)
		hosts.waitForOutput(`Registry epoch 7:.*CLEAN is available`, "cluster status --chain %s", chain.name)
		require.Contains(t, hosts.runCommand("cluster status --chain %s", chain.other), otherEpoch)
	}
	hosts.requireRefusal(`sign`, "certificate verify --wallet %s certificate.json", wallet)
	hosts.waitForOutput(`Verdict +CLEAN`, "verdict --wallet %s --certificate certificate.json --force", wallet)

	addresses := "--peer-address " + added + ":7501 --client-url https://" + added + ":7401"
	hosts.runCommand("init replica --dir cluster --id 4 %s", addresses)
	hosts.runCommand("init hosts --dir cluster")
	hosts.installFiles(added)
	hosts.runCommand("cluster add 4 --chain base %s", addresses)
	require.Regexp(t, `(?s)== ethereum ==.*is a voter.*== base ==.*is a voter`, hosts.runCommand("cluster add 4 %s", addresses))
	hosts.runCommand("cluster remove 1")
	hosts.stopUnits(regexp.QuoteMeta(hosts.getRoot(initial[0]) + "/"))
	require.NoError(t, os.RemoveAll(filepath.Join(hosts.directory, "cluster/replica-1")))
	hosts.runCommand("init hosts --dir cluster")
	chains, err := genesis.LoadChains(filepath.Join(hosts.directory, "cluster/chains.json"))
	require.NoError(t, err)
	for _, chain := range chains {
		require.Len(t, chain.Genesis.SignerChanges, 1, chain.Name)
		require.Len(t, chain.RegistryURLs, 3)
		require.Contains(t, chain.RegistryURLs[2], added)
	}
	hosts.runCommand("audit")
	hosts.requireRefusal(`does not designate the key in cluster/attestor-4.key`, "init chain --dir cluster --simulated optimism")
}
