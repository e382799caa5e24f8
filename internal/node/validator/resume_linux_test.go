package validator

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/protocol/recovery"
	"kestrel/internal/state/genesis"
)

// shortLifetime stands for the 15 minutes of a marker.
const shortLifetime = 40 * time.Second

// newHosts returns a running network in which each validator notes its progress.
func newHosts(t *testing.T, size int) *network {
	dir := t.TempDir()
	n := newNetworkIn(t, dir, size, func(v int, config *Config) {
		config.RecordPrefix, config.MarkerLifetime, config.Peers = filepath.Join(dir, fmt.Sprint("key", v)), shortLifetime, config.Peers[:size]
	})
	n.pay(0, 0)
	return n
}

func (n *network) progressPath(v int) string {
	return openProgress(filepath.Join(filepath.Dir(n.members[0].dir), fmt.Sprint("key", v)), n.Genesis.Network.ID, nil).path
}

func (n *network) notePath(v int) string {
	return strings.TrimSuffix(n.progressPath(v), "last") + "pledged"
}

// copyDisk returns a copy of a stopped validator's folder.
func (n *network) copyDisk(v int) string {
	copied := n.members[v].dir + "-copy"
	must(0, os.CopyFS(copied, os.DirFS(n.members[v].dir)))
	return copied
}

// image stops a validator for a moment. The function that it returns restores its whole host, once it has been stopped again.
func (n *network) image(v int) (restore func()) {
	time.Sleep(2 * progressInterval)
	n.stop(v)
	disk, progress, note := n.copyDisk(v), must(os.ReadFile(n.progressPath(v))), must(os.ReadFile(n.notePath(v)))
	n.start(v)
	n.pay(v, v)
	return func() {
		n.members[v].dir = disk
		must(0, os.WriteFile(n.progressPath(v), progress, 0o600))
		must(0, os.WriteFile(n.notePath(v), note, 0o600))
		n.boot(v)
	}
}

// boot starts a validator on a host that has just booted.
func (n *network) boot(v int) {
	must(0, os.RemoveAll(n.members[v].runtimeDir))
	n.start(v)
}

// newcomers starts further validators, and returns the edits that add them.
func (n *network) newcomers(count int) (edits []chain.Edit) {
	for range count {
		v, key := len(n.members), n.NewValidatorKey()
		n.members, n.peers, n.ValidatorKeys = append(n.members, &member{dir: n.t.TempDir()}), append(n.peers[:v:v], fmt.Sprintf("127.0.0.2:%d", 7400+v)), append(n.ValidatorKeys[:v:v], key)
		n.start(v)
		n.t.Cleanup(func() { n.stop(v) })
		edits = append(edits, chain.Edit{Kind: chain.AddValidator, Validator: chain.Validator(v), Key: key.Public(), Address: n.peers[v]})
	}
	return edits
}

func (n *network) stopAll() {
	for v := range n.members {
		n.stop(v)
	}
}

func (n *network) expectNoVote(v int, reason string) {
	n.t.Helper()
	time.Sleep(10 * time.Second)
	n.expectStatus(v, "waits, and says "+reason, func(s api.Status) bool { return !s.Voting && strings.Contains(s.Reason, reason) })
}

func (n *network) expectOrderFails(order recovery.Order, words string) {
	n.t.Helper()
	ctx, cancel := context.WithTimeout(n.t.Context(), 5*time.Second)
	defer cancel()
	if _, err := n.order(ctx, order); err == nil || !strings.Contains(err.Error(), words) {
		n.t.Fatalf("%+v gives %v, want %q", order, err, words)
	}
}

// Four validators add a fifth while one is away. That one then meets two hosts that are restored from images.
func TestImagesOfHalfACommitteeDoNotCarryOnItsEpoch(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newHosts(t, 4)
		restore0, restore1 := n.image(0), n.image(1)
		n.stop(2)
		n.changeValidators(0, n.newcomers(1)...)
		n.pay(4, 4)
		n.stopAll()
		restore0()
		restore1()
		n.start(2)
		n.expectNoVote(0, "waiting for validators [3]")
		n.expectOrderFails(recovery.Order{}, "waiting for validators [3]")
		n.start(3)
		n.boot(4)
		n.resume(recovery.Order{Epoch: 1})
		n.expectPaid(0, 4)
	})
}

func TestImagesOfAllFoundersWaitForAnOrderAndRefuseTheTrueEpoch(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newHosts(t, 3)
		images := []func(){n.image(0), n.image(1), n.image(2)}
		n.changeValidators(0, n.newcomers(3)...)
		n.pay(5, 5)
		n.stopAll()
		for _, restore := range images {
			restore()
		}
		n.expectNoVote(0, "kestrel resume --epoch N")
		n.expectPage(n.members[0].url+"/metrics", http.StatusOK, `kestrel_rejoin_wait{reason="no_order"} 1`)
		n.expectOrderFails(recovery.Order{Epoch: 1}, "the disks are not of epoch 1")
		n.expectOrderFails(recovery.Order{First: true}, "has begun already")
	})
}

