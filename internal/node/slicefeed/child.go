package slicefeed

import (
	"context"
	"errors"
	"net"
	"slices"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/limit"
	"kestrel/internal/protocol/fork"
	"kestrel/internal/protocol/tree"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/slicing"
	"kestrel/internal/transport/socket"
	"kestrel/internal/wait"
)

// pingSpacing is the least time between two pings that are read.
const pingSpacing = 20 * time.Millisecond

// A child is the parent's end of one feed. The fields of its Request follow what it has been sent.
type child struct {
	*Server
	Request
	socket *socket.Socket
	permit Permit
	// turns is its share's History.
	turns  limit.Semaphore
	pinged chan time.Duration

	// started is the seq of a Start for which there is no Cursor yet, because a hub has not come so far.
	started uint64
	// certified is the seq of the last certificate sent.
	certified uint64
	// recent has the hashes of the last headers sent.
	recent [4]chain.Hash
	// appointments counts the acts of the last Succession.
	appointments int
	seal         *chain.Attestation
	end          *replica.End
	// news says that a partial block has been sent since the last status.
	news bool
	// statusAt and forkAt are when those were last sent.
	statusAt, forkAt time.Time
}

// greet reads the request, and refuses one that can never be served.
func (c *child) greet() (err error) {
	defer time.AfterFunc(requestPatience, c.socket.Close).Stop()
	if failure := c.socket.Read(func(data []byte, _ bool) {
		d := chain.NewDecoder(data)
		c.Request.Read(d)
		err = d.Finish()
	}); failure != nil || err != nil {
		return errors.Join(failure, err)
	}
	if refusal := c.permit(c.Slices); refusal != nil {
		return refusal
	}
	if c.Cursor != nil {
		c.certified = c.Cursor.Locked()
	}
	if own := c.Replica.Network().ID; c.Chain != own {
		if notice := c.Replica.Ending().NoticeFor(c.Chain); notice != nil {
			c.send(append([]byte{kindEnd}, notice...))
		}
		return api.Errorf(api.CodeWrongChain, "this node serves the chain %v", own)
	}
	return nil
}

// readPings returns when the child has gone, or has sent anything but pings and one piece of true evidence. Only the latest ping is answered.
func (c *child) readPings(ctx context.Context) {
	for heardFork := false; wait.For(ctx, pingSpacing); {
		var clock time.Duration
		var evidence *fork.Message
		var malformed error
		if err := c.socket.Read(func(data []byte, _ bool) { clock, evidence, malformed = decodeUpward(data) }); err != nil || malformed != nil {
			return
		}
		if evidence != nil {
			if heardFork {
				return
			} else if _, err := fork.Receive(c.Replica, evidence); err != nil {
				return
			}
			heardFork = true
			continue
		}
		select {
		case <-c.pinged:
		default:
		}
		c.pinged <- clock
	}
}

