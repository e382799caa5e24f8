package ledger

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/bits"

	"kestrel/chain"
)

const addressSize = len(chain.Address{})

// RowSize is the size of one opening account: its address, then its balance.
const RowSize = addressSize + 8

var be = binary.BigEndian

// Opening is the immutable list of opening accounts. It reads its rows in
// place, so the nodes on one machine can share them through a mapped file.
type Opening struct {
	rows   []byte
	supply chain.Amount
	// starts[p] is the first row whose address begins with the bits p, or with
	// higher ones. Addresses are hashes, so a prefix has only a few rows.
	starts []uint32
	shift  int
	// Every ledger on these accounts has sections of 1<<sectionBits accounts.
	sectionBits uint8
	// age is [chain.Genesis.Age].
	age uint64
	// crowding is counted as bytes of records beside those that there are.
	crowding uint64
}

// A section of 16,384 accounts takes under a millisecond to hash, and a snapshot of 100 million has 6,104.
const defaultSectionBits = 14

// NewOpening checks rows that are sorted by address, and keeps them.
func NewOpening(rows []byte) (*Opening, error) {
	count := len(rows) / RowSize
	if len(rows)%RowSize != 0 || count > math.MaxInt32 {
		return nil, fmt.Errorf("%d bytes are not a list of opening accounts", len(rows))
	}
	prefixBits := bits.Len(uint(count) / 4)
	o := &Opening{rows: rows, starts: make([]uint32, 1<<prefixBits+1), shift: 64 - prefixBits, sectionBits: defaultSectionBits}
	for i := range count {
		if i > 0 && bytes.Compare(o.address(i-1), o.address(i)) >= 0 {
			return nil, fmt.Errorf("opening account %s is repeated or out of order", o.Address(i))
		}
		if o.supply += o.Balance(i); o.supply < o.Balance(i) {
			return nil, errors.New("the opening balances add up to more than 64 bits")
		}
		o.starts[o.prefix(o.address(i))+1]++
	}
	for p := 1; p < len(o.starts); p++ {
		o.starts[p] += o.starts[p-1]
	}
	return o, nil
}

// WithSmallSections returns the same accounts for ledgers whose sections have two pages, so that a test with
// few accounts has many sections. State roots are the same, but such a ledger cannot load another's snapshot.
func (o *Opening) WithSmallSections() *Opening {
	small := *o
	small.sectionBits = uint8(bits.Len(chain.PageSize))
	return &small
}

// Crowded returns the same accounts for ledgers that ask for reserves as if they held so many more bytes of records.
// It lets a test meet that rule without gigabytes.
func (o *Opening) Crowded(bytes uint64) *Opening {
	crowded := *o
	crowded.crowding = bytes
	return &crowded
}

// Aged returns the same accounts for a successor. The accounts that had come to need no reserve in its parents need none in it either.
func (o *Opening) Aged(age uint64) *Opening {
	aged := *o
	aged.age = age
	return &aged
}

func (o *Opening) sectionSize() int { return 1 << o.sectionBits }

func (o *Opening) sectionsFor(accounts int) int {
	return (accounts + o.sectionSize() - 1) >> o.sectionBits
}

// sharedSize returns the size of the later accounts' addresses in section i of so many accounts, or 0 unless it is full.
func (o *Opening) sharedSize(i, accounts int) int {
	end := (i + 1) << o.sectionBits
	if end > accounts {
		return 0
	}
	return min(max(end-o.Len(), 0), o.sectionSize()) * addressSize
}

// AppendRow appends one opening account.
func AppendRow(rows []byte, address chain.Address, balance chain.Amount) []byte {
	return be.AppendUint64(append(rows, address[:]...), uint64(balance))
}

// Rows returns what NewOpening was given. It must not be changed.
func (o *Opening) Rows() []byte { return o.rows }

// Len returns the number of accounts.
func (o *Opening) Len() int { return len(o.rows) / RowSize }

// Supply returns the sum of the balances.
func (o *Opening) Supply() chain.Amount { return o.supply }

// Address returns the address of account i.
func (o *Opening) Address(i int) chain.Address { return chain.Address(o.address(i)) }

// Balance returns the opening balance of account i.
func (o *Opening) Balance(i int) chain.Amount {
	return chain.Amount(be.Uint64(o.rows[i*RowSize+addressSize:]))
}

// shortPrefix is more rows than nearly any prefix has.
const shortPrefix = 16

// Find returns the number of the account with this address.
func (o *Opening) Find(address chain.Address) (int, bool) {
	p := o.prefix(address[:])
	low, high := int(o.starts[p]), int(o.starts[p+1])
	if start := be.Uint64(address[:]); high-low <= shortPrefix { // Counting has no branch to mispredict, unlike searching.
		for i := low; i < high; i++ {
			low += oneIf(be.Uint64(o.address(i)) < start)
		}
		if low < high && address.Is((*chain.Address)(o.address(low))) {
			return low, true
		}
	}
	for low < high {
		middle := (low + high) / 2
		switch bytes.Compare(o.address(middle), address[:]) {
		case 0:
			return middle, true
		case -1:
			low = middle + 1
		default:
			high = middle
		}
	}
	return 0, false
}

func (o *Opening) address(i int) []byte { return o.rows[i*RowSize:][:addressSize] }

func (o *Opening) prefix(address []byte) uint64 { return be.Uint64(address) >> o.shift }
