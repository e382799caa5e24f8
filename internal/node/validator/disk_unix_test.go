//go:build unix

package validator

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"kestrel/internal/lab/realclock"
)

// A limit on the size of files binds a whole process, so the disk fails in a child. That leaves
// goroutines blocked until the process ends, which synctest would not allow, so the clock is real.
func TestADiskThatTakesNoMoreStopsTheValidatorAndLosesNothing(t *testing.T) {
	realclock.Need()
	const childsFolder = "KESTREL_TEST_FOLDER"
	if dir := os.Getenv(childsFolder); dir != "" {
		runOutOfDisk(newRealNetwork(t, dir, 1))
		return
	}
	dir := t.TempDir()
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childsFolder+"="+dir)
	if output, err := child.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	n := newRealNetwork(t, dir, 1)
	n.expectPaid(0, 1)
}

func runOutOfDisk(n *network) {
	n.pay(0, 0)
	var roomy syscall.Rlimit
	err := syscall.Getrlimit(syscall.RLIMIT_FSIZE, &roomy)
	if err = errors.Join(err, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Max: roomy.Max})); err != nil {
		n.t.Fatal(err)
	}
	select {
	case err = <-n.members[0].ended:
	case <-time.After(patience):
	}
	if !errors.Is(err, syscall.EFBIG) || !strings.HasPrefix(err.Error(), "stopping, because") {
		n.t.Errorf("the validator runs on, or stopped with: %v", err)
	}
	if err := syscall.Setrlimit(syscall.RLIMIT_FSIZE, &roomy); err != nil {
		n.t.Fatal(err)
	}
}
