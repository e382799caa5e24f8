package cli

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kestrel/chain"
	"kestrel/internal/lab/knownissue"
	"kestrel/internal/state/actfile"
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
