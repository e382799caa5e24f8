package consensus

import (
	"testing"

	"kestrel/chain"
	"kestrel/internal/protocol/raftlog"
)

// appendAfter returns an append of one entry.
func appendAfter(index uint64) *raftMessage {
	term := chain.Round(1).Term(1)
	after := raftlog.Place{Term: term * chain.Term(min(index, 1)), Index: index}
	return &raftMessage{Message: raftlog.Message{Kind: raftlog.KindAppend, Term: term, Place: after, Entries: []raftlog.Entry{{Term: term}}}}
}

func TestAnInboxReachesAsFarAsItsFirstGap(t *testing.T) {
	t.Parallel()
	var in inbox
	log := raftlog.New([]chain.Validator{0, 1, 2}, 0, 0, raftlog.Place{}, nil)
	for _, step := range []struct{ after, want uint64 }{{3, 0}, {1, 0}, {0, 2}, {2, 4}} {
		if in.park(0, 1, appendAfter(step.after)); in.reach(log).Index != step.want {
			t.Errorf("with the append after %d it reaches %d, want %d", step.after, in.reach(log).Index, step.want)
		}
	}
}

func TestOneSenderCannotFillAnInbox(t *testing.T) {
	t.Parallel()
	var in inbox
	for index := range uint64(4 * maxParked) {
		in.park(0, 1, appendAfter(index/2))
	}
	if last := in[len(in)-1].Place.Index; len(in) != maxParked || last != maxParked-1 || !in.park(0, 2, appendAfter(0)) {
		t.Errorf("it holds %d appends, the last after %d", len(in), last)
	}
}
