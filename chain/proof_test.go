package chain

import (
	"encoding/json"
	"math/bits"
	"testing"

	"pgregory.net/rapid"
)

// recursiveRoot is the tree as RFC 6962 defines it, which must have the same shape.
func recursiveRoot(leaves []Hash) Hash {
	if len(leaves) == 1 {
		return leaves[0]
	}
	left := 1 << (bits.Len(uint(len(leaves)-1)) - 1)
	return Branch(recursiveRoot(leaves[:left]), recursiveRoot(leaves[left:]))
}

func TestAPathProvesOneLeafInOnePlace(t *testing.T) {
	if NewTree(nil).Root() != (Hash{}) {
		t.Error("an empty tree has a root")
	}
	rapid.Check(t, func(t *rapid.T) {
		leaves := make([]Hash, rapid.IntRange(1, 300).Draw(t, "count"))
		for i := range leaves {
			leaves[i] = TagReceipt.Sum(AppendCount(nil, i))
		}
		tree, index := NewTree(leaves), rapid.IntRange(0, len(leaves)-1).Draw(t, "index")
		proves := func(index int, leaf Hash, path []Hash) bool {
			root, ok := Climb(leaf, uint64(index), uint64(len(leaves)), path)
			return ok && root == tree.Root()
		}
		leaf, path := leaves[index], tree.Path(index)
		if tree.Root() != recursiveRoot(leaves) || !proves(index, leaf, path) {
			t.Fatal("the true path failed")
		}
		other := rapid.IntRange(0, 2*len(leaves)).Draw(t, "other")
		if other != index && proves(other, leaf, path) || proves(index, Hash{}, path) ||
			proves(index, leaf, append(path, Hash{})) || len(path) > 0 && proves(index, leaf, path[:len(path)-1]) {
			t.Fatal("a false path passed")
		}
	})
}

func TestAReceiptProofShowsItsLevel(t *testing.T) {
	s := newSample()
	for want := Provisional; want <= Final; want++ {
		if got, err := s.receiptProof(want).Verify(s.network, &s.receipts[0]); got != want || err != nil {
			t.Errorf("got %v and %v, want %v", got, err, want)
		}
	}
	uncertified := s.receiptProof(Final)
	uncertified.Certificate = nil
	if got, _ := uncertified.Verify(s.network, &s.receipts[0]); got != Provisional {
		t.Errorf("a closed block without a certificate is %v", got)
	}
}

func TestAFalseReceiptProofFails(t *testing.T) {
	s := newSample()
	for name, spoil := range map[string]func(p *ReceiptProof, r *Receipt){
		"amount":    func(_ *ReceiptProof, r *Receipt) { r.Amount++ },
		"payee":     func(_ *ReceiptProof, r *Receipt) { r.Payee[0]++ },
		"payer":     func(_ *ReceiptProof, r *Receipt) { r.Payer[0]++ },
		"salt":      func(_ *ReceiptProof, r *Receipt) { r.Salt[7]++ },
		"reference": func(_ *ReceiptProof, r *Receipt) { r.Reference += "0" },
		"expiry":    func(_ *ReceiptProof, r *Receipt) { r.Expiry++ },
		"lane":      func(_ *ReceiptProof, r *Receipt) { r.Lane++ },
		"reason":    func(_ *ReceiptProof, r *Receipt) { r.Reason = PayerReserve },
		"outcome":   func(_ *ReceiptProof, r *Receipt) { r.Outcome = Declined },
		"index":     func(p *ReceiptProof, _ *Receipt) { p.Index = 2 },
		"no header": func(p *ReceiptProof, _ *Receipt) { p.Headers = nil },
		"claimed root": func(p *ReceiptProof, r *Receipt) {
			p.Headers[0].Receipts, p.Headers[0].Count, p.Path = r.Leaf(), 1, nil
		},
		"claimed link": func(p *ReceiptProof, _ *Receipt) { p.Headers[1].Slot++ },
		"missing link": func(p *ReceiptProof, _ *Receipt) {
			p.Headers[1], p.Certificate = s.headers[2], s.certificate(s.headers[2])
		},
		"earlier lock": func(p *ReceiptProof, _ *Receipt) { p.Certificate = s.certificate(s.headers[0]) },
		"minority":     func(p *ReceiptProof, _ *Receipt) { p.Certificate.Votes = p.Certificate.Votes[1:] },
	} {
		proof, receipt := s.receiptProof(Final), s.receipts[0]
		spoil(proof, &receipt)
		if level, err := proof.Verify(s.network, &receipt); err == nil {
			t.Errorf("%s: proved %v", name, level)
		}
	}
}

func TestABalanceProof(t *testing.T) {
	s := newSample()
	payer := s.payer.Public().Address()
	if balance, block, err := s.balanceProof().Verify(s.network, payer); balance != 7*Unit+Unit/2 || block != 1 || err != nil {
		t.Fatalf("got %v in block %d and %v", balance, block, err)
	}
	if _, _, err := s.balanceProof().Verify(s.network, s.accounts[0].Address); err == nil {
		t.Error("an account of another page was proved")
	}
	for name, spoil := range map[string]func(p *BalanceProof){
		"balance":     func(p *BalanceProof) { p.Page[1].Balance++ },
		"short page":  func(p *BalanceProof) { p.Page = p.Page[1:] },
		"long page":   func(p *BalanceProof) { p.Page = append(p.Page, s.accounts...) },
		"page index":  func(p *BalanceProof) { p.PageIndex = 0 },
		"accounts":    func(p *BalanceProof) { p.State.Accounts++ },
		"replay":      func(p *BalanceProof) { p.State.Replay[0]++ },
		"provisional": func(p *BalanceProof) { p.Certificate = nil },
	} {
		proof := s.balanceProof()
		spoil(proof)
		if balance, _, err := proof.Verify(s.network, payer); err == nil {
			t.Errorf("%s: proved %v", name, balance)
		}
	}
}

func FuzzReceiptProof(f *testing.F) {
	s := newSample()
	f.Add(must(json.Marshal(s.receiptProof(Final))))
	unpaid := s.receipts[1]
	unpaid.Outcome = Paid
	f.Fuzz(func(t *testing.T, data []byte) {
		var proof ReceiptProof
		if json.Unmarshal(data, &proof) != nil {
			return
		}
		if _, err := proof.Verify(s.network, &unpaid); err == nil {
			t.Fatal("a declined purchase was proved paid")
		}
	})
}

func FuzzBalanceProof(f *testing.F) {
	s := newSample()
	f.Add(must(json.Marshal(s.balanceProof())))
	want := s.accounts[PageSize+1]
	f.Fuzz(func(t *testing.T, data []byte) {
		var proof BalanceProof
		if json.Unmarshal(data, &proof) != nil {
			return
		}
		if balance, _, err := proof.Verify(s.network, want.Address); err == nil && balance != want.Balance {
			t.Fatalf("%v was proved", balance)
		}
	})
}
