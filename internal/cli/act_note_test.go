package cli

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kestrel/chain"
	"kestrel/internal/lab/knownissue"
	"kestrel/internal/state/actfile"
	"kestrel/internal/state/keyfile"
)

func TestAKeySignsOneSuccessorOfAChain(t *testing.T) {
	onVirtualClock(t, func(t *testing.T, w *wallet) {
		for i, successor := range []byte{1, 2, 1} {
			change, path := &chain.Succeed{Successor: chain.Hash{successor}, Validators: w.Network.Network.Validators, Operators: w.Network.Network.Operators}, filepath.Join(t.TempDir(), "act")
			succeed(t, (&actfile.File{Network: w.Network.Network, Act: &chain.Act{Chain: w.Network.Network.ID, Change: change}}).Create(path))
			err := run(w.context(), []string{"act", "sign", path, "--key", w.key, "--yes"}, io.Discard)
			file, unread := actfile.Load(path)
			succeed(t, unread)
			if want := successor == 1; (err == nil) != want || (len(file.Act.Approvals) == 1) != want {
				t.Errorf("act %d gets %d signatures: %v", i, len(file.Act.Approvals), err)
			}
			if !strings.Contains(file.Effect(), "epoch 0") {
				t.Errorf("the act does not name the epoch for a cold start:\n%s", file.Effect())
			}
		}
	})
}

func TestKnownIssueACopyOfAKeySignsASecondSuccessor(t *testing.T) {
	onVirtualClock(t, func(t *testing.T, w *wallet) {
		key, err := os.ReadFile(w.key)
		succeed(t, err)
		for successor := range byte(2) {
			succeed(t, err)
			change, dir := &chain.Succeed{Successor: chain.Hash{1 + successor}, Validators: w.Network.Network.Validators, Operators: w.Network.Network.Operators}, t.TempDir()
			succeed(t, (&actfile.File{Network: w.Network.Network, Act: &chain.Act{Chain: w.Network.Network.ID, Change: change}}).Create(filepath.Join(dir, "act")))
			succeed(t, os.WriteFile(filepath.Join(dir, "key"), key, 0o600))
			err = run(w.context(), []string{"act", "sign", filepath.Join(dir, "act"), "--key", filepath.Join(dir, "key"), "--yes"}, io.Discard)
		}
		knownissue.Expect(t, "it signs both", err == nil)
	})
}

func TestAKeyThatMovesBehindALinkKeepsItsNotes(t *testing.T) {
	name, moved := filepath.Join(t.TempDir(), "key"), filepath.Join(t.TempDir(), "key")
	notes := func() keyNotes { return notesOf(name, chain.PublicKey{1}, chain.Hash{2}) }
	succeed(t, os.WriteFile(name, nil, 0o600))
	succeed(t, notes().add(&chain.Act{Change: new(chain.SetReserve)}))
	for _, moves := range []bool{false, true} {
		if moves {
			succeed(t, errors.Join(os.Rename(name, moved), os.Symlink(moved, name)))
		}
		if acts, err := notes().acts(); len(acts) != 1 {
			t.Errorf("after a move: %t, it knows of %d acts, %v", moves, len(acts), err)
		}
	}
}

func TestAKeySignsNoOrderToResumeFromBeforeWhatItHasSigned(t *testing.T) {
	onVirtualClock(t, func(t *testing.T, w *wallet) {
		network := w.Network.Network
		epoch2 := &chain.SetValidators{NewEpoch: chain.NewEpoch{Epoch: 2, Protocol: chain.LatestProtocol}}
		for name, test := range map[string]struct {
			earlier chain.Change
			order   chain.ColdStart
			signs   bool
		}{
			"an earlier epoch":            {earlier: epoch2, order: chain.ColdStart{Epoch: 1}},
			"the latest epoch":            {earlier: epoch2, order: chain.ColdStart{Epoch: 2}, signs: true},
			"a first start":               {earlier: epoch2, order: chain.ColdStart{First: true}},
			"former operators":            {earlier: &chain.SetOperators{Operators: network.Operators}},
			"the present operators":       {earlier: &chain.SetOperators{Operators: network.Operators}, order: chain.ColdStart{Appointments: 1}, signs: true},
			"an ended chain":              {earlier: new(chain.End)},
			"a second first start":        {earlier: &chain.ColdStart{First: true, Roll: 1}, order: chain.ColdStart{First: true, Roll: 3}},
			"the same first start":        {earlier: &chain.ColdStart{First: true, Roll: 1}, order: chain.ColdStart{First: true, Roll: 1}, signs: true},
			"another cold start":          {earlier: &chain.ColdStart{Epoch: 1, Roll: 1}, order: chain.ColdStart{Epoch: 1, Roll: 3}, signs: true},
			"before the last order":       {earlier: &chain.ColdStart{Epoch: 1}},
			"below the last order":        {earlier: &chain.ColdStart{AtLeast: 34}, order: chain.ColdStart{AtLeast: 14}},
			"a first start after any act": {earlier: new(chain.SetReserve), order: chain.ColdStart{First: true}},
			"a change of the reserve":     {earlier: new(chain.SetReserve), signs: true},
		} {
			key, link := filepath.Join(t.TempDir(), "key"), filepath.Join(t.TempDir(), "link")
			succeed(t, errors.Join(keyfile.Save(key, w.OperatorKeys[0]), os.Symlink(key, link)))
			sign := func(act *chain.Act, flags ...string) bool {
				path := filepath.Join(t.TempDir(), "act")
				succeed(t, (&actfile.File{Network: network, Act: act}).Create(path))
				key, link = link, key // It has one memory under both names.
				err := run(w.context(), append([]string{"act", "sign", path, "--key", key, "--yes"}, flags...), io.Discard)
				file, unread := actfile.Load(path)
				if succeed(t, unread); (err == nil) != (len(file.Act.Approvals) == 1) {
					t.Errorf("%s: %d signatures, and %v", name, len(file.Act.Approvals), err)
				}
				return err == nil
			}
			earlier, order := &chain.Act{Chain: network.ID, Change: test.earlier}, &chain.Act{Chain: network.ID, Change: &test.order}
			if !sign(earlier) || sign(order) != test.signs {
				t.Errorf("%s: the order should be signed: %t", name, test.signs)
			}
			if !sign(order, "--never-took-effect", earlier.Digest().String()) || sign(order) != test.signs {
				t.Errorf("%s: naming the act must excuse it, and only once", name)
			}
		}
	})
}
