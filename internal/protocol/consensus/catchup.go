package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/raftlog"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

const (
	// lagPatience is how long a voter waits for Raft to bring what a peer has locked.
	lagPatience = 350 * time.Millisecond
	// answerPatience is how long a request waits before another peer is asked.
	answerPatience = time.Second
	// retryInterval is the least time before a peer that has failed us is asked again.
	retryInterval = 100 * time.Millisecond
	// A peer that is more than snapshotGap partial blocks behind our snapshot is sent that instead.
	snapshotGap = 600
	// One answer holds at most maxHistoryRun partial blocks, and stops soon after chunkSize bytes.
	// It may be boost times that for a peer whose link is so quick that it will not lose patience.
	maxHistoryRun = 64
	chunkSize     = 1 << 20
	boost         = 4
	// maxUncertified bounds the partial blocks held while waiting for their certificate.
	maxUncertified  = 2 * maxHistoryRun
	maxSnapshotSize = 1 << 31
	// A source feeds at most fanOut peers at once, each for as long as it asks again within seatFor.
	// It turns others away, to those whom it has fed, but none for longer than answerPatience.
	fanOut  = 2
	seatFor = 500 * time.Millisecond
)

// catchUp fetches what is already locked. It trusts no peer: history counts
// only with a certificate, and a snapshot only with a certified state root.
type catchUp struct {
	// goal is a seq that a peer had locked at goalAt.
	goal   uint64
	goalAt time.Duration
	// hurryUntil is a little after we were last far behind. Raft can take over only from
	// close behind the head, and waiting for it each time would keep us from getting there.
	hurryUntil time.Duration

	asking   bool
	asked    wantHistory
	source   chain.Validator
	askedAt  time.Duration
	failedAt map[chain.Validator]time.Duration

	uncertified               []*chain.Whole
	snapshotSeq, snapshotSize uint64
	snapshot                  []byte
}

// fetchHistory asks a peer for history if we have been behind for too long.
func (c *Core) fetchHistory() {
	u := &c.catchUp
	if u.asking {
		if c.now.Steady-u.askedAt > answerPatience || !c.roster.peers[u.source].live {
			c.giveUpSource()
		}
		return
	}
	if u.goal <= c.locked().Seq || c.now.Steady-u.goalAt > answerPatience {
		u.goal, u.goalAt = 0, c.now.Steady
		for _, p := range c.roster.living() {
			u.goal = max(u.goal, p.locked)
		}
	}
	if u.goal <= c.locked().Seq || c.rejoin.done && c.now.Steady-u.goalAt < lagPatience && c.now.Steady >= u.hurryUntil {
		return
	}
	if source, ok := c.nearestSource(); ok {
		u.source = source
		c.ask(wantHistory{seq: c.locked().Seq + 1})
	}
}

// nearestSource returns the nearest peer that is ahead of us. One that has failed us lately
// comes last, but it may be the only one, and the chain may be waiting for us.
func (c *Core) nearestSource() (source chain.Validator, ok bool) {
	nearest := never
	for v, p := range c.roster.living() {
		failedAt, failed := c.catchUp.failedAt[v]
		since, distance := c.now.Steady-failedAt, p.quickest().roundTrip+p.Backlog
		if failed && since < 2*answerPatience {
			distance = unreachable - since
		}
		if p.locked > c.locked().Seq && distance < nearest && (!failed || since > retryInterval) {
			source, nearest, ok = v, distance, true
		}
	}
	return source, ok
}

func (c *Core) ask(want wantHistory) {
	c.catchUp.asking, c.catchUp.asked, c.catchUp.askedAt = true, want, c.now.Steady
	c.Host.Send(c.catchUp.source, want.encode())
}

func (c *Core) giveUpSource() {
	if c.catchUp.failedAt == nil {
		c.catchUp.failedAt = map[chain.Validator]time.Duration{}
	}
	c.catchUp.failedAt[c.catchUp.source] = c.now.Steady
	c.endRequest()
}

func (c *Core) endRequest() {
	c.catchUp.asking, c.catchUp.uncertified, c.catchUp.snapshot = false, nil, nil
}

