package relay

import (
	"cmp"
	"context"
	"errors"
	"net"
	"runtime"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/protocol/tree"
	"kestrel/internal/state/receiptblock"
	"kestrel/internal/state/replica"
)

const (
	// A partial block within liveWindow of the head is live. Older ones are catching up.
	liveWindow   = 16
	snapshotGain = tree.SnapshotGain

	// A chunk is small, since on a thin link all else waits behind it.
	chunkSize    = 8 << 10
	snapshotRead = 64 << 10
	catchUpBurst = 1 << 20
	// An old partial block is read, decoded and encoded again, so it uses up more of the allowance than its size.
	backfillWeight = 4
	// A snapshot gives way to the link's other traffic, but still gets a chunk through this often.
	slowestChunks = 50 * time.Millisecond
)

// A pump sends one session its stream and its statuses. It pulls the replica's
// feed at the follower's pace, so a slow follower holds up nobody.
type pump struct {
	*session
	serving *follow
	// cursor is the follower's, or nil while there is nothing to stream.
	cursor *replica.Cursor
	// certified is the seq of the last certificate sent.
	certified uint64
	// ahead is the hash of a partial block that was sent before the feed had it.
	ahead chain.Hash
	// begun is what was sent of one before it had a header.
	begun beginning
	// snapshot is the seq of the last one that was sent.
	snapshot uint64

	told   chain.Hash // a validator's head in the last status
	toldAt time.Time
}

func (p *pump) run(ctx context.Context) error {
	heartbeat := time.NewTimer(tree.Heartbeat)
	defer heartbeat.Stop()
	for {
		changed, further := p.server.config.Replica.Changed(), p.server.config.Replica.Ahead.Latest().Superseded()
		if err := p.drain(ctx); err != nil {
			return err
		}
		p.tell()
		if p.cursor == nil && p.server.outlook.Load() != nil {
			changed = nil // a read node's news comes by nudge
		}
		if p.cursor == nil {
			further = nil
		}
		heartbeat.Reset(tree.Heartbeat - time.Since(p.toldAt))
		select {
		case <-changed:
		case <-further:
		case <-p.wake:
		case <-heartbeat.C:
		case <-ctx.Done():
			return nil
		}
	}
}

// tell sends a status if there is news, or if one is due.
func (p *pump) tell() {
	news := p.news.Swap(false)
	if p.server.outlook.Load() == nil {
		news = p.server.config.Replica.Tips().Shown.Hash != p.told
	}
	if news || time.Since(p.toldAt) >= tree.Heartbeat {
		p.told, p.toldAt = p.sendStatus(0), time.Now()
	}
}

// drain sends all that the follower lacks.
func (p *pump) drain(ctx context.Context) error {
	for {
		if err := p.takeOrder(ctx); err != nil || p.cursor == nil || p.server.halted() {
			return err
		}
		step, ok := p.server.config.Replica.Feed.Next(*p.cursor)
		if !ok {
			return cmp.Or(p.sendRuns(), p.sendAhead())
		}
		if p.awaitsRestart(&step) {
			return nil
		}
		*p.cursor = step.Cursor
		if err := p.step(ctx, &step); err != nil {
			return err
		}
	}
}

// awaitsRestart reports whether the follower could verify a step only with a restart, of which it hears once that has begun.
func (p *pump) awaitsRestart(step *replica.Step) bool {
	network, _ := p.server.config.Replica.Epochs.ForReaders()
	if c := step.Certificate; c != nil && c.ByRestart() {
		return network.VerifyCertificate(c) != nil
	}
	return step.Type == api.EventPartial && step.Frame.Header.Term.Epoch() > network.Epoch
}

// sendAhead sends the partial block that this node is still executing, if the follower has all before it.
func (p *pump) sendAhead() error {
	next := p.server.unexecuted.Load()
	if next == nil || next.Header.Hash == p.ahead || !p.cursor.Precedes(&next.Header) {
		return nil
	}
	if next.Runs() == nil && p.begun.isOn(next.Header.Parent) {
		return nil // It came whole, and the follower has its beginning. The feed will have it in runs.
	}
	p.ahead = next.Header.Hash
	return p.sendLive(&next.Header, next.Runs, next.encode)
}

func (p *pump) takeOrder(ctx context.Context) error {
	order := p.order.Load()
	if order == p.serving {
		return nil
	}
	p.serving, p.cursor, p.certified, p.ahead = order, nil, 0, chain.Hash{}
	if order == nil {
		return nil
	}
	r := p.server.config.Replica
	// On a thin link there may be a newer snapshot whenever one has arrived, so what follows one is history.
	loaded := p.snapshot != 0 && order.locked == p.snapshot
	if offer, ok := r.Snapshots.OfferSnapshot(order.locked, order.snapshot); ok && !loaded && r.Snapshots.BeatsHistory(offer, order.locked, snapshotGain+order.snapshotCost) {
		return p.sendSnapshot(ctx)
	}
	p.cursor = new(order.cursor)
	return nil
}

