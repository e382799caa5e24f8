package sliced

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/node/slicefeed"
	"kestrel/internal/protocol/branch"
	"kestrel/internal/protocol/fork"
	"kestrel/internal/protocol/tree"
	"kestrel/internal/state/replica"
	"kestrel/internal/transport/socket"
	"kestrel/internal/wait"
)

const (
	pingInterval = 500 * time.Millisecond
	// deadAfter is how long a connection may say nothing.
	deadAfter = 3 * time.Second
	// A parent that is lost is tried again after a pause that grows from firstPause to longestPause.
	firstPause, longestPause = 50 * time.Millisecond, 2 * time.Second
	// startBack is how much history a new node asks for. Each partial block costs its parent a few milliseconds.
	startBack = uint64(10 * time.Second / chain.PartialInterval)
)

var errSilent = fmt.Errorf("nothing has come from it for %v", deadAfter)

// follow takes one parent's feed until the context ends.
func (n *node) follow(ctx context.Context, p *parent) {
	defer p.hangUp()
	for pause := firstPause; ctx.Err() == nil; pause = min(2*pause, longestPause) {
		began := time.Now()
		err := n.takeFeed(ctx, p)
		if ctx.Err() != nil || n.store.Err() != nil { // That stops the node, and is no parent's fault.
			return
		}
		if _, refused := errors.AsType[*api.Error](err); !refused && !errors.Is(err, errGap) && !errors.Is(err, replica.ErrUnprovenSnapshot) {
			p.gap = gap{} // The link may have been down, and the other parents' with it.
		}
		if told, ok := errors.AsType[lie](err); ok {
			n.lied(p, told)
		}
		trouble := fmt.Sprintf("%.500v", err) // It may quote the parent, who could otherwise fill the log.
		if last := p.trouble.Swap(&trouble); last == nil || *last != trouble {
			n.log.Info("lost a parent", "url", p.url, "error", trouble)
		}
		if time.Since(began) > longestPause {
			pause = firstPause
		}
		for wait.For(ctx, pause/2+rand.N(pause)) && p.isShunned() {
		}
	}
}

// dial asks a parent for a feed.
func (n *node) dial(ctx context.Context, url string, request slicefeed.Request) (*slicefeed.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, deadAfter)
	defer cancel()
	request.Chain = n.chain.Network().ID
	return slicefeed.Dial(ctx, n.dialling.DialContext, url, socket.Credentials{TLS: n.dialling.TLS, Token: n.dialling.GetToken}, request)
}

// A feed is one connection to a parent. Whichever feed first brings a partial block or a certificate changes the chain, and the others' copies are only checked.
type feed struct {
	*node
	parent  *parent
	link    tree.Link
	chooser *branch.Chooser
	// proven is the furthest head that the parent has shown a signed header of.
	proven tree.Tip
	// ofHub says that the parent has called itself one.
	ofHub bool
	// successions has the latest that the parent has claimed, until that is looked at.
	successions chan []*chain.Act
}

func (n *node) takeFeed(ctx context.Context, p *parent) error {
	f := &feed{node: n, parent: p, chooser: branch.NewChooser(n.writer), successions: make(chan []*chain.Act, 1)}
	f.chooser.Shared = n.shared
	request := slicefeed.Request{Slices: n.chain.Slices, Epoch: n.chain.Network().Epoch, Back: startBack + p.gap.waited(n.chain.Tip(chain.Locked).Seq)}
	_ = n.write(func() error {
		n.lastLink++
		f.link = n.lastLink
		if n.freshness.Connected(f.link, p.url); n.chain.HasBegun() {
			request.Cursor = new(f.chooser.Cursor())
		}
		return nil
	})
	defer func() { _ = n.write(func() error { n.freshness.Closed(f.link); return nil }) }()
	conn, err := n.dial(ctx, p.url, request)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	var helpers sync.WaitGroup
	defer helpers.Wait()
	defer cancel()
	helpers.Go(func() { f.ping(ctx, conn) })
	helpers.Go(func() { f.checkSuccessions(ctx) })
	for counted := 0; err == nil; counted = conn.Received() {
		var message any
		if message, err = conn.Next(); err != nil {
			if p.hangUp(); !p.heard.Within(deadAfter) && errors.Is(err, net.ErrClosed) {
				return errSilent
			}
			return err
		}
		n.received.Add(float64(conn.Received() - counted))
		switch message.(type) {
		case slicefeed.Hub: // It says so before it has judged the request.
			f.ofHub = true
		case *slicefeed.Status, slicefeed.Partial:
			p.fed.Note()
			p.heard.Note()
		default:
			p.heard.Note()
		}
		p.full.Store(!f.ofHub)
		err = judge(f.take(ctx, message))
	}
	return err
}

