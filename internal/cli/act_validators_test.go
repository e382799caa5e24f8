package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/actfile"
	"kestrel/internal/state/keyfile"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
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
		err := run(context.WithValue(t.Context(), dialerKey{}, w.DialContext), strings.Fields(line), io.Discard)
		if err == nil || !strings.Contains(err.Error(), "already runs version") {
			t.Errorf("the draft gave %v", err)
		}
	})
}

func TestAKeyIsRetiredOnlyOnceItsValidatorUsesTheNext(t *testing.T) {
	w := newWallet(t)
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
}

func TestADraftedRestartRepeatsAChangeWhoseBlockHasNotClosed(t *testing.T) {
	w := newWallet(t)
	node, path, edit := w.NewNode(replica.Options{}), filepath.Join(t.TempDir(), "restart.act"), w.Rekey(0)
	node.LockAt(node.Seal(false, nil, *w.Wrap(node.ValidatorsAct(edit))).Seq)

	w.expectOf([]string{"act", "draft", "restart", "--after-epoch=0", "--move", "3=h:1", "--out", path, "--node", w.Serve(node, rpc.Limits{}).URL}, 0, "epoch 9:.*Replace the key of validator 0.*address of validator 3")
	w.expectOf([]string{"act", "draft", "restart", "--after-epoch=0", "--epoch", "4095", "--out", path + "2", "--node", w.Nodes[len(w.Nodes)-1].URL}, exitUsage, "")
}

// The nodes may be images from before the epoch that the operators know of.
func TestARestartIsDraftedOnlyInTheEpochThatTheOperatorsName(t *testing.T) {
	w := newWallet(t)
	node := w.Serve(w.NewNode(replica.Options{}), rpc.Limits{})
	node.Finalize()
	draft := []string{"act", "draft", "restart", "--out", filepath.Join(t.TempDir(), "restart.act"), "--node", node.URL}
	w.expectOf(draft, exitUsage, "^$")
	w.expectOf(append(draft, "--after-epoch=2"), exitDeclined, "")
	w.expectOf(append(draft, "--after-epoch=0"), 0, "That is in epoch 0. DO NOT SIGN")
}

func TestARestartKeepsWhatItsValidatorsHoldAndDropsNoOtherVote(t *testing.T) {
	w := newWallet(t)
	node := w.Serve(w.NewNode(replica.Options{}), rpc.Limits{})
	node.LockAt(node.Seal(false, nil).Seq)
	voted, own := node.Seal(true, nil), fmt.Sprint(node.Health().Lane)
	expectUnsafeRestart(w, []string{"act", "draft", "restart", "--after-epoch=0", "--remove", own, "--out", filepath.Join(t.TempDir(), "restart.act"), "--node", node.URL})

	makeSole(node)
	node.Propose()
	voted.Header = node.Head().Header
	path := filepath.Join(t.TempDir(), "restart.act")
	signed := w.draftRestart(t, node, path)
	if err := errors.Join(os.Remove(path), signed.Save(path)); err != nil {
		t.Fatal(err)
	}
	w.expectOf([]string{"act", "submit", path, "--node", node.URL}, 0, "have taken the restart")
	if base := node.Network().Base; base.Hash != voted.Hash {
		t.Errorf("the chain goes on from partial block %d, and the validator had voted for %d", base.Seq, voted.Seq)
	}
	if certified := signed.Act.Change.(*chain.Restart).Certified; certified.Hash != voted.Parent {
		t.Errorf("the act calls partial block %d certified", certified.Seq)
	}
}

func TestAChangeIsDraftedFromTheLatestEpochThatAnyNodeKnows(t *testing.T) {
	w := newWallet(t)
	behind, ahead := w.NewNode(replica.Options{}), w.NewNode(replica.Options{})
	behind.Finalize()
	ahead.Follow(behind)
	ahead.ChangeValidators(w.Rekey(0))
	nodes := w.Serve(behind, rpc.Limits{}).URL + "," + w.Serve(ahead, rpc.Limits{}).URL
	w.expectOf([]string{"act", "draft", "validators", "--remove", "3", "--out", filepath.Join(t.TempDir(), "change.act"), "--node", nodes}, 0, "begin epoch 2")
}

