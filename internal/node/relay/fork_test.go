package relay

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/coder/websocket"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/protocol/fork"
	"kestrel/internal/state/ancestry"
	"kestrel/internal/state/replica"
)

// branchOff returns a node that shares the source's chain so far, and has then finalized so many blocks of its own.
func (r *rig) branchOff(blocks int) *chaintest.Node {
	node := r.network.NewNode(replica.Options{})
	node.Follow(r.source)
	for range blocks {
		node.Finalize(r.network.Purchase(2, 3, 7))
	}
	return node
}

func (r *rig) growBy(partials int) {
	for range partials {
		r.grow()
	}
}

func (r *rig) awaitHalt(nodes ...*chaintest.Node) {
	r.Helper()
	for _, node := range nodes {
		r.await("a node halt", false, func() bool { return node.Forks().Open() != nil })
		if err := node.Forks().Open().Verify(r.network.Network); err != nil {
			r.Error(err)
		}
	}
}

func TestAReaderOnAnotherBranchHaltsItselfAndTheTree(t *testing.T) {
	for name, lengths := range map[string]struct{ own, source int }{
		"level": {3, 3}, "behind": {1, 20}, "a snapshot behind": {1, 2 * snapshotGain}, "far ahead": {2 * ancestry.Width, 3},
	} {
		memnet.Run(t, name, func(t *testing.T) {
			r := newRig(t, replica.Options{CheckpointEvery: 4})
			r.grow()
			node := r.branchOff(lengths.own)
			locked := node.Tips().Locked
			r.growBy(lengths.source)
			v := r.validator()
			bystander := r.reader(v.url)
			r.readerOn(node, v.url)
			r.awaitHalt(node, r.source, bystander.node)
			if node.Tips().Locked != locked {
				t.Error("the read node jumped to the other side")
			}
		})
	}
}

// The upstream here never compares locks, so the certificate alone must reveal the fork.
func TestAReaderHaltsOnAConflictingCertificateInItsStream(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, replica.Options{})
		r.grow()
		node := r.branchOff(3)
		r.growBy(10)
		r.readerOn(node, r.withoutReferrals(r.liar(encodeCertificate(r.source.Certificate(2)))))
		r.awaitHalt(node)
	})
}

func TestAReaderThatStartedFromASnapshotBringsOnOneThatStoppedBefore(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, replica.Options{CheckpointEvery: 4, Retain: 4})
		r.grow()
		absent := r.branchOff(0)
		r.growBy(3 * ancestry.Width)
		middle := r.reader(r.validator().url)
		r.awaitCurrent(middle)
		seq, _, _ := middle.node.Snapshots.Snapshot()
		if _, ok := middle.node.Ancestry().Prove(1, seq); ok {
			t.Fatal("the read node in the middle needs no help")
		}
		leaf := r.readerOn(absent, r.withoutReferrals(middle.url))
		r.awaitCurrent(leaf)
		if lies := count(leaf.lies); lies > 0 {
			t.Errorf("%v lies", lies)
		}
	})
}

func TestAReaderLoadsNoSnapshotThatNobodyCanProve(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, replica.Options{CheckpointEvery: 4, Retain: 4, RetainHashes: 1})
		r.grow()
		absent := r.branchOff(0)
		r.growBy(3 * ancestry.Width)
		reader := r.readerOn(absent, r.validator().url)
		r.await("a third try", false, func() bool { return count(reader.moves) >= 3 })
		if locked := absent.Tips().Locked.Seq; locked != 1 || count(reader.lies) > 0 || absent.Forks().Open() != nil {
			t.Errorf("it is at %d, with %v lies and the fork %v", locked, count(reader.lies), absent.Forks().Open())
		}
	})
}

func TestFalseEvidenceOnlyCostsItsSenderTheLink(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, replica.Options{})
		r.growBy(3)
		ours, _ := r.source.Forks().Prove(2)
		theirs := *ours
		theirs.Hash[0]++
		const kindEvidence = 3
		lie := (&chain.Fork{First: *ours, Second: theirs}).Append([]byte{kindFork, kindEvidence})
		if _, err := chain.Decode[fork.Message](lie[1:]); err != nil {
			t.Fatal(err)
		}
		if err := newSession(r.validator().Server, "", "").receive(lie); err == nil || r.source.Forks().Open() != nil {
			t.Errorf("from a follower: got %v, and the fork %v", err, r.source.Forks().Open())
		}
		reader := r.reader(r.liar(lie))
		r.awaitCurrent(reader)
		if count(reader.lies) != 1 || reader.node.Forks().Open() != nil {
			t.Errorf("from an upstream: %v lies, and the fork %v", count(reader.lies), reader.node.Forks().Open())
		}
	})
}

