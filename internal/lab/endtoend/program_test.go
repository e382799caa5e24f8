package endtoend

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

// program is the path of the kestrel that the tests built. kestreld is beside it.
var program string

func TestMain(m *testing.M) {
	dir, err := os.MkdirTemp("", "kestrel-test-*")
	if err == nil {
		program = filepath.Join(dir, "kestrel")
		err = build(dir, "kestrel/cmd/kestrel", "kestrel/cmd/kestreld")
	}
	code := 1
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
	} else {
		code = m.Run()
	}
	os.RemoveAll(dir)
	os.Exit(code)
}

// build passes the race detector on to the nodes, which then end at their first race.
func build(dir string, flagsAndPackages ...string) error {
	arguments := []string{"build", "-o", dir}
	if info, ok := debug.ReadBuildInfo(); ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		arguments = append(arguments, "-race")
	}
	if output, err := exec.Command("go", append(arguments, flagsAndPackages...)...).CombinedOutput(); err != nil {
		return fmt.Errorf("building kestrel: %w\n%s", err, output)
	}
	return nil
}

// turns gives each network four cores, or else the whole machine.
var turns = make(chan struct{}, max(runtime.GOMAXPROCS(0)/4, 1))

func takeTurn(t *testing.T) {
	t.Parallel()
	turns <- struct{}{}
	t.Cleanup(func() { <-turns })
	keepIfFailed(t)
}

// keepIfFailed saves all of a failed test's temporary folders. A check that fails once in a hundred runs cannot be traced without its history.
func keepIfFailed(t *testing.T) {
	all := filepath.Dir(t.TempDir())
	t.Cleanup(func() {
		if t.Failed() {
			kept := filepath.Join(filepath.Dir(all), "kestrel-failed-"+filepath.Base(all))
			succeed(t, os.Rename(all, kept))
			t.Log("its files are kept in", kept)
		}
	})
}

// command returns a run of the program whose temporary files are the test's.
// The tests run beside each other, so a check only reports what a starved machine could explain.
func command(t *testing.T, arguments ...string) *exec.Cmd {
	c := exec.CommandContext(t.Context(), program, arguments...)
	c.Env = append(os.Environ(), "TMPDIR="+t.TempDir(), "GORACE=halt_on_error=1 atexit_sleep_ms=0", "KESTREL_SHARED_MACHINE=true")
	c.Stderr = t.Output()
	return c
}

// run returns what the program printed, and fails the test if it fails.
func run(t *testing.T, arguments ...string) string {
	t.Helper()
	if arguments[0] == "bench" && !slices.Contains(arguments, "--dir") { // or it would remove its history and logs
		arguments = append(slices.Clip(arguments), "--dir", t.TempDir())
	}
	output, err := whenCurrent(func() ([]byte, error) { return command(t, arguments...).Output() })
	if err != nil {
		t.Fatalf("kestrel %s: %v\n%s", strings.Join(arguments, " "), err, output)
	}
	return string(output)
}

// whenCurrent repeats a command that has found its nodes not current, as they are for a moment after any pause of the machine.
func whenCurrent[T any](run func() (T, error)) (T, error) {
	const notCurrent = 6
	for tries := 1; ; tries++ {
		output, err := run()
		if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.ExitCode() != notCurrent || tries == 1500 {
			return output, err
		}
		time.Sleep(200 * time.Millisecond)
	}
}

func lastLine[T any](t *testing.T, output string) (value T) {
	t.Helper()
	lines := strings.Split(strings.TrimSpace(output), "\n")
	if err := json.Unmarshal([]byte(lines[len(lines)-1]), &value); err != nil {
		t.Fatalf("%v in\n%s", err, output)
	}
	return value
}

func write(t *testing.T, dir, name, text string) string {
	t.Helper()
	path := filepath.Join(dir, name)
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// A devnet is a running 'kestrel devnet --json'.
type devnet struct {
	Validators, Readers   []string
	Dir, Dashboard, Index string
	EthChainID            uint64 `json:"eth_chain_id"`
	EthKey                string `json:"eth_key"`
	command               *exec.Cmd
}

func startDevnet(t *testing.T, arguments ...string) *devnet {
	t.Helper()
	d := &devnet{command: command(t, append([]string{"devnet", "--json"}, arguments...)...)}
	if err := json.Unmarshal([]byte(start(t, d.command, "{")), d); err != nil {
		t.Fatal(err)
	}
	return d
}

// start starts a command that runs until the test ends, and returns its first line with the given text.
func start(t *testing.T, c *exec.Cmd, text string) string {
	t.Helper()
	output, err := c.StdoutPipe()
	if err == nil {
		c.Cancel = func() error { return c.Process.Signal(syscall.SIGINT) }
		err = c.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Wait() })
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if bytes.Contains(lines.Bytes(), []byte(text)) {
			return lines.Text()
		}
	}
	t.Fatalf("%v ended without printing %q", c.Args, text)
	return ""
}

func (d *devnet) stop(t *testing.T, signal syscall.Signal) error {
	t.Helper()
	if err := d.command.Process.Signal(signal); err != nil {
		t.Fatal(err)
	}
	return d.command.Wait()
}