func (c *child) run(ctx context.Context) error {
	heartbeat := time.NewTimer(tree.Heartbeat)
	defer heartbeat.Stop()
	for echo := time.Duration(0); ; {
		changed := c.Replica.Changed()
		if err := c.drain(ctx); err != nil {
			return err
		}
		c.tellSeal()
		if c.news || echo != 0 || time.Since(c.statusAt) >= tree.Heartbeat {
			c.tellStatus(echo)
		}
		heartbeat.Reset(tree.Heartbeat - time.Since(c.statusAt))
		select {
		case <-changed:
			echo = 0
		case <-heartbeat.C:
			echo = 0
		case echo = <-c.pinged:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// drain sends all that the child lacks.
func (c *child) drain(ctx context.Context) (err error) {
	for more := true; more && err == nil; {
		if !c.socket.Drain(socket.Allowance) {
			return net.ErrClosed
		}
		more, err = c.advanceInTurn(ctx)
		if more && time.Since(c.statusAt) >= tree.Heartbeat { // A child that is catching up must still hear that its parent lives.
			c.tellStatus(c.takePing())
		}
	}
	return err
}

func (c *child) takePing() (echo time.Duration) {
	select {
	case echo = <-c.pinged:
	default:
	}
	return echo
}

// halted reports whether the node holds evidence of a fork, and then shows that to the child each second, in place of blocks.
func (c *child) halted() bool {
	r := c.Replica
	if r.Forks().Open() == nil || r.Ending().Base() != nil {
		return false
	}
	if time.Since(c.forkAt) >= time.Second {
		c.tellEpochs()
		c.send(fork.Announce(r).Append([]byte{kindFork}))
		c.forkAt = time.Now()
	}
	return true
}

// advanceInTurn is advance, but a child that is not live first waits for one of the few turns, and then takes as many steps as fit in it.
// Passing a turn on costs as much as a step.
func (c *child) advanceInTurn(ctx context.Context) (more bool, err error) {
	if c.Cursor == nil || c.Cursor.Head()+liveWindow >= c.Replica.Tip(chain.Provisional).Seq {
		return c.advance(ctx)
	}
	for _, turns := range []limit.Semaphore{c.turns, c.history} {
		if !c.awaitTurn(ctx, turns) {
			return true, ctx.Err()
		}
		defer turns.Release()
	}
	for began := time.Now(); ; {
		if more, err = c.advance(ctx); !more || err != nil || time.Since(began) >= longestTurn || c.socket.Backlog() > socket.Allowance {
			return more, err
		}
	}
}

// awaitTurn keeps the child's place in the queue, and meanwhile tells it that its parent lives. It gives up if the child does not read that.
func (c *child) awaitTurn(ctx context.Context, turns limit.Semaphore) bool {
	if turns.TryAcquire(cap(turns)) {
		return true
	}
	queueing, leave := context.WithCancel(ctx)
	defer leave()
	acquired := make(chan bool)
	go func() { acquired <- turns.Acquire(queueing, time.Hour) }()
	for heartbeat := time.Tick(tree.Heartbeat); ; {
		select {
		case got := <-acquired:
			return got
		case <-heartbeat:
			if c.tellStatus(c.takePing()); c.socket.Backlog() > socket.Allowance {
				leave()
			}
		}
	}
}

// advance takes one step, and reports whether there was one. Finality and revocation need no message.
func (c *child) advance(ctx context.Context) (more bool, _ error) {
	if refusal := c.permit(c.Slices); refusal != nil {
		return false, refusal
	} else if c.halted() {
		return false, nil
	}
	if c.Cursor == nil {
		return c.begin(ctx, false)
	}
	step, ok := c.Feed.Next(*c.Cursor)
	switch {
	case !ok:
		return false, nil
	case step.Type == api.EventReset:
		return c.begin(ctx, step.Conflict)
	case step.Type == api.EventPartial:
		message, err := c.Source.AppendCut(ctx, append(make([]byte, 0, 2048), kindPartial), step.Frame, c.Slices)
		switch {
		case errors.Is(err, replica.ErrPruned), errors.Is(err, slicing.ErrNoSlices):
			return c.begin(ctx, false)
		case errors.Is(err, replica.ErrNotFound): // It has just been revoked.
			return false, nil
		case err != nil:
			return false, err
		}
		c.sendHeader(step.Header, message)
		c.news = true
	case step.Certificate != nil && !c.spares(step.Position.Seq):
		c.certified = step.Position.Seq
		c.tellEpochs()
		c.send(step.Certificate.Append([]byte{kindCertificate}))
	}
	*c.Cursor = step.Cursor
	return true, nil
}

// spares reports whether the child can do without a certificate. Each locks all before it, so far behind, one for each block is enough.
func (c *child) spares(seq uint64) bool {
	return seq < c.certified+chain.PartialsPerBlock && seq+liveWindow < c.Replica.Tip(chain.Locked).Seq
}

// begin sends a Start, unless one is waiting for its cursor.
func (c *child) begin(ctx context.Context, conflict bool) (more bool, _ error) {
	if c.Cursor = nil; c.started == 0 {
		start, err := c.Source.Start(ctx, c.Slices, c.Back)
		if err != nil {
			return false, err
		}
		// A second one means that even the first was too far back.
		c.started, c.Back, start.Conflict = start.Anchor.Headers[0].Seq, 0, conflict
		c.sendHeader(&start.Anchor.Headers[0], start.encode())
	}
	cursor, err := c.Feed.CursorAt(c.started)
	if errors.Is(err, replica.ErrNotFound) {
		return false, nil
	}
	c.Cursor, c.certified, c.started = &cursor, c.started, 0
	return true, err
}

func (c *child) sendHeader(h *chain.Header, message []byte) {
	c.tellEpochs()
	c.send(message)
	copy(c.recent[1:], c.recent[:])
	c.recent[0] = h.Hash
}

// tellEpochs comes before all that is signed, which the child could not verify without them. It also tells of the chain's end.
func (c *child) tellEpochs() {
	if network, beginning := c.Replica.Epochs.ForReaders(); network.Epoch > c.Epoch {
		c.send((&Epochs{network.ProofsAfter(c.Epoch), beginning}).encode())
		c.Epoch = network.Epoch
	}
	if acts := c.Replica.Epochs.Succession(); len(acts) > c.appointments {
		c.send(Succession(acts).append([]byte{kindSuccession}))
		c.appointments = len(acts)
	}
	if end := c.Replica.Ending().End(); end != nil && end != c.end {
		c.send(end.Notice.Append([]byte{kindEnd}))
		c.end = end
	}
}

// tellSeal needs no signal of its own: a seal waits at most for the next lock or heartbeat.
func (c *child) tellSeal() {
	seals := c.Replica.Seals()
	if seal := seals.Latest(); seal != c.seal && seal != nil && seal.Seq() <= c.certified {
		c.tellEpochs()
		c.send((&Seal{seals.Handovers.After(c.HandedOver), *seal}).encode())
		c.seal, c.HandedOver = seal, seal.Epoch()
	}
}

func (c *child) tellStatus(echo time.Duration) {
	status := c.Source.Status()
	header := status.Header
	c.news = false
	status.Echo, status.Head, c.statusAt = echo, tree.Tip{Term: header.Term, Seq: header.Seq}, time.Now()
	if slices.Contains(c.recent[:], header.Hash) || header.Seq == 0 {
		status.Header = nil
		c.tellEpochs()
		c.send(status.encode())
	} else {
		c.sendHeader(header, status.encode())
	}
}

func (c *child) send(message []byte) {
	c.socket.SendBinary(nil, message)
	c.sent.Add(float64(len(message)))
}
