package consensus

import (
	"errors"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/catchup"
	"kestrel/internal/protocol/chainlog"
	"kestrel/internal/protocol/env"
	"kestrel/internal/protocol/wire"
	"kestrel/internal/state/replica"
)

// A catchUpMessage carries a message of package catchup.
type catchUpMessage struct {
	body interface{ Read(*chain.Decoder) }
	// unreadable is why Prepare could not decode a history's receipts.
	unreadable error
}

func newCatchUpMessage(kind uint8) *catchUpMessage {
	switch kind {
	case wire.KindWantHistory:
		return &catchUpMessage{body: new(catchup.Request)}
	case wire.KindHistory:
		return &catchUpMessage{body: new(catchup.History)}
	case wire.KindSnapshotChunk:
		return &catchUpMessage{body: new(catchup.SnapshotChunk)}
	case wire.KindWantTiles:
		return &catchUpMessage{body: new(catchup.TileRequest)}
	default:
		return &catchUpMessage{body: new(catchup.Tiles)}
	}
}

func (m *catchUpMessage) Read(d *chain.Decoder) { m.body.Read(d) }

func (m *catchUpMessage) Check(network *chain.Network, _ chain.Validator) error {
	if history, ok := m.body.(*catchup.History); ok {
		return history.Check(network)
	}
	return nil
}

// Prepare does the decoding that needs the ledger, unless that is done already. The core would do it too, but it is a quarter
// of the work of catching up, and safe on any goroutine. So a driver calls it after Decode.
func Prepare(r replica.ReceiptDecoder, message Message) {
	if m, ok := message.(*catchUpMessage); ok {
		if history, ok := m.body.(*catchup.History); ok && history.Frames == nil {
			m.unreadable = history.DecodeReceipts(r)
		}
	}
}

func encodeCatchUp(m catchup.Message) []byte {
	var kind byte
	switch m.(type) {
	case *catchup.Request:
		kind = wire.KindWantHistory
	case *catchup.StoredHistory:
		kind = wire.KindHistory
	case *catchup.SnapshotChunk:
		kind = wire.KindSnapshotChunk
	case *catchup.TileRequest:
		kind = wire.KindWantTiles
	case *catchup.Tiles:
		kind = wire.KindTiles
	}
	return m.Append([]byte{kind})
}

// fitCatchUp makes the parts that keep something for each peer, but nothing that would be missed when the number of seats changes.
func (c *Core) fitCatchUp() {
	c.heard = env.Resized(c.heard, c.Network.Size())
	c.fetcher = catchup.NewFetcher(fetchTarget{c}, c.health, c.sendCatchUp, c.Logger)
	c.server = catchup.NewServer(c.Replica, c.log.Store, c.health, c.sendCatchUp, c.config.BriefFrom)
	if c.config.Beside != nil {
		c.server.Beside = c.config.Beside
	}
	c.tiles = catchup.NewTileExchange(c.Replica, c.health.Detector, c.sendCatchUp)
}

// sendCatchUp is the catchup.Send of a core. Requests and refusals must not wait behind bulk data.
func (c *Core) sendCatchUp(to chain.Validator, m catchup.Message) []byte {
	class, data := wire.Bulk, encodeCatchUp(m)
	if history, ok := m.(*catchup.StoredHistory); ok && len(history.Wholes) == 0 || data[0] == wire.KindWantHistory || data[0] == wire.KindWantTiles {
		class = wire.Reliable
	}
	c.Send(to, class, data)
	return data
}

// hearsWhileStopped reports whether a validator that has stopped for a restart needs the message: to serve history, or to be freed by it.
func hearsWhileStopped(message Message) bool {
	switch message.(type) {
	case *catchUpMessage, *status, *wantEpochs, *chain.PackedProofs:
		return true
	}
	return false
}

// fetchWhileStopped takes the locks that peers have. If those disprove the restart or the end that it has stopped for, the validator rejoins.
func (c *Core) fetchWhileStopped() {
	c.askForEpochs()
	c.fetcher.TakeAnswer(c.Now)
	c.fetcher.Step(c.Now)
	if c.Replica.Epochs.Obstacle() == nil {
		c.followEpoch()
		c.takeSeat()
	}
	c.commit()
}

func (c *Core) onCatchUp(from chain.Validator, message *catchUpMessage) {
	switch m := message.body.(type) {
	case *catchup.Request:
		c.server.Hear(c.Now, from, m, !c.log.LockIsStale())
	case *catchup.History:
		switch Prepare(c.Replica.Reader, message); {
		case message.unreadable == nil:
			c.fetcher.HearHistory(c.Now, from, m)
		case c.log.Holds(m.Wholes[0].Seq-1, m.Wholes[0].Parent):
			c.Reject(from, message.unreadable)
		default: // Receipts name accounts by number, and the other side of a fork has its own numbers. So this is no lie, but no answer either.
			c.fetcher.HearHistory(c.Now, from, new(catchup.History))
		}
	case *catchup.SnapshotChunk:
		if lie := c.fetcher.HearChunk(c.Now, from, m); lie != nil {
			c.Reject(from, lie)
		}
	case *catchup.TileRequest:
		c.tiles.Serve(c.Now, from, m)
	case *catchup.Tiles:
		if c.tiles.Take(c.Now, from, m) {
			c.log.Touch()
		}
	}
}

// fetchTarget is the catchup.Chain of a core: all that a fetcher may do to it.
type fetchTarget struct{ core *Core }

func (t fetchTarget) Locked() uint64                         { return t.core.log.Locked().Seq }
func (t fetchTarget) Head() uint64                           { return t.core.log.Head().Seq }
func (t fetchTarget) Holds(seq uint64, hash chain.Hash) bool { return t.core.log.Holds(seq, hash) }

func (t fetchTarget) Apply(run []chainlog.Fetched, certificate *chain.Certificate) error {
	return t.core.applyHistory(run, certificate)
}

func (t fetchTarget) Download() catchup.Download { return t.core.Replica.Download() }

func (t fetchTarget) Restore(proof *chain.Ancestor) error { return t.core.log.Restore(proof) }

func (t fetchTarget) RaftTimeout() time.Duration {
	switch {
	case !t.core.election.Rejoined() || !t.core.log.HasBase() || t.core.health.Flow.BacksOff() || t.core.health.Flow.FollowsReceipts():
		return 0
	case t.core.election.AwaitsBodies():
		return env.Never
	default:
		return t.core.election.Timeout()
	}
}

// TakeHistory applies a run that has passed History.Check, from a node that has no link to us. It fails unless View.Stranded holds.
func (c *Core) TakeHistory(run []chainlog.Fetched, certificate *chain.Certificate) error {
	if c.followEpoch(); !c.stranded() {
		return errors.New("the history is no longer needed")
	}
	return c.applyHistory(run, certificate)
}

func (c *Core) stranded() bool {
	return c.seat.held && !c.log.Halted() && (c.log.LockIsStale() || !c.log.HasBase()) && c.fetcher.Furthest() <= c.log.Locked().Seq &&
		!c.election.AwaitsLaterEpochs()
}

func (c *Core) applyHistory(run []chainlog.Fetched, certificate *chain.Certificate) error {
	extended, err := c.log.ApplyHistory(run, certificate)
	if extended && c.fetcher.Furthest() <= certificate.Seq {
		c.election.NoteLevel()
	}
	return err
}
