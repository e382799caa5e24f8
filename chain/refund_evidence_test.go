package chain

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// A refundScene is a sale of 10 with a fee of 1 to the sample's payer, who has so many other tallies in its tree.
type refundScene struct {
	*sample
	sale    Receipt
	tallies Tallies
}

func otherPayment(i int) ID { return ID(TagPurchase.Sum(be.AppendUint64(nil, uint64(i)))) }

func newRefundScene(others int) *refundScene {
	s := &refundScene{sample: newSample()}
	plain := Purchase{Payer: s.accounts[0].Address, Payee: s.payer.Account(), Amount: 10 * Unit, Reference: "order 2", Expiry: 1_800_000_010, Salt: Salt{8, 7, 6, 5, 4, 3, 2, 1}}
	s.sale = Receipt{Purchase: must(plain.WithSale(Sale{Parts: []Part{{s.accounts[1].Address, Unit}}})), Lane: 3, Outcome: Paid}
	s.sale.ID = s.sale.Purchase.ID(s.network.ID)
	for i := range others {
		s.tallies.Add(otherPayment(i), 1, "other")
	}
	return s
}

func (s *refundScene) evidence() *RefundEvidence {
	return &RefundEvidence{Chain: s.network.ID, Original: s.sale, Path: s.tallies.Path(s.sale.ID)}
}

// proven adds a proof from a partial block of so many payments, which is number 5 under a peak of some height.
func (s *refundScene) proven(payments, height int) *RefundEvidence {
	leaves := make([]Hash, payments)
	leaves[1] = s.sale.Leaf()
	tree, header := NewTree(leaves), s.headers[0]
	header.Version, header.Seq, header.Count, header.Receipts = 5, 5, uint32(payments), tree.Root()
	header.Sign(s.network.ID, s.validators[1])
	e, kept := s.evidence(), &Ancestor{Seq: header.Seq, Path: slices.Repeat([]Hash{seed(0xc1)}, height+1)}
	e.Paid = PaidUnderPeak(&ReceiptProof{Index: 1, Path: tree.Path(1), Anchor: Anchor{Headers: []Header{header}}}, kept, 1<<height+1)
	return e
}

func (s *refundScene) plain(amount Amount) Purchase {
	return Purchase{Payer: s.sale.Payee, Payee: s.sale.Payer, Amount: amount, Reference: "cold coffee", Expiry: 1_800_000_030, Salt: Salt{7: 1}}
}

func (s *refundScene) signed(terms Purchase, e *RefundEvidence) *Payment {
	p := terms.Sign(s.network.ID, 2, 10, s.payer)
	p.Attach(e)
	return &p
}

func (s *refundScene) refund(e *RefundEvidence, amount Amount) *Payment {
	return s.signed(must(e.Refund(s.plain(amount), FirstRefundBook)), e)
}

func (s *refundScene) seizure() *Act {
	seize := &Seize{Case: Case{s.sale.Payee, "case 1"}, To: s.sale.Payer, Amount: 9 * Unit}
	must(0, s.evidence().Seize(seize, FirstRefundBook))
	act := &Act{Chain: s.network.ID, Version: 1, Deadline: 1_800_000_030, Change: seize}
	act.Approve(sampleOperator)
	return act
}

// refundVectors has a first refund in an empty tree and beside a neighbour, a second refund, one with a proof, and a seizure.
func refundVectors() object {
	var refunds []object
	for i, others := range []int{0, 1, 6, 6} {
		s := newRefundScene(others)
		if i == 2 {
			s.tallies.Add(s.sale.ID, Unit, "cake")
		}
		e, paid := s.evidence(), any(nil)
		if i == 3 {
			e = s.proven(3, 3)
			receipt := ReceiptProof{Index: e.Paid.Index, Path: e.Paid.Path, Anchor: Anchor{Headers: []Header{e.Paid.Header}}}
			paid = object{"receipt": receipt, "place": e.Paid.Place, "leaves": e.Paid.Leaves, "climb": e.Paid.Climb}
		}
		p := s.refund(e, 2*Unit)
		refunds = append(refunds, object{
			"plain": s.plain(2 * Unit), "original": e.Original, "path": e.Path, "paid": paid, "book": FirstRefundBook,
			"refund": p.Purchase, "id": p.ID, "lane": p.Lane, "nonce": p.Nonce, "encoded": Bytes(p.Append(nil)),
		})
	}
	seized := newRefundScene(0).seizure().Payment(2, 1_800_000_030).Unexecuted()
	seized.Outcome = Paid
	return object{"refunds": refunds, "seizure": object{"receipt": seized, "leaf": seized.Leaf(), "digest": seized.Act.Digest()}}
}

