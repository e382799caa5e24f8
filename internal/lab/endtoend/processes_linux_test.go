package endtoend

import (
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
)

// nodesIn returns the live processes whose command lines name a folder.
func nodesIn(t *testing.T, dir string) (pids []int) {
	t.Helper()
	all, err := procfs.AllProcs()
	if err != nil {
		t.Fatal(err)
	}
	for _, process := range all {
		if words, _ := process.CmdLine(); slices.ContainsFunc(words, func(w string) bool { return strings.HasPrefix(w, dir+"/data/") }) {
			pids = append(pids, process.PID)
		}
	}
	return pids
}

func TestADevnetLeavesNoProcessBehind(t *testing.T) {
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		t.Run(signal.String(), func(t *testing.T) {
			takeTurn(t)
			d := startDevnet(t, "--validators", "3", "--readers", "1", "--accounts", "10")
			nodes := nodesIn(t, d.Dir)
			if len(nodes) != 6 { // with the sliced node and the index
				t.Fatalf("the devnet has the processes %v", nodes)
			}
			if err := syscall.Kill(nodes[0], syscall.SIGSTOP); err != nil {
				t.Fatal(err)
			}
			err := d.stop(t, signal)
			for deadline := time.Now().Add(30 * time.Second); len(nodesIn(t, d.Dir)) > 0; time.Sleep(10 * time.Millisecond) {
				if time.Now().After(deadline) {
					t.Fatalf("%v outlived their devnet", nodesIn(t, d.Dir))
				}
			}
			if _, missing := os.Stat(d.Dir); signal == syscall.SIGINT && (err != nil || missing == nil) {
				t.Errorf("after Ctrl-C the devnet ended with %v, and of its folder: %v", err, missing)
			}
		})
	}
}

func TestANodeThatEndsByItselfFailsTheBench(t *testing.T) {
	takeTurn(t)
	dir := t.TempDir()
	bench := command(t, "bench", "--dir", dir, "--validators", "1", "--readers", "0", "--rate", "10", "--duration", "5m")
	var complaint strings.Builder
	bench.Stderr = &complaint
	if err := bench.Start(); err != nil {
		t.Fatal(err)
	}
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		if info, err := os.Stat(dir + "/history"); err == nil && info.Mode().IsRegular() {
			break
		}
	}
	for _, pid := range nodesIn(t, dir) {
		_ = syscall.Kill(pid, syscall.SIGKILL)
	}
	if err := bench.Wait(); err == nil || !strings.Contains(complaint.String(), "v0 ended by itself") {
		t.Errorf("the bench ended with %v:\n%s", err, &complaint)
	}
}

// The README starts a devnet with 'go run', which is then the process that a user kills.
func TestKillingGoRunEndsItsDevnet(t *testing.T) {
	takeTurn(t)
	dir := t.TempDir()
	goRun := exec.CommandContext(t.Context(), "go", "run", "kestrel/cmd/kestrel", "devnet", "--json", "--dir", dir, "--validators", "1")
	start(t, goRun, "{")
	if len(nodesIn(t, dir)) == 0 {
		t.Fatal("the devnet has no processes")
	}
	if err := goRun.Process.Kill(); err != nil {
		t.Fatal(err)
	}
	for deadline := time.Now().Add(30 * time.Second); len(nodesIn(t, dir)) > 0; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%v outlived the go command", nodesIn(t, dir))
		}
	}
}
