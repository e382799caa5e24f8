package chain

import (
	"slices"
	"testing"
)

func TestAPaymentNamesTheAccountThatItsKeySignsFor(t *testing.T) {
	phone, account := NewKey([32]byte{1}), Address{7}
	p := Purchase{Payer: account, Payee: Address{2}, Amount: 5}.Unsigned(Hash{3}, 1, 9)
	_ = phone.SignPayment(&p)
	encoded := p.Append(nil)
	if read, err := Decode[Payment](encoded); err != nil || *read != p || read.Signer != phone.Account() || !read.Verify() {
		t.Fatalf("read %+v, %v", read, err)
	}
	naming := func(a Address) []byte { return slices.Concat(encoded[:34], a[:], encoded[54:]) }
	if read, err := Decode[Payment](naming(Address{8})); err != nil || read.Verify() {
		t.Errorf("the signature holds for another account, or %v", err)
	}
	for _, needless := range []Address{{}, phone.Account()} {
		if _, err := Decode[Payment](naming(needless)); err == nil {
			t.Errorf("naming %v gives a payment a second encoding", needless)
		}
	}
}

func TestAHeaderCommitsToSignersThatLeavesLeaveOut(t *testing.T) {
	partial, receipts := Partial{Marks: make([]Mark, 2)}, []Receipt{{}, {Signer: Address{1}}}
	partial.Commit(partial.ListsHash(), receipts, LatestProtocol)
	if err := partial.CheckCommitments(receipts, LatestProtocol); err != nil || !partial.HasLists(&partial) || receipts[0].Leaf() != receipts[1].Leaf() {
		t.Fatal(err)
	}
	for name, lie := range map[string][]Receipt{"left out": {{}, {}}, "moved": {receipts[1], {}}, "changed": {{}, {Signer: Address{2}}}} {
		if partial.CheckCommitments(lie, LatestProtocol) == nil {
			t.Errorf("a signer can be %s", name)
		}
	}
	if partial.Commit(Hash{31: 1}, nil, FirstProtocol); partial.CheckCommitments(receipts, FirstProtocol) == nil || partial.Contents != (Hash{31: 1}) {
		t.Error("the first version has signers")
	}
}
