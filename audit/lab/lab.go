// Package lab runs a network of real processes on one machine, and breaks it.
package lab

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"kestrel/audit/record"
	"kestrel/audit/wire"
)

// Options are what a network may have besides its nodes. Without any, its links are TCP alone and its genesis has no operators.
type Options struct {
	Governed  bool
	Dormant   int // accounts that are only ever paid
	Datagrams bool
	Delay     time.Duration // on every link, each way
}

// Lab is a network. Its nodes are numbered with the validators first.
type Lab struct {
	Options
	Surge      atomic.Int64 // for the recorder: see record.Config
	epoch      uint64
	epochAct   wire.Bytes // the digest of the act that began it
	URLs       []string
	binary     string
	dir        string
	validators int
	args       [][]string
	processes  []*exec.Cmd
	wires      wires
	trouble    error // all that went wrong with processes and disks
}

// Start builds a network in dir and waits until it is ready. The caller must call Stop, also after an error.
func Start(ctx context.Context, binary, dir string, validators, readers int, options Options) (*Lab, error) {
	l := &Lab{Options: options, binary: binary, dir: dir, validators: validators, processes: make([]*exec.Cmd, validators+readers)}
	l.wires.heal()
	l.wires.change(func(w *weather) { w.delay = l.Delay })
	l.setClocks(0, l.all()...)
	if err := l.genesis(); err != nil {
		return l, err
	}
	if err := l.connect(ctx); err != nil {
		return l, err
	}
	l.start(l.all()...)
	l.resume(ctx, "--first")
	return l, l.settle(ctx)
}

// resume gives the order for a cold start, as an operator would.
func (l *Lab) resume(ctx context.Context, order ...string) {
	if output, err := exec.CommandContext(ctx, l.binary, append([]string{"resume", "--timeout", "2m", "--data", l.path(0, "data")}, order...)...).CombinedOutput(); err != nil {
		l.note(fmt.Errorf("kestrel resume: %w: %s", err, output))
	}
}

// Stop kills every node, and reports any that had ended by itself.
func (l *Lab) Stop() error {
	l.kill(l.all()...)
	return l.trouble
}

func (l *Lab) all() (nodes []int) {
	for i := range l.processes {
		nodes = append(nodes, i)
	}
	return nodes
}

func (l *Lab) path(node int, suffix string) string {
	return filepath.Join(l.dir, fmt.Sprintf("node%d.%s", node, suffix))
}

func (l *Lab) note(err error) { l.trouble = errors.Join(l.trouble, err) }

// ValidatorKey is the key of a lab's validator.
func ValidatorKey(i int) wire.Key { return wire.TestKey(fmt.Sprint("audit validator ", i)) }

func (l *Lab) genesis() error {
	var keys []string
	for i := range l.validators {
		key := ValidatorKey(i)
		keys = append(keys, key.Public().String())
		l.note(os.WriteFile(l.path(i, "key"), []byte(key.Seed().String()), 0o600))
	}
	accounts := filepath.Join(l.dir, "accounts.csv")
	csv := record.AccountsCSV()
	for i := range l.Dormant {
		csv = fmt.Appendf(csv, "%s,%d\n", record.DormantAccount(i), 1+i%100)
	}
	l.note(os.WriteFile(accounts, csv, 0o600))
	args := []string{"genesis", filepath.Join(l.dir, "genesis"), "--name", "audit", "--reserve", "0", "--free-accounts-per-day", "0", "--accounts", accounts, "--validators", strings.Join(keys, ",")}
	if l.Governed {
		var operators []string
		for _, key := range record.Operators() {
			operators = append(operators, key.Public().String())
		}
		args = append(args, "--operators", strings.Join(operators, ","))
	}
	output, err := exec.Command(l.binary, args...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("kestrel genesis: %w: %s", err, output)
	}
	return nil
}

// privateHost is a loopback address of this network's own, where the system has more than one,
// so that no other program takes a port while its node is down.
func privateHost() string {
	host := fmt.Sprintf("127.77.%d.%d", rand.IntN(256), 1+rand.IntN(254))
	listener, err := net.Listen("tcp", host+":0")
	if err != nil {
		return "127.0.0.1"
	}
	_ = listener.Close()
	return host
}

