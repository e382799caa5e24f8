package replica

import (
	"crypto/sha256"
	"fmt"
	"hash/crc32"
	"sort"
	"sync"
	"sync/atomic"

	"kestrel/chain"
	"kestrel/internal/state/ancestry"
	"kestrel/internal/state/ledger"
)

const (
	snapshotVersion = 4
	// maxHeadSize is three times what the manifest of the most accounts that can be numbered would take.
	maxHeadSize = 32 << 20
	lengthSize  = 4

	// A snapshot of up to smallSnapshot bytes is always worth sending. A larger one must be
	// shorter than the receipts that it saves, each of which takes about receiptSize bytes.
	smallSnapshot, receiptSize = 8 << 20, 50
)

// A snapshotHead describes the ledger at the end of a final block, and proves the description.
// In a snapshot it is followed by the pieces that its manifest lists.
type snapshotHead struct {
	// The anchor starts with the block's closing header, and passes the one that signs its root.
	anchor chain.Anchor
	// ancestors is the edge of the tree whose root is the closing header's Ancestors.
	ancestors ancestry.Edge
	manifest  *ledger.Manifest
}

func (h *snapshotHead) encode() []byte {
	b := chain.AppendCount([]byte{snapshotVersion}, len(h.anchor.Headers))
	for i := range h.anchor.Headers {
		b = h.anchor.Headers[i].Append(b)
	}
	return h.manifest.Append(h.ancestors.Append(h.anchor.Certificate.Append(b)))
}

func decodeSnapshotHead(data []byte, opening *ledger.Opening) (*snapshotHead, error) {
	h, d := new(snapshotHead), chain.NewDecoder(data)
	d.Require(d.Uint8() == snapshotVersion, "unknown version of snapshot")
	h.anchor.Headers = make([]chain.Header, d.Count(chain.MaxAnchorHeaders, chain.MinHeaderSize))
	for i := range h.anchor.Headers {
		h.anchor.Headers[i].Read(d)
	}
	if d.Require(len(h.anchor.Headers) > 0 && h.closing().Closes, "a snapshot of no whole block"); d.Failed() {
		return nil, d.Finish()
	}
	h.anchor.Certificate = new(chain.Certificate)
	h.anchor.Certificate.Read(d)
	h.ancestors = ancestry.ReadEdge(d, h.closing().Seq)
	h.manifest = ledger.ReadManifest(d, opening)
	return h, d.Finish()
}

func (h *snapshotHead) closing() *chain.Header { return &h.anchor.Headers[0] }

// verify checks that a majority has certified the manifest, and returns a backlog to go with its ledger.
func (h *snapshotHead) verify(network *chain.Network) (backlog, error) {
	if _, err := h.anchor.Verify(network); err != nil {
		return backlog{}, err
	}
	return h.backlog()
}

// backlog is verify, but takes the headers on trust.
func (h *snapshotHead) backlog() (backlog, error) {
	if h.ancestors.Accumulator().Root() != h.closing().Ancestors {
		return backlog{}, fmt.Errorf("%w: the ancestors are not the certified ones", chain.ErrProof)
	}
	// These headers also bring the roots of the blocks just before, which a validator
	// needs to check the next headers, and can no longer compute.
	closing, roots := h.closing(), map[uint64]chain.Hash{}
	for i := range h.anchor.Headers {
		if header := &h.anchor.Headers[i]; header.StateBlock <= closing.Block {
			roots[header.StateBlock] = header.StateRoot
		}
	}
	root, state := h.manifest.Root(closing.Hash)
	if root != roots[closing.Block] {
		return backlog{}, fmt.Errorf("%w: the ledger is not the certified one of block %d", chain.ErrProof, closing.Block)
	}
	return backlog{base: *closing, state: &state, roots: roots}, nil
}

// A savedSnapshot is a checkpoint on the disk.
type savedSnapshot struct {
	*snapshotHead
	id uint64
	// start is how the snapshot begins on its way to another node: with the head's length, and the head.
	start []byte
	// read says that a peer has read from it since the last checkpoint, and spared how many it has outlived for that.
	read   atomic.Bool
	spared int
	// spoilt says that its file was found damaged. sums has 1<<32 plus the checksum of each piece that was found sound.
	spoilt atomic.Bool
	sums   []atomic.Uint64
	// unfinished holds some pieces in whose middle a peer's read has ended.
	unfinished [4]atomic.Pointer[soundPiece]

	// absence is the manifest's root, as proofs of absence need it.
	absence func() chain.AbsenceProof

	extents []extent
	// before has the sizes of all the pieces before each, and before the end.
	before []pieceSizes
}

