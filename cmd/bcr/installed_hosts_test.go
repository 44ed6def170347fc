package main

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/ops/devnet"
	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
)

const operatorWaitTimeout = 3 * time.Minute

// operator runs bcr in a directory of its own.
type operator struct {
	t         *testing.T
	directory string
	variables []string
}

// tryCommand returns the standard output, followed by the standard error if the exit code is not 0.
func (o *operator) tryCommand(format string, arguments ...any) (output string, exitCode int) {
	command := exec.CommandContext(o.t.Context(), devnettest.BuildBinary(o.t), strings.Fields(fmt.Sprintf(format, arguments...))...)
	var errorOutput strings.Builder
	command.Dir, command.Env, command.Stderr = o.directory, append([]string{}, o.variables...), &errorOutput
	content, err := command.Output()
	if err != nil {
		content = append(content, errorOutput.String()...)
	}
	return string(content), command.ProcessState.ExitCode()
}

func (o *operator) runCommand(format string, arguments ...any) string {
	o.t.Helper()
	output, exitCode := o.tryCommand(format, arguments...)
	require.Zero(o.t, exitCode, "bcr %s: %s", fmt.Sprintf(format, arguments...), output)
	return output
}

func (o *operator) requireRefusal(expectedPattern, format string, arguments ...any) {
	o.t.Helper()
	output, exitCode := o.tryCommand(format, arguments...)
	require.Equal(o.t, 1, exitCode, output)
	require.Regexp(o.t, expectedPattern, output)
}

func (o *operator) waitForOutput(expectedPattern, format string, arguments ...any) {
	o.t.Helper()
	require.EventuallyWithT(o.t, func(collect *assert.CollectT) {
		output, _ := o.tryCommand(format, arguments...)
		assert.Regexp(collect, "(?s)"+expectedPattern, output)
	}, operatorWaitTimeout, 500*time.Millisecond)
}

// installedHosts stands in for the hosts of a cluster directory and their systemd. Each host is a loopback address and a root directory.
type installedHosts struct {
	*operator
	names []string
	// units has each started process by the path of its unit.
	units map[string]*devnet.Process
}

func newInstalledHosts(t *testing.T, hostCount int) *installedHosts {
	hosts := &installedHosts{operator: &operator{t: t, directory: t.TempDir()}, units: map[string]*devnet.Process{}}
	network := fmt.Sprintf("127.%d.%d.", 1+rand.IntN(250), rand.IntN(250)) // Concurrent tests can then use the same ports.
	for id := 1; id <= hostCount; id++ {
		hosts.names = append(hosts.names, fmt.Sprint(network, id))
	}
	listener, err := net.Listen("tcp", hosts.names[0]+":0")
	if err != nil {
		t.Skip("the hosts need loopback addresses besides 127.0.0.1:", err)
	}
	require.NoError(t, listener.Close())
	t.Cleanup(func() {
		for path, process := range hosts.units {
			if t.Failed() {
				t.Logf("output of %s:\n%s", path, process.ReadLogTail())
			}
			process.Kill()
		}
	})
	return hosts
}

func (h *installedHosts) getRoot(name string) string {
	return filepath.Join(h.directory, "roots", name)
}

// installFiles copies the files of each of names, and starts the units of its bcr.target that do not run.
func (h *installedHosts) installFiles(names ...string) {
	for _, name := range names {
		root := h.getRoot(name)
		require.NoError(h.t, os.MkdirAll(root, 0o700))
		require.NoError(h.t, exec.Command("cp", "-Rp", filepath.Join(h.directory, "cluster/hosts", name)+"/.", root).Run())
		for _, match := range regexp.MustCompile(`Wants=(.*)`).FindAllStringSubmatch(readFileText(h.t, root+"/etc/systemd/system/bcr.target"), -1) {
			h.startUnit(root, root+"/etc/systemd/system/"+match[1])
		}
	}
}

func (h *installedHosts) startUnit(root, path string) {
	if h.units[path] != nil {
		return
	}
	unit := readFileText(h.t, path)
	readSetting := func(pattern string) string { return regexp.MustCompile(pattern).FindStringSubmatch(unit)[1] }
	require.NoError(h.t, os.MkdirAll(root+"/var/lib/"+readSetting(`StateDirectory=bcr (.*)`), 0o700))
	arguments := append([]string{readSetting(`Environment=(.*)`), devnettest.BuildBinary(h.t)},
		strings.Fields(strings.ReplaceAll(readSetting(`ExecStart=\S+(.*) \$`), " /", " "+root+"/"))...)
	h.units[path] = devnet.NewProcess(filepath.Base(path), path+".log", func() *exec.Cmd { return exec.Command("env", arguments...) })
	require.NoError(h.t, h.units[path].Start())
}

// stopUnits stops each unit whose path matches pattern.
func (h *installedHosts) stopUnits(pattern string) {
	var stopped sync.WaitGroup
	for path, process := range h.units {
		if regexp.MustCompile(pattern).MatchString(path) {
			stopped.Go(process.Stop)
			delete(h.units, path)
		}
	}
	stopped.Wait()
}
