package relay

import (
	"encoding/binary"
	"sync"

	"golang.org/x/time/rate"

	"kestrel/chain"
)

const (
	// forwardRate, a second, stays well under the requestRate at which our upstream would drop us.
	forwardRate = 5
	// maxForwarded bounds the questions that wait for one upstream.
	maxForwarded = 64
)

// A wantAncestor asks for the partial block at seq, as an ancestor of the header at descendant.
// A follower asks this of its own last lock and a snapshot, before it loads that snapshot.
type wantAncestor struct{ seq, descendant uint64 }

// An ancestorAnswer has no proof if neither the sender nor any node above it could make one.
type ancestorAnswer struct {
	wantAncestor
	proof *chain.Ancestor
}

func (w wantAncestor) append(b []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(b, w.seq), w.descendant)
}

func (w wantAncestor) encode() []byte { return w.append([]byte{kindWantAncestor}) }

func readWantAncestor(d *chain.Decoder) wantAncestor {
	return wantAncestor{seq: d.Uvarint(), descendant: d.Uvarint()}
}

func (a *ancestorAnswer) encode() []byte {
	b := chain.AppendBool(a.append([]byte{kindAncestor}), a.proof != nil)
	if a.proof != nil {
		b = a.proof.Append(b)
	}
	return b
}

func readAncestorAnswer(d *chain.Decoder) *ancestorAnswer {
	a := &ancestorAnswer{wantAncestor: readWantAncestor(d)}
	if d.Bool() {
		a.proof = new(chain.Ancestor)
		a.proof.Read(d)
	}
	return a
}

// forwarded holds the followers' questions that a read node has passed up one link. A read node has
// only the hashes of what it has followed itself, so older proofs come from further up, at worst from a validator.
type forwarded struct {
	allowance *rate.Limiter

	mutex   sync.Mutex
	waiting []forwardedQuestion
	ended   bool
}

type forwardedQuestion struct {
	wantAncestor
	reply func(*chain.Ancestor)
}

func newForwarded() *forwarded {
	return &forwarded{allowance: rate.NewLimiter(forwardRate, 2*forwardRate)}
}

// add reports whether the question may be passed on. If so, reply will be called once.
func (f *forwarded) add(want wantAncestor, reply func(*chain.Ancestor)) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.ended || len(f.waiting) >= maxForwarded || !f.allowance.Allow() {
		return false
	}
	f.waiting = append(f.waiting, forwardedQuestion{want, reply})
	return true
}

// answer replies to all who asked this question. The proof is theirs to check.
func (f *forwarded) answer(a *ancestorAnswer) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var others []forwardedQuestion
	for _, question := range f.waiting {
		if question.wantAncestor == a.wantAncestor {
			question.reply(a.proof)
		} else {
			others = append(others, question)
		}
	}
	f.waiting = others
}

// abandon replies to everyone without a proof, because the link has ended.
func (f *forwarded) abandon() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, question := range f.waiting {
		question.reply(nil)
	}
	f.waiting, f.ended = nil, true
}
