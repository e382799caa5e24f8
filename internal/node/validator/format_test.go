package validator

import (
	"archive/zip"
	"context"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/protocol/chaintime"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

var saveFolder = flag.String("save-folder", "", "where to save a validator's folder, as a new one for testdata/folders")

// A stored folder is a sole validator's, after a payment, a checkpoint, and from format 7 on a change of its address.
// Formats 8 and 9 also have a restart, and later ones an added key and a hold. 0.2.0.zip and 0.3.0.zip are what those releases wrote.
const storedFolderAge, storedHold = 40 * time.Second, 7 * chain.Unit

// If this fails, something on the disk has changed its meaning. Raise the store's formatVersion, read the
// old folders or refuse them, and add a new one with: go test -run TestSaveAFolder -save-folder testdata/folders/N.zip
func TestTheFoldersOfEarlierBuildsAreRead(t *testing.T) {
	folders, _ := filepath.Glob("testdata/folders/*.zip")
	latest := fmt.Sprintf("testdata/folders/%d.zip", store.Format())
	if !slices.Contains(folders, latest) {
		t.Fatalf("%s is missing", latest)
	}
	for _, stored := range folders {
		t.Run(filepath.Base(stored), func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) { startOnStoredFolder(t, stored, stored == latest) })
		})
	}
}

func startOnStoredFolder(t *testing.T, stored string, latest bool) {
	t.Helper()
	dir := unpack(t, stored)
	s := must(store.OpenReadOnly(filepath.Join(dir, "0"), chaintest.NewNetwork(1, 2, 0).Network.ID))
	if err := s.Close(); err != nil || latest && s.WasBefore(store.Format()) {
		t.Fatalf("no stored folder has the present format: %v", err)
	}
	time.Sleep(2 * storedFolderAge)
	// The chain has stood still since the folder was saved, and by default would resume at most a day later.
	n := newOldNetworkIn(t, dir, 1, func(_ int, config *Config) { config.MaxClockJump = chaintime.NoJumpLimit })
	n.nonce = 100
	n.expectPaid(0, 1)
	n.pay(0, 0)
	if err := n.members[0].Call(t.Context(), api.MethodBlock, api.BlockParams{Number: 1, Receipts: true, SubBlocks: true}, nil); err != nil {
		t.Error(err)
	}
	if !s.WasBefore(10) {
		wallet := n.operator(0)
		defer wallet.Close()
		balance, keys := must(wallet.Balance(t.Context(), n.Address(0), chain.Final)), must(wallet.Keys(t.Context(), n.Address(0), chain.Final))
		// The hold expires an hour after the folder was saved. Its money is the payer's before and after that.
		if balance.Balance+balance.Held != chaintest.Funds-2*chain.Unit || len(keys.Keys) != 2 {
			t.Errorf("the held money or the key is gone: %+v, %+v", balance, keys)
		}
	}
}

// Release 0.3.0 wrote this folder, of a sole validator in version 4 that had consented to a restart into epoch 8.
func TestAFolderWithAnOpenConsentStaysStoppedAndSaysWhy(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		memory, dir := memnet.New(), unpack(t, "testdata/consent-0.3.0.zip")
		time.Sleep(2 * storedFolderAge)
		n := &network{Network: chaintest.NewNetwork(1, 2, 0), t: t, net: memory, peers: memory.Addresses(1), members: []*member{{dir: filepath.Join(dir, "0")}}}
		var locked []chain.Position
		for range 2 {
			n.start(0)
			time.Sleep(time.Minute)
			n.expectPage(n.members[0].url+"/readyz", http.StatusServiceUnavailable, "until epoch 8 begins")
			var status api.Status
			n.check(n.members[0].Call(t.Context(), api.MethodStatus, nil, &status))
			if locked = append(locked, status.Locked); status.Voting || status.Locked != locked[0] {
				t.Errorf("it has gone on: %+v", status)
			}
			n.stop(0)
		}
		s := must(store.OpenReadOnly(n.members[0].dir, n.Genesis.Network.ID))
		if kept := s.HasRows(store.Consent); s.Close() != nil || !kept || !s.WasBefore(12) {
			t.Error("release 0.3.0 would not find the consent")
		}
	})
}

func TestAFolderGetsThePresentFormatWhenItsChainSwitches(t *testing.T) {
	for version, format := range map[chain.Protocol]byte{2: 9, chain.LatestProtocol: store.Format()} {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				n := newOldNetworkIn(t, t.TempDir(), 1)
				n.pay(0, 0)
				n.moveTo(1, version)
				n.pay(0, 0)
				n.stop(0)
				s := must(store.OpenReadOnly(n.members[0].dir, n.Genesis.Network.ID))
				if err := s.Close(); err != nil || s.WasBefore(format) || !s.WasBefore(format+1) {
					t.Errorf("in version %d, the folder has the wrong format (%v)", version, err)
				}
			})
		})
	}
}

// Only a lane of 0.2.0 takes such a switch, but every node must follow it.
func TestAFolderGetsFormat10WhenItsChainSwitchesToVersion3(t *testing.T) {
	network, dir := chaintest.NewNetwork(3, 2, 1000), t.TempDir()
	node := network.NewNodeIn(dir, replica.Options{})
	node.FinalizeActs(network.Act(0, &chain.SetValidators{NewEpoch: chain.NewEpoch{Epoch: 1, Protocol: 3}}))
	node.Finalize(network.Purchase(0, 1, 5))
	closed := node.Store.Close()
	s := must(store.OpenReadOnly(dir, network.Genesis.Network.ID))
	if err := errors.Join(closed, s.Close()); err != nil || s.WasBefore(10) || !s.WasBefore(11) {
		t.Errorf("the folder has the wrong format (%v)", err)
	}
}

