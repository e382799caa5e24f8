package validator

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/anchor"
	"kestrel/internal/protocol/recovery"
	"kestrel/internal/protocol/seal"
)

// newSealingHosts returns validators that have sealed a block. Without anchors they keep their notes in record-dir.
func newSealingHosts(t *testing.T, size int, anchors bool) *network {
	records := t.TempDir()
	n := newSealingNetwork(t, size, func(v int, config *Config) {
		if !anchors {
			config.RecordPrefix = filepath.Join(records, fmt.Sprint(v))
		}
	})
	for v := range size {
		n.awaitSafeStop(v)
	}
	n.expectSealed(n.members[0].url)
	return n
}

// awaitSafeStop returns as soon as 'kestrel status' would succeed.
func (n *network) awaitSafeStop(v int) {
	n.t.Helper()
	for began := time.Now(); time.Since(began) < patience; time.Sleep(10 * time.Millisecond) {
		var s api.Status
		if n.members[v].Call(n.t.Context(), api.MethodStatus, nil, &s) == nil && !s.AsOf.Stale && !s.AwaitsNote {
			return
		}
	}
	n.t.Fatalf("validator %d may never be stopped", v)
}

func (n *network) retire(v int) error {
	if err := CheckRetirement(n.t.Context(), n.members[v].dir, n.net); err != nil {
		return err
	}
	return RetireDisk(n.members[v].dir)
}

func TestSealingOutlastsEachProcedureOnOneHostAfterAnother(t *testing.T) {
	restore := func(n *network, v int) error {
		backup := n.members[v].dir + "-backup"
		_, err := Backup(n.t.Context(), n.members[v].dir, backup, 0)
		n.members[v].dir = backup
		return err
	}
	empty := func(n *network, v int) error { return os.RemoveAll(n.members[v].dir) }
	renewAnchor := func(n *network, v int) error {
		var config Config
		config.Key = n.ValidatorKeys[v]
		for _, adjust := range n.adjust {
			adjust(v, &config)
		}
		return errors.Join(os.RemoveAll(config.Anchor), anchor.Create(config.Anchor, config.Key.Public(), false))
	}
	for name, test := range map[string]struct {
		anchors bool
		step    func(*network, int) error
	}{
		"retire a disk":                    {false, (*network).retire},
		"retire a disk beside an anchor":   {true, (*network).retire},
		"restore a backup":                 {false, restore},
		"restore a backup with its anchor": {true, restore},
		"replace a disk":                   {false, empty},
		"replace a disk beside an anchor":  {true, empty},
		"replace an anchor":                {true, renewAnchor},
	} {
		memnet.Run(t, name, func(t *testing.T) {
			n := newSealingHosts(t, 4, test.anchors)
			for v := range 4 {
				n.stop(v)
				n.check(test.step(n, v))
				n.start(v)
				n.awaitSafeStop(v)
			}
			n.expectSealed(n.members[0].url)
		})
	}
}

func TestNoDiskIsRetiredThatTooFewCouldVouchFor(t *testing.T) {
	for _, test := range []struct {
		validators, stopped int
		anchors, refused    bool
	}{{4, 2, false, true}, {3, 1, false, true}, {3, 3, true, false}, {1, 1, false, true}} {
		memnet.Run(t, fmt.Sprintf("%+v", test), func(t *testing.T) {
			n := newSealingHosts(t, test.validators, test.anchors)
			for v := range test.stopped {
				n.stop(v)
			}
			for v := range test.stopped {
				if err := n.retire(v); errors.Is(err, ErrEndsSealing) != test.refused {
					t.Errorf("retiring disk %d gives %v", v, err)
				}
			}
			for v := range test.stopped {
				n.start(v)
			}
			n.resume(recovery.Order{})
			n.expectSealed(n.members[0].url)
		})
	}
}

// These are the steps of 'Chain time is wrong' in docs/operating.md.
func TestSealingOutlastsTheLossOfEveryRuntimeFolder(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newSealingHosts(t, 4, false)
		for v, m := range n.members {
			n.stop(v)
			n.check(os.RemoveAll(m.runtimeDir))
		}
		for v := range n.members {
			n.start(v)
		}
		n.resume(recovery.Order{})
		n.expectSealed(n.members[0].url)
	})
}

// A validator that cannot write its note votes, but vouches for nobody.
func TestNoSecondNoteIsGivenUpWhileAValidatorCannotPledge(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newSealingHosts(t, 4, false)
		var config Config
		for _, adjust := range n.adjust {
			adjust(3, &config)
		}
		note := recordPath(config.RecordPrefix, n.Genesis.Network.ID, "pledged")
		n.check(errors.Join(os.Symlink(t.TempDir(), note+".folder"), os.Rename(note+".folder", note)))
		n.stop(0)
		n.check(n.retire(0))
		n.start(0)
		n.expectStatus(0, "votes", func(s api.Status) bool { return s.Voting })
		time.Sleep(15 * time.Second)
		n.expectStatus(0, "awaits its note", func(s api.Status) bool { return s.AwaitsNote && s.SealsPaused != "" })
		n.stop(1)
		if err := n.retire(1); !errors.Is(err, ErrEndsSealing) {
			t.Fatalf("retiring a second disk gives %v", err)
		}
		n.start(1)
		n.check(os.Remove(note))
		n.awaitSafeStop(0)
		n.expectSealed(n.members[1].url)
		n.stop(1)
		n.check(n.retire(1))
	})
}

// Of three validators, none could be vouched for.
func TestABackupCostsANoteOnlyIfItsKeyMayHaveBeenElsewhere(t *testing.T) {
	for name, test := range map[string]struct {
		since func(n *network, backup string)
		seals bool
	}{
		"nothing has happened since": {func(*network, string) {}, true},
		"the disk has been retired":  {func(n *network, _ string) { n.check(RetireDisk(n.members[0].dir)) }, false},
		"the backup has been":        {func(n *network, backup string) { n.check(RetireDisk(backup)) }, false},
		"the host has been down":     {func(n *network, _ string) { n.check(os.RemoveAll(n.members[0].runtimeDir)) }, false},
		"an empty disk follows a retired one": {func(n *network, backup string) {
			n.check(errors.Join(RetireDisk(n.members[0].dir), os.RemoveAll(backup)))
		}, false},
		"it is from another host": {func(n *network, backup string) {
			n.check(errors.Join(os.RemoveAll(backup), n.refusal(0, func(c *Config) { c.RecordPrefix = filepath.Join(n.t.TempDir(), "key") })))
			must(Backup(n.t.Context(), n.members[0].dir, backup, 0))
		}, false},
	} {
		memnet.Run(t, name, func(t *testing.T) {
			n := newSealingHosts(t, 3, false)
			backup := n.members[0].dir + "-backup"
			must(Backup(t.Context(), n.members[0].dir, backup, 0))
			n.expectSealed(n.members[0].url)
			n.stop(0)
			test.since(n, backup)
			n.members[0].dir = backup
			n.start(0)
			n.pay(0, 0)
			var config Config
			n.adjust[0](0, &config)
			if note := (&recordFile[seal.Note]{path: recordPath(config.RecordPrefix, n.Genesis.Network.ID, "pledged")}).read(); note.Partial == test.seals {
				t.Fatalf("the note is %+v", note)
			}
			if test.seals {
				n.expectSealed(n.members[0].url)
			}
		})
	}
}
