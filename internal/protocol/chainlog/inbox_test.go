package chainlog

import (
	"testing"

	"kestrel/chain"
	"kestrel/internal/protocol/env"
	"kestrel/internal/protocol/raftlog"
)

func emptyFollower() *Follower {
	return NewFollower(&Log{Env: new(env.Env), Raft: raftlog.New([]chain.Validator{0, 1, 2}, 0, 0, raftlog.Place{}, nil)})
}

// appendAfter returns an append of one entry.
func appendAfter(index uint64) *RaftMessage {
	term := chain.Round(1).Term(1)
	after := raftlog.Place{Term: term * chain.Term(min(index, 1)), Index: index}
	return &RaftMessage{Message: raftlog.Message{Kind: raftlog.KindAppend, Term: term, Place: after, Entries: []raftlog.Entry{{Term: term}}}}
}

func TestAnInboxReachesAsFarAsItsFirstGap(t *testing.T) {
	t.Parallel()
	f := emptyFollower()
	for _, step := range []struct{ after, want uint64 }{{3, 0}, {1, 0}, {0, 2}, {2, 4}} {
		if f.Add(1, appendAfter(step.after)); f.Reach().Index != step.want {
			t.Errorf("with the append after %d it reaches %d, want %d", step.after, f.Reach().Index, step.want)
		}
	}
}

func TestOneSenderCannotFillAnInbox(t *testing.T) {
	t.Parallel()
	f := emptyFollower()
	for index := range uint64(4 * maxPending) {
		f.Add(1, appendAfter(index/2))
	}
	if last := f.inbox[len(f.inbox)-1].Place.Index; len(f.inbox) != maxPending || last != maxPending-1 || !f.Add(2, appendAfter(0)) {
		t.Errorf("it holds %d appends, the last after %d", len(f.inbox), last)
	}
}
