package chainlog

import (
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/raftlog"
	"kestrel/internal/protocol/wire"
	"kestrel/internal/state/store"
)

// maxHeld bounds the replies that wait for one sync, and maxUnsynced the commits
// that may wait before we stop taking entries. Both matter only if the disk hangs.
const maxHeld, maxUnsynced = 1024, 64

// stuckAfter is how long a sync may take before the disk counts as stuck.
const stuckAfter = time.Second

// HardState is what others rely on about a validator, and so must survive a crash.
type HardState struct {
	Term  chain.Term
	Last  raftlog.Place
	Trust Trust
}

// disk enforces "sync, then send".
type disk struct {
	// written is what the store has been given, and durable what it has synced.
	written, durable HardState
	// ballots are those that the log has earned since the last commit, and messages are those of Raft's that must wait.
	ballots  []chain.Ballot
	messages []raftlog.Outgoing
	// dirty says that the store has writes to commit, and sighted that a new sighting is among them.
	dirty, sighted bool

	// ticket is that of the latest commit, and synced that of the latest which is durable.
	ticket, synced Ticket
	// inherited is the marker that the disk matched at this start, if any.
	inherited SyncMarker
	waiting   []unsynced
	// locked and head are the lock's seq and the log's end, as of the latest commit that is durable.
	locked uint64
	head   chain.Position
}

// A Ticket numbers the commits that need a sync.
type Ticket uint64

// unsynced is one commit, with all that may be said once it is durable.
type unsynced struct {
	ticket      Ticket
	committedAt time.Duration
	executed    uint64 // the payments that had been written by then
	state       HardState
	locked      uint64
	head        chain.Position
	ballots     []chain.Ballot
	messages    []raftlog.Outgoing
	sighted     bool
}

// Durable returns the state that has been synced, which is all that peers may be told.
func (l *Log) Durable() HardState { return l.disk.durable }

// SyncedLock returns the seq of a locked partial block that no crash can take from the log.
func (l *Log) SyncedLock() uint64 {
	if head := &l.disk.head; l.Holds(head.Seq, head.Hash) {
		return min(l.Locked().Seq, head.Seq)
	}
	return l.disk.locked
}

// JustElected reports whether we have become the leader since the last commit.
func (l *Log) JustElected() bool { return l.Raft.Leading() && l.disk.written.Last.Term < l.Raft.Term() }

// Touch has the next commit include writes that were made to the store or the replica directly.
func (l *Log) Touch() { l.disk.dirty = true }

// Unsynced returns the latest ticket, whether anything waits for it, and for how long the oldest such commit has.
func (l *Log) Unsynced() (ticket Ticket, wanted bool, waited time.Duration) {
	if len(l.disk.waiting) == 0 {
		return l.disk.ticket, false, 0
	}
	return l.disk.ticket, true, l.Now - l.disk.waiting[0].committedAt
}

// DiskIsStuck reports whether a commit has waited so long for its sync that the validator's votes are of no use.
func (l *Log) DiskIsStuck() bool {
	_, _, waited := l.Unsynced()
	return waited > stuckAfter
}

// Synced releases what waited for the ticket and those before it. It
// returns how long each of those commits waited, and how many payments have been written in all.
func (l *Log) Synced(ticket Ticket) (waited []time.Duration, payments uint64) {
	for len(l.disk.waiting) > 0 && l.disk.waiting[0].ticket <= ticket && !l.Halted() {
		done := l.disk.waiting[0]
		l.disk.waiting, l.disk.durable, l.disk.synced = l.disk.waiting[1:], done.state, done.ticket
		l.disk.locked, l.disk.head = done.locked, done.head
		l.News = l.News || done.sighted // a peer waits to hear that
		sendHeld(l, done.messages)
		l.votes.durable = append(l.votes.durable, done.ballots...)
		waited, payments = append(waited, l.Now-done.committedAt), done.executed
	}
	return waited, payments
}

func (l *Log) hardState() HardState { return HardState{l.Raft.Term(), l.Raft.Last(), l.Trust} }

// Commit ends a step. Requests leave at once, as in sendRequests.
// All else waits until the step's writes are durable.
func (l *Log) Commit() {
	l.sendRequests()
	d, state := &l.disk, l.hardState()
	changed := state != d.written || len(d.ballots) > 0 || d.sighted
	if changed {
		d.ticket++
	}
	if changed || d.dirty {
		l.save()
	}
	switch {
	case changed:
		d.waiting = append(d.waiting, unsynced{d.ticket, l.Now, l.Counts.Executed, state, l.Locked().Seq, l.Head().Position(), d.ballots, d.messages, d.sighted})
	case len(d.waiting) > 0:
		if last := &d.waiting[len(d.waiting)-1]; len(last.messages) < maxHeld {
			last.messages = append(last.messages, d.messages...)
		}
	default:
		sendHeld(l, d.messages)
	}
	d.written, d.ballots, d.messages, d.dirty, d.sighted = state, nil, nil, false, false
}

// save commits the store's writes with its Raft row. The tail's partial blocks have rows of their own.
func (l *Log) save() {
	saved := savedLog{
		marker: SyncMarker{l.Boot, l.disk.ticket}, inherited: l.disk.inherited, term: l.Raft.Term(), locked: l.Locked().Index, tail: l.Raft.Tail(),
		trust: l.Trust, confirmed: l.Confirmed, earlyKey: l.EarlyKey, keyDueBy: l.KeyDueBy, frozenFor: l.FrozenFor,
		incarnation: l.Incarnation, sightings: l.sightings[:l.Network.Size()],
	}
	l.Store.Put(store.Raft, 0, saved.encode())
	l.Store.Commit()
}

func sendHeld(sender wire.Sender, messages []raftlog.Outgoing) {
	for i := range messages {
		class := wire.Urgent
		if messages[i].Kind == raftlog.KindAppendReply {
			class = wire.Heartbeat // votes lock entries, and nothing waits for these
		}
		sender.Send(messages[i].To, class, EncodeRaft(&messages[i].Message))
	}
}

// sendRequests sends the messages that promise nothing, and keeps the others for the commit.
//
// A leader's log promises nothing until it votes. A candidate syncs while it waits for its votes, but its own vote
// counts only once it is durable. So if it wins sooner, it sends no append until then.
func (l *Log) sendRequests() {
	messages := l.Raft.Drain()
	var previous *raftlog.Message
	var encoded []byte
	for i := range messages {
		m := &messages[i].Message
		if m.Kind == raftlog.KindVoteRequest {
			l.Send(messages[i].To, wire.Urgent, EncodeRaft(m))
			continue
		}
		if m.Kind != raftlog.KindAppend || m.Term > l.disk.durable.Term {
			l.disk.messages = append(l.disk.messages, messages[i])
			continue
		}
		if previous == nil || previous.Term != m.Term || previous.Place != m.Place || previous.Last() != m.Last() {
			previous, encoded = m, EncodeRaft(m)
		}
		l.Send(messages[i].To, wire.Urgent, encoded)
	}
}