// serveHistory answers each peer's latest request, once it has paid for the answers before.
func (c *Core) serveHistory() {
	for v, p := range c.roster.others() {
		if p.wants == nil || p.paidUpAt > c.now.Steady {
			continue
		}
		if c.turnsAway(p) {
			c.Host.Send(v, p.charge(c.now.Steady, encodeHistory(nil, nil)))
		} else {
			size := chunkSize
			if p.answeredWithin(c.now.Steady, answerPatience/(boost+1)) {
				size *= boost
			}
			c.Host.SendBulk(v, p.charge(c.now.Steady, c.answerHistory(p.wants, size)))
			p.answeredAt, p.turnedAwayAt = c.now.Steady, 0
		}
		p.wants = nil
	}
}

// turnsAway reports whether a peer had better ask someone else. Many who share one
// source all advance in step, so that none ever has anything to give another.
func (c *Core) turnsAway(asker *peer) bool {
	seated := 0
	for _, p := range c.roster.living() {
		if p.answeredWithin(c.now.Steady, seatFor) && p.locked+maxUnlocked < c.locked().Seq {
			seated++
		}
	}
	if seated < fanOut || asker.wants.offset > 0 || asker.answeredWithin(c.now.Steady, seatFor) {
		return false
	}
	asker.turnedAwayAt = cmp.Or(asker.turnedAwayAt, c.now.Steady)
	return c.now.Steady-asker.turnedAwayAt < answerPatience
}

// answerHistory returns history, or a snapshot if that is much nearer or all we have.
func (c *Core) answerHistory(want *wantHistory, limit int) []byte {
	seq, size, ok := c.Replica.Snapshot()
	if want.offset == 0 && (!ok || seq < want.seq || seq-want.seq < snapshotGap) {
		if wholes, certificate := c.readHistory(want.seq, limit); len(wholes) > 0 {
			return encodeHistory(wholes, certificate)
		}
	}
	chunk := snapshotChunk{seq: seq, size: uint64(size), offset: want.offset}
	if ok && seq >= want.seq && want.offset < maxSnapshotSize {
		if want.offset > 0 && want.seq != seq {
			chunk.seq, chunk.size = want.seq, maxSnapshotSize // the one before; the asker knows its size
		}
		chunk.data = c.Replica.SnapshotChunk(chunk.seq, int(want.offset), chunkSize)
	}
	if len(chunk.data) == 0 {
		return encodeHistory(nil, nil)
	}
	return chunk.encode()
}

// readHistory returns a run of locked partial blocks, ending at a certificate if it can.
func (c *Core) readHistory(from uint64, limit int) (wholes [][]byte, certificate *chain.Certificate) {
	certified := 0
	for seq, size := from, 0; seq <= c.locked().Seq && len(wholes) < maxHistoryRun && size < limit; seq++ {
		whole, err := c.Store.Get(store.Wholes, seq)
		if whole == nil || err != nil {
			break
		}
		wholes, size = append(wholes, whole), size+len(whole)
		if found := c.Replica.Certificate(seq); found != nil && found.Seq == seq {
			certificate, certified = found, len(wholes)
		}
	}
	if certificate != nil {
		wholes = wholes[:certified]
	}
	return wholes, certificate
}

func (c *Core) onHistory(from chain.Validator, h *history) {
	u := &c.catchUp
	if !u.asking || from != u.source || len(h.wholes) > 0 && h.wholes[0].Seq != u.asked.seq {
		return // an answer to another question would let its sender stay our source for ever
	}
	for i := range h.wholes {
		u.uncertified = append(u.uncertified, &h.wholes[i])
	}
	switch {
	case len(h.wholes) == 0 || len(u.uncertified) > maxUncertified:
		c.giveUpSource()
	case h.certificate == nil:
		c.ask(wantHistory{seq: h.wholes[len(h.wholes)-1].Seq + 1})
	default:
		c.takeHistory(h.certificate)
	}
}

