package ledger

import (
	"fmt"
	"slices"

	"kestrel/chain"
)

// A Loader builds a ledger from the pieces of an image, and checks each against the manifest.
type Loader struct {
	manifest *Manifest
	accounts accounts
	buckets  []*second
	records  recordLog
}

// NewLoader returns a loader without pieces. The caller has compared the manifest's root with a certified one.
func NewLoader(opening *Opening, m *Manifest) *Loader {
	l, records := newLoader(opening, m), 0
	for _, piece := range m.Pieces {
		records += int(piece.segment.Count)
	}
	if records > 0 {
		l.records.index = newShardedIndex[location](records)
	}
	l.accounts.tree.plant(m.sections)
	if m.Accounts > opening.Len() {
		l.accounts.index = newShardedIndex[account](m.Accounts - opening.Len())
	}
	return l
}

// newLoader leaves out what only Index and Ledger need.
func newLoader(opening *Opening, m *Manifest) *Loader {
	return &Loader{
		manifest: m, accounts: accounts{opening: opening, count: m.Accounts, sections: make([]section, m.sections)},
		buckets: make([]*second, m.buckets), records: recordLog{segments: make([]*segment, len(m.Pieces)-m.firstSegment())},
	}
}

var errFalsePiece = fmt.Errorf("%w: it is not the certified one", chain.ErrProof)

// Add checks piece i, given with its shared start, and keeps none of the bytes.
// Calls for different pieces may run side by side, and beside Index for earlier ones.
func (l *Loader) Add(i int, data []byte) error {
	add := l.addBucket
	if i < l.manifest.sections {
		add = l.addSection
	} else if i >= l.manifest.firstSegment() {
		add = l.addSegment
	}
	if err := add(i, data); err != nil {
		return fmt.Errorf("piece %d of the ledger: %w", i, err)
	}
	return nil
}

// CheckPiece is Add without a Loader.
func (m *Manifest) CheckPiece(opening *Opening, i int, data []byte) error {
	return newLoader(opening, m).Add(i, data)
}

// addSection has to decode a section to hash it. The work is bounded by its number of accounts, whatever the bytes are.
func (l *Loader) addSection(i int, data []byte) error {
	opening, d := l.accounts.opening, chain.NewDecoder(data)
	s := newSection(opening, i)
	rows := min(l.manifest.Accounts-int(s.first), opening.sectionSize())
	s.later = append(s.later, d.Take((rows-len(s.balances))*addressSize)...)
	s.balances = s.balances[:rows]
	for row, balance := range readSparseList(d, rows) {
		d.Require(chain.Amount(balance) != s.balances[row], "an unchanged balance")
		s.balances[row] = chain.Amount(balance)
	}
	for row, nonce := range readSparseList(d, rows) {
		d.Require(nonce != 0, "a nonce of zero")
		s.setNonce(row, nonce)
	}
	if err := d.Finish(); err != nil {
		return err
	}
	if l.accounts.sections[i] = s; l.accounts.sections[i].root(opening) != l.manifest.Pieces[i].digest {
		return errFalsePiece
	}
	return nil
}

// addBucket compares the digest first. A liar could repeat one id, and the hash table would take quadratic time.
func (l *Loader) addBucket(i int, data []byte) error {
	bucket, d := newSecond(), chain.NewDecoder(data)
	if bucket.digest.Write(data); chain.Hash(bucket.digest.Sum(nil)) != l.manifest.Pieces[i].digest {
		return errFalsePiece
	}
	bucket.reserve(len(data) / settlementSize)
	for d.More() {
		var settlement Settlement
		settlement.read(d, l.manifest.Pieces[i].expiry)
		bucket.add(&settlement, hashID(&settlement.ID))
	}
	bucket.hashed, l.buckets[i-l.manifest.sections] = len(bucket.list), bucket
	return d.Finish()
}

func (l *Loader) addSegment(i int, data []byte) error {
	g, err := readSegment(data, l.manifest.Pieces[i].segment)
	if err == nil {
		g.handle = uint32(i - l.manifest.firstSegment())
		l.records.segments[g.handle] = g
	}
	return err
}

// Index makes the accounts or records of a piece findable. It must follow the piece's Add, once, and calls of it must take turns.
func (l *Loader) Index(i int) { l.IndexShare(i, 0, 1) }

// IndexShare does one of so many shares of Index. Calls for different shares may run side by side.
func (l *Loader) IndexShare(i, share, shares int) {
	if i < l.manifest.sections {
		l.accounts.index.addShare(share, shares, l.accounts.sections[i].laterKeys)
	} else if first := l.manifest.firstSegment(); i >= first {
		l.records.index.addShare(share, shares, l.records.segments[i-first].keys)
	}
}

// laterKeys yields the hashes of the section's later addresses, with their accounts.
func (s *section) laterKeys(yield func(uint64, account) bool) {
	for number := s.firstLater; number < s.first+account(len(s.balances)); number++ {
		if address := s.laterAddress(number); !yield(hashAddress(address[:]), number) {
			return
		}
	}
}

// Ledger returns the ledger whose base has this closing header, once every piece has been added and indexed.
func (l *Loader) Ledger(closing *chain.Header) *Ledger {
	loaded := &Ledger{
		opening: l.accounts.opening, accounts: l.accounts, records: l.records, replay: replayMemory{seconds: map[chain.Expiry]*second{}},
		sideBySide: inTurn,
		base:       &Layer{seq: closing.Seq, slot: closing.Slot, accounts: l.manifest.Accounts, governance: l.manifest.governance},
	}
	for i, bucket := range l.buckets {
		loaded.replay.seconds[l.manifest.Pieces[l.manifest.sections+i].expiry] = bucket
	}
	loaded.records.handles = slices.Clone(l.records.segments)
	loaded.records.noteEarliest()
	loaded.deriveFromStandings()
	loaded.finishHashing()
	return loaded
}

// OpenAccounts has an opening account give the same balance to each of many new addresses, without any payments.
// It is for the lab, which thus gets 100 million accounts in seconds. The ledger must be as New returned it.
func (l *Ledger) OpenAccounts(funder chain.Address, addresses []chain.Address, balance chain.Amount) {
	a := &l.accounts
	for i := range addresses {
		a.setFunds(a.add(&addresses[i]), funds{balance: balance})
	}
	a.index = newShardedIndex[account](len(addresses))
	for i := range a.sections {
		a.index.addShare(0, 1, a.sections[i].laterKeys)
	}
	number, _ := a.find(&funder)
	a.setFunds(number, funds{balance: a.funds(number).balance - balance*chain.Amount(len(addresses))})
	l.base.accounts, l.hashing = a.count, hashing{}
}