// step sends one step of the feed. Finality and revocation need no message: the follower derives them.
func (p *pump) step(ctx context.Context, step *replica.Step) error {
	switch {
	case step.Type == api.EventPartial:
		return p.sendPartial(ctx, step.Frame)
	case step.Type == api.EventLocked && step.Certificate != nil && !p.spares(step.Position.Seq):
		p.certified = step.Position.Seq
		message := encodeCertificate(step.Certificate)
		if step.Certificate.ByRestart() {
			p.headerMutex.Lock()
			p.sendEpochs()
			p.headerMutex.Unlock()
		}
		p.sendUrgent(message)
		return p.sent("certificate", message)
	case step.Type == api.EventReset:
		return p.sendSnapshot(ctx)
	}
	return nil
}

func (p *pump) sendPartial(ctx context.Context, frame *chain.Frame) error {
	header, head := &frame.Header, p.server.config.Replica.Tips().Shown.Seq
	sent := header.Hash == p.ahead
	if p.ahead = (chain.Hash{}); sent {
		return nil
	}
	encode := func() []byte { return p.server.config.Replica.AppendFrame([]byte{kindFrame}, frame) }
	if header.Seq+tree.PromptWindow < head {
		p.giveWay(tree.SlowestPace)
	}
	if header.Seq+liveWindow > head {
		return p.sendLive(header, func() []receiptblock.Run { return p.server.config.Replica.Runs(frame) }, encode)
	}
	message := encode()
	if err := p.spendAllowance(ctx, len(message)*backfillWeight); err != nil {
		return err
	}
	p.sendFrame(header, message)
	return p.sent("backfill", message)
}

// spares reports whether the follower can do without a certificate. Each locks all before it
// and is dear to check, so far behind the latest lock, one for each block is enough.
func (p *pump) spares(seq uint64) bool {
	return seq < p.certified+chain.PartialsPerBlock && seq+liveWindow < p.server.config.Replica.Tips().Locked.Seq
}

// sendSnapshot ends the stream. The follower asks again once it has loaded the snapshot.
func (p *pump) sendSnapshot(ctx context.Context) error {
	p.cursor = nil
	offer, ok := p.server.config.Replica.Snapshots.OfferSnapshot(p.serving.locked, p.serving.snapshot)
	if !ok {
		return errors.New("neither history nor a snapshot reaches the follower")
	}
	p.snapshot = offer.Seq
	var read []byte
	for at, end := offer.From, offer.From.Offset+offer.Left; at.Offset < end && p.order.Load() == p.serving; {
		if len(read) == 0 {
			// A whole read is paid for, or a follower could ask again after each first chunk.
			if err := p.spendAllowance(ctx, snapshotRead); err != nil {
				return err
			}
			read = p.server.config.Replica.Snapshots.ReadSnapshot(at, snapshotRead)
		}
		if len(read) == 0 {
			return errors.New("the snapshot was replaced while it was being sent")
		}
		data := read[:min(len(read), chunkSize)]
		p.giveWay(slowestChunks)
		message := (&chunk{at: at, data: data}).encode()
		p.sendUrgent(message)
		if err := p.sent("snapshot", message); err != nil {
			return err
		}
		read, at.Offset = read[len(data):], at.Offset+uint64(len(data))
	}
	return nil
}

// giveWay comes before each message to a follower that is catching up.
func (p *pump) giveWay(longest time.Duration) {
	p.link.AwaitSpare(longest)
	runtime.Gosched() // on one thread, the live stream would otherwise wait for a whole time slice
	p.tell()
}

// spendAllowance bounds the processor time and disk reads of all the followers that are catching up.
func (p *pump) spendAllowance(ctx context.Context, cost int) error {
	for ; cost > 0; cost -= catchUpBurst {
		if err := p.server.catchUp.WaitN(ctx, min(cost, catchUpBurst)); err != nil {
			return err
		}
	}
	return nil
}

// sent counts a message, and waits for room for the next. So what a slow follower lacks waits in the replica, not in a queue.
func (p *pump) sent(kind string, message []byte) error {
	p.server.sent.WithLabelValues(kind).Add(float64(len(message)))
	if !p.link.AwaitRoom() {
		return net.ErrClosed
	}
	return nil
}
