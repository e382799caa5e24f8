package validator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/anchor"
	"kestrel/internal/node/daemon"
	"kestrel/internal/protocol/seal"
	"kestrel/internal/protocol/signstate"
)

// adopt gives a running validator an anchor, as docs/anchors.md says, and returns its folder once it is in force.
func (n *network) adopt(v int) string {
	dir := n.t.TempDir()
	must(0, anchor.Create(dir, n.ValidatorKeys[v].Public(), false))
	n.adjust = append(n.adjust, func(starting int, config *Config) {
		if starting == v {
			config.Anchor, config.AnchorAnywhere = dir, true
		}
	})
	n.stop(v)
	n.start(v)
	n.eventually(func() error {
		if chains := must(anchor.Read(dir)).Chains; len(chains) == 0 || chains[0].Stage != signstate.Anchored {
			return fmt.Errorf("the anchor holds %+v", chains)
		}
		return nil
	})
	return dir
}

// refusal returns why a stopped validator does not start with changed settings, or nil if it runs for a second.
func (n *network) refusal(v int, change func(*Config)) error {
	config := n.config(v)
	for _, adjust := range n.adjust {
		adjust(v, &config)
	}
	change(&config)
	ctx, cancel := context.WithTimeout(n.t.Context(), time.Second)
	defer cancel()
	return Run(ctx, config)
}

func TestAMajorityWithAnchorsGoesOnAfterAllHostsReboot(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newHosts(t, 3)
		n.adopt(0)
		n.adopt(1)
		for v := range 3 {
			n.stop(v)
		}
		time.Sleep(2 * shortLifetime)
		n.boot(0)
		n.boot(1)
		n.pay(0, 1)
		n.expectPaid(1, 2)
		n.boot(2)
		n.pay(2, 2)
	})
}

func TestAnchorsTurnImagesOfWholeHostsIntoAHalt(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newHosts(t, 1)
		n.adopt(0)
		restore := n.image(0)
		n.stop(0)
		restore()
		n.expectStatus(0, "says that its disk is old", func(s api.Status) bool { return strings.Contains(s.Reason, "old copies of it, and are a majority") })
	})
}

func TestAnAnchorTakesOverTheNoteAndYieldsToARunWithoutIt(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newHosts(t, 3)
		dir, hosts := n.adopt(0), recordFile[seal.Note]{path: n.notePath(0)}
		if note := must(anchor.Read(dir)).Chains[0].Note; note == (seal.Note{}) || note.Partial || !hosts.read().Partial {
			t.Fatalf("the anchor has %+v, and the host %+v", note, hosts.read())
		}
		n.stop(0)
		with := n.adjust
		n.adjust = append(with[:len(with):len(with)], func(_ int, config *Config) { config.Anchor, config.AllowNoAnchor = "", true })
		n.start(0)
		n.pay(0, 0)
		for v := range 3 {
			n.stop(v)
		}
		n.adjust = with
		must(0, n.refusal(0, func(*Config) {}))
		if state := must(anchor.Read(dir)).Chains[0]; state.Stage != signstate.Adopting {
			t.Errorf("the anchor still vouches for %+v", state)
		}
	})
}

func TestWhenAValidatorMayStartWithoutItsAnchor(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newHosts(t, 3)
		n.adopt(0)
		n.stop(0)
		n.stop(1)
		others := t.TempDir()
		must(0, anchor.Create(others, n.ValidatorKeys[2].Public(), true))
		newHost := func(c *Config) {
			c.Data, c.RecordPrefix, c.Exposed = t.TempDir(), filepath.Join(t.TempDir(), "key"), true
		}
		for _, test := range []struct {
			v       int
			change  func(*Config)
			refusal string
			lasting bool
		}{
			{0, func(c *Config) { c.Anchor = "" }, "has run with an anchor", true},
			{0, func(c *Config) { c.Anchor = t.TempDir() }, "Mount its volume", false},
			{0, func(c *Config) { c.Anchor = others }, "belongs to another key", true},
			{0, func(c *Config) { c.AnchorAnywhere = false }, "would share a file system", true},
			{1, newHost, "needs --anchor", true},
			{1, func(c *Config) { newHost(c); c.AllowNoAnchor = true }, "", false},
			{1, func(c *Config) { newHost(c); c.Exposed = false }, "", false},
			{1, func(c *Config) { c.Exposed = true }, "", false},
			{1, func(c *Config) { c.Data, c.Exposed = t.TempDir(), true }, "", false},
		} {
			err := n.refusal(test.v, test.change)
			if (err == nil) != (test.refusal == "") || !strings.Contains(fmt.Sprint(err), test.refusal) || errors.Is(err, daemon.ErrSettings) != test.lasting {
				t.Errorf("got %v, want %q", err, test.refusal)
			}
		}
	})
}

// A former host of the validator has a whole note, and so has one on which release 0.3.0 has run since. Only the operator can tell them apart.
func TestOnlyTheOperatorEndsTheNeedForAnAnchor(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newHosts(t, 3)
		note := must(anchor.Read(n.adopt(0))).Chains[0].Note
		n.stop(0)
		n.check((&recordFile[seal.Note]{path: n.notePath(0)}).write(note, true))
		without := func(c *Config) { c.Anchor, c.Exposed = "", true }
		if err := n.refusal(0, without); !errors.Is(err, daemon.ErrSettings) {
			t.Fatalf("a start without the anchor gives %v", err)
		}
		n.check(os.Remove(filepath.Join(n.members[0].dir, "anchored"))) // as docs/upgrading.md says
		n.check(n.refusal(0, without))
	})
}