func TestAChangeIsNotDraftedFromTheEpochOfANodeThatIsCatchingUp(t *testing.T) {
	w := newWallet(t)
	emptied, ahead := w.NewNode(replica.Options{}), w.NewNode(replica.Options{})
	ahead.ChangeValidators(w.Rekey(0))
	node := w.Serve(emptied, rpc.Limits{})
	node.SetHealth(false, true)
	time.AfterFunc(time.Second, func() {
		emptied.Follow(ahead)
		node.SetHealth(true, false)
	})
	w.expectOf([]string{"act", "draft", "validators", "--remove", "3", "--out", filepath.Join(t.TempDir(), "change.act"), "--node", node.URL}, 0, "begin epoch 2")
}

func TestAListOfValidatorsSaysIfItsNodeIsStale(t *testing.T) {
	w := newWallet(t)
	w.expect("validators --json", 0, `"stale":false`)
	w.Nodes[0].SetHealth(false, true)
	w.expect("validators", 0, "epoch 0.*WARNING: this is from a stale node")
	w.expect("validators --json", 0, `"stale":true`)
}

func TestSubmitNeverCallsARestartRefusedOnceItHasBeenSent(t *testing.T) {
	w := newWallet(t)
	node, path := w.NewNode(replica.Options{}), filepath.Join(t.TempDir(), "restart.act")
	lost := w.Serve(node, rpc.Limits{})
	makeSole(lost)
	// The first node gets the restart, and is then lost. The second has gone on without it.
	ahead := w.NewNode(replica.Options{})
	ahead.Follow(node)
	ahead.Finalize()
	w.expectOf([]string{"act", "draft", "restart", fmt.Sprint("--after-epoch=", node.Network().Epoch), "--out", path, "--node", lost.URL}, 0, "RESTART")
	approve := func() {
		file, err := actfile.Load(path)
		if err != nil {
			t.Fatal(err)
		}
		if file.Act = w.Act(0, file.Act.Change); errors.Join(os.Remove(path), file.Save(path)) != nil {
			t.Fatal("the act was not saved")
		}
	}
	approve()
	late := []string{"act", "submit", path, "--node", w.Serve(ahead, rpc.Limits{}).URL}
	w.expectOf(late, exitDeclined, "")
	w.expectOf([]string{"act", "submit", path, "--node", lost.URL}, 0, "have taken the restart")
	w.expectOf(late, exitUndecided, "")

	// docs/operating.md uses the same name for the next act.
	if err := errors.Join(os.Remove(path), os.Remove(submitterFile(path))); err != nil {
		t.Fatal(err)
	}
	w.expectOf([]string{"act", "draft", "restart", fmt.Sprint("--after-epoch=", ahead.Network().Epoch), "--out", path, "--node", late[len(late)-1]}, 0, "")
	approve()
	w.expectOf(late, exitDeclined, "")
}

func TestARestartDropsOnlyVotesThatNoMajorityCanHaveCast(t *testing.T) {
	w := newWallet(t)
	ahead := w.NewNode(replica.Options{})
	ahead.Finalize()
	nodes := []*rpctest.Node{w.Serve(ahead, rpc.Limits{})}
	draft := []string{"act", "draft", "restart", "--after-epoch=0", fmt.Sprint("--remove=", nodes[0].Health().Lane), "--out", filepath.Join(t.TempDir(), "restart.act"), "--node", nodes[0].URL}
	for range rpctest.Lanes - 1 {
		behind := w.NewNode(replica.Options{})
		behind.Follow(ahead)
		nodes = append(nodes, w.Serve(behind, rpc.Limits{}))
		draft[len(draft)-1] += "," + nodes[len(nodes)-1].URL
	}
	ahead.Propose()
	expectUnsafeRestart(w, draft)
	for _, node := range nodes {
		node.Sure.Store(true)
	}
	w.expectOf(draft, 0, "Written to")
}

// makeSole removes every validator but the node's own, whose consent is then enough for a restart.
func makeSole(node *rpctest.Node) {
	for v := range chain.Validator(rpctest.Lanes) {
		if v != node.Health().Lane {
			node.ChangeValidators(chain.Edit{Kind: chain.RemoveValidator, Validator: v})
		}
	}
	node.Finalize()
}

