package ledger

import (
	"bufio"
	"io"
	"math"

	"kestrel/chain"
)

const (
	// accountsPerStep keeps one call of Capture near a millisecond.
	accountsPerStep = 1 << 16
	encodingBuffer  = 64 << 10
)

// An Image is a copy of how a base differs from the opening accounts.
// The zero value is ready for Capture.
type Image struct {
	// balances lists those that are not their opening ones, and nonces those above zero.
	balances, nonces sparseList
	scanned          int
	added            []chain.Address
	buckets          []Bucket
	governance       []byte
}

// Capture copies a little more of the base, and reports whether the image is complete.
// Nothing may be finalized until it is. From then on any goroutine may use the image.
func (l *Ledger) Capture(image *Image) (done bool) {
	end := min(image.scanned+accountsPerStep, len(l.balances))
	l.captureBalances(&image.balances, image.scanned, end)
	l.captureNonces(&image.nonces, image.scanned, end)
	image.scanned = end
	if end < len(l.balances) {
		return false
	}
	image.added, image.buckets = l.added, l.Remembered()
	image.governance = l.base.governance.Append(nil)
	return true
}

func (l *Ledger) captureBalances(list *sparseList, first, end int) {
	for number := range l.written.between(first, end) {
		if balance := l.balances[number]; balance != l.openingBalance(number) {
			list.add(number, uint64(balance))
		}
	}
	list.endPiece()
}

// captureNonces goes by pages, and first starts one.
func (l *Ledger) captureNonces(list *sparseList, first, end int) {
	for start := first; start < end && len(l.nonces) > 0; start += chain.PageSize {
		for i, nonce := range l.nonces.page(start / chain.PageSize) {
			if nonce != 0 {
				list.add(start+i, nonce)
			}
		}
	}
	list.endPiece()
}

func (l *Ledger) openingBalance(number int) chain.Amount {
	if number < l.opening.Len() {
		return l.opening.Balance(number)
	}
	return 0
}

// Size returns the number of bytes that Encode writes.
func (m *Image) Size() int {
	size := 4 + len(m.added)*addressSize + m.balances.size() + m.nonces.size() + 4 + len(m.governance)
	for _, bucket := range m.buckets {
		size += 4 + 4 + len(bucket.Settled)*settlementSize
	}
	return size
}

// Encode writes the image. Its tens of megabytes pass through one small buffer.
func (m *Image) Encode(w io.Writer) error {
	out := bufio.NewWriterSize(w, encodingBuffer)
	put := func(b []byte) { _, _ = out.Write(b) } // Flush returns the first error.
	put(chain.AppendCount(nil, len(m.added)))
	for i := range m.added {
		put(m.added[i][:])
	}
	m.balances.encode(put)
	m.nonces.encode(put)
	put(chain.AppendCount(nil, len(m.buckets)))
	for _, bucket := range m.buckets {
		put(chain.AppendCount(be.AppendUint32(nil, uint32(bucket.Expiry)), len(bucket.Settled)))
		for i := range bucket.Settled {
			put(bucket.Settled[i].append(out.AvailableBuffer()))
		}
	}
	put(m.governance)
	return out.Flush()
}

// Restore returns the ledger of an encoded image whose base has this closing header.
// It checks only the form. The caller must compare Root with a certified root before any other use.
func Restore(opening *Opening, closing *chain.Header, image []byte) (*Ledger, error) {
	governance := new(chain.Governance)
	l, d := New(opening, governance), chain.NewDecoder(image)
	l.readAdded(d)
	l.readBalances(d)
	l.readNonces(d)
	l.readBuckets(d)
	governance.Read(d)
	if err := d.Finish(); err != nil {
		return nil, err
	}
	l.base = &Layer{seq: closing.Seq, slot: closing.Slot, accounts: len(l.balances), governance: governance}
	return l, nil
}

func (l *Ledger) readAdded(d *chain.Decoder) {
	l.added = make([]chain.Address, d.Count(math.MaxInt32, addressSize))
	for i := range l.added {
		d.Fill(l.added[i][:])
		l.numbers[l.added[i]] = account(len(l.balances))
		l.balances = append(l.balances, 0)
	}
}

func (l *Ledger) readBalances(d *chain.Decoder) {
	for number, balance := range readSparseList(d, len(l.balances)) {
		d.Require(chain.Amount(balance) != l.balances[number], "an unchanged balance")
		l.balances[number] = chain.Amount(balance)
		l.written.add(number)
	}
}

func (l *Ledger) readNonces(d *chain.Decoder) {
	for number, nonce := range readSparseList(d, len(l.balances)) {
		if nonce == 0 {
			d.Require(false, "a nonce of zero")
			return
		}
		l.nonces.set(number, nonce)
	}
}

func (l *Ledger) readBuckets(d *chain.Decoder) {
	const mostBuckets = int(chain.MaxLifetime/chain.SlotDuration) + 1
	var previous chain.Expiry
	for range d.Count(mostBuckets, 4+4+settlementSize) {
		expiry, count := chain.Expiry(d.Uint32()), d.Count(math.MaxInt32, settlementSize)
		d.Require(expiry > previous && count > 0, "a bucket that is empty or out of order")
		for range count {
			var settlement Settlement
			settlement.read(d, expiry)
			if l.replay.find(&settlement.ID, hashID(&settlement.ID)) != nil {
				d.Require(false, "a purchase that is settled twice")
				return
			}
			l.replay.remember(&settlement)
		}
		previous = expiry
	}
}