type pieceSizes struct{ shared, own, inFile int }

type soundPiece struct {
	number int
	data   []byte
}

func newSavedSnapshot(head *snapshotHead, encoded []byte, extents []extent) *savedSnapshot {
	pieces := head.manifest.Pieces
	s := &savedSnapshot{
		snapshotHead: head, id: snapshotID(encoded), start: append(chain.AppendCount(nil, len(encoded)), encoded...),
		sums: make([]atomic.Uint64, len(pieces)), extents: extents, before: make([]pieceSizes, len(pieces)+1),
	}
	s.absence = sync.OnceValue(func() chain.AbsenceProof { return head.manifest.RootOfAbsence(head.closing().Hash) })
	for i, piece := range pieces {
		sum := s.before[i]
		s.before[i+1] = pieceSizes{sum.shared + piece.Shared, sum.own + piece.Own, sum.inFile + s.inFile(i)}
	}
	return s
}

func snapshotID(head []byte) uint64 {
	digest := sha256.Sum256(head)
	return be.Uint64(digest[:]) | 1
}

func (s *savedSnapshot) seq() uint64 { return s.closing().Seq }

// size returns the snapshot's length for a node that holds the addresses of so many sections.
func (s *savedSnapshot) size(held uint32) uint64 { return s.offsetOf(len(s.manifest.Pieces), held) }

// offsetOf returns where a piece begins for such a node.
func (s *savedSnapshot) offsetOf(piece int, held uint32) uint64 {
	return uint64(len(s.start) + s.before[piece].own + s.before[piece].shared - s.before[min(piece, int(held))].shared)
}

func sentSize(i int, piece ledger.Piece, held uint32) int {
	if i < int(held) {
		return piece.Own
	}
	return piece.Shared + piece.Own
}

// A SnapshotCursor is a place in a snapshot. Any node that has the same snapshot can go on from it.
type SnapshotCursor struct {
	// ID names the snapshot, or is 0 before one has begun.
	ID uint64
	// Held is how many of the ledger's sections the receiver has the addresses of. They are left out.
	Held   uint32
	Offset uint64
}

// LeadsTo reports whether reading on from the cursor comes to another, or it is there already.
func (c *SnapshotCursor) LeadsTo(later SnapshotCursor) bool {
	return c.ID == later.ID && c.Held == later.Held && c.Offset <= later.Offset
}

// Append appends the cursor.
func (c *SnapshotCursor) Append(b []byte) []byte {
	return be.AppendUint64(be.AppendUint32(be.AppendUint64(b, c.ID), c.Held), c.Offset)
}

// Read reads what Append wrote.
func (c *SnapshotCursor) Read(d *chain.Decoder) {
	c.ID, c.Held, c.Offset = d.Uint64(), d.Uint32(), d.Uint64()
}

// A SnapshotOffer is the rest of a snapshot, as one node could send it to another.
type SnapshotOffer struct {
	// Seq closes the snapshot's block.
	Seq  uint64
	From SnapshotCursor
	Left uint64 // bytes
}

// OfferSnapshot returns the rest of the snapshot that another node has begun, or if that is not here, all of the latest.
// It reports false if there is none beyond the seq that the node has locked.
func (sn *Snapshots) OfferSnapshot(locked uint64, asked SnapshotCursor) (SnapshotOffer, bool) {
	s, from := sn.find(asked.ID), asked
	if s == nil || s.seq() <= locked || asked.Offset >= s.size(asked.Held) {
		if s = sn.latest(); s == nil || s.seq() <= locked {
			return SnapshotOffer{}, false
		}
		from = SnapshotCursor{ID: s.id, Held: asked.Held}
	}
	return SnapshotOffer{Seq: s.seq(), From: from, Left: s.size(from.Held) - from.Offset}, true
}