// passes reports whether a lane would take a payment, alone and in a sub-block.
func passes(t *testing.T, p *Payment) bool {
	sub := &SubBlock{Chain: p.Chain, Lane: p.Lane, Payments: []Payment{*p}}
	sub.Sign(sampleOperator)
	var batch Batch
	must(Decode[SubBlock](sub.Append(nil))).AddTo(&batch, sampleOperator.Public())
	alone := must(Decode[Payment](p.Append(nil))).Verify()
	if batch.Verify() != alone {
		t.Error("a batch and a single check disagree")
	}
	return alone
}

// A forger has the key, and so can sign any terms with any hashes.
func TestNoEvidenceLetsARefundStrayFromItsPayment(t *testing.T) {
	for name, forge := range map[string]func(*refundScene, *Purchase, *RefundEvidence){
		"":                              func(*refundScene, *Purchase, *RefundEvidence) {},
		"more than is left":             func(_ *refundScene, p *Purchase, _ *RefundEvidence) { p.Amount++ },
		"a sum that wraps around":       func(_ *refundScene, p *Purchase, _ *RefundEvidence) { p.Amount = maxAmount },
		"to a stranger":                 func(_ *refundScene, p *Purchase, _ *RefundEvidence) { p.Payee[0]++ },
		"a stranger as the payer":       func(_ *refundScene, p *Purchase, e *RefundEvidence) { p.Payee[0]++; e.Original.Payer = p.Payee },
		"a larger payment":              func(_ *refundScene, _ *Purchase, e *RefundEvidence) { e.Original.Amount++ },
		"a smaller tally":               func(_ *refundScene, _ *Purchase, e *RefundEvidence) { e.Path.Tally.Refunded-- },
		"no tally":                      func(_ *refundScene, _ *Purchase, e *RefundEvidence) { e.Path.Tally = Tally{} },
		"the proof of another receipt":  func(_ *refundScene, _ *Purchase, e *RefundEvidence) { e.Paid.Index = 0 },
		"the proof of another block":    func(_ *refundScene, _ *Purchase, e *RefundEvidence) { e.Paid.Header.Seq++ },
		"a peak that no proof leads to": func(_ *refundScene, _ *Purchase, e *RefundEvidence) { e.Paid = nil },
		"its own tally as a neighbour": func(s *refundScene, _ *Purchase, e *RefundEvidence) {
			e.Path.Tally, e.Path.Neighbour = Tally{}, &TallyLeaf{tallyKey(s.sale.ID), tallyValue(s.sale.ID, e.Path.Tally)}
		},
	} {
		s := newRefundScene(6)
		s.tallies.Add(s.sale.ID, 4*Unit, "cake")
		e := s.proven(3, 3)
		terms := s.refund(e, 5*Unit).Purchase
		swap, _ := terms.RefundSwap()
		forge(s, &terms, e)
		_, swap.After, _ = e.Path.Roots(s.sale.ID, e.Path.Tally.With(terms.Amount, terms.Reference))
		terms.Details = must(NewDetails(&refundKind, swap.append(nil)))
		if p := s.signed(terms, e); passes(t, p) != (name == "") || name != "" && !errors.Is(p.CheckEvidence(), ErrEvidence) {
			t.Errorf("%q gives %v", name, p.CheckEvidence())
		}
	}
}

// plainRoot is the tree's definition.
func plainRoot(leaves []TallyLeaf, depth int) Hash {
	if len(leaves) < 2 {
		for _, leaf := range leaves {
			return leaf.hash()
		}
		return Hash{}
	}
	var halves [2][]TallyLeaf
	for _, leaf := range leaves {
		halves[side(&leaf.Key, depth)] = append(halves[side(&leaf.Key, depth)], leaf)
	}
	return Branch(plainRoot(halves[0], depth+1), plainRoot(halves[1], depth+1))
}

func TestEachPathLeadsFromTheTreeBeforeARefundToTheTreeAfterIt(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var tree Tallies
		all := map[ID]Tally{}
		for _, i := range rapid.SliceOfN(rapid.IntRange(0, 60), 1, 80).Draw(t, "payments") {
			id, root := otherPayment(i), tree.Root()
			path := tree.Path(id)
			known, next := all[id], all[id].With(1, "x")
			tree.Add(id, 1, "x")
			all[id] = next
			var leaves []TallyLeaf
			for id, tally := range all {
				leaves = append(leaves, TallyLeaf{tallyKey(id), tallyValue(id, tally)})
			}
			if before, after, ok := path.Roots(id, next); !ok || path.Tally != known || before != root || after != tree.Root() || after != plainRoot(leaves, 0) {
				t.Fatalf("the path %+v leads from %v to %v", path, before, after)
			}
		}
	})
}

