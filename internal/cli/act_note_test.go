package cli

import (
	"io"
	"path/filepath"
	"strings"
	"testing"

	"kestrel/chain"
	"kestrel/internal/state/actfile"
)

func TestAKeySignsOneSuccessorOfAChain(t *testing.T) {
	w := newWallet(t)
	for i, successor := range []byte{1, 2, 1} {
		change, path := &chain.Succeed{Successor: chain.Hash{successor}, Validators: w.Network.Network.Validators, Operators: w.Network.Network.Operators}, filepath.Join(t.TempDir(), "act")
		succeed(t, (&actfile.File{Network: w.Network.Network, Act: &chain.Act{Chain: w.Network.Network.ID, Change: change}}).Create(path))
		err := run(t.Context(), []string{"act", "sign", path, "--key", w.key, "--yes"}, io.Discard)
		file, unread := actfile.Load(path)
		succeed(t, unread)
		if want := successor == 1; (err == nil) != want || (len(file.Act.Approvals) == 1) != want {
			t.Errorf("act %d gets %d signatures: %v", i, len(file.Act.Approvals), err)
		}
		if !strings.Contains(file.Effect(), "epoch 0") {
			t.Errorf("the act does not name the epoch for a cold start:\n%s", file.Effect())
		}
	}
}
