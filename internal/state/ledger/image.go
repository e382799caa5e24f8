package ledger

import (
	"bufio"
	"encoding/binary"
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
	// changes holds, for each account whose balance is not its opening one, the number
	// of accounts skipped and the balance. It is in pieces so that it is never moved.
	changes [][]byte
	count   int // of changes
	next    int // the account after the last change
	nonces  nonceList
	scanned int
	added   []chain.Address
	buckets []Bucket
}

// Capture copies a little more of the base, and reports whether the image is complete.
// Nothing may be finalized until it is. From then on any goroutine may use the image.
func (l *Ledger) Capture(image *Image) (done bool) {
	var piece []byte
	end := min(image.scanned+accountsPerStep, len(l.balances))
	for number := range l.written.between(image.scanned, end) {
		if balance := l.balances[number]; balance != l.openingBalance(number) {
			piece = binary.AppendUvarint(binary.AppendUvarint(piece, uint64(number-image.next)), uint64(balance))
			image.count, image.next = image.count+1, number+1
		}
	}
	image.nonces.capture(l.nonces, image.scanned, end)
	image.changes, image.scanned = append(image.changes, piece), end
	if end < len(l.balances) {
		return false
	}
	image.added, image.buckets = l.added, l.Remembered()
	return true
}

func (l *Ledger) openingBalance(number int) chain.Amount {
	if number < l.opening.Len() {
		return l.opening.Balance(number)
	}
	return 0
}

// Size returns the number of bytes that Encode writes.
func (m *Image) Size() int {
	size := 4 + len(m.added)*addressSize + 4 + 4 + len(m.nonces.encoded) + 4
	for _, piece := range m.changes {
		size += len(piece)
	}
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
	put(chain.AppendCount(nil, m.count))
	for _, piece := range m.changes {
		put(piece)
	}
	put(chain.AppendCount(nil, m.nonces.count))
	put(m.nonces.encoded)
	put(chain.AppendCount(nil, len(m.buckets)))
	for _, bucket := range m.buckets {
		put(chain.AppendCount(be.AppendUint32(nil, uint32(bucket.Expiry)), len(bucket.Settled)))
		for i := range bucket.Settled {
			put(bucket.Settled[i].append(out.AvailableBuffer()))
		}
	}
	return out.Flush()
}

// Restore returns the ledger of an encoded image whose base has this closing header.
// It checks only the form. The caller must compare Root with a certified root before any other use.
func Restore(opening *Opening, closing *chain.Header, image []byte) (*Ledger, error) {
	l, d := New(opening), chain.NewDecoder(image)
	l.readAdded(d)
	l.readChanges(d)
	l.readNonces(d)
	l.readBuckets(d)
	if err := d.Finish(); err != nil {
		return nil, err
	}
	l.base = &Layer{seq: closing.Seq, slot: closing.Slot, accounts: len(l.balances)}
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

func (l *Ledger) readChanges(d *chain.Decoder) {
	next := 0
	for range d.Count(len(l.balances), 2) {
		skipped, balance := d.Uvarint(), chain.Amount(d.Uvarint())
		if skipped >= uint64(len(l.balances)-next) {
			d.Require(false, "a balance without an account")
			return
		}
		number := next + int(skipped)
		d.Require(balance != l.balances[number], "an unchanged balance")
		l.balances[number], next = balance, number+1
		l.written.add(account(number))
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
