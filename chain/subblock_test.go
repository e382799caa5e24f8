package chain

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"kestrel/chain/internal/wide"
)

// retailSubBlock has sales with a fee, of which a fifth are by added keys.
func retailSubBlock(payments int) *SubBlock {
	sub := &SubBlock{Payments: make([]Payment, payments)}
	for i := range sub.Payments {
		key := NewKey([32]byte{byte(i)})
		purchase := Purchase{Payer: key.Account(), Payee: Address{3}, Amount: 100, Reference: fmt.Sprint("order-", i*i*i)}
		if i%5 == 0 {
			purchase.Payer = Address{2}
		}
		sub.Payments[i] = must(purchase.WithSale(Sale{Parts: []Part{{Address{1}, 1}}})).Unsigned(sub.Chain, sub.Lane, uint64(i))
		_ = key.SignPayment(&sub.Payments[i]) // It never fails.
	}
	sub.Sign(NewKey([32]byte{}))
	return sub
}

func TestASubBlockReadsAndBatchesItsPaymentsAsEachWouldAlone(t *testing.T) {
	sorted := func(b *Batch) []wide.Signed {
		return slices.SortedFunc(slices.Values(b.signatures), func(a, b wide.Signed) int { return bytes.Compare(a.Signature[:], b.Signature[:]) })
	}
	for _, size := range []int{1, 4, 17, 200} {
		sub := retailSubBlock(size)
		sub.Payments = slices.Insert(sub.Payments, size/2, must(secureChip.sign(sub.Chain, Address{7})), must(usualPasskey.sign(sub.Chain, Address{7})))
		for i := range sub.Payments {
			sub.Payments[i].Lane = sub.Lane
		}
		read := must(Decode[SubBlock](sub.Append(nil)))
		var together, alone Batch
		read.AddTo(&together, PublicKey{})
		alone.Add(PublicKey{}, read.ID, read.Signature)
		for i := range sub.Payments {
			want := must(Decode[Payment](sub.Payments[i].Append(nil)))
			if want.AddTo(&alone); !reflect.DeepEqual(&read.Payments[i], want) {
				t.Errorf("payment %d of %d is %+v, not %+v", i, size, read.Payments[i], want)
			}
		}
		if !slices.Equal(sorted(&together), sorted(&alone)) || together.Len() != alone.Len() {
			t.Errorf("of %d payments, other signatures are checked", size)
		}
	}
}

func TestASubBlockMayNotNameAnAccountThatNeedsNoNaming(t *testing.T) {
	sub := retailSubBlock(1)
	for _, named := range []Address{{}, sub.Payments[0].Signer} {
		data := sub.Append(nil)
		copy(data[subBlockPrefixSize+1:], named[:])
		if _, err := Decode[SubBlock](data); !errors.Is(err, ErrMalformed) {
			t.Errorf("naming %v gave %v", named, err)
		}
	}
}

// BenchmarkSubBlock measures what a retail payment costs a validator before its signature's arithmetic.
func BenchmarkSubBlock(b *testing.B) {
	sub := retailSubBlock(100)
	b.ReportAllocs()
	for batch := new(Batch); b.Loop(); batch.reset() {
		must(Decode[SubBlock](sub.Encoded())).AddTo(batch, PublicKey{})
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(sub.Payments)), "ns/payment")
}
