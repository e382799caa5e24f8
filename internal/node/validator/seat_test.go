package validator

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/daemon"
	"kestrel/internal/protocol/recovery"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
	"kestrel/internal/transport/peer"
)

// expectStatus waits until a validator's status passes a test.
func (n *network) expectStatus(v int, what string, holds func(api.Status) bool) (status api.Status) {
	n.t.Helper()
	n.eventually(func() error {
		select {
		case err := <-n.members[v].ended:
			n.t.Fatalf("validator %d has exited: %v", v, err)
		default:
		}
		status = api.Status{}
		err := n.members[v].Call(n.t.Context(), api.MethodStatus, nil, &status)
		if err == nil && !holds(status) {
			err = fmt.Errorf("still waiting until validator %d %s: %+v", v, what, status)
		}
		return err
	})
	return status
}

func (n *network) expectReason(v int, words string) {
	n.t.Helper()
	n.expectStatus(v, "says "+words, func(s api.Status) bool { return strings.Contains(s.Reason, words) })
}

// changeValidators has a validator's lane take the act that begins epoch 1, and waits until it knows of that epoch.
func (n *network) changeValidators(via int, edits ...chain.Edit) {
	n.t.Helper()
	n.beginEpochIn(chain.LatestProtocol, via, edits...)
}

// beginEpochIn is changeValidators for any version of the protocol.
func (n *network) beginEpochIn(version chain.Protocol, via int, edits ...chain.Edit) {
	n.t.Helper()
	ctx, cancel := context.WithTimeout(n.t.Context(), patience)
	defer cancel()
	n.Slot = chain.SlotAt(time.Now())
	act := n.Act(0, &chain.SetValidators{NewEpoch: chain.NewEpoch{Epoch: 1, Protocol: version, Edits: edits}, AllowHalt: true, GiveUpHistory: true})
	c := must(client.Connect(ctx, client.Config{DialContext: n.net.Dialer(nil), URLs: []string{n.members[via].url}, Patience: patience}))
	defer c.Close()
	go func() { _, _ = c.Submit(ctx, act) }() // The chain may stop before it has answered.
	n.expectStatus(via, "is in epoch 1", func(s api.Status) bool { return s.Epoch == 1 })
}

// Validators 1 and 2 are away while 3 and 4 are removed. Then 0 loses its disk and 4 stops, so only 3 has the last blocks.
func TestARemovedValidatorHandsOverItsHistory(t *testing.T) {
	for _, restarted := range []bool{false, true} {
		memnet.Run(t, fmt.Sprint("restarted ", restarted), func(t *testing.T) {
			n := newNetwork(t, 5)
			n.pay(1, 1)
			n.stop(1)
			n.stop(2)
			n.pay(0, 0)
			n.changeValidators(3, chain.Edit{Kind: chain.RemoveValidator, Validator: 3}, chain.Edit{Kind: chain.RemoveValidator, Validator: 4})
			n.stop(0)
			if err := os.RemoveAll(n.members[0].dir); err != nil {
				t.Fatal(err)
			}
			n.stop(4)
			if restarted {
				n.stop(3)
				n.start(3)
			}
			for v := range 3 {
				n.start(v)
			}
			n.expectReason(3, "has been removed")
			n.expectReason(1, "this is a cold start") // Had 1 run elsewhere meanwhile, none of these three would know.
			n.resume(recovery.Order{Epoch: 1})
			n.expectPaid(1, 2)
			n.pay(0, 2)
		})
	}
}

// Validator 2 has the only copy of a final payment, a disk from before its new key, and no other key.
func TestAValidatorWithoutItsOldKeyHandsOverItsHistoryAndSaysWhatToDo(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newNetwork(t, 3)
		n.pay(0, 0)
		n.stop(0)
		n.pay(2, 2)
		final := n.expectStatus(2, "answers", func(api.Status) bool { return true }).Final.Seq
		n.stop(1)
		n.stop(2)
		if err := os.RemoveAll(n.members[1].dir); err != nil {
			t.Fatal(err)
		}
		putBack := false
		n.adjust = append(n.adjust, func(v int, config *Config) {
			if v == 2 && !putBack {
				config.Key = n.NewValidatorKey()
			}
		})
		for v := range 3 {
			n.start(v)
		}
		n.expectReason(2, "not among the validators")
		n.expectReason(2, "put the old key back")
		if status := n.expectStatus(0, "has the final blocks", func(s api.Status) bool { return s.Final.Seq >= final }); status.Voting {
			t.Error("validator 0 votes, although validator 2 may know of more than it can prove")
		}
		n.stop(2)
		putBack = true
		n.start(2)
		n.expectPaid(0, 2)
		n.pay(2, 2)
	})
}

