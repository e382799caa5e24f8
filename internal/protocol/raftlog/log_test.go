package raftlog

import (
	"bytes"
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"kestrel/chain"
)

var origin = Place{chain.Round(0).Term(0), 1}

type group []*Log

func newGroup(size int) (g group) {
	for v := range size {
		g = append(g, New(voters(size), chain.Validator(v), 0, origin, nil))
	}
	return g
}

// deliver passes messages through their encoding until none is left, losing those to the deaf.
func (g group) deliver(t *testing.T, deaf ...bool) {
	t.Helper()
	for busy := true; busy; {
		busy = false
		for from, l := range g {
			for _, out := range l.Drain() {
				m, err := chain.Decode[Message](out.Append(nil))
				if err != nil {
					t.Fatalf("validator %d sent what nobody can read: %v", from, err)
				}
				if busy = true; int(out.To) >= len(deaf) || !deaf[out.To] {
					g[out.To].Step(chain.Validator(from), *m)
				}
			}
		}
	}
}

func TestACandidateLeadsInItsOwnTermAndItsEntriesSpread(t *testing.T) {
	g := newGroup(3)
	g[2].Campaign(4)
	g.deliver(t)
	g[2].Propose([]byte("partial block"))
	g.deliver(t)

	term := chain.Round(4).Term(2)
	for v, l := range g {
		tail := l.Tail()
		if l.Leading() != (v == 2) || l.Last() != (Place{term, 3}) || len(tail[0].Data) > 0 || string(tail[1].Data) != "partial block" {
			t.Errorf("validator %d: leading %v, with the tail %v", v, l.Leading(), tail)
		}
	}
}

func TestAShortLogCannotWin(t *testing.T) {
	g := newGroup(3)
	g[0].Campaign(1)
	g.deliver(t, false, false, true)
	g[2].Campaign(2)
	g.deliver(t)
	if g[2].Leading() {
		t.Error("a candidate won without an entry that a majority holds")
	}
}

func TestARestartedLogSupportsNobodyInItsTerm(t *testing.T) {
	g := newGroup(2)
	g[1] = New(voters(2), 1, chain.Round(1).Term(0), origin, nil)
	g[0].Campaign(1)
	g.deliver(t)
	if g[0].Leading() {
		t.Error("it supported a candidate in a term in which it may have done so before")
	}
}

func TestANewLeaderStreamsBeforeItsFollowersReply(t *testing.T) {
	g := newGroup(3)
	g[0].Campaign(1)
	g.deliver(t, false, false, true)
	g[0].Propose([]byte("partial block"))
	for _, out := range g[0].Drain() {
		g[out.To].Step(0, out.Message)
	}
	if g[2].Last() != g[0].Last() {
		t.Errorf("the follower ends at %v, and the leader at %v", g[2].Last(), g[0].Last())
	}
}

func TestALongTailIsSentInMessagesThatCanBeRead(t *testing.T) {
	g := newGroup(3)
	tail := make([]Entry, 3*maxEntries)
	for i := range tail {
		tail[i].Term = chain.Round(1 + i).Term(0)
	}
	g[0] = New(voters(3), 0, tail[len(tail)-1].Term, origin, tail)
	g[0].Campaign(1000)
	g.deliver(t)
	if len(g[1].Tail()) != len(tail)+1 {
		t.Errorf("the follower has %d entries", len(g[1].Tail()))
	}
}

func TestLockedEntriesAreLetGo(t *testing.T) {
	g := newGroup(2)
	g[0].Campaign(1)
	g.deliver(t)
	opening := g[0].Last()
	for range 3 * keptBehind {
		g[0].Propose([]byte{1})
		g.deliver(t)
		for _, l := range g {
			l.Lock(l.Last().Index)
		}
	}
	for v, l := range g {
		if l.Has(opening) || len(l.Tail()) > 0 || !l.Has(Place{opening.Term, l.Last().Index - 1}) {
			t.Errorf("validator %d keeps too much or too little", v)
		}
	}
}

