package relay

import (
	"context"
	"io"
	"net/http"
	"time"

	"kestrel/chain"
	"kestrel/internal/state/replica"
)

// Evidence halts no read node once both sides of the fork have left its epoch. The node then asks for the replica.Halt of the sender.
// That is a request of its own, since it holds every epoch of the other side, and a link repeats the evidence each second.

const (
	// haltInterval is how often a link asks, and haltRate how many such requests a node answers in a second.
	haltInterval = 2 * time.Second
	haltRate     = 20
	haltTimeout  = 3 * haltInterval
	maxHalt      = 4 << 20
	// otherSide is the value of headerSide in that request.
	otherSide = "other"
)

// serveHalt sends an empty body unless a rival has halted the node.
func (s *Server) serveHalt(w http.ResponseWriter, request *http.Request) {
	switch halt := s.config.Replica.Forks().Halt(); {
	case !s.allows(request.RemoteAddr):
		http.Error(w, outsideRelayTo, http.StatusForbidden)
	case halt == nil:
	case !s.halts.Allow():
		http.Error(w, "too many nodes are asking why this one has halted", http.StatusTooManyRequests)
	default:
		_, _ = w.Write(halt.Append(nil))
	}
}

// checkHalt is called when the neighbour has sent more than a lock, and that has not halted this node.
func (d *downstream) checkHalt(ctx context.Context) {
	f, now := d.follower, d.follower.server.now()
	if now < d.haltDue {
		return
	}
	d.haltDue = now + haltInterval
	d.subflows.Go(func() {
		if err := f.fetchHalt(ctx, d.url); err != nil {
			f.config.Log.Debug("a neighbour did not show why it has halted", "url", d.url, "error", err)
		}
	})
}

func (f *Follower) fetchHalt(ctx context.Context, url string) error {
	ctx, cancel := context.WithTimeout(ctx, haltTimeout)
	defer cancel()
	header := http.Header{headerChain: {f.dialler.chain.String()}, headerSide: {otherSide}}
	header.Set("Sec-WebSocket-Protocol", protocol)
	response, err := f.dialler.get(ctx, url, header)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return refusal(response)
	}
	data, err := io.ReadAll(io.LimitReader(response.Body, maxHalt))
	if err == nil {
		err = f.learning.Acquire(ctx, 1)
	}
	if err != nil {
		return err
	}
	defer f.learning.Release(1)
	halt, d := new(replica.Halt), chain.NewDecoder(data)
	halt.Read(d)
	if err := d.Finish(); err != nil {
		return err
	}
	return f.config.Replica.Forks().CheckHalt(halt)
}
