package cli

import (
	"context"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/actfile"
	"kestrel/internal/state/keyfile"
	"kestrel/internal/state/replica"
)

func TestADraftWarnsWhenNoMajorityIsReadyAndShowsAnOverride(t *testing.T) {
	onVirtualClock(t, func(t *testing.T, w *wallet) {
		for len(w.Nodes) < rpctest.Lanes {
			w.Serve(w.NewNode(replica.Options{}), rpc.Limits{})
		}
		one, two := w.Rekey(1).Key, w.Rekey(2).Key // A running chain reads the list of keys.
		w.Run()
		for v, node := range w.Nodes {
			node.SetKeys(w.ValidatorKeys[v].Public(), nil)
		}
		draft := func(flags, pattern string) string {
			line := fmt.Sprintf("act draft validators --rekey 1=%#x --rekey 2=%#x --out %s/act --node %s %s", one[:], two[:], t.TempDir(), strings.Join(w.URLs(), ","), flags)
			return w.expectOf(strings.Fields(line), 0, pattern)
		}
		draft("", "WARNING.*only 2 of the next 4.*validator 1 has not loaded its new key.*will be refused")
		draft("--allow-halt", "EVEN IF NO MAJORITY.*WARNING.*will halt")
		w.Nodes[1].SetKeys(w.ValidatorKeys[1].Public(), &one)
		if text := draft("", ""); strings.Contains(text, "WARNING") || strings.Contains(text, "EVEN IF") {
			t.Errorf("with a majority ready, the draft says:\n%s", text)
		}
	})
}

func TestASwitchToThePresentVersionSaysSo(t *testing.T) {
	onVirtualClock(t, func(t *testing.T, w *wallet) {
		w.Run()
		line := fmt.Sprintf("act draft validators --protocol %d --out %s/act --node %s", chain.FirstProtocol, t.TempDir(), w.URLs()[0])
		err := run(w.context(), strings.Fields(line), io.Discard)
		if err == nil || !strings.Contains(err.Error(), "already runs version") {
			t.Errorf("the draft gave %v", err)
		}
	})
}

func TestAKeyIsRetiredOnlyOnceItsValidatorUsesTheNext(t *testing.T) {
	onVirtualClock(t, func(t *testing.T, w *wallet) {
		next := w.NewValidatorKey()
		if err := keyfile.Save(keyfile.Next(w.key), next); err != nil {
			t.Fatal(err)
		}
		expectKey := func(want chain.PrivateKey) {
			if got, err := keyfile.Load(w.key); err != nil || got.Public() != want.Public() {
				t.Fatalf("the key file has another key: %v", err)
			}
		}
		w.Nodes[0].SetKeys(w.AccountKeys[0].Public(), new(next.Public()))
		w.expect("key retire KEY", exitStale, "^$")
		expectKey(w.AccountKeys[0])
		w.Nodes[0].SetKeys(next.Public(), nil)
		w.expect("key retire KEY", 0, "now holds")
		expectKey(next)
	})
}

func TestAChangeIsDraftedFromTheLatestEpochThatAnyNodeKnows(t *testing.T) {
	onVirtualClock(t, func(t *testing.T, w *wallet) {
		behind, ahead := w.NewNode(replica.Options{}), w.NewNode(replica.Options{})
		behind.Finalize()
		ahead.Follow(behind)
		ahead.ChangeValidators(w.Rekey(0))
		near, far := w.Serve(behind, rpc.Limits{}).URL, w.Serve(ahead, rpc.Limits{}).URL
		ctx := context.WithValue(t.Context(), dialerKey{}, func(ctx context.Context, network, address string) (net.Conn, error) {
			if strings.HasSuffix(far, address) {
				time.Sleep(time.Second)
			}
			return w.DialContext(ctx, network, address)
		})
		var out strings.Builder
		succeed(t, run(ctx, []string{"act", "draft", "validators", "--remove", "3", "--out", filepath.Join(t.TempDir(), "change.act"), "--node", near + "," + far}, &out))
		if !strings.Contains(out.String(), "begin epoch 2") {
			t.Errorf("the draft says:\n%s", &out)
		}
	})
}

func TestAChangeIsNotDraftedFromTheEpochOfANodeThatIsCatchingUp(t *testing.T) {
	onVirtualClock(t, func(t *testing.T, w *wallet) {
		emptied, ahead := w.NewNode(replica.Options{}), w.NewNode(replica.Options{})
		ahead.ChangeValidators(w.Rekey(0))
		node := w.Serve(emptied, rpc.Limits{})
		node.SetHealth(false, true)
		time.AfterFunc(time.Second, func() {
			emptied.Follow(ahead)
			node.SetHealth(true, false)
		})
		w.expectOf([]string{"act", "draft", "validators", "--remove", "3", "--out", filepath.Join(t.TempDir(), "change.act"), "--node", node.URL}, 0, "begin epoch 2")
	})
}

func TestAListOfValidatorsSaysIfItsNodeIsStale(t *testing.T) {
	onVirtualClock(t, func(t *testing.T, w *wallet) {
		w.expect("validators --json", 0, `"stale":false`)
		w.Nodes[0].SetHealth(false, true)
		w.expect("validators", 0, "epoch 0.*WARNING: this is from a stale node")
		w.expect("validators --json", 0, `"stale":true`)
	})
}

func TestAnActShowsASwitchOfVersionOnlyIfItMakesOne(t *testing.T) {
	onVirtualClock(t, func(t *testing.T, w *wallet) {
		node := w.Serve(w.NewNode(replica.Options{}), rpc.Limits{})
		upgrade := node.ValidatorsAct().Change.(*chain.SetValidators)
		upgrade.Protocol = 2
		node.FinalizeActs(w.Act(0, upgrade))
		for flag, want := range map[string]string{"--remove=3": "epoch 2:\n  Remove validator 3.\n  Every", "--protocol=4": "SWITCH THE PROTOCOL from version 2 to 4"} {
			path := filepath.Join(t.TempDir(), "change.act")
			w.expectOf([]string{"act", "draft", "validators", flag, "--out", path, "--node", node.URL}, 0, want)
			w.expectOf([]string{"act", "show", path}, 0, want)
		}
	})
}

func TestARestartThatAnEarlierReleaseDraftedCanBeShownButNotSubmitted(t *testing.T) {
	onVirtualClock(t, func(t *testing.T, w *wallet) {
		node, path := w.NewNode(replica.Options{}), filepath.Join(t.TempDir(), "restart.act")
		node.Finalize()
		file := &actfile.File{Network: node.Network(), Act: w.OrdinaryRestartProof(node.LatestLock(), 8).Act}
		if err := file.Create(path); err != nil {
			t.Fatal(err)
		}
		w.expectOf([]string{"act", "show", path}, 0, "RESTART THE CHAIN")
		w.expectOf([]string{"act", "submit", path, "--node", w.Nodes[0].URL}, exitUsage, "^$")
	})
}
