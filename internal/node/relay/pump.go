package relay

import (
	"context"
	"errors"
	"net"
	"runtime"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/protocol/tree"
	"kestrel/internal/state/replica"
)

const (
	// A partial block within liveWindow of the head is live. Older ones are catching up.
	liveWindow = 16
	// snapshotGain is how many partial blocks a snapshot must save. Short of
	// that, replaying is quick enough and spares the follower's clients a reset.
	snapshotGain = 300

	chunkSize    = 256 << 10
	catchUpBurst = 1 << 20
	// An old partial block is read, decoded and encoded again, so it uses up more of the allowance than its size.
	backfillWeight = 4
	// queueTarget keeps what waits for a slow follower in the replica, not in its queue.
	queueTarget = 256 << 10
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

	told   chain.Hash // a validator's head in the last status
	toldAt time.Time
}

func (p *pump) run(ctx context.Context) error {
	heartbeat := time.NewTimer(tree.Heartbeat)
	defer heartbeat.Stop()
	for {
		changed := p.server.config.Replica.Changed()
		if err := p.drain(ctx); err != nil {
			return err
		}
		p.tell()
		if p.cursor == nil && p.server.outlook.Load() != nil {
			changed = nil // a read node's news comes by nudge
		}
		heartbeat.Reset(tree.Heartbeat - time.Since(p.toldAt))
		select {
		case <-changed:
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
		status := p.server.status()
		p.told, p.toldAt = status.header.Hash, time.Now()
		p.send(status.encode())
	}
}

// drain sends all that the follower lacks.
func (p *pump) drain(ctx context.Context) error {
	for {
		if err := p.takeOrder(ctx); err != nil || p.cursor == nil || p.server.halted() {
			return err
		}
		step, ok := p.server.config.Replica.Next(*p.cursor)
		if !ok {
			return nil
		}
		*p.cursor = step.Cursor
		if err := p.step(ctx, &step); err != nil {
			return err
		}
	}
}

func (p *pump) takeOrder(ctx context.Context) error {
	order := p.order.Load()
	if order == p.serving {
		return nil
	}
	p.serving, p.cursor, p.certified = order, nil, 0
	if order == nil {
		return nil
	}
	if seq, _, ok := p.server.config.Replica.Snapshot(); ok && seq > snapshotGain && seq-snapshotGain > order.locked {
		return p.sendSnapshot(ctx)
	}
	p.cursor = new(order.cursor)
	return nil
}

// step sends one step of the feed. Finality and revocation need no message: the follower derives them.
func (p *pump) step(ctx context.Context, step *replica.Step) error {
	server := p.server
	live := step.Position.Seq+liveWindow > server.config.Replica.Tips().Shown.Seq
	switch {
	case step.Type == api.EventPartial:
		encode := func() []byte { return encodeFrame(step.Frame, server.config.Genesis) }
		if live {
			return p.sendLive("partial", server.frames.message(&step.Frame.Header, encode))
		}
		return p.sendPaced(ctx, "backfill", encode(), backfillWeight)
	case step.Type == api.EventLocked && step.Certificate != nil && !p.spares(step.Position.Seq):
		p.certified = step.Position.Seq
		return p.sendLive("certificate", encodeCertificate(step.Certificate))
	case step.Type == api.EventReset:
		return p.sendSnapshot(ctx)
	}
	return nil
}

// spares reports whether the follower can do without a certificate. Each locks all before it
// and is dear to check, so far behind the latest lock, one for each block is enough.
func (p *pump) spares(seq uint64) bool {
	return seq < p.certified+chain.PartialsPerBlock && seq+liveWindow < p.server.config.Replica.Tips().Locked.Seq
}

// sendSnapshot ends the stream. The follower asks again once it has loaded the snapshot.
func (p *pump) sendSnapshot(ctx context.Context) error {
	p.cursor = nil
	seq, size, ok := p.server.config.Replica.Snapshot()
	if !ok || seq <= p.serving.locked {
		return errors.New("neither history nor a snapshot reaches the follower")
	}
	for offset := 0; offset < size && p.order.Load() == p.serving; {
		data := p.server.config.Replica.SnapshotChunk(seq, offset, chunkSize)
		if len(data) == 0 {
			return errors.New("the snapshot was replaced while it was being sent")
		}
		piece := chunk{size: uint64(size), offset: uint64(offset), data: data}
		if err := p.sendPaced(ctx, "snapshot", piece.encode(), 1); err != nil {
			return err
		}
		offset += len(data)
	}
	return nil
}

func (p *pump) sendPaced(ctx context.Context, kind string, message []byte, weight int) error {
	for cost := len(message) * weight; cost > 0; cost -= catchUpBurst {
		if err := p.server.catchUp.WaitN(ctx, min(cost, catchUpBurst)); err != nil {
			return err
		}
	}
	runtime.Gosched() // on one thread, the live stream would otherwise wait for a whole time slice
	p.tell()
	return p.sendLive(kind, message)
}

func (p *pump) sendLive(kind string, message []byte) error {
	if !p.link.AwaitRoom(queueTarget) {
		return net.ErrClosed
	}
	p.send(message)
	p.server.sent.WithLabelValues(kind).Add(float64(len(message)))
	return nil
}