// Two of three founders move at once. The network cannot grow until the markers on their first hosts have expired, which a start there does not put off.
func TestHostsThatAMajorityHasLeftDoNotCarryOnOnceTheNetworkHasGrown(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newHosts(t, 3)
		var other [2]struct{ dir, runtimeDir string }
		move := func(v int) {
			m, o := n.members[v], &other[v]
			n.stop(v)
			m.dir, m.runtimeDir, o.dir, o.runtimeDir = o.dir, o.runtimeDir, m.dir, m.runtimeDir
			n.start(v)
		}
		for v := range other {
			n.stop(v)
			other[v].dir, other[v].runtimeDir = n.copyDisk(v), filepath.Join(n.members[v].runtimeDir, "other")
		}
		move(0)
		move(1)
		n.resume(recovery.Order{})
		thaw := time.After(shortLifetime + time.Second) // What a witness says is left of the freeze comes a moment late.
		edits := n.newcomers(2)
		n.Slot = chain.SlotAt(time.Now())
		act := n.Act(0, &chain.SetValidators{NewEpoch: chain.NewEpoch{Epoch: 1, Protocol: chain.LatestProtocol, Edits: edits}, AllowHalt: true})
		if _, err := n.send(2, act.Payment(2, n.purchase().Expiry)); err == nil || !strings.Contains(err.Error(), "cannot be changed for another") {
			t.Fatalf("a change just after the cold start gives %v", err)
		}
		time.Sleep(shortLifetime / 2)
		for v := range other {
			n.stopAll()
			move(v)
			time.Sleep(2 * time.Second)
			move(v)
		}
		for _, v := range []int{0, 2, 3, 4} {
			n.start(v)
		}
		<-thaw
		n.changeValidators(2, edits...)
		n.pay(3, 3)
		n.stopAll()
		move(0)
		move(1)
		n.expectNoVote(0, "waiting for validators [2]")
	})
}

func TestAnOrderIsRefusedIfAValidatorOnceLockedMoreThanAnyLogHas(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newHosts(t, 1)
		n.image(0)
		time.Sleep(2 * progressInterval)
		n.stop(0)
		current := n.members[0].dir
		n.members[0].dir += "-copy"
		n.boot(0)
		n.expectOrderFails(recovery.Order{}, "validators [0] had locked more")
		n.stop(0)
		n.members[0].dir += "-empty"
		n.boot(0)
		n.expectOrderFails(recovery.Order{First: true}, "validators [0] have no data")
		n.stop(0)
		n.members[0].dir = current
		n.boot(0)
		n.resume(recovery.Order{})
		n.expectPaid(0, 2)
	})
}

func TestAnOrderWhoseCommandWasKilledIsNotObeyedLater(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newHosts(t, 1)
		n.stop(0)
		request := filepath.Join(n.members[0].dir, orderFile)
		must(0, writeJSON(request, orderRequest{Until: time.Now().Add(time.Hour)}))
		n.boot(0)
		n.expectNoVote(0, "cold start")
		must(0, writeJSON(request, orderRequest{Until: time.Now()}))
		n.expectNoVote(0, "cold start")
	})
}

func TestDamagedProgressIsIgnored(t *testing.T) {
	p := openProgress(filepath.Join(t.TempDir(), "key"), chain.Hash{}, nil)
	if must(0, p.write(progressRecord{Locked: 77}, true)); p.read().Locked != 77 {
		t.Fatalf("it reads %d", p.read().Locked)
	}
	whole := must(os.ReadFile(p.path))
	for i := range whole {
		flipped := append([]byte(nil), whole...)
		flipped[i] ^= 1
		for _, damaged := range [][]byte{flipped, whole[:i]} {
			if must(0, os.WriteFile(p.path, damaged, 0o600)); p.read().Locked != 0 {
				t.Errorf("damage at byte %d reads as %d", i, p.read().Locked)
			}
		}
	}
}

func TestRebuiltFoundersDoNotBeginAGenesisWhoseDayHasPassed(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		folder := t.TempDir()
		must(0, genesis.AllowBeginning(folder, time.Minute))
		n := newNetworkIn(t, t.TempDir(), 1, func(_ int, config *Config) {
			config.MayBegin = func() error { return config.Genesis.CheckBeginning(folder) }
		})
		n.pay(0, 0)
		n.stop(0)
		time.Sleep(time.Minute)
		n.members[0].dir = t.TempDir()
		n.boot(0)
		n.expectOrderFails(recovery.Order{First: true}, "had to be begun by")
	})
}

func TestChainTimeStandsStillInAStopOnlyIfTheDiskIsRetired(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		ahead := 4 * time.Second
		n := newNetworkIn(t, t.TempDir(), 1, func(_ int, config *Config) {
			by := ahead
			config.WallClock = func() time.Time { return time.Now().Add(by) }
		})
		ahead = 0
		for _, retired := range []bool{false, true} {
			n.stop(0)
			if time.Sleep(6 * time.Second); retired {
				n.check(RetireDisk(n.members[0].dir))
			}
			n.start(0)
			n.resume(recovery.Order{})
			time.Sleep(2 * time.Second)
			var block api.Block
			n.check(n.members[0].Call(t.Context(), api.MethodBlock, nil, &block))
			if now := chain.SlotAt(time.Now()); (block.Slot <= now) != retired {
				t.Errorf("with a retired disk: %t, the chain is in slot %d at %d", retired, block.Slot, now)
			}
		}
	})
}

func TestAnOrderFromThePreviousReleasesCommandNeedsAtLeastToo(t *testing.T) {
	for request, unchecked := range map[string]bool{`{"Epoch":1,"AtLeast":0}`: true, `{"AtLeast":7}`: false, `{"First":true}`: false, `{"Unchecked":false}`: false} {
		data, got := t.TempDir(), recovery.Order{Unchecked: !unchecked}
		must(0, os.WriteFile(filepath.Join(data, orderFile), []byte(request), 0o600))
		must(0, answerOrder(t.Context(), data, func(_ context.Context, request orderRequest) (orderAnswer, error) {
			got = request.Order
			return orderAnswer{}, nil
		}))
		if got.Unchecked != unchecked {
			t.Errorf("%s is read as %+v", request, got)
		}
	}
}
