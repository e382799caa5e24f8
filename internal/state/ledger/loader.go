package ledger

import (
	"fmt"
	"slices"

	"kestrel/chain"
)

// A Loader builds a ledger from the pieces of an image, and checks each against the manifest.
type Loader struct {
	// SideBySide is as in [Ledger.Spread].
	SideBySide func(n int, call func(i int))

	manifest *Manifest
	accounts accounts
	buckets  []*second
	segments []*segment

	accountIndex *indexBuilder[account]
	recordIndex  *indexBuilder[location]
}

// NewLoader returns a loader without pieces. The caller has compared the manifest's root with a certified one.
func NewLoader(opening *Opening, m *Manifest) *Loader {
	records := 0
	for _, piece := range m.Pieces {
		records += int(piece.segment.Count)
	}
	l := &Loader{
		manifest: m, accounts: accounts{opening: opening, count: m.Accounts, sections: make([]section, m.sections)},
		buckets: make([]*second, m.buckets), segments: make([]*segment, len(m.Pieces)-m.firstSegment()),
		accountIndex: newIndexBuilder[account](m.Accounts - opening.Len()), recordIndex: newIndexBuilder[location](records), SideBySide: inTurn,
	}
	l.accounts.tree.plant(m.sections)
	return l
}

var errFalsePiece = fmt.Errorf("%w: it is not the certified one", chain.ErrProof)

// Add checks piece i, given with its shared start, and keeps none of the bytes. It takes each piece
// once, unless it fails. Calls for different pieces may run side by side.
func (l *Loader) Add(i int, data []byte) error {
	shared := min(l.manifest.Pieces[i].Shared, len(data))
	if i >= l.manifest.firstSegment() {
		data = slices.Clone(data)
	}
	return l.AddParts(i, slices.Clone(data[:shared]), data[shared:])
}

// AddParts is like Add, but may keep both parts, which must not change any more.
func (l *Loader) AddParts(i int, shared, own []byte) error {
	piece, err := l.manifest.readPiece(l.accounts.opening, i, shared, own)
	if err == nil {
		l.keep(i, &piece)
	}
	return err
}

func (l *Loader) keep(i int, piece *checkedPiece) {
	switch m := l.manifest; {
	case i < m.sections:
		if l.accounts.sections[i] = piece.section; len(piece.section.later) > 0 {
			l.accountIndex.gather(l.accounts.sections[i].laterKeys)
		}
	case i < m.firstSegment():
		l.buckets[i-m.sections] = piece.bucket
	default:
		piece.segment.handle = uint32(i - m.firstSegment())
		l.segments[piece.segment.handle] = piece.segment
		l.recordIndex.gather(piece.segment.keys)
	}
}

// CheckPiece is Add without a Loader.
func (m *Manifest) CheckPiece(opening *Opening, i int, data []byte) error {
	shared := min(m.Pieces[i].Shared, len(data))
	_, err := m.readPiece(opening, i, data[:shared], data[shared:])
	return err
}

// A checkedPiece is one of the three.
type checkedPiece struct {
	section section
	bucket  *second
	segment *segment
}

func (m *Manifest) readPiece(opening *Opening, i int, shared, own []byte) (piece checkedPiece, err error) {
	switch {
	case i < m.sections:
		if piece.section, err = m.decodeSection(opening, i, shared, own); err == nil {
			err = falseUnless(piece.section.root(opening) == m.Pieces[i].digest)
		}
	case i < m.firstSegment():
		piece.bucket, err = readBucket(own, &m.Pieces[i])
	default:
		size := min(int(m.Pieces[i].segment.Size), len(own))
		if piece.segment, err = decodeSegment(own[:size], own[size:], m.Pieces[i].segment); err == nil {
			err = falseUnless(piece.segment.summary == m.Pieces[i].segment)
		}
	}
	if err != nil {
		err = inPiece(i, err)
	}
	return piece, err
}

func inPiece(i int, err error) error { return fmt.Errorf("piece %d of the ledger: %w", i, err) }

// decodeSection must come before a section can be hashed. The work is bounded by its number of accounts, whatever the bytes are.
func (m *Manifest) decodeSection(opening *Opening, i int, shared, own []byte) (section, error) {
	if len(shared) != m.Pieces[i].Shared {
		return section{}, errFalsePiece
	}
	s, d := newSection(opening, i), chain.NewDecoder(own)
	rows := m.rowsIn(opening, i)
	if s.later = slices.Clip(shared); len(shared) == 0 {
		s.later = slices.Clone(d.Take((rows - len(s.balances)) * addressSize))
	}
	s.balances = append(s.balances, make([]chain.Amount, rows-len(s.balances))...)
	for row, balance := range readSparseList(d, rows) {
		d.Require(chain.Amount(balance) != s.balances[row], "an unchanged balance")
		s.balances[row] = chain.Amount(balance)
	}
	for row, nonce := range readSparseList(d, rows) {
		d.Require(nonce != 0, "a nonce of zero")
		s.setNonce(row, nonce)
	}
	return s, d.Finish()
}

