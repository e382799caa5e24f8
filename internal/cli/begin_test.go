package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/node/rpc"
	"kestrel/internal/protocol/successor"
	"kestrel/internal/state/genesis"
	"kestrel/internal/state/replica"
)

func TestAGenesisCanBeBegunOnlyInItsTime(t *testing.T) {
	onVirtualClock(t, func(t *testing.T, w *wallet) {
		accounts, ids := filepath.Join(t.TempDir(), "accounts.csv"), map[string]chain.Hash{}
		succeed(t, os.WriteFile(accounts, fmt.Appendf(nil, "address,balance\n%v,1.00\n", w.Address(0)), 0o600))
		for name, test := range map[string]struct {
			flags  string
			spoil  func(dir string) error
			begins bool
		}{
			"new":                {begins: true},
			"past":               {flags: "--begin-by " + time.Now().UTC().Format(time.DateOnly)},
			"version 3":          {flags: "--protocol 3", begins: true},
			"version 3, and old": {flags: "--protocol 3", spoil: func(dir string) error { return genesis.AllowBeginning(dir, 0) }},
			"of 0.2.0":           {flags: "--protocol 3", spoil: func(dir string) error { return os.Remove(filepath.Join(dir, "begin-by")) }},
		} {
			dir := filepath.Join(t.TempDir(), "genesis")
			w.expectOf(strings.Fields(fmt.Sprintf("genesis %s --name a --accounts %s --validators %#x %s", dir, accounts, w.Network.Network.Validators[0][:], test.flags)), 0, "")
			if test.spoil != nil {
				succeed(t, test.spoil(dir))
			}
			g, err := genesis.Load(dir)
			succeed(t, err)
			if err := g.CheckBeginning(dir); (err == nil) != test.begins {
				t.Errorf("a genesis that is %s: %v", name, err)
			}
			ids[name] = g.Network.ID
		}
		if ids["new"] == ids["past"] {
			t.Error("a later day gives the same chain")
		}
	})
}

func TestOnlyTheSuccessorThatTheEndedNodesTakeCanBeBegun(t *testing.T) {
	onVirtualClock(t, func(t *testing.T, w *wallet) {
		var urls []string
		for _, first := range []bool{true, false} {
			for range 1 + len(urls) { // Most have not seen the first.
				urls = append(urls, w.Serve(w.NewNode(replica.Options{}), rpc.Limits{}).URL)
			}
			dir, source := filepath.Join(t.TempDir(), "successor"), w.NewNode(replica.Options{})
			source.Finalize()
			file, err := w.Genesis.SaveSuccessor(dir, func(ledger io.Writer) (*chain.Network, error) {
				return successor.From(source.Writer, source.Store, 0).Draft(successor.Terms{End: w.EndProof().Act, Validators: w.Genesis.Network.Validators, Nonce: newNonce()}, ledger)
			})
			succeed(t, err)
			for _, key := range w.OperatorKeys {
				file.Act.Approve(key)
			}
			path := filepath.Join(dir, genesis.ActFile)
			succeed(t, errors.Join(os.Remove(path), file.Create(path)))
			g, err := genesis.Load(dir)
			if succeed(t, err); g.CheckBeginning(dir) == nil {
				t.Error("it can be begun before it is announced")
			}
			submit := func() error {
				return run(w.context(), []string{"act", "submit", path, "--node", strings.Join(urls, ",")}, io.Discard)
			}
			submitted := submit()
			if err := g.CheckBeginning(dir); (err == nil) != first || (submitted == nil) != first {
				t.Errorf("as the first: %t, its submission gives %v, and its start %v", first, submitted, err)
			}

			// The first one's week has passed, and the second was exported with --alone.
			succeed(t, genesis.AllowBeginning(dir, map[bool]time.Duration{false: time.Hour}[first]))
			if submitted = submit(); (submitted == nil) != first || g.CheckBeginning(dir) == nil {
				t.Errorf("as the first: %t, another submission gives %v, and its start %v", first, submitted, g.CheckBeginning(dir))
			}
		}
	})
}