// connect chooses the nodes' addresses and flags, so that they reach each other only through proxies.
func (l *Lab) connect(ctx context.Context) error {
	host, relays := privateHost(), make([]string, len(l.processes))
	l.wires.host = privateHost() // where UDP ports are as free as TCP ports
	peer := func(i int) string { return fmt.Sprintf("%s:%d", host, 9500+i) }
	listed := make(chan struct{}) // the proxies already listen while the list is being made
	defer close(listed)
	advertiser := func(request []byte) int {
		<-listed
		return slices.IndexFunc(relays, func(url string) bool { return bytes.Contains(request, []byte("Advertise: "+url)) })
	}
	for i := range relays {
		api := fmt.Sprintf("%s:%d", host, 9300+i)
		relay, err := l.wires.proxy(ctx, i, api, advertiser)
		if err != nil {
			return err
		}
		l.URLs, relays[i] = append(l.URLs, "http://"+api), "http://"+relay
		l.args = append(l.args, []string{"--genesis", filepath.Join(l.dir, "genesis"), "--data", l.path(i, "data"), "--listen", api})
	}
	for i := range relays {
		if i >= l.validators {
			l.args[i] = append([]string{"reader", "--advertise", relays[i], "--seeds", strings.Join(relays[:i], ",")}, l.args[i]...)
			continue
		}
		peers := make([]string, l.validators)
		for j := range peers {
			var err error
			if peers[j], err = l.wires.proxy(ctx, j, peer(j), func([]byte) int { return i }); err != nil {
				return err
			}
			if l.Datagrams {
				l.note(l.wires.datagrams(ctx, i, j, peers[j], peer(j)))
			}
		}
		if l.Governed { // An old disk may not know of the validator's present key.
			l.args[i] = append(l.args[i], "--join")
		}
		// Labs on one machine have the same chain id, so in the default folder they would overwrite each other's markers.
		l.args[i] = append(l.args[i], "--runtime-dir", l.path(i, "run"))
		l.args[i] = append([]string{"validator", "--key", l.path(i, "key"), "--peer-listen", peer(i), "--peers", strings.Join(peers, ",")}, l.args[i]...)
	}
	return nil
}

func (l *Lab) start(nodes ...int) {
	for _, i := range nodes {
		output, err := os.OpenFile(l.path(i, "log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		if err != nil {
			l.note(err)
			continue
		}
		process := exec.Command(l.binary, l.args[i]...)
		process.Stderr, process.Env = output, append(os.Environ(), "GOMAXPROCS=2", clockVariable+"="+l.path(i, "clock"))
		if err := process.Start(); err != nil {
			l.note(err)
		} else {
			l.processes[i] = process
		}
		l.note(output.Close())
	}
}

func (l *Lab) signal(signal os.Signal, nodes ...int) {
	for _, i := range nodes {
		if process := l.processes[i]; process != nil {
			l.note(process.Process.Signal(signal))
		}
	}
}

func (l *Lab) kill(nodes ...int) {
	l.signal(os.Kill, nodes...)
	for _, i := range nodes {
		if process := l.processes[i]; process != nil {
			if _ = process.Wait(); process.ProcessState.Exited() {
				l.note(fmt.Errorf("node %d ended by itself: see %s", i, l.path(i, "log")))
			}
			l.processes[i] = nil
		}
	}
}

// replace makes one of a stopped node's folders a copy of another, or empty if from is "".
func (l *Lab) replace(node int, folder, from string) {
	l.note(os.RemoveAll(l.path(node, folder)))
	if from != "" {
		l.note(os.CopyFS(l.path(node, folder), os.DirFS(l.path(node, from))))
	}
}

// damage spoils a stopped node's files: it cuts some short, and changes a byte in each of the others.
func (l *Lab) damage(node int, dice *rand.Rand) {
	l.note(filepath.WalkDir(l.path(node, "data"), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		if err != nil || len(content) == 0 {
			return err
		}
		if at := dice.IntN(len(content)); dice.IntN(2) == 0 {
			content = content[:at]
		} else {
			content[at] ^= 0xff
		}
		return os.WriteFile(path, content, 0o600)
	}))
}

// fetch returns the body of a successful answer, or nil.
func fetch(method, url, body string) []byte {
	request, err := http.NewRequest(method, url, strings.NewReader(body))
	if err != nil {
		return nil
	}
	response, err := (&http.Client{Timeout: 2 * time.Second}).Do(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		return nil
	}
	return answer
}

// settle waits until every node is current and, as docs/operating.md asks, every validator has all blocks.
func (l *Lab) settle(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	for i, url := range l.URLs {
		for fetch("GET", url+"/readyz", "") == nil ||
			i < l.validators && !bytes.Contains(fetch("GET", url+"/metrics", ""), []byte("\nkestrel_missing_blocks 0\n")) {
			if Sleep(ctx, 100*time.Millisecond); ctx.Err() != nil {
				return fmt.Errorf("node %d did not recover: %w", i, ctx.Err())
			}
		}
	}
	return l.trouble
}

// Sleep waits for the duration or the end of the context.
func Sleep(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}
