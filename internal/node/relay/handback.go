package relay

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"

	"kestrel/chain"
	"kestrel/internal/protocol/catchup"
	"kestrel/internal/protocol/chainlog"
	"kestrel/internal/state/replica"
)

// When most validators have lost their disks, a read node may hold the only copy of the last final blocks.
// So a validator that is waiting asks each follower that claims a later lock to prove it, and then to hand the blocks back.

const (
	// maxProof bounds the answer of a follower that has proven nothing yet, and maxHandback any other.
	maxProof, maxHandback = 1 << 20, 4 << 20
	// pieceSize is how much of an answer one message carries.
	pieceSize = maxUpward / 2
)

// A Recipient is a validator's chain, as far as followers may add to it. Any goroutine may call its methods.
type Recipient interface {
	// Awaits reports whether the validator waits for others before it or they can vote, and beyond which seq a lock would be news to it.
	Awaits() (beyond uint64, waiting bool)
	// TakesHistory reports whether no validator can bring it on, although a majority is in touch, and it would take a chain that ends at this seq.
	TakesHistory(upTo uint64) bool
	TakeHistory(run []chainlog.Fetched, certificate *chain.Certificate) error
}

// wantBack asks a follower for the epochs after one and its latest certificate, and for its history from a seq unless that is 0.
type wantBack struct {
	epoch chain.Epoch
	from  uint64
}

func (w wantBack) encode() []byte {
	return binary.AppendUvarint(binary.BigEndian.AppendUint32([]byte{kindWantBack}, uint32(w.epoch)), w.from)
}

// A piece is part of the answer.
type piece struct {
	last bool
	data []byte
}

func (p piece) encode() []byte { return append(chain.AppendBool([]byte{kindPiece}, p.last), p.data...) }

// handBack answers a validator, and returns how many bytes that took.
func (d *downstream) handBack(want wantBack) int {
	r := d.follower.config.Replica.Reader
	lock, run := cmp.Or(r.LatestLock(), &chain.Anchor{Certificate: new(chain.Certificate)}), new(catchup.StoredHistory)
	if want.from != 0 {
		run = catchup.Certified(r, d.follower.config.Store).ReadReceipts(want.from)
	}
	proofs, certificate := firstStep(r.Network(), want.epoch, lock.Certificate)
	answer := run.Append(certificate.Append(proofs.Pack(nil)))
	for part := range slices.Chunk(answer, pieceSize) {
		d.send(piece{data: part}.encode())
	}
	d.send(piece{last: true}.encode())
	return len(answer)
}

// firstStep returns the proofs that lead from an epoch to a lock, and that lock.
// If they are too many for an answer, it returns the first of them, and the lock with which the last of those began.
func firstStep(network *chain.Network, known chain.Epoch, lock *chain.Certificate) (chain.EpochProofs, *chain.Certificate) {
	batches := inBatches(network.ProofsAfter(known), maxProof)
	if len(batches) > 1 { // After a restart they begin with epochs that the validator has.
		var news chain.EpochProofs
		for _, c := range network.Committees() {
			if c.Epoch > known {
				news = append(news, c.Proof)
			}
		}
		batches = inBatches(news, maxProof)
	}
	if step := batches[0]; len(batches) > 1 {
		return step, step[len(step)-1].Certificate
	}
	return batches[0], lock
}

// A ProvenLock is the place of a certificate that a follower has shown.
type ProvenLock struct {
	Seq  uint64
	Term chain.Term
}

// UndoneIn reports whether a restart of the network has left the lock out.
func (l ProvenLock) UndoneIn(network *chain.Network) bool {
	restart := network.LastRestart()
	return restart != nil && l.Term.Epoch() < restart.Epoch && l.Seq > restart.Base.Seq
}

// A handback is the validator's end. But for lock, it belongs to the goroutine that reads the link.
type handback struct {
	// lock is the latest that the follower has proven, or nil.
	lock atomic.Pointer[ProvenLock]
	// across says that the follower has proven a lock which contradicts ours. If we have not halted, one of the two sides has lost.
	across bool
	// stepped says that its last answer brought new epochs, and a lock from before the latest of those. There may be more.
	stepped bool
	// room is how many more bytes the answer may have, or 0 if none is awaited.
	room   int
	answer []byte
	// next is the seq after the runs that wait in the assembler for a certificate, or 0.
	next      uint64
	assembler catchup.Assembler
	old       oldRuns
}

func (h *handback) proven() ProvenLock { return *cmp.Or(h.lock.Load(), &ProvenLock{}) }