// draftRestart returns the file with the operators' signatures, which the caller must save.
func (w *wallet) draftRestart(t *testing.T, node *rpctest.Node, path string) *actfile.File {
	t.Helper()
	w.expectOf([]string{"act", "draft", "restart", fmt.Sprint("--after-epoch=", node.Network().Epoch), "--out", path, "--node", node.URL}, 0, "")
	file, err := actfile.Load(path)
	if err != nil {
		t.Fatal(err)
	}
	file.Act = w.Act(0, file.Act.Change)
	return file
}

func TestARestartIsEitherCancelledOrSent(t *testing.T) {
	w := newWallet(t)
	node := w.Serve(w.NewNode(replica.Options{}), rpc.Limits{})
	makeSole(node)
	// interrupt returns the file of a restart for which the validator has stopped, and a copy of its key.
	interrupt := func() (path string, key chain.PrivateKey) {
		path = filepath.Join(t.TempDir(), "restart.act")
		file := w.draftRestart(t, node, path)
		key, err := keyfile.Load(submitterFile(path))
		proof := chain.RestartProof(file.Act, nil, *node.LatestLock())
		proof.Request(key, 0)
		_, refusal := node.Writer.Consent(replica.ConsentRequest{EpochProof: proof}, w.ValidatorKeys, replica.Standing{Sure: true})
		if err := errors.Join(err, refusal, os.Remove(path), file.Save(path)); err != nil {
			t.Fatal(err)
		}
		return path, key
	}

	path, key := interrupt()
	for range 2 {
		w.expectOf([]string{"act", "cancel", path, "--node", node.URL}, 0, "not stopped")
	}
	w.expectOf([]string{"act", "submit", path, "--node", node.URL}, exitDeclined, "")
	// An earlier copy of the key does not say that the restart is cancelled, but the validator knows.
	if err := errors.Join(node.Epochs.Obstacle(), os.Remove(submitterFile(path)), keyfile.Save(submitterFile(path), key)); err != nil {
		t.Fatal(err)
	}
	if w.expectOf([]string{"act", "submit", path, "--node", node.URL}, exitDeclined, ""); node.Epochs.Consented() != 0 || node.Network().Restarted() {
		t.Fatal("a cancelled restart was submitted")
	}

	path, key = interrupt()
	w.expectOf([]string{"act", "submit", path, "--node", node.URL}, 0, "have taken the restart")
	unaware := w.Serve(w.NewNode(replica.Options{}), rpc.Limits{})
	w.expectOf([]string{"act", "cancel", path, "--node", unaware.URL}, exitDeclined, "")
	// An earlier copy of the key does not say that it was sent, but a node in reach knows.
	elsewhere := filepath.Join(t.TempDir(), "copy.key")
	if err := keyfile.Save(elsewhere, key); err != nil {
		t.Fatal(err)
	}
	w.expectOf([]string{"act", "cancel", path, "--submitter", elsewhere, "--node", unaware.URL + "," + node.URL}, exitDeclined, "")
}

func TestASentRestartCannotBeCancelledWithItsKeyUnderAnotherName(t *testing.T) {
	w := newWallet(t)
	node, unaware := w.Serve(w.NewNode(replica.Options{}), rpc.Limits{}), w.Serve(w.NewNode(replica.Options{}), rpc.Limits{})
	makeSole(node)
	path := filepath.Join(t.TempDir(), "restart.act")
	file := w.draftRestart(t, node, path)
	key := submitterFile(path)
	if err := errors.Join(os.Remove(path), file.Save(path), os.Symlink(key, key+".symlink"), os.Link(key, key+".link")); err != nil {
		t.Fatal(err)
	}
	w.expectOf([]string{"act", "submit", path, "--submitter", key + ".symlink", "--node", node.URL}, 0, "have taken the restart")
	text, err := os.ReadFile(key)
	if err := errors.Join(err, os.WriteFile(key+".copy", text, 0o600), os.Rename(key, key+".moved")); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{".link", ".copy", ".moved"} {
		w.expectOf([]string{"act", "cancel", path, "--submitter", key + name, "--node", unaware.URL}, exitDeclined, "")
	}
}