func TestAFalseAcknowledgementDoesNotBindTheLog(t *testing.T) {
	g := newGroup(3)
	g[0].Campaign(1)
	g[0].Step(2, Message{Kind: KindVoteReply, Term: g[0].Term()})
	g[0].Step(2, Message{Kind: KindAppendReply, Term: g[0].Term(), Place: g[0].Last()})
	g[0].Drain()

	g[1].Campaign(2)
	g.deliver(t)
	if !g[1].Leading() || g[0].Last() != g[1].Last() {
		t.Errorf("the old leader ends at %v, and the new one at %v", g[0].Last(), g[1].Last())
	}
}

// Raft panics on much that an honest peer never sends. None of it must get through.
func TestNoMessageMakesRaftPanicOrUndoesALock(t *testing.T) { rapid.Check(t, hostileSteps) }

func FuzzHostileSteps(f *testing.F) { f.Fuzz(rapid.MakeFuzz(hostileSteps)) }

func hostileSteps(t *rapid.T) {
	l, locked := newGroup(3)[0], origin
	index := func(t *rapid.T) uint64 { return rapid.Uint64Range(0, l.Last().Index+2).Draw(t, "index") }
	term := func(t *rapid.T, least chain.Term) chain.Term {
		return max(least, rapid.SampledFrom([]chain.Term{0, locked.Term, l.Last().Term, l.Term(), l.Term() + 1}).Draw(t, "term"))
	}
	t.Repeat(map[string]func(*rapid.T){
		"step": func(t *rapid.T) {
			m := Message{Kind: Kind(rapid.IntRange(0, 3).Draw(t, "kind")), Place: Place{term(t, 0), index(t)}, Hint: index(t)}
			m.Term, m.Refused = m.Place.Term, rapid.Bool().Draw(t, "refused")
			for m.Kind == KindAppend && (len(m.Entries) == 0 || rapid.Bool().Draw(t, "more")) {
				m.Term = term(t, m.Term)
				m.Entries = append(m.Entries, Entry{Term: m.Term})
			}
			if m.Kind == KindAppend && m.Place.Index < locked.Index {
				t.Skip("the caller keeps these away")
			}
			m.Term = term(t, max(m.Term, 1))
			l.Step(chain.Validator(rapid.IntRange(1, 2).Draw(t, "from")), m)
		},
		"lead": func(*rapid.T) {
			l.Campaign(l.Term().Round() + 1)
			l.Step(1, Message{Kind: KindVoteReply, Term: l.Term()})
			l.Propose([]byte{1})
		},
		"lock": func(*rapid.T) { locked = l.Last(); l.Lock(locked.Index) },
		"": func(t *rapid.T) {
			if l.Drain(); !l.Has(locked) {
				t.Fatalf("the locked entry %v is gone", locked)
			}
		},
	})
}

func FuzzMessage(f *testing.F) {
	f.Add((&Message{Kind: KindAppend, Term: 9, Place: origin, Entries: []Entry{{Term: 9}, {9, []byte("data")}}}).Append(nil))
	f.Add((&Message{Kind: KindAppendReply, Term: 9, Place: origin, Refused: true, Hint: 3}).Append(nil))
	f.Add((&Message{Kind: KindVoteRequest, Term: 9, Place: origin}).Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		m, err := chain.Decode[Message](data)
		if err != nil {
			return
		}
		if !bytes.Equal(m.Append(nil), data) {
			t.Fatal("a message has two encodings")
		}
		newGroup(3)[0].Step(1, *m)
	})
}

func TestSkipKeepsTheEndOfAnAppend(t *testing.T) {
	m := Message{Term: 9, Place: origin, Entries: []Entry{{Term: 5}, {Term: 7}, {Term: 9}}}
	want := Message{Term: 9, Place: Place{7, 3}, Entries: []Entry{{Term: 9}}}
	if got := m.Skip(2); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func voters(size int) (all []chain.Validator) {
	for v := range chain.Validator(size) {
		all = append(all, v)
	}
	return all
}
