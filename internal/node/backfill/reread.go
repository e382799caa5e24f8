package backfill

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"kestrel/chain"
)

// A validator's report rests on its latest scrub, which may be from before the damage that its disk has now.
// So for an act that removes a holder, a report counts only once a whole scrub has begun and ended since that act was first submitted.
//
//	want rereading = a want whose seq is rereadTag and 48 bits of the act's digest
//	its answer     = kindAnswer ‖ that seq ‖ a report from after that scrub
//	progress       = kindAnswer ‖ that seq ‖ progressTag ‖ the steps that the scrub has taken for the act
//
// Progress comes at once, and only if the want's lowest seq is wantsProgress.
// Earlier builds answer at once and without a report, as for any seq that they lack. Their usual reports then count.
const (
	rereadTag, rereadTagShift  = 0xfffe, 48
	wantsProgress, progressTag = 1, 0
	// maxRereadings bounds the acts that are remembered.
	maxRereadings = 16
)

func isRereading(seq uint64) bool { return seq>>rereadTagShift == rereadTag }

// A rereading is what one act waits for.
type rereading struct {
	seq uint64
	// heardAt is when this validator first heard of the act, and round the first of its scrubs that began after that.
	heardAt time.Time
	round   uint64
	// askers wait for our answer, and confirmed have given theirs. Either may include ourselves.
	askers, confirmed [chain.MaxValidators]bool
	askedAt           time.Time
	// steps counts those of our scrubs up to that round, and theirs is what each peer has said of its own.
	steps  uint64
	theirs [chain.MaxValidators]uint64
}

// rereadings is safe for concurrent use.
type rereadings struct {
	mu   sync.Mutex
	acts []*rereading
	// begun counts the scrubs, and ended is the number of the latest that read everything.
	begun, ended uint64
	// news wakes the scrub, and due the goroutine that answers.
	news, due chan struct{}
}

// find needs the lock.
func (r *rereadings) find(seq uint64) *rereading {
	if i := slices.IndexFunc(r.acts, func(a *rereading) bool { return a.seq == seq }); i >= 0 {
		return r.acts[i]
	}
	return nil
}

// request notes that a validator waits for our answer about an act.
func (r *rereadings) request(seq uint64, asker chain.Validator) *rereading {
	r.mu.Lock()
	defer r.mu.Unlock()
	act := r.find(seq)
	if act == nil {
		act = &rereading{seq: seq, heardAt: time.Now(), round: r.begun + 1}
		r.acts = append(r.acts[max(len(r.acts)+1-maxRereadings, 0):], act)
		offer(r.news, struct{}{})
	}
	if act.askers[asker] = true; act.round <= r.ended {
		offer(r.due, struct{}{})
	}
	return act
}

func (r *rereadings) confirm(seq uint64, by chain.Validator) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if act := r.find(seq); act != nil {
		act.confirmed[by] = true
	}
}

func (r *rereadings) confirmedBy(seq uint64) (confirmed [chain.MaxValidators]bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if act := r.find(seq); act != nil {
		return act.confirmed
	}
	return confirmed
}

// step counts a step of the scrub. A round that is repeated after a failure is no progress, so nobody waits for ever.
func (r *rereadings) step() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, act := range r.acts {
		if r.begun <= act.round {
			act.steps++
		}
	}
}

func (r *rereadings) noteProgress(seq uint64, by chain.Validator, steps uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if act := r.find(seq); act != nil {
		act.theirs[by] = steps
	}
}

// progress returns the steps that we have taken for an act, and those of all validators.
func (r *rereadings) progress(act *rereading) (own, all uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, steps := range act.theirs {
		all += steps
	}
	return act.steps, act.steps + all
}

// owed reports whether an act waits for a scrub.
func (r *rereadings) owed() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.acts) > 0 && r.acts[len(r.acts)-1].round > r.ended
}

func (r *rereadings) beginScrub() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.begun++
}