// spoilsNewAnchor starts a key on the stopped validator 0's host, with an empty disk and an anchor that was made with that key.
func (n *network) spoilsNewAnchor(key chain.PrivateKey) bool {
	dir := n.t.TempDir()
	n.check(anchor.Create(dir, key.Public(), true))
	n.check(n.refusal(0, func(c *Config) {
		c.Key, c.Join, c.Data, c.Anchor, c.AnchorAnywhere = key, true, n.t.TempDir(), dir, true
	}))
	a := must(anchor.Open(dir, n.Genesis.Network.ID, key.Public()))
	defer a.Close()
	return !a.State().NeverPledged()
}

// A process can take up a next key, so the records may be of any key that the host has held.
func TestAnUnusedAnchorYieldsToRecordsThatMayBeItsKeys(t *testing.T) {
	first, next, stranger := 0, 1, 2
	for name, test := range map[string]struct {
		key                            int
		earlierBuild, anchored, spoils bool
	}{
		"its own":                          {key: first, spoils: true},
		"as a next key":                    {key: next, spoils: true},
		"another's":                        {key: stranger},
		"an earlier build's":               {key: stranger, earlierBuild: true, spoils: true},
		"its own, left for an anchor":      {key: first, earlierBuild: true, anchored: true, spoils: true},
		"a next key's, left for an anchor": {key: next, earlierBuild: true, anchored: true, spoils: true},
		"another's, left for an anchor":    {key: stranger, earlierBuild: true, anchored: true},
	} {
		memnet.Run(t, name, func(t *testing.T) {
			n := newHosts(t, 3)
			keys, saved := []chain.PrivateKey{n.ValidatorKeys[0], n.NewValidatorKey(), n.NewValidatorKey()}, time.Now().Add(time.Second)
			n.adjust = append(n.adjust, func(v int, c *Config) {
				c.NextKey = func() (chain.PrivateKey, bool) { return keys[next], v == 0 && !c.Join && time.Now().After(saved) }
			})
			n.stop(0)
			n.start(0)
			time.Sleep(2 * time.Second)
			n.stop(0)
			records := recordFile[progressRecord]{path: n.progressPath(0)}
			if test.earlierBuild {
				n.check(records.write(progressRecord{Locked: records.read().Locked}, true))
			}
			if test.anchored {
				n.adopt(0)
			}
			n.stopAll()
			locked := records.read().Locked
			if n.spoilsNewAnchor(keys[test.key]) != test.spoils {
				t.Errorf("the anchor should yield: %t", test.spoils)
			}
			if _, err := os.Stat(n.notePath(0)); err != nil || locked == 0 || records.read().Locked != locked {
				t.Errorf("the records have not been kept: %v", err)
			}
		})
	}
}

// 0.3.0 runs without the anchor, and leaves the data folder's mark of it alone.
func TestAValidatorThatHasGoneBackFromItsAnchorIsUpgradedAgain(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newHosts(t, 3)
		n.adopt(0)
		n.stop(0)
		n.check(n.refusal(0, func(c *Config) { c.Anchor, c.AllowNoAnchor = "", true }))
		n.check(os.WriteFile(filepath.Join(n.members[0].dir, anchoredFile), nil, 0o600))
		n.check(n.refusal(0, func(c *Config) { c.Anchor, c.Exposed = "", true }))
	})
}

func TestAnAnchorThatHangsKeepsNoValidatorFromStopping(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newHosts(t, 1)
		dir := n.adopt(0)
		n.stop(0)
		before, began := must(os.ReadFile(filepath.Join(dir, anchor.FileName))), time.Now()
		log := must(os.Create(filepath.Join(t.TempDir(), "log")))
		defer log.Close()
		err := n.refusal(0, func(c *Config) { c.AnchorDelay, c.Log = time.Hour, slog.New(slog.NewTextHandler(log, nil)) })
		if said := string(must(os.ReadFile(log.Name()))); !strings.Contains(said, "the anchor's volume hangs") {
			t.Errorf("it has logged: %s", said)
		}
		if took := time.Since(began); took > 5*time.Second || !strings.Contains(fmt.Sprint(err), "the anchor cannot be written") {
			t.Errorf("it stopped after %v, with %v", took, err)
		}
		if time.Sleep(time.Hour); string(must(os.ReadFile(filepath.Join(dir, anchor.FileName)))) != string(before) {
			t.Error("it has written its anchor after it stopped")
		}
	})
}

func TestAnAnchorWithADamagedHalfProvesNoDisk(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newHosts(t, 1)
		path := filepath.Join(n.adopt(0), anchor.FileName)
		n.stop(0)
		file := must(os.ReadFile(path))
		clear(file[:len(file)/2])
		n.check(os.WriteFile(path, file, 0o600))
		n.start(0)
		n.expectStatus(0, "asks for an order", func(s api.Status) bool { return strings.Contains(s.Reason, "this is a cold start") })
	})
}

// The key may have run on another host since, with the anchor that is now lost.
func TestAHostsMarkerProvesNothingOnceItsAnchorIsLost(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newHosts(t, 1)
		dir := n.adopt(0)
		n.stop(0)
		must(0, errors.Join(os.RemoveAll(dir), anchor.Create(dir, n.ValidatorKeys[0].Public(), false)))
		n.start(0)
		n.expectStatus(0, "asks for an order", func(s api.Status) bool { return strings.Contains(s.Reason, "this is a cold start") })
	})
}