func (m *Manifest) rowsIn(opening *Opening, section int) int {
	return min(m.Accounts-section*opening.sectionSize(), opening.sectionSize())
}

func falseUnless(certified bool) error {
	if !certified {
		return errFalsePiece
	}
	return nil
}

// readBucket compares the digest first. A liar could repeat one id, and the hash table would take quadratic time.
func readBucket(data []byte, piece *Piece) (*second, error) {
	bucket := newSecond()
	if bucket.digestOf(data) != piece.digest {
		return nil, errFalsePiece
	}
	return bucket, bucket.decode(data, piece.expiry)
}

// digestOf feeds a new bucket's entries to its digest.
func (s *second) digestOf(entries []byte) chain.Hash {
	s.digest.Write(entries)
	return chain.Hash(s.digest.Sum(nil))
}

// decode takes the same entries next.
func (s *second) decode(entries []byte, expiry chain.Expiry) error {
	s.reserve(len(entries) / settlementSize)
	d := chain.NewDecoder(entries)
	for d.More() {
		var settlement Settlement
		settlement.read(d, expiry)
		*s.extend(hashID(&settlement.ID)) = settlement
	}
	s.hashed = len(s.list)
	return d.Finish()
}

// laterKeys yields the hashes of the section's later addresses, with their accounts.
func (s *section) laterKeys(yield func(uint64, account) bool) {
	for i := range len(s.later) / addressSize {
		if !yield(hashAddress(s.later[i*addressSize:][:addressSize]), s.firstLater+account(i)) {
			return
		}
	}
}

// Ledger returns the ledger whose base has this closing header, once every piece has been added.
func (l *Loader) Ledger(last *chain.Header) *Ledger {
	l.accounts.index = l.accountIndex.build(l.SideBySide)
	loaded := &Ledger{
		opening: l.accounts.opening, accounts: l.accounts, records: recordLog{index: l.recordIndex.build(l.SideBySide)}, replay: newReplayMemory(),
		sideBySide: l.SideBySide, closing: closing{closedSeconds: l.manifest.closed.closedSeconds},
		base: &Layer{seq: last.Seq, slot: last.Slot, accounts: l.manifest.Accounts, governance: l.manifest.governance},
	}
	for i, bucket := range l.buckets {
		loaded.replay.seconds[l.manifest.Pieces[l.manifest.sections+i].expiry] = bucket
	}
	loaded.replay.forgotten = last.Slot.ClosedThrough()
	loaded.replay.show()
	for _, g := range l.segments {
		loaded.records.adopt(g) // It gets the handle that the index has for it.
	}
	loaded.records.noteEarliest()
	loaded.deriveFromStandings()
	loaded.deriveFromRequests()
	loaded.finishHashing()
	return loaded
}

// OpenAccounts has an opening account give the same balance to each of many new addresses, without any payments.
// It is for the lab, which thus gets 100 million accounts in seconds. The ledger must have only its opening accounts.
func (l *Ledger) OpenAccounts(funder chain.Address, addresses []chain.Address, balance chain.Amount) {
	a, index := &l.accounts, newIndexBuilder[account](len(addresses))
	a.count += len(addresses)
	a.sections = make([]section, a.opening.sectionsFor(a.count))
	l.sideBySide(len(a.sections), func(i int) {
		s := newSection(a.opening, i)
		rows := min(a.count-int(s.first), cap(s.balances))
		for s.later = make([]byte, 0, (rows-len(s.balances))*addressSize); len(s.balances) < rows; s.balances = append(s.balances, balance) {
			s.later = append(s.later, addresses[int(s.first)+len(s.balances)-a.opening.Len()][:]...)
		}
		a.sections[i] = s
		index.gather(s.laterKeys)
	})
	a.index = index.build(l.sideBySide)
	a.tree.plant(len(a.sections))
	number, _ := a.find(&funder)
	a.setFunds(number, funds{balance: a.funds(number).balance - balance*chain.Amount(len(addresses))})
	l.base.accounts, l.hashing = a.count, hashing{}
}
