package cli

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/actfile"
	"kestrel/internal/state/replica"
)

func TestSubmitTellsAnOldActThatExecutedFromOneThatDidNot(t *testing.T) {
	onVirtualClock(t, func(t *testing.T, w *wallet) {
		dir := t.TempDir()
		issue := func(version uint64, reference string) *chain.Act {
			act := w.Act(version, &chain.Issue{Issuer: w.Address(0), To: w.Address(1), Amount: 1, Reference: reference}, w.AccountKeys[0])
			if err := (&actfile.File{Network: w.Network.Network, Act: act}).Create(filepath.Join(dir, reference)); err != nil {
				t.Fatal(err)
			}
			return act
		}
		source := w.NewNode(replica.Options{CheckpointEvery: 2})
		source.FinalizeActs(w.Act(0, &chain.SetCap{Issuer: w.Address(0), Cap: 10}), issue(0, "winner"), issue(0, "loser"), issue(1, "latest"))
		replaced := w.Act(0, &chain.Issue{Issuer: w.Address(0), To: w.Address(1), Amount: 20, Reference: "winner"}, w.AccountKeys[0])
		succeed(t, (&actfile.File{Network: w.Network.Network, Act: replaced}).Create(filepath.Join(dir, "replaced")))
		for range 6 {
			source.Finalize()
		}
		restored := w.NewNode(replica.Options{})
		if err := restored.RestoreFrom(source); err != nil {
			t.Fatal(err)
		}
		restored.Follow(source)
		archive, forgetful := w.Serve(source, rpc.Limits{}), w.Serve(restored, rpc.Limits{})
		for _, node := range []*rpctest.Node{archive, forgetful} {
			node.Intercept(func(_ *chain.Payment, reply func(api.Acceptance, *api.Error)) {
				reply(api.Acceptance{}, api.Refusef(api.CodeActVersionUsed, "used"))
			})
		}
		submit := func(name, nodes string) []string {
			return []string{"act", "submit", filepath.Join(dir, name), "--node", nodes}
		}
		both := forgetful.URL + "," + archive.URL
		w.expectOf(submit("winner", both), 0, `had already taken effect.*reference "winner"`)
		_, closed := io.Pipe()
		succeed(t, closed.Close())
		succeed(t, run(w.context(), submit("winner", both), closed))
		w.expectOf(submit("replaced", both), exitReplaced, "^$")
		w.expectOf(submit("loser", both), exitExpired, "^$")
		w.expectOf(submit("latest", forgetful.URL), exitUndecided, "^$") // In this version the state has no proof.
		w.expectOf(submit("latest", both), 0, "had already taken effect")
		w.expectOf(submit("winner", forgetful.URL), exitUndecided, "^$")
		w.expectOf(submit("loser", forgetful.URL), exitUndecided, "^$")
	})
}

func TestSigningAndCombiningReplaceOnlyACopyOfTheSameAct(t *testing.T) {
	onVirtualClock(t, func(t *testing.T, w *wallet) {
		dir := t.TempDir()
		first, second, signed := filepath.Join(dir, "first"), filepath.Join(dir, "second"), filepath.Join(dir, "signed")
		for i, path := range []string{first, second} {
			act := w.Act(0, &chain.Issue{Issuer: w.Address(0), To: w.Address(1), Amount: chain.Amount(1 + i)}, w.AccountKeys[0])
			succeed(t, (&actfile.File{Network: w.Network.Network, Act: act}).Create(path))
		}
		for _, command := range [][]string{{"act", "sign", first, "--key", w.key, "--yes", "--out"}, {"act", "combine", first, "--out"}} {
			for _, precious := range []string{w.key, second} {
				before, err := os.ReadFile(precious)
				succeed(t, err)
				w.expectOf(append(command, precious), exitFailure, "")
				if after, _ := os.ReadFile(precious); !bytes.Equal(before, after) {
					t.Errorf("%s has replaced %s", command[1], precious)
				}
			}
			w.expectOf(append(command, signed), 0, "signatures in")
		}
	})
}

func TestAnActIsFoundUnderEitherSpellingOfItsIssuer(t *testing.T) {
	onVirtualClock(t, func(t *testing.T, w *wallet) {
		w.Nodes[0].FinalizeActs(w.Act(0, &chain.SetCap{Issuer: w.Address(0), Cap: 10}))
		conn, err := client.DialWith(t.Context(), w.Nodes[0].URL, client.Config{DialContext: w.DialContext})
		succeed(t, err)
		defer conn.Close()
		succeed(t, conn.Call(t.Context(), api.MethodAct, api.ActParams{Subject: "cap of " + w.Address(0).String()}, new(api.Payment)))
		err = conn.Call(t.Context(), api.MethodAct, api.ActParams{Subject: "caps"}, new(api.Payment))
		if refusal, ok := errors.AsType[*api.Error](err); !ok || refusal.Code != api.CodeInvalidParams {
			t.Errorf("a mistyped subject gets %v", err)
		}
	})
}

func TestSubmitWaitsForAsLongAsTheValidatorsGetOn(t *testing.T) {
	const reading = 5 * time.Minute
	for code, stuckAfter := range map[int]time.Duration{0: reading, exitUndecided: reading / 2} {
		memnet.Run(t, stuckAfter.String(), func(t *testing.T) {
			w, began := walletOf(t, rpctest.StartOn(memnet.New(), 2, rpc.Limits{})), time.Now()
			w.Nodes[0].Intercept(func(payment *chain.Payment, reply func(api.Acceptance, *api.Error)) {
				if code == 0 && time.Since(began) > reading {
					w.Accept(payment, reply)
					return
				}
				refusal := api.Refusef(api.CodeOverloaded, "reading").After(time.Second)
				refusal.Data.Progress = uint64(min(time.Since(began), stuckAfter) / time.Second)
				reply(api.Acceptance{}, refusal)
			})
			w.Nodes[1].Intercept(func(_ *chain.Payment, reply func(api.Acceptance, *api.Error)) {
				reply(api.Acceptance{}, api.Refusef(api.CodeCutOff, "alone"))
			})
			act := w.Act(0, &chain.SetCap{Issuer: w.Address(0), Cap: 1})
			w.Run()
			path := filepath.Join(t.TempDir(), "cap.act")
			succeed(t, (&actfile.File{Network: w.Network.Network, Act: act}).Create(path))
			w.expectOf([]string{"act", "submit", path, "--node", strings.Join(w.URLs(), ",")}, code, "")
			if waited := time.Since(began); waited < stuckAfter || waited > stuckAfter+2*time.Minute {
				t.Errorf("it waited %v for validators that got on for %v", waited, stuckAfter)
			}
		})
	}
}
