// Package raftlog is Kestrel's only contact with etcd's Raft.
//
// Raft decides what is safe: who may lead a term, and which entries a log keeps.
// The caller decides everything else. Raft is never ticked, so it never times
// out or campaigns by itself, and it learns what is committed only from Lock.
//
// The package touches no disk. The caller saves Term and Tail, and syncs them
// before it sends a reply. An append waits only for Term, and a vote request for nothing.
package raftlog

import (
	"fmt"
	"io"
	"log"
	"math"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"kestrel/chain"
)

// keptBehind is how many locked entries stay in the log for followers that are a moment late.
const keptBehind = 12

// A Log is one validator's Raft log and its part in elections.
type Log struct {
	self    chain.Validator
	voters  []chain.Validator
	node    *raft.RawNode
	storage *raft.MemoryStorage
	status  raft.BasicStatus
	last    Place
	locked  uint64
	// opening is the index of the empty entry with which we last took the lead.
	opening uint64
	outbox  []Outgoing
}

// Outgoing is a message and its addressee.
type Outgoing struct {
	To chain.Validator
	Message
}

// noSnapshots keeps Raft from sending snapshots, which nobody could check.
// A follower that is far behind fetches certified blocks instead.
type noSnapshots struct{ *raft.MemoryStorage }

func (noSnapshots) Snapshot() (*pb.Snapshot, error) {
	return nil, raft.ErrSnapshotTemporarilyUnavailable
}

// New returns a follower in the given term, whose log is a locked entry followed by tail.
// It supports no candidate in that term, since it may have done so before.
func New(voters []chain.Validator, self chain.Validator, term chain.Term, locked Place, tail []Entry) *Log {
	members := &pb.ConfState{}
	for _, v := range voters {
		members.Voters = append(members.Voters, id(v))
	}
	l := &Log{self: self, voters: voters, storage: raft.NewMemoryStorage(), locked: locked.Index}
	must(l.storage.ApplySnapshot(&pb.Snapshot{Metadata: &pb.SnapshotMetadata{
		Index: new(locked.Index), Term: new(uint64(locked.Term)), ConfState: members,
	}}))
	must(l.storage.Append(toRaft(locked.Index, tail)))
	l.start(max(term, locked.Term))
	return l
}

