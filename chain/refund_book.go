package chain

import "slices"

const (
	// RefundBooksTable has a record for each account that has refunded a purchase: the latest expiry of
	// any that it has refunded, and then each [RefundBook] that it has begun.
	RefundBooksTable Table = 20
	// RefundRootsTable has the root of each tree of [Tallies] that is not empty.
	RefundRootsTable Table = 21
)

// The bounds on an account's books, and so on what its refunds can ever add to the ledger.
const (
	MaxRefundBooks = 64
	MaxRefundBits  = 12
)

// A RefundBook holds an account's tallies of the payments that expire from some second on, up to its next book.
// It spreads them over several trees, since only one refund at a time can change a tree.
//
// A new book starts empty. So a busy shop begins one with more trees, and so does one whose index has missed its earlier refunds.
type RefundBook struct {
	From Expiry `json:"from"`
	// Bits is how many bits of a payment's id choose its tree.
	Bits uint8 `json:"bits"`
}

// FirstRefundBook is the one that every account starts with. It also holds all Ethereum transfers, which have no expiry.
var FirstRefundBook = RefundBook{Bits: 4}

const refundBookSize = 4 + 1

// TreeOf returns the number of the tree that holds a payment's tally.
func (b RefundBook) TreeOf(payment ID) uint16 { return be.Uint16(payment[4:]) >> (16 - b.Bits) }

// RootKey returns the key of the record with the root of that tree.
func (b RefundBook) RootKey(account Address, payment ID) RecordKey {
	var place [6]byte
	return RefundRootsTable.Key(account[:], be.AppendUint16(be.AppendUint32(place[:0], uint32(b.From)), b.TreeOf(payment)))
}

func (b RefundBook) append(to []byte) []byte {
	return append(be.AppendUint32(to, uint32(b.From)), b.Bits)
}

// A RefundSwap is what a refund does to its payer's tallies. The ledger only compares and replaces a root.
// That the new root follows from the old is shown by [RefundEvidence], which is checked beforehand, like a signature.
type RefundSwap struct {
	Book          RefundBook
	Before, After Hash
	// Peak, unless it is zero, is a hash under which the evidence proves that the payment was paid. It must be in the chain's [Past].
	Peak Hash
	// Fence, unless it is zero, is the one that stands for the payment's refunds. A seizure names none.
	Fence Fence
}

// swapRoot applies a refund's swap, and gives the records an owner. If it returns a reason, it has changed nothing.
func swapRoot(l Ledger, r *Receipt, owner Address) Reason {
	var root Hash
	s, _ := r.RefundSwap()
	key := s.Book.RootKey(r.Payer, r.Refunds)
	record, _ := l.Record(key)
	copy(root[:], record.Value)
	if root != s.Before || s.Peak != (Hash{}) && !l.Place().Past.Has(s.Peak) || !s.Book.enter(l, r.Payer, r.Refunds.Expiry(), owner) {
		return RefundOvertaken
	}
	l.Put(Record{Key: key, Owner: owner, Value: append(l.Buffer(), s.After[:]...)})
	return 0
}

// enter reports whether the book holds an account's payments with this expiry, or can begin to.
// It can if none from its start on has been refunded, so no tally is ever left behind in another book.
func (b RefundBook) enter(l Ledger, account Address, expiry Expiry, owner Address) bool {
	if expiry == Never {
		return b == FirstRefundBook
	}
	key, present, books := RefundBooksTable.Key(account[:]), FirstRefundBook, []byte(nil)
	var latest Expiry
	if record, found := l.Record(key); found {
		latest, books = Expiry(be.Uint32(record.Value)), record.Value[4:]
	}
	for each := range slices.Chunk(books, refundBookSize) {
		if from := Expiry(be.Uint32(each)); from <= expiry {
			present = RefundBook{from, each[4]}
		}
	}
	begins := b != present
	if begins && (b.From <= latest || b.From > expiry || len(books) == MaxRefundBooks*refundBookSize) {
		return false
	}
	if expiry > latest {
		value := append(be.AppendUint32(l.Buffer(), uint32(expiry)), books...)
		if begins {
			value = b.append(value)
		}
		l.Put(Record{Key: key, Owner: owner, Value: value})
	}
	return true
}

// Past is what a payment can know of the partial blocks before its own.
type Past struct {
	Ancestors Accumulator
	// Parent is the ended chain that this one goes on from, if there is one.
	Parent *ParentChain
}

// Has reports whether a hash is one of the accumulator's peaks, or the base of an ended chain, or that base's root of ancestors.
// All that lies under such a hash has happened.
func (p *Past) Has(hash Hash) bool {
	if p == nil {
		return false
	}
	for parent := p.Parent; parent != nil; parent = parent.Genesis.Parent {
		if hash == parent.Base.Hash || hash == parent.Base.Ancestors {
			return true
		}
	}
	return slices.Contains(p.Ancestors.Peaks, hash)
}