// ping closes the connection when the context ends, or the parent has fallen silent. It also shows the parent what has halted the node, and has a failed dial repeated.
func (f *feed) ping(ctx context.Context, conn *slicefeed.Conn) {
	defer conn.Close()
	for began, told := time.Now(), false; time.Since(began) < deadAfter || f.parent.heard.Within(deadAfter) || conn.Arriving(deadAfter); {
		if !told && f.halted() {
			told = true
			conn.TellFork(fork.Announce(f.chain.Chain))
		}
		if !f.parent.isUnfed() {
			f.parent.retry()
		}
		if conn.Ping(f.now()); !wait.For(ctx, pingInterval) {
			return
		}
	}
}

// judge returns nil if a feed may go on after an error, and a lie if no honest parent could have caused it.
func judge(err error) error {
	is := func(kinds ...error) (found bool) {
		for _, kind := range kinds {
			found = found || errors.Is(err, kind)
		}
		return found
	}
	switch _, refused := errors.AsType[*api.Error](err); {
	case err == nil, is(replica.ErrOldSnapshot, replica.ErrUnsealable, replica.ErrSecondSuccessor):
		return nil
	case refused, is(errGap, branch.ErrDetached, branch.ErrUncertified, replica.ErrUnprovenSnapshot, replica.ErrFork, chain.ErrEpoch, chain.ErrEpochEnded, chain.ErrUnauthorized):
		return err
	}
	return lie{err}
}

func (f *feed) take(ctx context.Context, message any) error {
	switch m := message.(type) {
	case slicefeed.Partial:
		frame, err := f.decode(m)
		if err != nil {
			return err
		}
		return f.extend(func() error { return f.chooser.Frame(frame) })
	case *chain.Certificate:
		return f.extend(func() error { return f.chooser.Certificate(m) })
	case *slicefeed.Status:
		return f.write(func() error { return f.hear(m) })
	case *slicefeed.Start:
		return f.start(ctx, m)
	case slicefeed.Succession:
		return f.claim(m)
	case *slicefeed.Epochs:
		return f.chain.Epochs.LearnBegun(m.Proofs, m.Beginning)
	case *slicefeed.Seal:
		if f.halted() {
			return nil
		}
		if err := f.chain.Seals().Handovers.Take(m.Handovers...); err != nil {
			return err
		}
		return f.chain.Seals().Take(&m.Seal)
	case *api.EndParams:
		return f.chain.Ending().Take(*m)
	case *fork.Message:
		_, err := fork.Receive(f.chain.Chain, m)
		return err
	}
	return nil
}

type provenCut struct {
	data  []byte
	frame replica.Decoded
}

// decode checks a partial block's proof, unless another parent has just sent the very same bytes.
func (n *node) decode(data []byte) (replica.Decoded, error) {
	if last := n.lastCut.Load(); last != nil && bytes.Equal(last.data, data) {
		return last.frame, nil
	}
	frame, err := n.chain.DecodeCut(data)
	if err == nil {
		n.lastCut.Store(&provenCut{data, frame})
	}
	return frame, err
}

// hear lets a head that the node lacks make it stale only if that is signed.
func (f *feed) hear(s *slicefeed.Status) error {
	if f.progress().Lacks(s.Head) && s.Head != f.proven {
		if s.Header == nil {
			return nil
		} else if err := f.chain.Network().VerifyHeader(s.Header); err != nil {
			return err
		}
		f.proven = s.Head
	}
	trails := s.Head.Seq+uint64(laggingAge/chain.PartialInterval) < f.writer.Locked().Header.Seq // whatever it says of itself
	if f.parent.distance.hear(f.now(), s); s.Age < laggingAge && !trails {
		f.parent.keptUp.Note()
	}
	f.freshness.Heard(f.now(), f.link, tree.Status{Clock: s.Clock, Echo: s.Echo, Age: s.Age, Head: s.Head, Lane: s.Lane})
	return nil
}