func (r *rereadings) endScrub() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ended = r.begun; len(r.acts) > 0 {
		offer(r.due, struct{}{})
	}
}

// takeDue returns for each act whose scrub has ended who still waits to hear that.
func (r *rereadings) takeDue() map[uint64][]chain.Validator {
	r.mu.Lock()
	defer r.mu.Unlock()
	due := map[uint64][]chain.Validator{}
	for _, act := range r.acts {
		for v, waits := range act.askers {
			if waits && act.round <= r.ended {
				act.askers[v], due[act.seq] = false, append(due[act.seq], chain.Validator(v))
			}
		}
	}
	return due
}

// mayAsk reports whether it is time to ask the peers about an act again.
func (r *rereadings) mayAsk(act *rereading) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !act.askedAt.IsZero() && time.Since(act.askedAt) < tellInterval {
		return false
	}
	act.askedAt = time.Now()
	return true
}

// answerRereadings runs on the goroutine that keeps our own report, so that no older report can follow these.
func (b *Backfill) answerRereadings() {
	due := b.rereadings.takeDue()
	if len(due) == 0 {
		return
	}
	own := b.newReport()
	b.own.Store(own)
	for seq, askers := range due {
		for _, v := range askers {
			if v == b.Mesh.Self() {
				b.rereadings.confirm(seq, v)
			} else {
				b.Mesh.SendBulk(v, append(beginAnswer(seq), own.encode()...))
			}
		}
	}
}

// receiveWantOfRereading takes a peer's request.
func (b *Backfill) receiveWantOfRereading(from chain.Validator, w *want) {
	if act := b.rereadings.request(w.seq, from); w.lowest == wantsProgress {
		own, _ := b.rereadings.progress(act)
		b.Mesh.SendBulk(from, binary.BigEndian.AppendUint64(append(beginAnswer(w.seq), progressTag), own))
	}
}

// receiveRereading takes what follows the seq in a peer's answer.
func (b *Backfill) receiveRereading(from chain.Validator, seq uint64, rest []byte) error {
	if len(rest) > 0 && rest[0] == progressTag {
		d := chain.NewDecoder(rest[1:])
		b.rereadings.noteProgress(seq, from, d.Uint64())
		return d.Finish()
	}
	if len(rest) > 0 {
		r, err := chain.Decode[report](rest)
		if err != nil {
			return err
		}
		b.reports[from].Store(r)
	}
	b.rereadings.confirm(seq, from)
	return nil
}

// A Wait is that of an act for validators to read their history back.
type Wait struct {
	// Since is when this validator first heard of the act.
	Since time.Time
	// Progress grows while any of them reads on.
	Progress uint64
}

// AwaitsRereading is for an authorized act whose change has passed CheckChange. It returns nil unless that rests on validators which have
// not read their history back since the act was first submitted, and then asks them to. It does not block.
func (b *Backfill) AwaitsRereading(act chain.Hash, change *chain.SetValidators, loaded func(chain.Validator, chain.PublicKey) bool) *Wait {
	self, seq := b.Mesh.Self(), rereadTag<<rereadTagShift|binary.BigEndian.Uint64(act[:])>>(64-rereadTagShift)
	confirmed := b.rereadings.confirmedBy(seq)
	if b.checkChange(self, change, loaded, func(v chain.Validator) bool { return confirmed[v] }) == nil {
		return nil
	}
	awaited := b.rereadings.request(seq, self)
	if b.rereadings.mayAsk(awaited) {
		for _, v := range b.Replica.Network().Voters() {
			if v != self && !confirmed[v] && !change.Touches(v, chain.RemoveValidator) {
				b.Mesh.SendBulk(v, (&want{seq: seq, lowest: wantsProgress, detail: inBrief}).encode())
			}
		}
	}
	_, progress := b.rereadings.progress(awaited)
	return &Wait{Since: awaited.heardAt, Progress: progress}
}
