package backfill

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"kestrel/chain"
	"kestrel/internal/state/replica"
	"kestrel/internal/wait"
)

// peers are the other validators, as sources.
type peers struct {
	replica *replica.Reader
	mesh    Mesh
	// asked is the peer whose answer is awaited.
	asked   atomic.Uint32
	answers chan []byte
	// passedAt is when each peer last gave an answer that was of no use.
	passedAt [chain.MaxValidators]time.Time
	// sharedAt is when a neighbour last gave us sub-blocks.
	sharedAt time.Time
	// warm is the far peer that last did, or nil. It comes before others that are about as far, whose connections would start slowly.
	warm *chain.Validator
}

const (
	// passedOverFor is how long a peer whose answer was of no use comes after all others.
	passedOverFor = time.Minute
	// A neighbour is at most twice as far as the nearest peer, and neighbourMargin more.
	neighbourMargin = 5 * time.Millisecond
	// neighbourPatience covers a neighbour's longest rest, and its next fetch.
	neighbourPatience = 2 * longestRest
)

func (p *peers) count() int { return p.replica.Network().Size() }

func (p *peers) passOver() { p.passedAt[p.asked.Load()], p.sharedAt = time.Now(), time.Time{} }

// queueing reports whether there is a queue on the way from the peer that was last asked. An archive has no such peer.
func (p *peers) queueing() bool {
	return p.mesh != nil && p.mesh.Queueing(chain.Validator(p.asked.Load()))
}

// ask takes the live peers in turn for a gap. That spreads the work, and leaves one that holds back certificates only short stretches to do it in.
func (p *peers) ask(ctx context.Context, w *want) (source any, answer []byte) {
	if w.detail == withBodies {
		return p.askNearest(ctx, w)
	}
	seats, last := p.count(), int(p.asked.Load())
	for step := 1; step <= seats; step++ {
		if peer := chain.Validator((last + step) % seats); p.mesh.Live(peer) {
			return peer, p.askPeer(ctx, peer, w)
		}
	}
	return nil, nil
}

// askNearest asks the peers in order of distance, until one does not say that it has nothing.
//
// Neighbours that were away together lack the same sub-blocks. One that gets some from a neighbour has been overtaken,
// and waits for the next from there too. So soon only the foremost fetches across the distance.
func (p *peers) askNearest(ctx context.Context, w *want) (source any, answer []byte) {
	for {
		live := p.nearestFirst()
		mayCross := time.Since(p.sharedAt) >= neighbourPatience
		for _, peer := range live {
			near := p.mesh.Distance(peer) <= 2*p.mesh.Distance(live[0])+neighbourMargin
			if !near && !mayCross {
				break
			}
			if source, answer = peer, p.askPeer(ctx, peer, w); len(answer) != len(beginAnswer(w.seq)) {
				if near {
					p.sharedAt = time.Now()
				} else {
					p.warm = &peer
				}
				return source, answer
			}
		}
		if mayCross || !wait.For(ctx, retryPause) {
			return source, answer
		}
	}
}

func (p *peers) nearestFirst() (live []chain.Validator) {
	var costs [chain.MaxValidators]time.Duration
	for peer := range chain.Validator(p.count()) {
		if p.mesh.Live(peer) {
			live, costs[peer] = append(live, peer), p.mesh.Distance(peer)+max(passedOverFor-time.Since(p.passedAt[peer]), 0)
		}
	}
	if p.warm != nil {
		costs[*p.warm] -= neighbourMargin
	}
	slices.SortFunc(live, func(a, b chain.Validator) int { return cmp.Compare(costs[a], costs[b]) })
	return live
}

func (p *peers) askPeer(ctx context.Context, peer chain.Validator, w *want) []byte {
	p.asked.Store(uint32(peer))
	select {
	case <-p.answers: // one that came too late
	default:
	}
	p.mesh.SendBulk(peer, w.encode())
	select {
	case answer := <-p.answers:
		return answer
	case <-time.After(answerPatience):
	case <-ctx.Done():
	}
	return nil
}