// unpack returns a folder in which the stored one is that of validator 0.
func unpack(t *testing.T, stored string) string {
	t.Helper()
	dir, zipped := t.TempDir(), must(zip.OpenReader(stored))
	if err := errors.Join(os.CopyFS(filepath.Join(dir, "0"), zipped), zipped.Close()); err != nil {
		t.Fatal(err)
	}
	return dir
}

func TestAnOlderFolderWhoseRowsDoNotDecodeIsRefusedAndKept(t *testing.T) {
	for _, table := range []store.Table{store.Epochs, store.Raft} {
		t.Run(fmt.Sprint(table), func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				memory, dir := memnet.New(), filepath.Join(unpack(t, "testdata/folders/5.zip"), "0")
				n := &network{Network: chaintest.NewNetwork(1, 2, 0), t: t, net: memory, peers: memory.Addresses(1), members: []*member{{dir: dir}}}
				s := must(store.Open(dir, n.Genesis.Network.ID))
				_, last, _ := s.Bounds(table)
				if err := errors.Join(s.Write([]store.Change{{Key: store.Key{Table: table, N: last}, Value: []byte("other")}}), s.Close()); err != nil {
					t.Fatal(err)
				}
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				if err := Run(ctx, n.config(0)); !errors.Is(err, store.ErrOlderFormat) || store.HasSetAside(dir) {
					t.Errorf("got %v, or the folder was set aside", err)
				}
			})
		})
	}
}

func TestSaveAFolder(t *testing.T) {
	if *saveFolder == "" {
		t.Skip("only with -save-folder")
	}
	memnet.Test(t, func(t *testing.T) {
		n := newOldNetworkIn(t, t.TempDir(), 1)
		n.pay(0, 0)
		n.moveTo(1, chain.LatestProtocol)
		wallet := n.operator(0)
		must(wallet.AuthorizeKey(t.Context(), n.AccountKeys[0], chain.Address{1}, chain.Grant{Rights: chain.MayPay}, chain.Final))
		must(wallet.Pay(t.Context(), n.AccountKeys[0], must(wallet.Prepare(client.Order{Payer: n.Address(0), Payee: n.Address(1), Amount: storedHold, HoldFor: time.Hour})), chain.Final))
		wallet.Close()
		time.Sleep(storedFolderAge)
		n.stop(0)
		n.start(0) // This moves the log into a table.
		n.stop(0)
		file := must(os.Create(*saveFolder))
		zipped := zip.NewWriter(file)
		if err := errors.Join(zipped.AddFS(os.DirFS(n.members[0].dir)), zipped.Close(), file.Close()); err != nil {
			t.Fatal(err)
		}
	})
}

// operator returns a client of the validators, but for the last few.
func (n *network) operator(without int) *client.Client {
	n.Slot = chain.SlotAt(time.Now())
	var urls []string
	for _, m := range n.members[:len(n.members)-without] {
		urls = append(urls, m.url)
	}
	return must(client.Connect(n.t.Context(), client.Config{DialContext: n.net.Dialer(nil), URLs: urls, Patience: patience}))
}

// move begins an epoch in which the first validator has another address.
func (n *network) move(epoch chain.Epoch) { n.moveTo(epoch, n.Genesis.Network.Protocol) }

func (n *network) moveTo(epoch chain.Epoch, version chain.Protocol) {
	operator := n.operator(0)
	defer operator.Close()
	must(operator.Submit(n.t.Context(), n.Act(uint64(epoch-1), &chain.SetValidators{AllowHalt: true, Follows: operator.Network().BegunBy(), NewEpoch: chain.NewEpoch{
		Epoch: epoch, Protocol: version, Succession: chain.SuccessionHash(nil), Edits: []chain.Edit{{Kind: chain.MoveValidator, Address: "127.0.0.1:7500"}},
	}})))
}

func TestAChainInARetiredVersionTakesOnlyTheSwitch(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		// The last validator stands for one of an earlier release, which passes anything on.
		n := newOldNetworkIn(t, t.TempDir(), 2, func(v int, config *Config) {
			if v == 0 {
				config.OldestProtocol = chain.OldestLiveProtocol
			}
		})
		n.pay(1, 1)
		n.expectPaid(0, 1)
		n.Slot = chain.SlotAt(time.Now())
		_, direct := n.send(0, n.sign(n.purchase(), 1))
		_, forwarded := n.send(1, n.sign(n.purchase(), 0))
		raw := []chain.Bytes{n.Transfer(0, 0, 1, 1).Transfer.Raw}
		for way, err := range map[string]error{
			"a send": direct, "a forwarded send": forwarded,
			"a transfer":              n.members[0].Call(t.Context(), "eth_sendRawTransaction", raw, nil),
			"a transfer, with a wait": n.members[0].Call(t.Context(), "eth_sendRawTransactionSync", raw, nil),
		} {
			if err == nil || !strings.Contains(err.Error(), "must switch") {
				t.Errorf("%s in version 1 gives %v", way, err)
			}
		}
		n.moveTo(1, chain.LatestProtocol)
		n.pay(0, 0)
	})
}