// start makes a new Raft node on the storage, a follower that takes only the locked entries for committed.
func (l *Log) start(term chain.Term) {
	must(l.storage.SetHardState(&pb.HardState{Term: new(uint64(term)), Vote: new(id(l.self)), Commit: new(l.locked)}))
	var err error
	l.node, err = raft.NewRawNode(&raft.Config{
		ID: id(l.self), Storage: noSnapshots{l.storage}, Applied: l.locked,
		ElectionTick: 2, HeartbeatTick: 1, MaxSizePerMsg: 1 << 20, MaxInflightMsgs: maxEntries,
		Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	must(err)
	l.settle()
}

// Term returns the current term.
func (l *Log) Term() chain.Term { return chain.Term(l.status.GetTerm()) }

// Leading reports whether we won the current term.
func (l *Log) Leading() bool { return l.status.RaftState == raft.StateLeader }

// Last returns the end of the log.
func (l *Log) Last() Place { return l.last }

// Has reports whether the log holds an entry at the place.
func (l *Log) Has(p Place) bool {
	term, err := l.storage.Term(p.Index)
	return err == nil && chain.Term(term) == p.Term
}

// Tail returns the entries after the locked one.
func (l *Log) Tail() []Entry { return l.after(l.locked) }

func (l *Log) after(index uint64) []Entry {
	if index == l.last.Index {
		return nil
	}
	entries, err := l.storage.Entries(index+1, l.last.Index+1, math.MaxUint64)
	must(err)
	return fromRaft(entries)
}

// Raise moves to a higher term, as a follower of nobody.
func (l *Log) Raise(term chain.Term) {
	if term > l.Term() {
		// Raft has no call for this, but adopts the term of any message.
		l.step(&pb.Message{Type: pb.MsgAppResp.Enum(), From: new(id(l.self)), Term: new(uint64(term))})
	}
}

// Campaign vote requests for our own term of the round, which must be above the current term.
func (l *Log) Campaign(round chain.Round) {
	l.Raise(round.Term(l.self) - 1)
	must(l.node.Campaign())
	l.settle()
}

// Propose appends an entry to a leader's log, and sends it to every follower.
//
// Raft would first wait a round trip for each follower of a new leader, which is most of a turn. So we send
// the entry ourselves, as an ordinary append: Raft is safe under any copy of a part of a leader's log.
func (l *Log) Propose(data []byte) {
	before, queued := l.last, len(l.outbox)
	must(l.node.Propose(data))
	l.settle()
	l.outbox = l.outbox[:queued]
	m := Message{Kind: KindAppend, Term: l.Term(), Place: before, Entries: l.after(before.Index)}
	if before.Index == l.opening { // a follower that has missed the empty entry need not ask for it
		term, err := l.storage.Term(before.Index - 1)
		must(err)
		m.Place, m.Entries = Place{chain.Term(term), before.Index - 1}, l.after(before.Index-1)
	}
	for _, v := range l.voters {
		if v != l.self {
			l.send(v, m)
		}
	}
}

// Resend sends a follower the entries after the end of its log, or if we
// do not have that, after the index that it has locked. Only a leader does.
//
// Raft repeats entries only on its heartbeat, which needs ticks. Here the follower asks instead.
func (l *Log) Resend(to chain.Validator, last Place, locked uint64) {
	before := locked
	if l.Has(last) {
		before = last.Index
	}
	if !l.Leading() || before >= l.last.Index { // first, because Raft's storage panics on an index beyond the range of int
		return
	}
	if term, err := l.storage.Term(before); err == nil {
		l.send(to, Message{Kind: KindAppend, Term: l.Term(), Place: Place{chain.Term(term), before}, Entries: l.after(before)})
	}
}

// Campaigning reports whether we have asked for votes in the current term, and not yet won or lost.
func (l *Log) Campaigning() bool { return l.status.RaftState == raft.StateCandidate }

// RepeatCampaign asks a validator for its vote again.
func (l *Log) RepeatCampaign(to chain.Validator) {
	if l.Campaigning() {
		l.send(to, Message{Kind: KindVoteRequest, Term: l.Term(), Place: l.last})
	}
}

// Step hands Raft a peer's message. The caller has checked any entries in it.
func (l *Log) Step(from chain.Validator, m Message) {
	if m.Kind == KindAppendReply && m.Place.Index > l.last.Index {
		return // Raft would believe that the follower has what we never sent
	}
	// As leader, Raft counts acknowledgements, which a liar can falsify or undo. Only Lock binds us.
	if commit := l.status.GetCommit(); len(m.Entries) > 0 && m.Term >= l.Term() && max(m.Place.Index, l.locked) < commit {
		l.start(l.Term())
	}
	// Raft ignores an append that begins below its commit index, new entries and all.
	for len(m.Entries) > 0 && m.Place.Index < l.status.GetCommit() {
		m = m.Skip(1)
	}
	if queued := len(l.outbox); m.Kind == KindAppendReply && !m.Refused {
		defer func() { l.outbox = l.outbox[:queued] }() // Raft would now send what Propose already has
	}
	l.step(&pb.Message{
		Type: types[m.Kind].Enum(), From: new(id(from)), To: new(id(l.self)), Term: new(uint64(m.Term)),
		LogTerm: new(uint64(m.Place.Term)), Index: new(m.Place.Index), Entries: toRaft(m.Place.Index, m.Entries),
		Reject: new(m.Refused), RejectHint: new(m.Hint), Commit: new(l.locked),
	})
}

// Lock records that a certificate covers the log's entry at the index.
func (l *Log) Lock(index uint64) {
	l.locked = max(l.locked, index)
	first, _ := l.storage.FirstIndex()
	if settled := min(l.locked, l.status.Applied); settled >= first+keptBehind {
		must(l.storage.Compact(settled - keptBehind))
	}
}

// Drain returns the messages to send since the last call.
func (l *Log) Drain() []Outgoing {
	outbox := l.outbox
	l.outbox = nil
	return outbox
}

func (l *Log) step(m *pb.Message) {
	must(l.node.Step(m))
	l.settle()
}

// settle takes all that Raft has to say.
func (l *Log) settle() {
	led := l.Leading()
	for l.node.HasReady() {
		ready := l.node.Ready()
		must(l.storage.Append(ready.Entries))
		for _, m := range ready.Messages {
			l.post(m)
		}
		l.node.Advance(ready)
	}
	l.status = l.node.BasicStatus()
	index, _ := l.storage.LastIndex()
	term, err := l.storage.Term(index)
	must(err)
	l.last = Place{chain.Term(term), index}
	if l.Leading() && !led {
		l.opening = index
	}
}

var types = []pb.MessageType{
	KindAppend: pb.MsgApp, KindAppendReply: pb.MsgAppResp, KindVoteRequest: pb.MsgVote, KindVoteReply: pb.MsgVoteResp,
}

func (l *Log) post(m *pb.Message) {
	for kind, raftType := range types {
		// An append without entries would only carry the commit index.
		if raftType == m.GetType() && (raftType != pb.MsgApp || len(m.GetEntries()) > 0) {
			l.send(chain.Validator(m.GetTo()-1), Message{
				Kind: Kind(kind), Term: chain.Term(m.GetTerm()), Place: Place{chain.Term(m.GetLogTerm()), m.GetIndex()},
				Entries: fromRaft(m.GetEntries()), Refused: m.GetReject(), Hint: m.GetRejectHint(),
			})
		}
	}
}

// send queues a message, in several parts if it has more entries than a peer will read.
func (l *Log) send(to chain.Validator, m Message) {
	for ; len(m.Entries) > maxEntries; m = m.Skip(maxEntries) {
		part := m
		part.Entries = m.Entries[:maxEntries]
		l.outbox = append(l.outbox, Outgoing{to, part})
	}
	l.outbox = append(l.outbox, Outgoing{to, m})
}

func toRaft(before uint64, entries []Entry) []*pb.Entry {
	converted := make([]*pb.Entry, len(entries))
	for i, entry := range entries {
		converted[i] = &pb.Entry{Term: new(uint64(entry.Term)), Index: new(before + 1 + uint64(i)), Data: entry.Data}
	}
	return converted
}

func fromRaft(entries []*pb.Entry) []Entry {
	converted := make([]Entry, len(entries))
	for i, entry := range entries {
		converted[i] = Entry{chain.Term(entry.GetTerm()), entry.GetData()}
	}
	return converted
}

// id returns a validator's Raft id, which cannot be 0.
func id(v chain.Validator) uint64 { return uint64(v) + 1 }

// must stops the node on an error that only a bug of ours can cause.
func must(err error) {
	if err != nil {
		panic(fmt.Errorf("raftlog: %w", err))
	}
}
