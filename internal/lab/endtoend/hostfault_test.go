package endtoend

import (
	"os"
	"regexp"
	"testing"
	"time"

	lab "kestrel/internal/lab/devnet"
)

// startLoneValidator starts a network of one validator, whose faults the test applies itself.
func startLoneValidator(t *testing.T) (*lab.Network, *lab.Node) {
	t.Helper()
	network, err := lab.Start(t.Context(), lab.Config{Validators: 1, Accounts: 2, Balance: 1, Dir: t.TempDir(), Program: program})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { succeed(t, network.Stop()) })
	return network, network.Validators[0]
}

func succeed(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestOnlyARebootEmptiesTheRuntimeFolder(t *testing.T) {
	takeTurn(t)
	network, validator := startLoneValidator(t)
	succeed(t, network.Remember(t.Context(), validator))
	folder := network.Path("run/v0")
	for _, c := range []struct {
		name  string
		fault func(...*lab.Node) error
		keeps bool
	}{
		{"kill", network.Kill, true}, {"rewind", network.Rewind, true}, {"wipe", network.Wipe, true}, {"reboot", network.Reboot, false},
	} {
		file := write(t, folder, "written before the "+c.name, "")
		succeed(t, c.fault(validator))
		succeed(t, network.Restart(validator))
		if _, err := os.Stat(file); (err == nil) != c.keeps {
			t.Errorf("a %s should keep the file: %t, but: %v", c.name, c.keeps, err)
		}
	}
	if _, err := os.Stat(folder); err != nil {
		t.Errorf("the validator restarted without a runtime folder: %v", err)
	}
}

// After a reboot a lone validator has only the wall clock to go by, so its slots show what the process read.
func TestAWrongClockOutlivesAReboot(t *testing.T) {
	takeTurn(t)
	network, validator := startLoneValidator(t)
	succeed(t, network.ShiftClock(time.Hour, validator))
	succeed(t, network.Reboot(validator))
	succeed(t, network.Restart(validator))
	succeed(t, network.AwaitReady(t.Context(), validator))
	status, err := validator.Status(t.Context())
	succeed(t, err)
	if ahead := time.Until(status.Slot.Start()); ahead.Round(10*time.Minute) != time.Hour {
		t.Errorf("the chain is %s ahead, want an hour", ahead)
	}
}

func TestAWipedFounderWaitsAndSaysWhy(t *testing.T) {
	takeTurn(t)
	network, validator := startLoneValidator(t)
	succeed(t, network.Wipe(validator))
	succeed(t, network.Restart(validator))
	for {
		status, err := validator.Status(t.Context())
		if err == nil && (status.Voting || regexp.MustCompile("have no data|Only if it has never run").MatchString(status.Reason)) {
			if status.Voting {
				t.Error("it has begun the chain again")
			}
			return
		}
		time.Sleep(50 * time.Millisecond)
	}
}
