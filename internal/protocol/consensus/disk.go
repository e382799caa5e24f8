package consensus

import (
	"errors"
	"fmt"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/lane"
	"kestrel/internal/protocol/raftlog"
	"kestrel/internal/protocol/spread"
	"kestrel/internal/state/store"
)

// promises are the facts about a validator that others rely on, and so must survive a crash.
type promises struct {
	term  chain.Term
	last  raftlog.Place
	trust diskTrust
}

// disk enforces "sync, then send".
type disk struct {
	// written is what the store has been given, and durable what it has synced.
	written, durable promises
	// ballots are those that the log has earned since the last commit, and earned is the latest of this run.
	ballots []chain.Ballot
	earned  chain.Ballot
	// messages are the log's since the last commit, other than appends.
	messages []raftlog.Outgoing
	// dirty says that the store has writes to commit.
	dirty bool

	ticket   Ticket
	waiting  []unsynced
	syncTime time.Duration // a running average
	pace     diskPace
}

// A Ticket numbers the commits that need a sync.
type Ticket uint64

// unsynced is one commit, with all that may be said once it is durable.
type unsynced struct {
	ticket      Ticket
	committedAt time.Duration
	executed    uint64 // the payments that had been written by then
	promises    promises
	ballots     []chain.Ballot
	messages    []raftlog.Outgoing
}

// Unsynced returns the latest ticket, and whether anything waits for it. If so,
// the driver syncs the store, saves a SyncMarker, and then calls Synced with that ticket.
func (c *Core) Unsynced() (Ticket, bool) { return c.disk.ticket, len(c.disk.waiting) > 0 }

// Synced releases what waited for the ticket and those before it.
func (c *Core) Synced(ticket Ticket) {
	c.disk.pace.synced(c.now.Steady, c.disk.waiting, ticket)
	for len(c.disk.waiting) > 0 && c.disk.waiting[0].ticket <= ticket && !c.forks.halted() {
		done := c.disk.waiting[0]
		c.disk.waiting = c.disk.waiting[1:]
		c.disk.durable = done.promises
		c.disk.syncTime += (c.now.Steady - done.committedAt - c.disk.syncTime) / 8
		c.sendHeld(done.messages)
		c.sharing.ballots = append(c.sharing.ballots, done.ballots...)
	}
}

func (c *Core) promises() promises {
	return promises{term: c.log.Term(), last: c.log.Last(), trust: c.rejoin.trust}
}

// commit ends a step. Appends leave at once, since a leader's log promises
// nothing until it votes. All else waits until the step's writes are durable.
func (c *Core) commit() {
	c.finishRejoining()
	c.sendAppends()
	held := c.disk.messages
	now := c.promises()
	changed := now != c.disk.written || len(c.disk.ballots) > 0
	if changed {
		c.disk.ticket++
	}
	if changed || c.disk.dirty {
		c.Store.Put(store.Raft, 0, c.encodeLog())
		c.Store.Commit()
	}
	switch waiting := c.disk.waiting; {
	case changed:
		c.disk.waiting = append(waiting, unsynced{c.disk.ticket, c.now.Steady, c.counts.Executed, now, c.disk.ballots, held})
	case len(waiting) > 0:
		if last := &waiting[len(waiting)-1]; len(last.messages) < maxHeld {
			last.messages = append(last.messages, held...)
		}
	default:
		c.sendHeld(held)
	}
	c.disk.written, c.disk.ballots, c.disk.messages, c.disk.dirty = now, nil, nil, false
}

func (c *Core) sendHeld(messages []raftlog.Outgoing) {
	for i := range messages {
		class := Urgent
		if messages[i].Kind == raftlog.KindAppendReply {
			class = Heartbeat // votes lock entries, and nothing waits for these
		}
		c.Host.Send(messages[i].To, class, encodeRaft(&messages[i].Message))
	}
}

// waited returns how long the oldest commit has been waiting for its sync.
func (d *disk) waited(now time.Duration) time.Duration {
	if len(d.waiting) == 0 {
		return 0
	}
	return now - d.waiting[0].committedAt
}

// maxHeld bounds the replies that wait for one sync, and maxUnsynced the commits
// that may wait before we stop taking entries. Both matter only if the disk hangs.
const (
	maxHeld     = 1024
	maxUnsynced = 64
)

// sendAppends sends the log's appends, and keeps its other messages for the commit.
func (c *Core) sendAppends() {
	messages := c.log.Drain()
	var previous *raftlog.Message
	var encoded []byte
	for i := range messages {
		m := &messages[i].Message
		if m.Kind != raftlog.KindAppend {
			c.disk.messages = append(c.disk.messages, messages[i])
			continue
		}
		if previous == nil || previous.Term != m.Term || previous.Place != m.Place || previous.Last() != m.Last() {
			previous, encoded = m, encodeRaft(m)
		}
		c.Host.Send(messages[i].To, Urgent, encoded)
	}
}

// encodeLog returns the store's Raft row: who wrote it, the term, and the terms of the tail.
// The tail's partial blocks have rows of their own.
func (c *Core) encodeLog() []byte {
	saved := savedLog{SyncMarker{c.Boot, c.disk.ticket}, c.log.Term(), c.locked().Index, c.rejoin.trust, c.rejoin.confirmed, c.log.Tail()}
	return saved.encode()
}