// withoutReferrals returns the URL of a proxy to a node. It empties the referrals, so that a follower finds no other node.
func (r *rig) withoutReferrals(to string) string {
	url, _ := r.serve(r.server(), http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		ctx, cancel := context.WithCancel(request.Context())
		defer cancel()
		up, _, err := (&dialler{net: r.net, chain: r.network.Network.ID}).dial(ctx, to, "", 0)
		if err != nil {
			return
		}
		socket, err := websocket.Accept(w, request, &websocket.AcceptOptions{Subprotocols: []string{protocol}})
		if err != nil {
			up.Close()
			return
		}
		down, _ := open(socket, r.net, "", serverLimits)
		go func() {
			defer cancel()
			_ = down.Run(ctx, func(data []byte) error { up.Send(data); return nil })
		}()
		_ = up.Run(ctx, func(data []byte) error {
			if data[0] == kindReferrals {
				data = referrals{}.encode()
			}
			down.Send(data)
			return nil
		})
	}))
	return url
}

func TestAReaderHearsOfARestartOnlyOnceThatHasBegun(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, replica.Options{})
		r.source.Finalize()
		ahead := r.branchOff(2)
		if err := r.source.Epochs.Learn(r.network.RestartProof(r.source.LatestLock(), 8)); err != nil {
			t.Fatal(err)
		}
		r.readerOn(ahead, r.validator().url)
		if time.Sleep(10 * time.Second); ahead.Epochs.Obstacle() != nil {
			t.Fatal(ahead.Epochs.Obstacle())
		}
		r.source.EnterEpoch()
		r.source.Finalize()
		r.await("it is abandoned", false, func() bool { return ahead.Epochs.Obstacle() != nil })
	})
}

func TestAReaderTakesNoRestartFromALiarUntilThatHasBegun(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, replica.Options{})
		r.source.Finalize()
		heldBack := chain.EpochProofs{r.network.RestartProof(r.source.LatestLock(), 8)}
		for _, beginning := range []*chain.Certificate{nil, r.source.LatestLock().Certificate} {
			reader := r.reader(r.liar((&epochs{heldBack, beginning}).encode()))
			time.Sleep(5 * time.Second)
			if epoch := reader.node.Network().Epoch; epoch != 0 {
				t.Fatalf("the read node is in epoch %d", epoch)
			}
		}
	})
}

func TestAReaderKeepsItsUpstreamWhileARestartHasOnlyProposed(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, replica.Options{})
		reader := r.reader(r.validator().url)
		r.awaitCurrent(reader)
		if err := r.source.Epochs.Learn(r.network.RestartProof(r.source.LatestLock(), 8)); err != nil {
			t.Fatal(err)
		}
		r.source.EnterEpoch()
		first := r.source.Propose().Header.Seq
		if time.Sleep(5 * time.Second); reader.node.Network().Epoch != 0 {
			t.Fatal("the read node has taken a restart that may yet be outrun")
		}
		r.source.LockAt(first)
		r.await("the restart's first lock", false, func() bool { return reader.node.Tips().Locked.Seq == first })
		if moves := count(reader.moves); moves != 1 {
			t.Errorf("it has taken an upstream %v times", moves)
		}
	})
}

func TestAReaderThatMissedTheEndHearsOfItFromANodeOfTheSuccessor(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, replica.Options{})
		parent, late := r.network, r.network.NewNode(replica.Options{})
		r.network = r.source.Successor()
		r.source = r.network.NewNode(replica.Options{})
		url := r.validator().url
		r.network = parent
		r.readerOn(late, url)
		r.await("it knows the successor", false, func() bool { return late.Ending().Base() != nil })
	})
}

func TestAReaderProvesItsLockToAValidatorThatStandsBehindIt(t *testing.T) {
	for name, changes := range map[string]bool{"in one epoch": false, "from a later epoch": true} {
		memnet.Run(t, name, func(t *testing.T) {
			r := newRig(t, replica.Options{})
			ahead := r.branchOff(2)
			want := ahead.Tips().Locked.Seq
			if changes {
				ahead.ChangeValidators(r.network.Rekey(0))
				want = ahead.Tips().Locked.Seq
				ahead.Finalize()
			}
			r.readerOn(ahead, r.validator().url)
			r.await("the proof", false, func() bool { return r.source.Forks().LockedElsewhere() == want })
		})
	}
}
