package backfill

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"kestrel/chain"
	"kestrel/internal/state/replica"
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
}

// passedOverFor is how long such a peer comes after all others.
const passedOverFor = time.Minute

func (p *peers) count() int { return p.replica.Network().Size() }

func (p *peers) passOver() { p.passedAt[p.asked.Load()] = time.Now() }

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
// Neighbours that were away together lack the same sub-blocks, and so get each from the first of them that has it.
func (p *peers) askNearest(ctx context.Context, w *want) (source any, answer []byte) {
	var live []chain.Validator
	var costs [chain.MaxValidators]time.Duration
	for peer := range chain.Validator(p.count()) {
		if p.mesh.Live(peer) {
			live, costs[peer] = append(live, peer), p.mesh.Distance(peer)+max(passedOverFor-time.Since(p.passedAt[peer]), 0)
		}
	}
	slices.SortFunc(live, func(a, b chain.Validator) int { return cmp.Compare(costs[a], costs[b]) })
	for _, peer := range live {
		if source, answer = peer, p.askPeer(ctx, peer, w); len(answer) != len(beginAnswer(w.seq)) {
			break
		}
	}
	return source, answer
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
