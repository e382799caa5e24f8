package devnet

import (
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
)

func TestASharedCueComesAlthoughItsPartialBlockIsSkippedAndTheHostIsLate(t *testing.T) {
	cluster := rpctest.Start(1, rpc.Limits{})
	defer cluster.Close()
	node := cluster.Nodes[0]
	var cues []uint64
	var at time.Time
	for block, parts := range []int{5, 2, 1, 4, 5, 5} {
		cluster.Slot++
		for part := 1; part < parts; part++ {
			if header := node.Propose().Header; block > 0 && part == 3 {
				cues = append(cues, header.Seq)
			}
		}
		if closed := node.Finalize().Header; block == 1 {
			at = closed.Slot.Start()
		}
	}
	network := &Network{Validators: []*Node{{URL: node.URL}}}
	if header := network.AwaitSharedCue(t.Context(), at, 3); header == nil || header.Seq != cues[0] {
		t.Fatalf("got %+v, want partial block %d", header, cues[0])
	}
}

func TestALaterSharedCueCountsOnlyOnceNoValidatorCanHaveShownAnEarlierOne(t *testing.T) {
	const slot = chain.Slot(1000)
	named, later := &chain.Header{Slot: slot, Part: 3}, &chain.Header{Slot: slot + 1, Part: 3}
	for name, c := range map[string]struct {
		// last is what validator 0 shows, after the two others have shown the later cue.
		last, want *chain.Header
		down       bool
	}{
		"it may have been killed on its cue": {last: &chain.Header{Slot: slot, Part: 2}},
		"it shows the cue late":              {last: named, want: named},
		"it has skipped the cue":             {last: &chain.Header{Slot: slot + 1, Part: 1}, want: later},
		"it was down before":                 {down: true, want: later},
	} {
		cue := newSharedCue(3, slot.Start(), 3)
		if c.down {
			cue.disregard(0)
		}
		cue.hear(1, later)
		cue.hear(2, later)
		if c.last != nil {
			cue.hear(0, c.last)
		}
		var got *chain.Header
		if len(cue.strike) > 0 {
			got = <-cue.strike
		}
		if got != c.want {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}
