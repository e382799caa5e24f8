package devnet

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"kestrel/api"
)

// shutdownGrace is how long a node gets to stop cleanly.
const shutdownGrace = 5 * time.Second

var errRetired = errors.New("the network has stopped")

// A Node is one validator or read node, through all of its restarts.
type Node struct {
	// Name is "v3" or "r17".
	Name  string
	Role  api.Role
	Index int
	// Region is its site on the map.
	Region int
	URL    string
	// TLS is what its clients need, or nil.
	TLS *tls.Config
	// Token reads every account, if the node is private.
	Token string

	program     string
	arguments   []string
	environment []string
	data, log   string
	runtimeDir  string // stands for the host's memory; only a validator has one
	exits       chan<- *Exit
	exactTimers bool // as on a real host; a whole devnet trades them for processor time

	mu      sync.Mutex
	process *process // nil while the node is killed
	// Faults may overlap, so each kind is counted, and ends when the last has been undone.
	kills, pauses int
	retired       bool
	spent         Usage // by its earlier processes
	startups      []Startup
}

// A process is one run of a node.
type process struct {
	command *exec.Cmd
	doomed  atomic.Bool // we ended it
	done    chan struct{}
}

// Usage is what a node has cost so far, across its restarts.
type Usage struct {
	CPU time.Duration
	// PeakMemory is the largest resident size, in bytes.
	PeakMemory uint64
}

// An Exit is a node's ending without having been told to.
type Exit struct {
	Node  *Node
	State *os.ProcessState
	// Tail is the end of the node's log.
	Tail string
}

func (e *Exit) Error() string {
	return fmt.Sprintf("%s ended by itself (%s). Its log ends:\n%s", e.Node.Name, e.State, e.Tail)
}

// Crashed tells a node's own failure from someone's having stopped it.
func (e *Exit) Crashed() bool { return e.State.ExitCode() > 0 }

// Running reports whether the node has a process, paused or not.
func (n *Node) Running() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.process.alive()
}

// Usage returns what the node has cost so far.
func (n *Node) Usage() Usage {
	n.mu.Lock()
	defer n.mu.Unlock()
	if !n.process.alive() {
		return n.spent
	}
	return n.spent.plus(usageOf(n.process.command.Process.Pid))
}

func (u Usage) plus(other Usage) Usage {
	return Usage{CPU: u.CPU + other.CPU, PeakMemory: max(u.PeakMemory, other.PeakMemory)}
}

func (n *Node) start() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.launch()
}

// launch starts a process, unless there is one. The caller holds mu.
func (n *Node) launch() error {
	if n.retired {
		return errRetired
	}
	if n.process.alive() {
		return nil
	}
	if n.runtimeDir != "" {
		if err := os.MkdirAll(n.runtimeDir, 0o700); err != nil {
			return err
		}
	}
	log, err := os.OpenFile(n.log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	command := exec.Command(n.program, n.arguments...)
	command.Env, command.Stdout, command.Stderr, command.SysProcAttr = n.environment, log, log, childAttributes()
	p := &process{command: command, done: make(chan struct{})}
	started, began := make(chan error), time.Now()
	go n.supervise(p, started)
	if err := <-started; err != nil {
		return err
	}
	n.process, n.startups = p, append(n.startups, Startup{Node: n.Name, Began: began})
	if n.pauses > 0 {
		return p.signal(syscall.SIGSTOP)
	}
	return nil
}

// supervise starts the process and waits for it. Linux sends the parent-death signal
// when the thread that started a child ends, so that thread has to outlive the child.
func (n *Node) supervise(p *process, started chan<- error) {
	runtime.LockOSThread() // never unlocked: no other goroutine may inherit its slack
	if !n.exactTimers {
		slackenTimers()
	}
	err := p.command.Start()
	started <- err
	if err != nil {
		return
	}
	_ = p.command.Wait() // ProcessState says how it ended.
	close(p.done)
	if !p.doomed.Load() {
		select {
		case n.exits <- &Exit{Node: n, State: p.command.ProcessState, Tail: n.logTail()}:
		default:
		}
	}
}

// end signals the process, if there is one, and waits until it is gone. The caller holds mu.
func (n *Node) end(signal syscall.Signal) {
	p := n.process
	if n.process = nil; !p.alive() {
		return
	}
	n.spent = n.spent.plus(usageOf(p.command.Process.Pid))
	p.doomed.Store(true)
	// These fail only if the process has already gone.
	_ = p.signal(signal)
	_ = p.signal(syscall.SIGCONT)
	overdue := time.AfterFunc(shutdownGrace, func() { _ = p.signal(syscall.SIGKILL) })
	<-p.done
	overdue.Stop()
}

func (n *Node) retire(cleanly bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.retired = true
	if cleanly {
		n.end(syscall.SIGTERM)
	} else {
		n.end(syscall.SIGKILL)
	}
}

// logTail returns the last lines of the log. If a crash has buried its cause under
// a dump of goroutines, it returns the first lines of the crash instead.
func (n *Node) logTail() string {
	const lines, window = 40, 1 << 20
	file, err := os.Open(n.log)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	_, _ = file.Seek(-window, io.SeekEnd) // A shorter log is read from its start.
	text, err := io.ReadAll(file)
	if err != nil {
		return err.Error()
	}
	all := bytes.SplitAfter(text, []byte("\n"))
	first := max(len(all)-lines, 0)
	for i, line := range all[:first] {
		if bytes.HasPrefix(line, []byte("panic: ")) || bytes.HasPrefix(line, []byte("fatal error: ")) {
			first = max(i-lines/4, 0)
		}
	}
	return string(bytes.Join(all[first:min(first+lines, len(all))], nil))
}

func (p *process) alive() bool {
	if p == nil {
		return false
	}
	select {
	case <-p.done:
		return false
	default:
		return true
	}
}

func (p *process) signal(signal syscall.Signal) error { return p.command.Process.Signal(signal) }
