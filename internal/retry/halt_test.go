package retry

import (
	"slices"
	"testing"

	"kestrel/api"
	"kestrel/chain"
)

func currentAt(seq uint64) api.AsOf { return api.AsOf{Position: chain.Position{Seq: seq}} }

// afterLevelAnswers returns a lookout whose first node has been silent since partial block 50, at time 0.
// Some nodes have answered its first round of questions with nothing new.
func afterLevelAnswers(nodes ...int) *Lookout {
	lookout := NewLookout(4, false)
	lookout.Opened(0, 50, 0)
	for _, node := range lookout.Look(220 * ms) {
		if slices.Contains(nodes, node) {
			lookout.Prefers(node, currentAt(50), 230*ms)
		}
	}
	return lookout
}

func TestASubscriberKeepsItsFirstNodeThroughAShortHalt(t *testing.T) {
	lookout := afterLevelAnswers(0, 1)
	if lookout.Look(310 * ms); lookout.Prefers(2, currentAt(52), 350*ms) || !lookout.Stays(500*ms) {
		t.Error("it leaves as the chain resumes")
	}
	lookout.Heard(&api.Event{Type: api.EventPartial, Position: chain.Position{Seq: 51}, Stale: true}, 700*ms)
	if !lookout.Stays(1300*ms) || lookout.Stays(1310*ms) {
		t.Error("it should bear a stale node for a second after it saw the halt")
	}
}

func TestAHaltDoesNotKeepASubscriberAtANodeThatHasFailed(t *testing.T) {
	frozen := afterLevelAnswers(1, 2)
	if frozen.Look(310 * ms); !frozen.Prefers(2, currentAt(52), 350*ms) {
		t.Error("it keeps a node that does not answer")
	}
	if cutOff := afterLevelAnswers(0, 1); !cutOff.Prefers(2, currentAt(52), 300*ms) {
		t.Error("it keeps a node that is cut off together with a neighbour")
	}
	withProposer := afterLevelAnswers(0, 1, 2)
	if withProposer.Look(310 * ms); !withProposer.Prefers(2, currentAt(52), 750*ms) {
		t.Error("it keeps a node that is cut off together with the proposer")
	}
}