func TestARestartGoesOnlyToValidatorsAndCanBeRepeatedWithoutTheKey(t *testing.T) {
	w := newWallet(t)
	node, follower, path := w.NewNode(replica.Options{}), w.NewNode(replica.Options{}), filepath.Join(t.TempDir(), "restart.act")
	validator := w.Serve(node, rpc.Limits{})
	makeSole(validator)
	follower.Follow(node)
	w.WithoutVotes = true
	reader := w.Serve(follower, rpc.Limits{})
	signed := w.draftRestart(t, validator, path)
	if err := errors.Join(os.Remove(path), signed.Save(path)); err != nil {
		t.Fatal(err)
	}
	submit := []string{"act", "submit", path, "--node", validator.URL + "," + reader.URL}
	if text := w.expectOf(submit, 0, "have taken the restart"); strings.Contains(text, reader.URL) || follower.Network().Restarted() {
		t.Errorf("the read node is in epoch %d, and the command says:\n%s", follower.Network().Epoch, text)
	}
	node.EnterEpoch()
	node.Finalize()
	if err := os.Remove(submitterFile(path)); err != nil {
		t.Fatal(err)
	}
	w.expectOf(submit, 0, "have taken the restart")
}

func TestARestartDoesNotLeaveTheLastHolderOfABlockBehindUnlessToldTo(t *testing.T) {
	w := newWallet(t)
	keeper, pruner := w.NewNode(replica.Options{CheckpointEvery: 2}), w.NewNode(replica.Options{CheckpointEvery: 2, Retain: 4})
	for range 30 {
		keeper.LockAt(keeper.Seal(true, nil).Seq)
		pruner.FollowSealed(keeper)
		pruner.Settle()
	}
	keeper.Store.Commit()
	pruner.Store.Commit()
	nodes := []*rpctest.Node{w.Serve(keeper, rpc.Limits{}), w.Serve(pruner, rpc.Limits{})}
	draft := func(removed int, flags string, exit int, pattern string) string {
		line := fmt.Sprintf("act draft restart --after-epoch=0 --remove %d --out %s/act --node %s,%s %s", nodes[removed].Health().Lane, t.TempDir(), nodes[0].URL, nodes[1].URL, flags)
		return w.expectOf(strings.Fields(line), exit, pattern)
	}
	draft(0, "", exitDeclined, "")
	draft(0, "--give-up-history", 0, "WARNING.*Keep their folders")
	if text := draft(1, "", 0, ""); strings.Contains(text, "WARNING") {
		t.Errorf("with the holder kept, the draft says:\n%s", text)
	}
}

func TestARestartTakesASilentValidatorToHoldEverything(t *testing.T) {
	w := newWallet(t)
	keeper, pruner := w.NewNode(replica.Options{CheckpointEvery: 2}), w.NewNode(replica.Options{CheckpointEvery: 2, Retain: 4})
	for range 30 {
		keeper.LockAt(keeper.Seal(true, nil).Seq)
		pruner.FollowSealed(keeper)
		pruner.Settle()
	}
	keeper.Store.Commit()
	pruner.Store.Commit()
	nodes := []*rpctest.Node{w.Serve(keeper, rpc.Limits{}), w.Serve(pruner, rpc.Limits{})}
	draft := func(named int, flags string, exit int, pattern string) {
		line := fmt.Sprintf("act draft restart --after-epoch=0 --remove %d --out %s/act --node %s %s", nodes[1-named].Health().Lane, t.TempDir(), nodes[named].URL, flags)
		w.expectOf(strings.Fields(line), exit, pattern)
	}
	draft(1, "", exitDeclined, "")
	draft(1, "--give-up-history", 0, "WARNING.*Keep their folders")
	draft(0, "", 0, "")
}

