package main

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/rogpeppe/go-internal/testscript"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/ops/devnet"
	"github.com/wuyan-lending/bcr/internal/source/simulated"
	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	"github.com/wuyan-lending/bcr/policy"
)

// inlineScriptTest runs a script at once. As a parallel subtest it would start after every other test, while its cluster runs idle.
type inlineScriptTest struct{ *testing.T }

func (inlineScriptTest) Parallel()     {}
func (inlineScriptTest) Verbose() bool { return testing.Verbose() }

func (t inlineScriptTest) Run(name string, run func(testscript.T)) {
	t.T.Run(name, func(t *testing.T) { run(inlineScriptTest{t}) })
}

// The script has these commands besides those of TestClientCommands:
//
//	post PATH FILE             sends FILE to a replica of ethereum
//	liquidate CHAIN WALLET
//	replicas pause|resume CHAIN
func TestLenderCombinesChains(t *testing.T) {
	t.Parallel()
	config := devnet.Config{ReplicaCount: 3, KeeperCount: 1, WatcherCount: 1, DesignatedCount: 1, SweepThreshold: 1, SourceArgs: []string{"--blocks=200"}}
	deployment := devnettest.StartChains(t, config, "ethereum", "base")
	getCluster := func(name string) *devnet.Cluster { return deployment.Clusters[slices.Index(deployment.Names, name)] }
	binaryDirectory := filepath.Dir(devnettest.BuildBinary(t))
	testscript.RunT(inlineScriptTest{t}, testscript.Params{
		Files: []string{"testdata/chains/lender.txtar"},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"exits": requireExitCode, "capture": captureOutput, "expand": expandFile, "wait-for": waitForPattern,
			"post": func(script *testscript.TestScript, _ bool, args []string) {
				response, err := http.Post(getCluster("ethereum").ListClientURLs()[0]+args[0], "application/json", strings.NewReader(script.ReadFile(args[1])))
				script.Check(err)
				defer response.Body.Close()
				content, err := io.ReadAll(response.Body)
				script.Check(err)
				_, _ = io.WriteString(script.Stdout(), strings.ReplaceAll(string(content), " ", "")) // protojson varies its white space.
			},
			"liquidate": func(script *testscript.TestScript, _ bool, args []string) {
				script.Check(liquidateOnChain(t, getCluster(args[0]), common.HexToAddress(args[1])))
			},
			"replicas": func(script *testscript.TestScript, _ bool, args []string) {
				for _, replica := range getCluster(args[1]).ListReplicas() {
					script.Check(map[string]func() error{"pause": replica.Pause, "resume": replica.Resume}[args[0]]())
				}
			},
		},
		Setup: func(environment *testscript.Env) error {
			environment.Setenv("PATH", binaryDirectory)
			environment.Setenv("BCR_GENESIS", deployment.Path)
			environment.Setenv("BCR_TOKEN_FILE", getCluster("ethereum").Layout.OperatorTokenPath())
			for i, name := range deployment.Names {
				environment.Setenv(name+"_GENESIS", deployment.Clusters[i].Layout.GenesisPath())
				environment.Setenv(name+"_ID", deployment.Clusters[i].Genesis.RegistryID.Hex())
			}
			return nil
		},
	})
}

func liquidateOnChain(t *testing.T, cluster *devnet.Cluster, wallet common.Address) error {
	builtin, err := policy.Chain(cluster.Genesis.Source.ChainID).GetBuiltin(policy.NeverLiquidated)
	require.NoError(t, err)
	terms := builtin.Filter.Terms()
	event := ledgertest.NewEvent(terms[slices.IndexFunc(terms, func(term claim.Term) bool { return term.Slot < claim.Data0 })], wallet)
	_, err = cluster.AddEvents(t.Context(), simulated.ExtraEvent{Contract: event.Contract, Topics: event.Topics})
	return err
}

// waitForPattern implements "wait-for PATTERN FILE", and "wait-for PATTERN PROGRAM ARGUMENT...", which repeats the program until its
// standard output matches.
func waitForPattern(script *testscript.TestScript, _ bool, args []string) {
	pattern, content := regexp.MustCompile("(?m)"+args[0]), []byte(nil)
	for deadline := time.Now().Add(2 * time.Minute); !pattern.Match(content); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			script.Fatalf("no match for %q in:\n%s", args[0], content)
		}
		if len(args) == 2 {
			content, _ = os.ReadFile(script.MkAbs(args[1])) // The file may not exist yet.
		} else {
			_ = script.Exec(args[1], args[2:]...) // Its exit code is a verdict.
			content = []byte(script.ReadFile("stdout"))
		}
	}
}