// BeatsHistory reports whether a node that has locked a seq is better served by the offer than by history:
// if it has begun the snapshot, or that saves it more than leastGain partial blocks and some bytes.
// Counting bytes keeps a node whose download was slow from being sent one snapshot after another.
func (sn *Snapshots) BeatsHistory(offer SnapshotOffer, locked, leastGain uint64) bool {
	return offer.From.Offset > 0 ||
		offer.Seq-locked > leastGain && offer.Left <= smallSnapshot+receiptSize*sn.blocks.PaymentsBetween(locked+1, offer.Seq)
}

// PaymentsBetween estimates, by a few samples, how many payments the replica holds from one seq to another.
func (bs *Blocks) PaymentsBetween(first, last uint64) (payments uint64) {
	const samples = 8
	count := last + 1 - min(first, last+1)
	for i := range uint64(samples) {
		if header, err := bs.Header(first + i*count/samples); err == nil {
			payments += uint64(header.Count)
		}
	}
	return payments * count / samples
}

// Snapshot returns the seq of the latest saved checkpoint, and its size for a node that has nothing.
func (sn *Snapshots) Snapshot() (seq, size uint64, ok bool) {
	s := sn.latest()
	if s == nil {
		return 0, 0, false
	}
	return s.seq(), s.size(0), true
}

// ReadSnapshot reads at most limit bytes of a snapshot, which is then kept for a while longer.
// It returns nil past the end, or if the snapshot is gone. One that proves damaged is gone from then on.
func (sn *Snapshots) ReadSnapshot(at SnapshotCursor, limit int) []byte {
	s := sn.find(at.ID)
	if s == nil {
		return nil
	}
	s.read.Store(true)
	size := s.size(at.Held)
	if at.Offset >= size {
		return nil
	}
	data := make([]byte, 0, min(uint64(limit), size-at.Offset))
	take := func(part []byte) (all bool) {
		n := min(len(part), cap(data)-len(data))
		data, at.Offset = append(data, part[:n]...), at.Offset+uint64(n)
		return n == len(part)
	}
	take(s.start[min(at.Offset, uint64(len(s.start))):])
	end := func(i int) uint64 { return s.offsetOf(i+1, at.Held) }
	for i := sort.Search(len(s.manifest.Pieces), func(i int) bool { return end(i) > at.Offset }); len(data) < cap(data); i++ {
		slot := &s.unfinished[i%len(s.unfinished)]
		piece := slot.Load()
		if piece == nil || piece.number != i || at.Offset == s.offsetOf(i, at.Held) {
			if piece = sn.readSound(s, i); piece == nil {
				return nil // A failure of the store stops the node by way of Store.Err.
			}
		}
		if !take(piece.data[len(piece.data)-int(end(i)-at.Offset):]) {
			slot.Store(piece)
		}
	}
	return data
}

// ReadBack gives up each checkpoint that is damaged, so that the next shares no file with it, and deletes it if another is left. It is heavy.
func (sn *Snapshots) ReadBack(goOn func() bool) error {
	for _, s := range sn.list() {
		for i := 0; i < len(s.manifest.Pieces) && goOn() && sn.find(s.id) != nil; i++ {
			sn.readSound(s, i)
		}
	}
	if sound := len(sn.list()); sound == 0 || sound == len(*sn.saved.Load()) {
		return nil
	}
	defer sn.lockFiles()()
	return sn.removeUnused()
}

// readSound returns piece i, or nil unless it is sound. After the first time that takes only a checksum.
func (sn *Snapshots) readSound(s *savedSnapshot, i int) *soundPiece {
	piece := s.manifest.Pieces[i]
	own, damage := sn.readOwn(s, i)
	data, err := sn.wholePiece(i, piece, func(int) ([]byte, error) { return own, nil })
	if err != nil {
		return nil // Every checkpoint shares those addresses.
	}
	sum := 1<<32 | uint64(crc32.ChecksumIEEE(data))
	if damage == nil && s.sums[i].Load() != sum {
		damage = s.manifest.CheckPiece(sn.genesis.Opening, i, data)
	}
	if damage == nil && len(own) != piece.Own {
		damage = fmt.Errorf("piece %d is not of the size that the head states", i)
	}
	if damage != nil {
		if sn.find(s.id) != nil { // or it has just been replaced
			s.spoilt.Store(true)
			sn.store.Report(fmt.Errorf("checkpoint %d is given up: %w", s.seq(), damage))
		}
		return nil
	}
	s.sums[i].Store(sum)
	return &soundPiece{i, data}
}
