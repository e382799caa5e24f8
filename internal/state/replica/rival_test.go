package replica_test

import (
	"bytes"
	"testing"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/replica"
)

// haltedAhead returns a node that a rival has halted, and one of its side that has not reached the rival's seq.
func haltedAhead(t testing.TB) (halted, behind *chaintest.Node) {
	network, ours, theirs := forked(replica.Options{}, 1, 1)
	ours.ChangeValidators(network.Rekey(0))
	theirs.ChangeValidators(network.Rekey(1))
	ours.Finalize()
	behind = network.NewNode(replica.Options{})
	behind.Follow(ours)
	for range 3 {
		ours.Finalize()
		theirs.Finalize()
	}
	if err := ours.Forks().CheckRival(theirs.Forks().AsRival(ours.Tips().Locked.Seq)); err != nil || ours.Forks().Open() == nil {
		t.Fatalf("the rival has not halted it: %v", err)
	}
	return ours, behind
}

func TestTheSideThatHasHaltedANodeOutlastsARestart(t *testing.T) {
	halted, behind := haltedAhead(t)
	halted.Restart()
	halt := halted.Forks().Halt()
	if halt == nil {
		t.Fatal("it has forgotten the other side")
	}
	if err := behind.Forks().CheckHalt(halt); err != nil || behind.Forks().Halt() == nil {
		t.Errorf("a read node that is behind runs on: %v", err)
	}
}

func TestAFalseLockOfOurOwnSideHaltsNobody(t *testing.T) {
	halted, behind := haltedAhead(t)
	halt := *halted.Forks().Halt()
	halt.Ours = new(*halt.Ours)
	halt.Ours.Hash[0]++
	if _ = behind.Forks().CheckHalt(&halt); behind.Forks().Open() != nil {
		t.Error("it has halted")
	}
}

func FuzzHalt(f *testing.F) {
	halted, _ := haltedAhead(f)
	f.Add(halted.Forks().Halt().Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		halt, d := new(replica.Halt), chain.NewDecoder(data)
		if halt.Read(d); d.Finish() != nil {
			return
		}
		if !bytes.Equal(halt.Append(nil), data) {
			t.Error("it encodes differently")
		}
		_, behind := haltedAhead(t)
		_ = behind.Forks().CheckHalt(halt)
		if fork := behind.Forks().Open(); fork != nil && fork.Verify(behind.Network()) != nil {
			t.Error("false evidence has halted the node")
		}
	})
}
