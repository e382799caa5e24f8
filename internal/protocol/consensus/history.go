package consensus

import (
	"errors"
	"fmt"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/catchup"
	"kestrel/internal/protocol/raftlog"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

// A catchUpMessage carries a message of package catchup.
type catchUpMessage struct {
	body interface{ Read(*chain.Decoder) }
}

func newCatchUpMessage(kind uint8) *catchUpMessage {
	switch kind {
	case kindWantHistory:
		return &catchUpMessage{new(catchup.Request)}
	case kindHistory:
		return &catchUpMessage{new(catchup.History)}
	case kindSnapshotChunk:
		return &catchUpMessage{new(catchup.SnapshotChunk)}
	case kindWantTiles:
		return &catchUpMessage{new(catchup.TileRequest)}
	default:
		return &catchUpMessage{new(catchup.Tiles)}
	}
}

func (m *catchUpMessage) Read(d *chain.Decoder) { m.body.Read(d) }

func (m *catchUpMessage) check(network *chain.Network, _ chain.Validator) error {
	if history, ok := m.body.(*catchup.History); ok {
		return history.Check(network)
	}
	return nil
}

// Prepare does the decoding that needs the ledger, unless that is done already. The core would do it too, but it is a quarter
// of the work of catching up, and safe on any goroutine. So a driver calls it after Decode, and rejects the message if it fails.
func Prepare(r *replica.Reader, message Message) error {
	if m, ok := message.(*catchUpMessage); ok {
		if history, ok := m.body.(*catchup.History); ok && history.Frames == nil {
			return history.DecodeReceipts(r)
		}
	}
	return nil
}

func encodeCatchUp(m catchup.Message) []byte {
	var kind byte
	switch m.(type) {
	case *catchup.Request:
		kind = kindWantHistory
	case *catchup.StoredHistory:
		kind = kindHistory
	case *catchup.SnapshotChunk:
		kind = kindSnapshotChunk
	case *catchup.TileRequest:
		kind = kindWantTiles
	case *catchup.Tiles:
		kind = kindTiles
	}
	return m.Append([]byte{kind})
}

// sendCatchUp is the catchup.Send of a core. Requests and refusals must not wait behind bulk data.
func (c *Core) sendCatchUp(to chain.Validator, m catchup.Message) []byte {
	class, data := Bulk, encodeCatchUp(m)
	if history, ok := m.(*catchup.StoredHistory); ok && len(history.Wholes) == 0 || data[0] == kindWantHistory || data[0] == kindWantTiles {
		class = Reliable
	}
	c.Host.Send(to, class, data)
	return data
}

// servesCatchUp reports whether a source of history needs the message.
func servesCatchUp(message Message) bool {
	if m, ok := message.(*catchUpMessage); ok {
		_, wantsHistory := m.body.(*catchup.Request)
		_, wantsTiles := m.body.(*catchup.TileRequest)
		return wantsHistory || wantsTiles
	}
	_, ok := message.(*status)
	return ok
}

func (c *Core) onCatchUp(from chain.Validator, message *catchUpMessage) {
	switch m := message.body.(type) {
	case *catchup.Request:
		c.server.Hear(c.now.Steady, from, m, c.roster.peers[from].load.Lateness, !c.lockIsStale())
	case *catchup.History:
		if err := Prepare(c.Replica.Reader, message); err != nil {
			c.Reject(from, err)
			return
		}
		c.fetcher.HearHistory(c.now.Steady, from, m)
	case *catchup.SnapshotChunk:
		if lie := c.fetcher.HearChunk(c.now.Steady, from, m); lie != nil {
			c.Reject(from, lie)
		}
	case *catchup.TileRequest:
		c.tiles.Serve(c.now.Steady, from, m)
	case *catchup.Tiles:
		c.disk.dirty = c.tiles.Take(c.now.Steady, from, m) || c.disk.dirty
	}
}

// fetchTarget is the catchup.Chain of a core: all that a fetcher may do to it.
type fetchTarget struct{ core *Core }

func (t fetchTarget) Locked() uint64                         { return t.core.locked().Seq }
func (t fetchTarget) Head() uint64                           { return t.core.head().Seq }
func (t fetchTarget) Holds(seq uint64, hash chain.Hash) bool { return t.core.holds(seq, hash) }

func (t fetchTarget) Apply(run []catchup.Fetched, certificate *chain.Certificate) error {
	return t.core.applyHistory(run, certificate)
}

func (t fetchTarget) Download() catchup.Download { return t.core.Replica.Download() }

func (t fetchTarget) Restore(proof *chain.Ancestor) error { return t.core.restore(proof) }

func (t fetchTarget) RaftTimeout() time.Duration {
	switch {
	case !t.core.rejoin.done() || !t.core.hasBase():
		return 0
	case t.core.awaitsBodies():
		return never
	default:
		return t.core.timeout()
	}
}

// TakeHistory applies a run that has passed History.Check, from a node that has no link to us. It fails unless View.Stranded holds.
func (c *Core) TakeHistory(run []catchup.Fetched, certificate *chain.Certificate) error {
	if c.followEpoch(); !c.stranded() {
		return errors.New("the history is no longer needed")
	}
	return c.applyHistory(run, certificate)
}

func (c *Core) stranded() bool {
	return c.seat.held && !c.forks.halted() && (c.lockIsStale() || !c.hasBase()) && c.fetcher.Furthest() <= c.locked().Seq
}

// applyHistory makes a run of partial blocks, the last of them certified, our locked chain.
func (c *Core) applyHistory(run []catchup.Fetched, certificate *chain.Certificate) error {
	if _, err := c.Network.CommitteeFor(certificate.Term, certificate.Seq, certificate.Hash); err != nil {
		return err // a restart has left it out since it was checked
	}
	anchor := chain.Anchor{Certificate: certificate}
	for _, whole := range run {
		anchor.Headers = append(anchor.Headers, whole.Header)
	}
	if err := c.Replica.Forks().CheckAnchor(anchor); err != nil {
		return err
	}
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
	parent := &c.tip(run[0].Seq - 1).whole.Header
	for _, fetched := range run {
		if err := fetched.Follows(parent); err != nil {
			return err
		}
		parent = &fetched.Header
	}
	executed, err := c.executeCertified(run)
	if err != nil {
		return err
	}
	c.compareHeaders([]*chain.Partial{&run[0].Partial})
	c.revoke(run[0].Seq-1, certificate.Term)
	for i, fetched := range run {
		if fetched.Frame.Frame == nil {
			c.extend(built{fetched.Whole, executed[i]})
		} else {
			c.adopt(&fetched.Partial, executed[i])
			c.Store.Put(store.Bodiless, fetched.Seq, fetched.Partial.Append(nil))
		}
	}
	c.counts.Fetched += uint64(len(run))
	c.gossip.news = true // others may be waiting to fetch the same from us
	c.restartLog()
	c.lock(certificate)
	c.Replica.MergeOld()
	if c.turn.newest == c.log.Last() && c.fetcher.Furthest() <= certificate.Seq {
		c.turn.progressAt = c.lockDate() // if that is long ago, the others are waiting for us to join a failover
	}
	return nil
}

// executeCertified executes a run that joins our chain, and changes nothing. It fails if receipts that
// came in brief, and could not be checked any sooner, are not those of their header.
func (c *Core) executeCertified(run []catchup.Fetched) (_ []*replica.Executed, err error) {
	executed, parent := make([]*replica.Executed, len(run)), c.Replica.At(run[0].Seq-1)
	for i, fetched := range run {
		c.counts.Work += uint64(fetched.Count)
		var agrees bool
		if fetched.Frame.Frame != nil {
			if fetched.Frame, err = c.Replica.Complete(parent, fetched.Frame); err != nil {
				return nil, err
			}
			parent, err = c.Replica.VerifyDecoded(parent, fetched.Frame)
			agrees = err == nil
		} else {
			parent = c.Replica.Execute(parent, fetched.Term.Epoch(), fetched.Slot, fetched.Unexecuted())
			agrees = parent.Header.Receipts == fetched.Receipts && parent.Header.Ancestors == fetched.Ancestors
			parent.Header = fetched.Header
		}
		if executed[i] = parent; !agrees {
			panic(fmt.Sprintf("consensus: our chain disagrees with certified partial block %d", fetched.Seq))
		}
	}
	return executed, nil
}

// restartLog replaces the log with one that ends at the head, which is certified.
// Nothing that it drops was committed, or ever can be.
func (c *Core) restartLog() {
	c.log = raftlog.New(c.Network.Voters(), c.Self, c.log.Term(), raftlog.PlaceOf(&c.head().Header), nil)
	c.noteProgress(c.log.Last())
	c.disk.dirty = true
}

// restore jumps to a snapshot whose partial block we do not hold. So each
// entry of our tail is either covered by the snapshot, or can never be committed.
func (c *Core) restore(proof *chain.Ancestor) error {
	locked, head := c.locked().Seq, c.head().Seq
	if err := c.Replica.Restore(proof); err != nil {
		return err
	}
	for seq := locked + 1; seq <= head; seq++ {
		c.Store.Delete(store.Wholes, seq)
	}
	c.partials = []*chain.Partial{{Header: c.Replica.Locked().Header}}
	c.checks.Keep(c.locked().Seq, c.locked().Seq)
	c.restartLog()
	c.counts.Restored++
	c.Log.Info("loaded a snapshot", "block", c.locked().Block)
	return nil
}