type savedLog struct {
	marker    SyncMarker
	term      chain.Term
	locked    uint64 // index
	trust     diskTrust
	confirmed bool
	tail      []raftlog.Entry
}

func (s *savedLog) encode() []byte {
	b := append(appendNumbers(nil, s.marker.Boot, uint64(s.marker.Ticket), uint64(s.term), s.locked), byte(s.trust))
	b = chain.AppendCount(chain.AppendBool(b, s.confirmed), len(s.tail))
	for _, entry := range s.tail {
		b = appendNumbers(b, uint64(entry.Term))
	}
	return b
}

func (s *savedLog) Read(d *chain.Decoder) {
	s.marker = SyncMarker{d.Uint64(), Ticket(d.Uint64())}
	s.term, s.locked, s.trust, s.confirmed = chain.ReadTerm(d), d.Uint64(), diskTrust(d.Uint8()), d.Bool()
	s.tail = make([]raftlog.Entry, d.Count(1<<20, 8))
	for i := range s.tail {
		s.tail[i].Term = chain.ReadTerm(d)
	}
}

// readLog returns the store's Raft row. Blocks without one were copied from a read node, and are like any old copy.
func readLog(s *store.Store) (*savedLog, error) {
	saved := new(savedLog)
	row, err := s.Get(store.Raft, 0)
	if row != nil {
		saved, err = chain.Decode[savedLog](row)
	} else if s.HasRows(store.Headers) {
		saved.trust = diskUnproven
	}
	if err != nil {
		return nil, fmt.Errorf("%w: the Raft log: %w", store.ErrCorrupt, err)
	}
	return saved, nil
}

// ErrDiskUsed is PermitFirstStart's refusal.
var ErrDiskUsed = errors.New("it has been used on a chain already")

// PermitFirstStart records an operator's word that the network has never run. A validator cannot
// know that by itself, since a disk that was lost looks the same. It refuses a store that shows otherwise.
func PermitFirstStart(s *store.Store) error {
	saved, err := readLog(s)
	if err != nil {
		return err
	}
	if saved.trust > diskNew || len(saved.tail) > 0 || s.HasRows(store.Headers) || s.HasRows(store.Epochs) {
		return ErrDiskUsed
	}
	saved.trust = diskNew
	s.Put(store.Raft, 0, saved.encode())
	s.Commit()
	return s.Sync()
}

// load rebuilds the log from the store, to match the replica.
func (c *Core) load() error {
	saved, err := readLog(c.Store)
	if err != nil {
		return err
	}
	locked := &c.Replica.Locked().Header
	if saved.locked != locked.Index {
		saved.tail = nil // a snapshot was saved, and the crash came before this row was
	}
	for seq := locked.Seq; seq <= c.Replica.Head().Header.Seq; seq++ {
		partial, err := c.loadPartial(seq)
		if err != nil {
			return fmt.Errorf("%w: partial block %d: %w", store.ErrCorrupt, seq, err)
		}
		if c.partials = append(c.partials, c.withEveryLane(partial)); seq == locked.Seq {
			continue
		}
		at := partial.Index - locked.Index - 1
		if at >= uint64(len(saved.tail)) || saved.tail[at].Term != partial.Term || partial.Marks == nil {
			return fmt.Errorf("%w: partial block %d is not in the Raft log", store.ErrCorrupt, seq)
		}
		saved.tail[at].Data = encodeEntry(partial)
	}
	c.log = raftlog.New(c.Network.Voters(), c.Self, saved.term, raftlog.PlaceOf(locked), saved.tail)
	if c.rejoin.trust = min(saved.trust, diskUnproven); c.Predecessor != nil && saved.marker.covers(c.Predecessor.SyncMarker) {
		c.rejoin.trust, c.rejoin.confirmed = min(saved.trust, diskProven), saved.confirmed
	}
	c.disk.written = c.promises()
	c.disk.durable = c.disk.written
	if err := c.loadEvidence(); err != nil {
		return err
	}
	c.Store.Put(store.Raft, 0, c.encodeLog()) // the driver's first marker has our boot number and ticket 0
	c.Store.Commit()
	return c.Store.Sync() // after a kill, what we have just read may be only in the kernel's cache
}

// loadPartial returns one of the replica's partial blocks. The one at which a
// snapshot ends comes without Marks, and nothing but certified history can follow it.
func (c *Core) loadPartial(seq uint64) (*chain.Partial, error) {
	if seq == 0 {
		return c.Network.Origin(), nil
	}
	header := c.Replica.At(seq).Header
	if partial, err := c.Replica.Bodiless(seq); partial != nil || err != nil {
		return partial, err
	}
	row, err := c.Store.Get(store.Wholes, seq)
	if row == nil || err != nil {
		return &chain.Partial{Header: header}, err
	}
	whole, err := chain.Decode[chain.Whole](row)
	if err == nil && whole.Hash != header.Hash {
		err = fmt.Errorf("its body has the hash %v", whole.Hash)
	}
	if err != nil {
		return nil, err
	}
	if seq > c.Replica.Locked().Header.Seq { // we do not remember what we had checked
		c.checks.Extend(c.Network, whole, spread.Set{}, c.now.Steady, 0)
	}
	for _, sub := range whole.SubBlocks {
		if c.Network.Admits(sub, c.Network.Epoch) {
			c.pool.Add(lane.Recalled(sub), c.now.Steady) // if we lead, followers may need the tail's bodies
		}
	}
	return new(whole.Partial), nil
}
