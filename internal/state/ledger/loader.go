package ledger

import (
	"fmt"
	"runtime"

	"kestrel/chain"
)

// A Loader builds a ledger from the pieces of an image, and checks each against the manifest.
type Loader struct {
	manifest *Manifest
	accounts accounts
	buckets  []*second
}

// NewLoader returns a loader without pieces. The caller has compared the manifest's root with a certified one.
func NewLoader(opening *Opening, m *Manifest) *Loader {
	l := &Loader{manifest: m, buckets: make([]*second, len(m.Pieces)-m.sections)}
	l.accounts = accounts{opening: opening, count: m.Accounts, sections: make([]section, m.sections)}
	l.accounts.tree.plant(m.sections)
	if m.Accounts > opening.Len() {
		l.accounts.index = newAddressIndex(m.Accounts - opening.Len())
	}
	return l
}

var errFalsePiece = fmt.Errorf("%w: it is not the certified one", chain.ErrProof)

// Add checks piece i, given with its shared start, and keeps none of the bytes.
// Calls for different pieces may run side by side, and beside Index for earlier ones.
func (l *Loader) Add(i int, data []byte) error {
	add := l.addBucket
	if i < l.manifest.sections {
		add = l.addSection
	}
	if err := add(i, data); err != nil {
		return fmt.Errorf("piece %d of the ledger: %w", i, err)
	}
	return nil
}

// CheckPiece is Add without a Loader.
func (m *Manifest) CheckPiece(opening *Opening, i int, data []byte) error {
	l := &Loader{manifest: m, buckets: make([]*second, len(m.Pieces)-m.sections)}
	l.accounts = accounts{opening: opening, count: m.Accounts, sections: make([]section, m.sections)}
	return l.Add(i, data)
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

// Index makes the accounts of a piece findable. It must follow the piece's Add, once, and calls of it must take turns.
func (l *Loader) Index(i int) { l.IndexShare(i, 0, 1) }

// IndexShare does one of so many shares of Index. Calls for different shares may run side by side.
func (l *Loader) IndexShare(i, share, shares int) {
	if i < l.manifest.sections {
		l.accounts.index.addSection(&l.accounts.sections[i], share, shares)
	}
}

// addSection adds those of a section's later accounts that fall into one share of the shards.
func (x *addressIndex) addSection(s *section, share, shares int) {
	hashes, numbers := make([]uint64, 0, 2*warmRun), make([]account, 0, 2*warmRun)
	var sum uint64
	for next, end := s.firstLater, s.first+account(len(s.balances)); next < end; hashes, numbers = hashes[:0], numbers[:0] {
		for ; next < end && len(hashes) < cap(hashes); next++ {
			address := s.laterAddress(next)
			if hash := hashAddress(address[:]); shardNumber(hash)*shares>>shardBits == share {
				hashes, numbers = append(hashes, hash), append(numbers, next)
			}
		}
		for _, hash := range hashes { // As in warmed, reading ahead lets the cache misses overlap.
			sum += x.peek(hash)
		}
		for i, hash := range hashes {
			x.add(hash, numbers[i])
		}
	}
	runtime.KeepAlive(sum)
}

// Ledger returns the ledger whose base has this closing header, once every piece has been added and indexed.
func (l *Loader) Ledger(closing *chain.Header) *Ledger {
	loaded := &Ledger{
		opening: l.accounts.opening, accounts: l.accounts, replay: replayMemory{seconds: map[chain.Expiry]*second{}},
		base: &Layer{seq: closing.Seq, slot: closing.Slot, accounts: l.manifest.Accounts, governance: l.manifest.governance},
	}
	for i, bucket := range l.buckets {
		loaded.replay.seconds[l.manifest.Pieces[l.manifest.sections+i].expiry] = bucket
	}
	loaded.finishHashing()
	return loaded
}

// OpenAccounts has an opening account give the same balance to each of many new addresses, without any payments.
// It is for the lab, which thus gets 100 million accounts in seconds. The ledger must be as New returned it.
func (l *Ledger) OpenAccounts(funder chain.Address, addresses []chain.Address, balance chain.Amount) {
	a := &l.accounts
	for i := range addresses {
		a.setBalance(a.add(&addresses[i]), balance)
	}
	a.index = newAddressIndex(len(addresses))
	for i := range a.sections {
		a.index.addSection(&a.sections[i], 0, 1)
	}
	number, _ := a.find(&funder)
	a.setBalance(number, a.balance(number)-balance*chain.Amount(len(addresses)))
	l.base.accounts = a.count
}