func TestARestartDoesNotCountMissingPaymentsAsHeld(t *testing.T) {
	w := newWallet(t)
	keeper, laggard := w.NewNode(replica.Options{CheckpointEvery: 2}), w.NewNode(replica.Options{CheckpointEvery: 2})
	for range 10 {
		keeper.LockAt(keeper.Seal(true, nil).Seq)
		laggard.FollowSealed(keeper)
		laggard.Settle()
	}
	keeper.Store.Commit()
	laggard.Store.Commit()
	const hole = 3
	header, _ := laggard.Header(hole)
	if err := laggard.Store.Write([]store.Change{
		{Key: store.Key{Table: store.Wholes, N: hole}}, {Key: store.Key{Table: store.Bodiless, N: hole}, Value: header.Append(nil)},
	}); err != nil {
		t.Fatal(err)
	}
	leaves, stays := w.Serve(keeper, rpc.Limits{}), w.Serve(laggard, rpc.Limits{})
	draft := func(flags string, exit int, pattern string) {
		line := fmt.Sprintf("act draft restart --after-epoch=0 --remove %d --out %s/act --node %s %s", leaves.Health().Lane, t.TempDir(), stays.URL, flags)
		w.expectOf(strings.Fields(line), exit, pattern)
	}
	draft("", exitDeclined, "")
	draft("--give-up-history", 0, "WARNING.*Keep their folders")
	laggard.History.GiveUp(laggard.History.HolesUpTo(hole))
	draft("", 0, "")
}

func TestARestartCountsAHolderOnlyAsFarAsItsHistoryGoes(t *testing.T) {
	for name, c := range map[string]struct {
		// last is the archive's last block. The validator that stays has blocks 57 to 60, or with a long retention 21 to 60.
		last, retain uint64
		exit         int
		warns        bool
	}{
		"level":                   {last: 60, retain: 4},
		"far behind":              {last: 6, retain: 4, exit: exitDeclined},
		"one block short":         {last: 55, retain: 4, exit: exitDeclined},
		"just far enough":         {last: 56, retain: 4},
		"behind, and overlapping": {last: 30, retain: 40, warns: true},
	} {
		t.Run(name, func(t *testing.T) {
			onVirtualClock(t, func(t *testing.T, w *wallet) {
				keeper, archive := w.NewNode(replica.Options{}), w.NewNode(replica.Options{KeepBodies: true})
				pruner := w.NewNode(replica.Options{CheckpointEvery: 2, Retain: c.retain})
				for block := range uint64(60) {
					keeper.LockAt(keeper.Seal(true, nil).Seq)
					pruner.FollowSealed(keeper)
					if pruner.Settle(); block < c.last {
						archive.FollowSealed(keeper)
					}
				}
				pruner.Store.Commit()
				archive.Store.Commit()
				stays := w.Serve(pruner, rpc.Limits{})
				w.WithoutVotes = true
				line := fmt.Sprintf("act draft restart --after-epoch=0 --remove 0 --out %s/act --node %s,%s", t.TempDir(), stays.URL, w.Serve(archive, rpc.Limits{}).URL)
				if text := w.expectOf(strings.Fields(line), c.exit, ""); strings.Contains(text, "Keep their folders") != c.warns {
					t.Errorf("the draft says:\n%s", text)
				}
			})
		})
	}
}

func TestARestartCountsNoHolderWhoseBlocksAnEarlierOneMayHaveUndone(t *testing.T) {
	// The first restart goes on from block 10, and the validator keeps blocks from about 7 on.
	for name, c := range map[string]struct{ shared, own, exit int }{
		"beyond its base":       {shared: 10, own: 20, exit: exitFailure},
		"on a fork's lost side": {shared: 1, own: 7, exit: exitDeclined},
		"that has followed it":  {shared: 10},
	} {
		t.Run(name, func(t *testing.T) {
			onVirtualClock(t, func(t *testing.T, w *wallet) {
				pruner, archive := w.NewNode(replica.Options{CheckpointEvery: 2, Retain: 8}), w.NewNode(replica.Options{KeepBodies: true})
				for block := range max(10, c.shared+c.own) {
					if block < 10 {
						pruner.LockAt(pruner.Seal(true, nil).Seq)
					}
					if block == c.shared {
						archive.Seal(false, nil)
					}
					if block < c.shared {
						archive.FollowSealed(pruner)
					} else if block < c.shared+c.own {
						archive.LockAt(archive.Seal(true, nil).Seq)
					}
				}
				proof := w.RestartProof(pruner.LatestLock(), 8)
				followers := []*chaintest.Node{pruner}
				if c.own == 0 {
					followers = append(followers, archive)
				}
				for _, node := range followers {
					if err := node.Epochs.Learn(proof); err != nil {
						t.Fatal(err)
					}
					node.EnterEpoch()
				}
				for range 4 {
					if pruner.LockAt(pruner.Seal(true, nil).Seq); c.own == 0 {
						archive.FollowSealed(pruner)
					}
					pruner.Settle()
				}
				pruner.Store.Commit()
				archive.Store.Commit()
				stays := w.Serve(pruner, rpc.Limits{})
				w.WithoutVotes = true
				line := fmt.Sprintf("act draft restart --after-epoch=%d --remove 0 --out %s/act --node %s,%s", stays.Network().Epoch, t.TempDir(), stays.URL, w.Serve(archive, rpc.Limits{}).URL)
				w.expectOf(strings.Fields(line), c.exit, "")
			})
		})
	}
}