func TestANewcomerSaysThatItWaitsAndThenTakesTheSeatOfAReplacedValidator(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newNetwork(t, 3)
		key, address, founders := n.NewValidatorKey(), "127.0.0.2:7401", n.peers
		n.members, n.peers, n.ValidatorKeys = append(n.members, &member{dir: t.TempDir()}), append(founders[:3:3], address), append(n.ValidatorKeys, key)
		n.adjust = append(n.adjust, func(_ int, config *Config) { config.Join, config.Peers = true, founders })
		n.start(3)
		defer n.stop(3)
		n.expectReason(3, "waiting to be added")

		n.pay(0, 0)
		n.changeValidators(0, chain.Edit{Kind: chain.RemoveValidator, Validator: 1}, chain.Edit{Kind: chain.AddValidator, Validator: 1, Key: key.Public(), Address: address})
		n.expectReason(1, "validator 1 has been removed")
		n.pay(3, 1)
	})
}

// All founders get the order for a first start again, and begin a second chain. Two are then emptied, and the one that was removed runs on. Its successor calls a moment later.
func TestARemovedFounderDoesNotRefillTheOthersWithASecondChain(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newNetwork(t, 3)
		key, address, founders := n.NewValidatorKey(), "127.0.0.2:7401", n.peers
		n.members, n.peers, n.ValidatorKeys = append(n.members, &member{dir: t.TempDir()}), append(founders[:3:3], address), append(n.ValidatorKeys, key)
		n.adjust = append(n.adjust, func(v int, config *Config) { config.Join, config.Peers = v == 3, founders })
		n.start(3)
		defer n.stop(3)
		n.pay(0, 0)
		n.changeValidators(0, chain.Edit{Kind: chain.RemoveValidator, Validator: 2}, chain.Edit{Kind: chain.AddValidator, Validator: 2, Key: key.Public(), Address: address})
		n.pay(3, 2)
		time.Sleep(time.Second)
		for v := range 4 {
			n.stop(v)
		}
		for v := range 3 {
			n.loseDisk(v)
			n.start(v)
		}
		n.resume(recovery.Order{First: true})
		n.pay(0, 0)
		for v := range 2 {
			n.stop(v)
			n.loseDisk(v)
		}
		n.start(0)
		n.start(1)
		time.Sleep(callTime / 4)
		n.start(3)
		n.expectReason(0, "have no data")
		real := n.expectStatus(3, "answers", func(api.Status) bool { return true }).Locked
		n.expectStatus(0, "has the real chain", func(s api.Status) bool { return s.Locked.Hash == real.Hash })
	})
}

// The operator destroys the old key as soon as the status has the new one.
func TestANewKeyIsReportedOnlyOnceItsEpochWouldSurviveAPowerLoss(t *testing.T) {
	network := chaintest.NewNetworkIn(chain.LatestProtocol, 1, 2, 1000)
	disk, edit := network.NewNode(replica.Options{}), network.Rekey(0)
	n := &node{store: disk.Store, keys: keyring{keys: []chain.PrivateKey{network.ValidatorKeys[0], network.KeyOf(edit.Key)}}}
	n.mesh = must(peer.Start(peer.Config{Network: network.Network, Key: network.ValidatorKeys[0], Listen: "127.0.0.1:0", Addresses: []string{""}, Log: slog.New(slog.DiscardHandler)}))
	defer n.mesh.Close()
	disk.FinalizeActs(disk.ValidatorsAct(edit))
	if err := n.relink(disk.Network()); err != nil {
		t.Fatal(err)
	}
	disk.Disk.Crash(0)
	disk.Restart()
	if reported := n.seat.Load(); *reported.key != edit.Key || reported.next != nil || disk.Network().Epoch != 1 {
		t.Errorf("the status has %+v, and the disk epoch %d", reported, disk.Network().Epoch)
	}
}

