package validator

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/state/store"
)

func TestAPaymentIsForwardedToItsLaneAndItsRefusalBack(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newNetwork(t, 3)
		n.pay(0, 0)
		n.pay(0, 2)
		n.expectRefusal(0, 2, api.CodeBadSignature, func(p *chain.Payment) { p.Amount++ })
		n.expectPaid(1, 2)

		n.stop(2)
		n.expectRefusal(0, 2, api.CodeCutOff, func(*chain.Payment) {})
		n.stop(1)
		n.eventually(func() error {
			var status api.Status
			if err := n.members[0].Call(t.Context(), api.MethodStatus, nil, &status); err != nil || status.AsOf.Stale {
				return err
			}
			return errors.New("a validator on its own passes for current")
		})
		n.expectRefusal(0, 0, api.CodeCutOff, func(*chain.Payment) {})
	})
}

func TestAValidatorWhoseHostWakesDoesNotPassOldStateOffAsCurrent(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const slept = 10 * time.Minute
		n := newNetwork(t, 1)
		var status api.Status
		current := func() error {
			status = api.Status{}
			err := n.members[0].Call(t.Context(), api.MethodStatus, nil, &status)
			if err == nil && (status.AsOf.Stale || status.Slot == 0) {
				return errors.New("the validator is stale")
			}
			return err
		}
		n.eventually(current)
		before := status.Slot
		n.members[0].suspended.Add(int64(slept))
		if n.eventually(current); status.Slot < before+chain.Slot(slept/chain.SlotDuration)-4 {
			t.Errorf("%v after slot %d, slot %d passes for current", slept, before, status.Slot)
		}
	})
}

func TestAPauseDoesNotEndTheWaitForCalls(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newNetwork(t, 1)
		n.pay(0, 0)
		n.stop(0)
		n.check(os.RemoveAll(n.members[0].runtimeDir))
		n.start(0)
		n.keepOrdering()
		time.Sleep(callTime / 4)
		n.members[0].suspended.Add(int64(time.Minute))
		time.Sleep(callTime)
		var status api.Status
		if n.check(n.members[0].Call(t.Context(), api.MethodStatus, nil, &status)); status.Voting {
			t.Error("it votes, although nobody has had time to tell it of a later chain")
		}
		n.pay(0, 0)
	})
}

func TestStoppedValidatorsCarryOn(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newNetwork(t, 3)
		n.pay(1, 1)
		n.stop(1)
		n.pay(0, 0)
		n.start(1)
		n.pay(1, 1)

		for v := range 3 {
			n.stop(v)
		}
		for v := range 3 {
			n.start(v)
		}
		n.pay(2, 1)
		n.expectPaid(0, 4)
	})
}

func TestADamagedFolderIsSetAsideAndTheValidatorCatchesUp(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newNetwork(t, 3)
		dir := n.members[1].dir
		overwrite := func(table store.Table, row uint64) func() error {
			return func() error {
				s := must(store.Open(dir, n.Genesis.Network.ID))
				s.Put(table, row, []byte("rubbish"))
				s.Commit()
				return errors.Join(s.Sync(), s.Close())
			}
		}
		scribble := func() error {
			return filepath.WalkDir(filepath.Join(dir, "rows"), func(path string, file fs.DirEntry, err error) error {
				if err != nil || file.IsDir() {
					return err
				}
				return os.WriteFile(path, []byte(strings.Repeat("rubbish", 100)), 0o600)
			})
		}
		// Each kind of damage is found by another layer: the engine, the replica and the core.
		for i, damage := range []func() error{scribble, overwrite(store.Progress, 0), overwrite(store.Raft, 0)} {
			n.pay(1, 1)
			n.stop(1)
			if err := damage(); err != nil {
				t.Fatal(err)
			}
			n.start(1)
			n.expectPaid(1, chain.Amount(i+1))
			if aside := must(filepath.Glob(filepath.Join(dir, "damaged-*", "rows"))); len(aside) != i+1 {
				t.Fatalf("after damage %d, the folders set aside are %v", i, aside)
			}
		}
	})
}

func TestAWrongSetUpIsExplained(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newNetwork(t, 1)
		for want, edit := range map[string]func(*Config){
			"peer addresses":       func(c *Config) { c.Peers = nil },
			store.ErrInUse.Error(): func(*Config) {},
		} {
			config := n.config(0)
			edit(&config)
			if err := Run(t.Context(), config); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("got %v, want %q", err, want)
			}
		}
	})
}

// slowStart is a host on which the disk takes long to load. Run reads the uptime just before it does that.
type slowStart struct {
	HostClock
	load func()
}

func (s slowStart) Uptime() time.Duration {
	s.load()
	return s.HostClock.Uptime()
}

// Its disk may be a backup from before the chain grew, and nobody can tell it so until it listens.
func TestALoneValidatorWaitsForCallsHoweverLongItsDiskTookToLoad(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const loading = 2 * callTime
		n := newNetwork(t, 1)
		n.pay(0, 0)
		n.stop(0)
		n.members[0].runtimeDir = t.TempDir() // The host has booted again.
		n.adjust = append(n.adjust, func(_ int, config *Config) {
			config.Clock = slowStart{config.Clock, sync.OnceFunc(func() { time.Sleep(loading) })}
		})
		loaded := time.Now().Add(loading)
		n.start(0)
		n.keepOrdering()
		n.pay(0, 0)
		if waited := time.Since(loaded); waited < callTime {
			t.Errorf("a payment was final only %v after it began to listen", waited)
		}
	})
}