func TestARestartCountsNoHolderOnTheShorterSideOfAFork(t *testing.T) {
	// The validator that stays has blocks 57 to 60.
	for name, c := range map[string]struct {
		shared, own, exit int
		midBlock          bool
	}{
		"overlapping":            {shared: 10, own: 48, exit: exitDeclined},
		"adjoining":              {shared: 10, own: 46, exit: exitDeclined},
		"only behind":            {shared: 58},
		"behind, within a block": {shared: 58, midBlock: true},
	} {
		t.Run(name, func(t *testing.T) {
			onVirtualClock(t, func(t *testing.T, w *wallet) {
				pruner, archive := w.NewNode(replica.Options{CheckpointEvery: 2, Retain: 4}), w.NewNode(replica.Options{KeepBodies: true})
				for block := range 60 {
					if block == c.shared && c.midBlock {
						pruner.LockAt(pruner.Seal(false, nil).Seq)
						archive.FollowSealed(pruner)
					}
					if block == c.shared && c.own > 0 {
						archive.Seal(false, nil)
					}
					pruner.LockAt(pruner.Seal(true, nil).Seq)
					if block < c.shared {
						archive.FollowSealed(pruner)
					} else if block < c.shared+c.own {
						archive.LockAt(archive.Seal(true, nil).Seq)
					}
					pruner.Settle()
				}
				pruner.Store.Commit()
				archive.Store.Commit()
				stays := w.Serve(pruner, rpc.Limits{})
				w.WithoutVotes = true
				line := fmt.Sprintf("act draft restart --after-epoch=0 --remove 0 --out %s/act --node %s,%s", t.TempDir(), stays.URL, w.Serve(archive, rpc.Limits{}).URL)
				w.expectOf(strings.Fields(line), c.exit, "")
			})
		})
	}
}

func TestAnActShowsASwitchOfVersionOnlyIfItMakesOne(t *testing.T) {
	w := newWallet(t)
	node := w.Serve(w.NewNode(replica.Options{}), rpc.Limits{})
	upgrade := node.ValidatorsAct().Change.(*chain.SetValidators)
	upgrade.Protocol = 2
	node.FinalizeActs(w.Act(0, upgrade))
	for flag, want := range map[string]string{"--remove=3": "epoch 2:\n  Remove validator 3.\n  Every", "--protocol=4": "SWITCH THE PROTOCOL from version 2 to 4"} {
		path := filepath.Join(t.TempDir(), "change.act")
		w.expectOf([]string{"act", "draft", "validators", flag, "--out", path, "--node", node.URL}, 0, want)
		w.expectOf([]string{"act", "show", path}, 0, want)
	}
}

func expectUnsafeRestart(w *wallet, args []string) {
	w.t.Helper()
	err := run(context.WithValue(w.t.Context(), dialerKey{}, w.DialContext), args, io.Discard)
	if exit, _ := errors.AsType[exitError](err); exit.code != exitDeclined || !strings.Contains(err.Error(), "could undo final payments") {
		w.t.Fatalf("%s: %v", args, err)
	}
}
