package endtoend

import (
	"bufio"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"
)

func TestThePreviousReleaseTakesNoSplitOrHoldForMoreThanItPaid(t *testing.T) {
	previous := previousRelease(t)
	takeTurn(t)
	network := startDevnet(t, "--validators", "1", "--readers", "1")
	key := func(account string) string { return filepath.Join(network.Dir, "keys", "account-"+account+".key") }
	old := func(args ...string) *exec.Cmd {
		return exec.CommandContext(t.Context(), previous, append(args, "--node", network.Readers[0])...)
	}
	index := old("index", "--listen", "127.0.0.1:0", "--database", filepath.Join(t.TempDir(), "index.db"))
	index.Dir = t.TempDir()
	log, _ := index.StderrPipe()
	if err := index.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = index.Wait() })
	for _, terms := range []string{"--split=" + key("2") + "=99", "--hold=1h", "--reference=plain"} {
		if output, err := command(t, "pay", "--key", key("0"), "--to", key("1"), "--amount", "100", terms, "--node", network.Readers[0]).Output(); err != nil {
			t.Fatalf("%v:\n%s", err, output)
		}
	}
	if rows, err := old("statement", key("1")).Output(); err != nil || !regexp.MustCompile(`(?s),1.00,.*,0.00,.*,100.00,plain`).Match(rows) {
		t.Errorf("the shop's stream gives %v:\n%s", err, rows)
	}
	for _, account := range []string{"0", "2"} {
		if rows, err := old("statement", key(account)).CombinedOutput(); err == nil || !strings.Contains(string(rows), "too old") {
			t.Errorf("the statement of account %s, whose share it cannot read, gives %v:\n%s", account, err, rows)
		}
	}
	if rows, err := exec.CommandContext(t.Context(), previous, "statement", key("2"), "--index", network.Index).CombinedOutput(); err == nil || !strings.Contains(string(rows), "too old") {
		t.Errorf("its statement from a new index gives %v:\n%s", err, rows)
	}
	defer time.AfterFunc(time.Minute, func() { _ = index.Process.Kill() }).Stop()
	for lines := bufio.NewScanner(log); !strings.Contains(lines.Text(), "too old"); t.Log(lines.Text()) {
		if !lines.Scan() {
			t.Fatal("the index was not told that it is too old")
		}
	}
}