func TestAProofLeadsToThePeakThatHoldsItsBlock(t *testing.T) {
	var hashes []Hash
	var past Past
	for count := range uint64(40) {
		hashes = append(hashes, Hash(otherPayment(int(count))))
		past.Ancestors = past.Ancestors.With(hashes[count])
		for seq := range count + 1 {
			kept := &Ancestor{Seq: seq, Path: NewTree(slices.Clone(hashes)).Path(int(seq))}
			p := PaidUnderPeak(&ReceiptProof{Anchor: Anchor{Headers: make([]Header, 1)}}, kept, count+1)
			if peak, ok := Climb(hashes[seq], p.Place, p.Leaves, p.Climb); !ok || !past.Has(peak) {
				t.Fatalf("partial block %d of %d is under no peak", seq, count+1)
			}
		}
	}
}

func TestOnlyVersion5HasTheNewRefundsAndOnlyEarlierOnesTheOld(t *testing.T) {
	s := newRefundScene(0)
	for _, version := range []Protocol{4, 5} {
		for i, p := range []*Payment{new(s.sample.refund()), s.refund(s.evidence(), 1), s.seizure().Payment(0, 1)} {
			if err := p.Admissible(version); (err == nil) != (version == 5 == (i > 0)) {
				t.Errorf("version %d says of payment %d: %v", version, i, err)
			}
		}
	}
}

func TestARefundMayNameAFenceButASeizureMayNot(t *testing.T) {
	s := newRefundScene(6)
	for _, e := range []*RefundEvidence{s.evidence(), s.proven(3, 3)} {
		fenced := must(s.refund(e, 1).WithRefundFence(7))
		key, _ := fenced.FenceKey()
		if err := s.signed(fenced, e).CheckEvidence(); err != nil || fenced.Fence() != 7 || key != RefundFenceKey(s.sale.ID, s.sale.Payee) {
			t.Errorf("it names the fence %d under %x: %v", fenced.Fence(), key.Bytes(), err)
		}
		if fenced.isUnproven(nil) != (e.Paid == nil) {
			t.Error("a fence changes whether it counts as proven")
		}
	}
	act := s.seizure()
	seized := act.seizedPayment()
	seized.swap = must(Purchase{Details: seized.swap}.WithRefundFence(NoFence)).Details
	if _, err := Decode[Act](act.Append(nil)); err == nil {
		t.Error("a seizure names a fence")
	}
}

func FuzzRefund(f *testing.F) {
	s := newRefundScene(6)
	fuzzEncoding(f, s.refund(s.proven(3, 3), 1))
}

func FuzzRefundEvidence(f *testing.F)      { fuzzEncoding(f, newRefundScene(1).proven(3, 3)) }
func FuzzSeizureOfOnePayment(f *testing.F) { fuzzEncoding(f, newRefundScene(6).seizure()) }

// Whatever evidence leads to the true root must show the true tally, and lead on to the true next root.
func FuzzRefundStaysWithinItsPayment(f *testing.F) {
	scene := func() *refundScene {
		s := newRefundScene(3)
		s.tallies.Add(s.sale.ID, 4*Unit, "cake")
		return s
	}
	f.Add(scene().evidence().Append(nil), uint64(5*Unit))
	f.Fuzz(func(t *testing.T, encoded []byte, amount uint64) {
		s := scene()
		e, err := Decode[RefundEvidence](encoded)
		if err != nil {
			return
		}
		refund, err := e.Refund(s.plain(Amount(amount)), FirstRefundBook)
		if swap, _ := refund.RefundSwap(); err == nil && refund.Refunds == s.sale.ID && swap.Before == s.tallies.Root() {
			if s.tallies.Add(s.sale.ID, refund.Amount, refund.Reference); refund.Amount > 5*Unit || swap.After != s.tallies.Root() {
				t.Fatalf("%+v allows %v", e, refund.Amount)
			}
		}
	})
}

// BenchmarkRefundEvidence times what a refund adds to the check of its signature. The proof is of a sale of 90 days ago among 100,000 a second.
func BenchmarkRefundEvidence(b *testing.B) {
	for _, others := range []int{0, 64, 4096, 1 << 20} {
		s := newRefundScene(others)
		for _, e := range []*RefundEvidence{s.evidence(), s.proven(10_000, 27)} {
			p := s.refund(e, 1)
			b.Run(fmt.Sprintf("tallies=%d/proof=%v", others, e.Paid != nil), func(b *testing.B) {
				for b.Loop() {
					must(0, p.CheckEvidence())
				}
				b.ReportMetric(float64(len(p.Append(nil))), "signed-bytes")
			})
		}
	}
}