func TestAValidatorWhoseDiskEndsWithItsNewKeyAsksForTheOldOne(t *testing.T) {
	network := chaintest.NewNetworkIn(chain.LatestProtocol, 3, 2, 1000)
	disk, edit := network.NewNode(replica.Options{}), network.Rekey(2)
	disk.Seal(true, nil, *network.Wrap(disk.ValidatorsAct(edit)))
	n := &node{replica: disk.Reader, daemon: &daemon.Daemon{Replica: disk.Writer}, keys: keyring{keys: []chain.PrivateKey{network.KeyOf(edit.Key)}}}
	if n.findSeat() || !strings.Contains(n.Health().Reason, "the old key of validator 2 was retired too early") {
		t.Errorf("it says %q", n.Health().Reason)
	}
}

// An idler claims a later epoch in every call, and then sends nothing.
type idler struct{ chain chain.Hash }

func (idler) Notify(context.Context, net.Conn, chain.PublicKey) error { return nil }

func (idler) Urgent() bool { return true }

func (i idler) Exchange(ctx context.Context, conn net.Conn, _ chain.PublicKey, _ bool) error {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	greeting := slices.Concat(i.chain[:], []byte{0, 0, 0, 9}, make([]byte, 85+binary.Size([132]byte{})), []byte{0, 0, 0, 2, 0, 0})
	_, err := io.Copy(io.Discard, io.MultiReader(io.TeeReader(bytes.NewReader(greeting), conn), conn))
	return err
}

// Among the calls that it has no room for may be those of the validators who have outgrown it.
func TestAFounderDoesNotResumeWhileItTurnsCallersAway(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newNetwork(t, 1)
		n.pay(0, 0)
		n.stop(0)
		n.members[0].runtimeDir = t.TempDir()
		n.start(0)
		var strangers []*peer.Mesh
		for range 8 {
			strangers = append(strangers, must(peer.Start(peer.Config{
				Network: n.Genesis.Network, Self: chain.MaxValidators, Key: n.NewValidatorKey(), Listen: "127.0.0.1:0", Addresses: n.peers,
				Desk: idler{n.Genesis.Network.ID}, Net: n.net, Log: slog.New(slog.DiscardHandler),
			})))
		}
		n.keepOrdering()
		time.Sleep(3 * callTime)
		var status api.Status
		if err := n.members[0].Call(t.Context(), api.MethodStatus, nil, &status); err != nil || status.Voting {
			t.Errorf("it votes: %v", err)
		}
		for _, stranger := range strangers {
			stranger.Close()
		}
		n.pay(0, 0)
		n.stop(0) // before the folders of this test are removed
	})
}
func (n *network) check(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatal(err)
	}
}

// loseDisk is for a validator that has stopped.
func (n *network) loseDisk(v int) {
	n.t.Helper()
	n.check(os.RemoveAll(n.members[v].dir))
	n.check(os.RemoveAll(n.members[v].runtimeDir))
}

func TestAValidatorWithoutASeatCountsNoPeers(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newNetwork(t, 3)
		n.expectPage(n.members[2].url+"/metrics", http.StatusOK, "\nkestrel_live_peers 2\n")
		n.expectPage(n.members[2].url+"/metrics", http.StatusOK, "\nkestrel_validators 3\n")
		n.changeValidators(0, chain.Edit{Kind: chain.RemoveValidator, Validator: 2})
		n.expectPage(n.members[2].url+"/metrics", http.StatusOK, "\nkestrel_live_peers 0\n")
		n.expectPage(n.members[0].url+"/metrics", http.StatusOK, "\nkestrel_live_peers 1\n")
	})
}

// consentToRestart starts a validator again, with a consent to a restart after the end of its log.
func (n *network) consentToRestart(v int) {
	var epochs api.Epochs
	n.check(n.members[v].Call(n.t.Context(), api.MethodEpochs, api.EpochsParams{}, &epochs))
	n.stop(v)
	n.leaveConsent(v, epochs.Log.Header)
	n.start(v)
}

// leaveConsent writes a consent into a stopped validator's folder, as release 0.3.0 did.
func (n *network) leaveConsent(v int, after chain.Header) {
	base, s := chain.UnlockedBase(after), must(store.Open(n.members[v].dir, n.Genesis.Network.ID))
	n.check(errors.Join(s.Write(chaintest.ConsentRow(n.OrdinaryRestartProof(&base, 8), false)), s.Close()))
}