// hasLost reports whether a follower that has locked this seq is on the losing side, and so has nothing for us.
// Only the chosen side goes beyond the settled seq, so if the follower alone has, the loser is our own.
func (s *session) hasLost(locked uint64) bool {
	r := s.server.config.Replica
	return s.handback.across && (r.Forks().MayHaveLost(locked) || !r.Forks().MayHaveLost(r.Tips().Locked.Seq))
}

// askBack asks about a lock that the follower claims, if the validator wants it.
func (s *session) askBack(claimed uint64) {
	h, recipient, r := &s.handback, s.server.config.Recipient, s.server.config.Replica
	if recipient == nil || h.room != 0 || s.hasLost(claimed) {
		return
	}
	beyond, waiting := recipient.Awaits()
	switch want := (wantBack{epoch: r.Network().Epoch}); {
	case !waiting || claimed <= beyond:
	case h.proven().Seq <= beyond || h.stepped:
		h.room = maxProof
		s.send(want.encode())
	case recipient.TakesHistory(h.proven().Seq):
		h.room, want.from = maxHandback, cmp.Or(h.next, r.Tips().Locked.Seq+1)
		s.send(want.encode())
	}
}

// takePiece fails if the follower lied.
func (s *session) takePiece(p piece) error {
	h := &s.handback
	if h.room -= len(p.data) + 1; h.room <= 0 {
		return errors.New("more history than was asked for")
	}
	if h.answer = append(h.answer, p.data...); !p.last {
		return nil
	}
	answer := h.answer
	h.room, h.answer = 0, nil
	more, err := s.takeBack(answer)
	if more {
		s.askBack(h.proven().Seq)
	} else {
		h.next, h.assembler = 0, catchup.Assembler{}
	}
	if errors.Is(err, chain.ErrEpoch) { // it is on a branch that a restart has undone
		return nil
	}
	return err
}

// takeBack reports whether the answer has brought the validator on.
func (s *session) takeBack(answer []byte) (more bool, err error) {
	var packed chain.PackedProofs
	var certificate chain.Certificate
	var history catchup.History
	h, r, d := &s.handback, s.server.config.Replica, chain.NewDecoder(answer)
	packed.Read(d)
	certificate.Read(d)
	history.Read(d)
	if err = d.Finish(); err != nil {
		return false, err
	}
	known := r.Network().Epoch
	h.stepped = false
	theirs, err := verifyLock(r, packed.Proofs, &certificate)
	if err != nil || s.hasLost(certificate.Seq) {
		return false, err
	}
	h.stepped = r.Network().Epoch > max(known, certificate.Term.Epoch())
	more = h.proven().Seq < certificate.Seq
	h.lock.Store(&ProvenLock{certificate.Seq, certificate.Term})
	if len(history.Wholes) == 0 || !s.server.config.Recipient.TakesHistory(certificate.Seq) {
		return more, nil
	}
	if err = history.Check(theirs); err != nil {
		return false, err
	}
	if ok, next, err := h.old.take(theirs, history.Wholes); !ok {
		h.next, h.assembler = next, catchup.Assembler{}
		return err == nil, err
	}
	if err = history.DecodeReceipts(r); err != nil {
		return false, err
	}
	run, err := h.assembler.Add(&history)
	if err != nil || run == nil {
		h.next = history.Wholes[len(history.Wholes)-1].Seq + 1
		return err == nil, err
	}
	before := r.Tips().Locked
	if h.next = 0; run[0].Parent == before.Hash { // so the epochs that certify the run are those of our chain
		if err := r.Learn(theirs.Until(history.Certificate.Term.Epoch()).ProofsAfter(r.Network().Epoch)...); err != nil {
			return false, err
		}
	}
	// A refusal is no lie: another node may have been quicker.
	return s.server.config.Recipient.TakeHistory(run, history.Certificate) == nil && history.Certificate.Seq > before.Seq, nil
}

// verifyLock checks a follower's certificate, and returns its epochs. The validator learns those, unless they could be of a settled fork's losing side.
func verifyLock(r *replica.Reader, proofs chain.EpochProofs, certificate *chain.Certificate) (theirs *chain.Network, err error) {
	if r.Forks().MayHaveLost(certificate.Seq) {
		theirs, err = r.Network().Follow(proofs...)
	} else {
		err = r.Learn(proofs...)
		theirs = r.Network()
	}
	if err != nil {
		return nil, err
	}
	return theirs, theirs.VerifyCertificate(certificate)
}
