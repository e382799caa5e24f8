package chain

import (
	"bytes"
	"crypto/sha256"
	"slices"
)

// A sample is a small chain with one of everything. Its values are also the published test vectors.
type sample struct {
	network    *Network
	validators []PrivateKey
	payer      PrivateKey
	opening    []byte

	whole    *Whole // the first partial block
	receipts []Receipt
	// The second header closes block 1, and the third signs its state root.
	headers  []Header
	accounts []Account
	state    State
}

const sampleSlot Slot = 3_600_000_000

var sampleOperator = NewKey(seed(0xb1))

func seed(b byte) [32]byte { return [32]byte(bytes.Repeat([]byte{b}, 32)) }

func newSample() *sample {
	s := &sample{payer: NewKey(seed(0xa1))}
	g := Genesis{Name: "vectors", Accounts: PageSize + 2, Currency: "XTS", Reserve: Unit, FreeAccountsPerDay: 100_000, Operators: []PublicKey{sampleOperator.Public()}}
	for v := range byte(4) {
		s.validators = append(s.validators, NewKey(seed(v+1)))
		g.Validators = append(g.Validators, s.validators[v].Public())
	}
	for i := range byte(PageSize + 1) {
		s.accounts = append(s.accounts, Account{Address: Address{19: i + 1}, Balance: Unit})
	}
	s.accounts = append(s.accounts, Account{Address: s.payer.Public().Address(), Balance: 20 * Unit})
	for _, account := range s.accounts {
		s.opening, g.Supply = be.AppendUint64(append(s.opening, account.Address[:]...), uint64(account.Balance)), g.Supply+account.Balance
	}
	g.AccountsHash = sha256.Sum256(s.opening)
	s.network = must(NewNetwork(g))
	s.addFirst()
	s.addRest()
	return s
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (s *sample) addFirst() {
	purchase := Purchase{Payee: s.accounts[0].Address, Amount: 12*Unit + Unit/2, Reference: "order 1", Expiry: 1_800_000_010, Salt: Salt{1, 2, 3, 4, 5, 6, 7, 8}}
	second := purchase
	second.Reference, second.Salt = "café & crème", Salt{0xf0, 7: 0x0f}
	sub := &SubBlock{Chain: s.network.ID, Lane: 2, Mark: Mark{Epoch: 1, Number: 1}, Parent: s.network.ID, LastSlot: sampleSlot + 1}
	for i, p := range []Purchase{purchase, second, purchase} {
		sub.Payments = append(sub.Payments, p.Sign(s.network.ID, sub.Lane, uint64(7+i), s.payer))
	}
	sub.Sign(s.validators[sub.Lane])

	w := &Whole{Partial: Partial{Header: s.network.Origin().Child(), Refs: []Ref{sub.Ref()}, Marks: make([]Mark, 4)}, SubBlocks: []*SubBlock{sub}}
	w.Marks[sub.Lane] = sub.Mark
	s.whole, s.receipts = w, w.Unexecuted()
	s.receipts[0].Outcome, s.receipts[1].Outcome, s.receipts[2].Outcome = Paid, Declined, Duplicate
	s.receipts[1].Reason = InsufficientFunds
	s.accounts[0].Balance += purchase.Amount
	s.accounts[PageSize+1].Balance -= purchase.Amount

	w.Slot, w.Term, w.Index, w.Next = sampleSlot, Round(1).Term(1), 3, 2
	w.Contents, w.Count, w.Receipts = w.ListsHash(), 3, ReceiptsRoot(s.receipts)
	w.Ancestors = s.network.ID
	w.Sign(s.network.ID, s.validators[1])
}

func (s *sample) addRest() {
	empty := (&Partial{Marks: s.whole.Marks}).ListsHash()
	closing := s.whole.Child()
	closing.Closes, closing.Term, closing.Index, closing.Next, closing.Contents = true, s.whole.Term, 4, 2, empty
	closing.Ancestors = NewTree([]Hash{s.network.ID, s.whole.Hash}).Root()
	closing.Sign(s.network.ID, s.validators[1])

	// Both purchases are settled, and share an expiry.
	bucket := []byte{0}
	for i, r := range s.receipts[:2] {
		bucket = append(be.AppendUint16(be.AppendUint64(append(bucket, r.ID[4:]...), 1), uint16(i)), byte(r.Outcome))
	}
	digest := TagReplay.Sum(bucket)
	s.state = State{Closing: closing.Hash, Accounts: uint64(len(s.accounts)), Replay: TagReplay.Sum([]byte{1}, s.receipts[0].ID[:4], AppendCount(nil, 2), digest[:])}
	s.state.Governance = s.network.OpeningGovernance().Hash()

	rooted := closing.Child()
	rooted.Term, rooted.Index, rooted.Next, rooted.Contents = Round(2).Term(2), 6, 3, empty
	rooted.StateBlock, rooted.StateRoot = 1, s.state.Root(s.pages().Root())
	rooted.Ancestors = NewTree([]Hash{s.network.ID, s.whole.Hash, closing.Hash}).Root()
	rooted.Sign(s.network.ID, s.validators[2])
	s.headers = []Header{s.whole.Header, closing, rooted}
}

// refund gives back part of the first payment. It is not in the sample's chain, and only the payer's key is at hand to sign it.
func (s *sample) refund() Payment {
	purchase := Purchase{
		Payee: s.accounts[0].Address, Amount: 2 * Unit, Reference: "cold coffee",
		Expiry: 1_800_000_030, Salt: Salt{7: 1}, Refunds: s.receipts[0].ID,
	}
	return purchase.Sign(s.network.ID, 2, 10, s.payer)
}

func (s *sample) pages() Tree {
	return NewTree([]Hash{PageLeaf(s.accounts[:PageSize]), PageLeaf(s.accounts[PageSize:])})
}

func (s *sample) certificate(h Header) *Certificate {
	c := &Certificate{Ballot: Ballot{Term: h.Term, Seq: h.Seq, Hash: h.Hash}}
	for _, v := range []Validator{0, 1, 3} {
		c.Votes = append(c.Votes, Vote{Voter: v, Signature: s.validators[v].Sign(c.Digest(s.network.ID))})
	}
	return c
}

// receiptProof proves the first receipt at a level.
func (s *sample) receiptProof(level Level) *ReceiptProof {
	proof := &ReceiptProof{Path: NewTree(Leaves(s.receipts)).Path(0)}
	proof.Headers = slices.Clone(s.headers[:max(1, level-1)])
	if level >= Locked {
		proof.Certificate = s.certificate(proof.Headers[len(proof.Headers)-1])
	}
	return proof
}

// fork sets the sample's chain against a rival first partial block, which has a certificate of its own.
func (s *sample) fork() *Fork {
	rival := s.headers[0]
	rival.Next++
	rival.Sign(s.network.ID, s.validators[1])
	path := NewTree([]Hash{s.network.ID, s.headers[0].Hash, s.headers[1].Hash}).Path(1)
	return &Fork{
		First: LockProof{
			Ancestor{Seq: 1, Hash: s.headers[0].Hash, Path: path},
			Anchor{Headers: slices.Clone(s.headers[2:]), Certificate: s.certificate(s.headers[2])},
		},
		Second: LockProof{Ancestor{Seq: 1, Hash: rival.Hash, Path: []Hash{}}, Anchor{Headers: []Header{}, Certificate: s.certificate(rival)}},
	}
}

// balanceProof proves the payer's balance.
func (s *sample) balanceProof() *BalanceProof {
	return &BalanceProof{
		Page: slices.Clone(s.accounts[PageSize:]), PageIndex: 1, Path: s.pages().Path(1), State: s.state,
		Anchor: Anchor{Headers: slices.Clone(s.headers[2:]), Certificate: s.certificate(s.headers[2])},
	}
}
