package devnet

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

const (
	stopTimeout      = 10 * time.Second
	logTailLineCount = 30
)

// Process is a child process that can be stopped and started again. It is safe for concurrent use.
type Process struct {
	// Name is "source", "replica-N", "watcher-N" or "keeper-N".
	Name string
	// LogPath is the file that receives the output of every run.
	LogPath    string
	newCommand func() *exec.Cmd

	mutex   sync.Mutex
	running *os.Process // nil unless the process is running or paused
	exited  chan struct{}
}

// NewProcess returns a process that has not started. It calls newCommand at each start.
func NewProcess(name, logPath string, newCommand func() *exec.Cmd) *Process {
	return &Process{Name: name, LogPath: logPath, newCommand: newCommand}
}

// Start starts the process, unless it is running.
func (p *Process) Start() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.running != nil {
		return nil
	}
	logFile, err := os.OpenFile(p.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := p.newCommand()
	// The user's variables would connect the child to another registry.
	command.Env = slices.DeleteFunc(command.Environ(), func(variable string) bool { return strings.HasPrefix(variable, "BCR_") })
	command.Stdout, command.Stderr, command.SysProcAttr = logFile, logFile, newProcessAttributes()
	started, exited := make(chan error), make(chan struct{})
	go p.runCommand(command, started, exited)
	if err := <-started; err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	p.running, p.exited = command.Process, exited
	return nil
}

// runCommand keeps its thread until the child exits, because Linux sends the parent-death signal when the
// thread that forked ends.
func (p *Process) runCommand(command *exec.Cmd, started chan<- error, exited chan<- struct{}) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	err := command.Start()
	started <- err
	if err != nil {
		return
	}
	_ = command.Wait() // The log holds the cause of a failure.
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.running = nil
	close(exited)
}

// Kill sends SIGKILL, if the process is running, and waits for it to exit.
func (p *Process) Kill() {
	if exited, _ := p.sendSignal(syscall.SIGKILL); exited != nil {
		<-exited
	}
}

// Stop sends SIGTERM, if the process is running, and waits for it to exit. After 10 s it kills the process.
func (p *Process) Stop() {
	exited, _ := p.sendSignal(syscall.SIGTERM)
	if exited == nil {
		return
	}
	_ = p.Resume() // It fails only if the process has already exited.
	select {
	case <-exited:
	case <-time.After(stopTimeout):
		p.Kill()
	}
}

// Pause suspends the process. Its connections stay open.
func (p *Process) Pause() error {
	_, err := p.sendSignal(syscall.SIGSTOP)
	return err
}

// Resume continues a paused process.
func (p *Process) Resume() error {
	_, err := p.sendSignal(syscall.SIGCONT)
	return err
}

// IsRunning reports whether the process is running or paused.
func (p *Process) IsRunning() bool { return p.PID() != 0 }

// PID returns the process id, or 0 if the process is not running.
func (p *Process) PID() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.running == nil {
		return 0
	}
	return p.running.Pid
}

// CheckRunning returns an error with the end of the log if the process is not running.
func (p *Process) CheckRunning() error {
	if p.IsRunning() {
		return nil
	}
	return fmt.Errorf("%s exited; the end of %s:\n%s", p.Name, p.LogPath, p.ReadLogTail())
}

// ReadLogTail returns the last lines of the log, or the reason why it cannot be read.
func (p *Process) ReadLogTail() string {
	content, err := os.ReadFile(p.LogPath)
	if err != nil {
		return err.Error()
	}
	lines := bytes.SplitAfter(bytes.TrimSpace(content), []byte("\n"))
	return string(bytes.Join(lines[max(0, len(lines)-logTailLineCount):], nil))
}

// sendSignal returns a channel that is closed when the process has exited, or nil if it is not running.
func (p *Process) sendSignal(signal syscall.Signal) (<-chan struct{}, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.running == nil {
		return nil, fmt.Errorf("%s is not running", p.Name)
	}
	return p.exited, p.running.Signal(signal)
}