// takeHistory applies the run that a certificate has completed. If there is much more, it asks for that first.
func (c *Core) takeHistory(certificate *chain.Certificate) {
	u, run, head := &c.catchUp, c.catchUp.uncertified, c.head().Seq
	c.endRequest()
	more := certificate.Seq > head && c.roster.peers[u.source].locked > certificate.Seq+maxUnlocked/2
	if nearest, ok := c.nearestSource(); more && ok && nearest == u.source {
		c.ask(wantHistory{seq: certificate.Seq + 1})
	}
	if c.applyHistory(run, certificate) != nil {
		c.giveUpSource()
	} else if more || certificate.Seq > head+maxUnlocked/2 {
		u.hurryUntil = c.now.Steady + answerPatience
	}
}

// applyHistory makes a run of partial blocks, the last of them certified, our locked chain.
func (c *Core) applyHistory(run []*chain.Whole, certificate *chain.Certificate) error {
	for len(run) > 0 && (run[0].Seq <= c.locked().Seq || c.holds(run[0].Seq, run[0].Hash)) {
		run = run[1:]
	}
	if len(run) == 0 {
		if certificate.Seq > c.locked().Seq && c.holds(certificate.Seq, certificate.Hash) {
			c.lock(certificate)
		}
		return nil
	}
	if !c.holds(run[0].Seq-1, run[0].Parent) {
		return errors.New("the history does not join our chain")
	}
	branch, parent := make([]built, len(run)), c.tip(run[0].Seq-1)
	for i, whole := range run {
		if err := whole.Follows(&parent.whole.Header); err != nil {
			return err
		}
		branch[i] = built{whole: whole}
		parent = branch[i]
	}
	c.compareHeaders([]*chain.Partial{&run[0].Partial})
	c.revoke(run[0].Seq-1, certificate.Term)
	for _, b := range branch {
		b.executed = c.Replica.Execute(c.Replica.Head(), b.whole.Slot, b.whole.Unexecuted())
		if b.executed.Header.Receipts != b.whole.Receipts {
			panic(fmt.Sprintf("consensus: our ledger disagrees with certified partial block %d", b.whole.Seq))
		}
		b.executed.Header = b.whole.Header
		c.extend(b)
	}
	c.counts.Fetched += uint64(len(run))
	c.gossip.news = true // others may be waiting to fetch the same from us
	c.restartLog()
	c.lock(certificate)
	return nil
}

// restartLog replaces the log with one that ends at the head, which is certified.
// Nothing that it drops was committed, or ever can be.
func (c *Core) restartLog() {
	c.log = raftlog.New(c.Network.Size(), c.Self, c.log.Term(), raftlog.PlaceOf(&c.head().Header), nil)
	c.noteProgress(c.log.Last())
	c.disk.dirty = true
}

func (c *Core) onSnapshotChunk(from chain.Validator, chunk *snapshotChunk) {
	u := &c.catchUp
	if !u.asking || from != u.source || chunk.offset != uint64(len(u.snapshot)) || chunk.offset > 0 && chunk.seq != u.snapshotSeq {
		return
	}
	if chunk.offset == 0 {
		u.snapshotSeq, u.snapshotSize = chunk.seq, chunk.size
	}
	var err error
	switch u.snapshot = append(u.snapshot, chunk.data...); {
	case uint64(len(u.snapshot)) >= u.snapshotSize:
		err = c.restore(u.snapshot)
	case len(chunk.data) < chunkSize:
		err = fmt.Errorf("%w: it comes in crumbs", replica.ErrFalseSnapshot)
	default:
		c.ask(wantHistory{seq: u.snapshotSeq, offset: uint64(len(u.snapshot))})
		return
	}
	if errors.Is(err, replica.ErrFalseSnapshot) { // an old one is no lie: we may have moved on
		c.Reject(from, err)
	}
	if err != nil {
		c.giveUpSource()
	}
	c.endRequest()
}

// restore jumps to a snapshot, which must lie beyond all that our log may have promised.
func (c *Core) restore(snapshot []byte) error {
	locked, head := c.locked().Seq, c.head().Seq
	if err := c.Replica.RestoreBeyond(head, snapshot); err != nil {
		return err
	}
	for seq := locked + 1; seq <= head; seq++ {
		c.Store.Delete(store.Wholes, seq)
	}
	c.partials = []*chain.Partial{{Header: c.Replica.Locked().Header}}
	c.restartLog()
	c.counts.Restored++
	c.Log.Info("loaded a snapshot", "block", c.locked().Block)
	return nil
}
