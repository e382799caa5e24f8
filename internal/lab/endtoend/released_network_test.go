package endtoend

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"kestrel/internal/lab/history"
	"kestrel/internal/lab/ports"
)

var founders = []string{"v0", "v1", "v2", "v3", "v4"}

// A releasedNetwork was set up by the previous release, and each of its processes may run either build.
// It has the founders, the read nodes r0 and r1, and an index that follows r0. The load leaves r1 out, and the archive a0 and the sliced node s0, which start only on demand.
type releasedNetwork struct {
	t             *testing.T
	previous, dir string
	addresses     map[string]string
	running       map[string]*exec.Cmd
	faults        []history.Fault
	// firstLoad has more flags for the first load.
	firstLoad []string
	// environment has the variables that each process gets beside the test's own.
	environment map[string][]string
}

func previousRelease(t *testing.T) string {
	previous := os.Getenv("KESTREL_TEST_PREVIOUS")
	if previous == "" {
		t.Skip("KESTREL_TEST_PREVIOUS must name the previous release's kestrel, as in 'scripts/test upgrade'")
	}
	return previous
}

func startReleasedNetwork(t *testing.T) *releasedNetwork {
	return prepareNetwork(t, previousRelease(t)).begin()
}

func (n *releasedNetwork) begin() *releasedNetwork {
	n.startAll()
	n.await("", n.previous, "resume", "--first", "--data", "v0")
	n.awaitAll()
	return n
}

// prepareNetwork writes the files of one in which any build plays the previous release.
func prepareNetwork(t *testing.T, previous string) *releasedNetwork {
	takeTurn(t)
	n := &releasedNetwork{t: t, previous: previous, dir: t.TempDir(), addresses: map[string]string{}, running: map[string]*exec.Cmd{}}
	names := append([]string{"r0", "r1", "a0", "s0", "index"}, founders...)
	claims := ports.From(0)
	t.Cleanup(claims.Release)
	for i, address := range must(claims.Addresses(len(names))) {
		n.addresses[names[i]] = address
	}
	t.Cleanup(func() {
		for _, name := range append(names, "load") {
			n.stop(name, syscall.SIGKILL)
			if log, _ := os.ReadFile(filepath.Join(n.dir, name+".log")); t.Failed() {
				t.Logf("%s logged:\n%s", name, log)
			}
		}
	})

	n.mustRun(previous, "devnet", "--init-only", "--dir", ".", "--validators", fmt.Sprint(len(founders)), "--accounts", "2000")
	peers := must(claims.Addresses(len(founders)))
	for i, name := range founders {
		write(t, n.dir, name+".toml", fmt.Sprintf(`genesis = "genesis"
			data = "%[1]s"
			runtime-dir = "%[1]s-run"
			record-dir = "%[1]s-record"
			key = "keys/validator-%[2]d.key"
			peers = %[3]s
			peer-listen = "%[4]s"`, name, i, must(json.Marshal(peers)), peers[i]))
	}
	for _, name := range []string{"r0", "r1"} {
		write(t, n.dir, name+".toml", fmt.Sprintf("genesis = 'genesis'\ndata = %q\nseeds = [%q, %q]", name, n.urls("v3"), n.urls("v0")))
	}
	write(t, n.dir, "index.toml", fmt.Sprintf("node = [%q]\ntoken-file = 'index.token'\nwebhooks-allow = ['127.0.0.1/32']", n.urls("r0")))
	n.mustRun(previous, "token", "new", "index.token", "--name", "operator")
	return n
}

func (n *releasedNetwork) startAll() {
	for name := range n.addresses {
		if name != "a0" && name != "s0" {
			n.start(name, n.previous)
		}
	}
}

func (n *releasedNetwork) awaitAll() {
	n.await("", n.previous, "status", "--node", n.urls(append([]string{"r0", "r1"}, founders...)...))
}

func (n *releasedNetwork) urls(names ...string) string {
	var urls []string
	for _, name := range names {
		urls = append(urls, "http://"+n.addresses[name])
	}
	return strings.Join(urls, ",")
}

func (n *releasedNetwork) command(build string, arguments ...string) *exec.Cmd {
	c := command(n.t, arguments...)
	c.Path, c.Dir, c.Stderr = build, n.dir, nil
	return c
}

// run returns a command's output, to which a failure adds its message.
func (n *releasedNetwork) run(build string, arguments ...string) (string, error) {
	var message strings.Builder
	c := n.command(build, arguments...)
	c.Stderr = &message
	output, err := c.Output()
	if err != nil {
		return string(output) + message.String(), err
	}
	return string(output), nil
}

func (n *releasedNetwork) mustRun(build string, arguments ...string) string {
	n.t.Helper()
	output, err := whenCurrent(func() (string, error) { return n.run(build, arguments...) })
	if err != nil {
		n.t.Fatalf("%s %q: %v\n%s", build, arguments, err, output)
	}
	return output
}

// await repeats a command until it prints some words or, if none are given, until it succeeds.
func (n *releasedNetwork) await(words, build string, arguments ...string) {
	n.t.Helper()
	for began := time.Now(); ; time.Sleep(200 * time.Millisecond) {
		output, err := n.run(build, arguments...)
		if strings.Contains(output, words) && (words != "" || err == nil) {
			return
		}
		if time.Since(began) > 90*time.Second {
			n.t.Fatalf("%s %q: %v\n%s", build, arguments, err, output)
		}
	}
}

func (n *releasedNetwork) start(name, build string) {
	role := map[byte]string{'v': "validator", 'r': "reader", 'a': "reader", 's': "sliced", 'i': "index"}[name[0]]
	log := n.openLog(name)
	defer log.Close()
	c := n.command(build, role, "--config", name+".toml", "--listen", n.addresses[name])
	c.Stderr, c.Env = log, append(c.Env, n.environment[name]...)
	if err := c.Start(); err != nil {
		n.t.Fatal(err)
	}
	n.running[name] = c
}

func (n *releasedNetwork) openLog(name string) *os.File {
	return must(os.OpenFile(filepath.Join(n.dir, name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600))
}

func (n *releasedNetwork) stop(name string, signal syscall.Signal) {
	c := n.running[name]
	if c == nil {
		return
	}
	delete(n.running, name)
	_ = c.Process.Signal(signal)
	if err := c.Wait(); err != nil && c.ProcessState.Exited() {
		n.t.Errorf("%s ended with %v", name, err)
	}
}

// restart stops a node, records that as a fault, and waits until it is current again on a build.
func (n *releasedNetwork) restart(name, build string, signal syscall.Signal, fault string) {
	n.t.Helper()
	from := time.Now()
	n.stop(name, signal)
	if fault == history.DoWipe {
		if err := os.RemoveAll(filepath.Join(n.dir, name)); err != nil {
			n.t.Fatal(err)
		}
	}
	n.start(name, build)
	n.faults = append(n.faults, history.Fault{Do: fault, Nodes: []string{name}, From: from, Until: time.Now()})
	n.await("", build, "status", "--node", n.urls(name)+","+n.urls(founders...))
}
