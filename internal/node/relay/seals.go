package relay

import (
	"context"
	"errors"
	"time"

	"kestrel/chain"
	"kestrel/internal/state/replica"
)

// kindSeal goes downwards, and only to a follower that knows it.
const kindSeal byte = 32

// sealPatience is how long a seal waits for the follower to lock its block.
const sealPatience = 2 * time.Second

// A sealNews is the upstream's latest seal, after the handovers that it has not yet sent on the link.
type sealNews struct {
	handovers chain.Handovers
	seal      chain.Attestation
}

func (n *sealNews) encode() []byte { return n.seal.Append(n.handovers.Append([]byte{kindSeal})) }

func readSealNews(d *chain.Decoder) *sealNews {
	news := new(sealNews)
	news.handovers.Read(d)
	news.seal.Read(d)
	return news
}

// tellSeals sends each new seal while the follower takes our stream. The pump never waits for it.
func (s *session) tellSeals(ctx context.Context) {
	seals := s.server.config.Replica.Seals()
	var told *chain.Attestation
	var handedOver chain.Epoch
	for ctx.Err() == nil {
		changed, seal := seals.Changed(), seals.Latest()
		if seal != told && s.order.Load() != nil && s.canUse(seal) {
			news := sealNews{seals.Handovers.After(handedOver), *seal}
			told, handedOver = seal, seal.Epoch()
			message := news.encode()
			s.send(message)
			s.server.sent.WithLabelValues("seal").Add(float64(len(message)))
		}
		select {
		case <-changed:
		case <-time.After(sealPatience):
		case <-ctx.Done():
		}
	}
}

// canUse reports whether the follower can verify a seal, and will soon have its block. One that is far behind has no use for it.
func (s *session) canUse(seal *chain.Attestation) bool {
	s.headerMutex.Lock()
	defer s.headerMutex.Unlock()
	return s.knownEpoch >= seal.Epoch() && s.lastFrame+liveWindow >= seal.Seq()
}

// A sealIntake verifies the seals from one link, beside its stream.
type sealIntake chan *chain.Attestation

// take keeps the handovers at once, since they come only once on a link, and after the proofs of their epochs.
// It drops the seal if too many are waiting: a later one covers it.
func (in sealIntake) take(r *replica.Chain, news *sealNews) error {
	err := r.Seals().Handovers.Take(news.handovers...)
	select {
	case in <- &news.seal:
	default:
	}
	return err
}

// An ancestorAsker puts a question to the upstream, and reports whether it did. If so, it calls reply once.
type ancestorAsker func(_ wantAncestor, reply func(*chain.Ancestor)) bool

// run keeps trying the last seal, whose block the node may lack, or may skip by a snapshot. While sealing is paused, no other will come.
func (in sealIntake) run(ctx context.Context, r *replica.Chain, ask ancestorAsker) {
	var seal *chain.Attestation
	var again <-chan time.Time
	for {
		select {
		case seal = <-in:
		case <-again:
		case <-ctx.Done():
			return
		}
		awaitLock(ctx, r, seal.Seq())
		fetchPath(ctx, r, seal, ask)
		err := r.Seals().Take(seal) // The node says so if no good seal comes.
		if again = nil; err == nil || errors.Is(err, replica.ErrUnsealable) {
			again = time.After(sealPatience)
		}
	}
}

// fetchPath gets what a snapshot has skipped between a seal and the lock, if it has.
func fetchPath(ctx context.Context, r *replica.Chain, seal *chain.Attestation, ask ancestorAsker) {
	lock, answer := *r.Tip(chain.Locked), make(chan *chain.Ancestor, 1)
	if !r.Seals().NeedsPath(seal) || !ask(wantAncestor{seal.Seq(), lock.Seq}, func(path *chain.Ancestor) { answer <- path }) {
		return
	}
	select {
	case path := <-answer:
		_ = r.Seals().TakePath(seal, path, &lock) // It is tried again.
	case <-time.After(sealPatience):
	case <-ctx.Done():
	}
}

func awaitLock(ctx context.Context, r *replica.Chain, seq uint64) {
	ctx, cancel := context.WithTimeout(ctx, sealPatience)
	defer cancel()
	for changed := r.Changed(); r.Tip(chain.Locked).Seq < seq && ctx.Err() == nil; changed = r.Changed() {
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}
