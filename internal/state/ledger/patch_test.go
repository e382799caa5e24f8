package ledger

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"kestrel/chain"
)

func checkPatch(t *testing.T, old, next []byte) (size int) {
	t.Helper()
	patch := AppendPatch(nil, old, next)
	if got, err := AppendPatched(nil, old, patch); err != nil || !bytes.Equal(got, next) {
		t.Fatalf("the patch from %.100x to %.100x gives %.100x, %v", old, next, got, err)
	}
	return len(patch)
}

func TestAPatchTakesAFewBytesForEachRowThatChanged(t *testing.T) {
	for seed := range uint64(200) {
		random, s := rand.New(rand.NewPCG(seed, 0)), section{balances: make([]chain.Amount, 4096)}
		value := func() uint64 { return random.Uint64() >> random.IntN(90) } // A third are zero, and so not listed.
		for row := range s.balances {
			if s.balances[row] = 1000 * chain.Unit; seed%2 == 0 {
				s.balances[row] = chain.Amount(value())
			}
		}
		old, changes := s.appendValues(nil, nil), random.IntN(100)
		for range changes {
			if row := random.IntN(len(s.balances)); random.IntN(10) == 0 {
				s.setNonce(row, value())
			} else {
				s.balances[row] = chain.Amount(value())
			}
		}
		if size := checkPatch(t, old, s.appendValues(nil, nil)); size > 20+20*changes {
			t.Fatalf("seed %d: %d changes take %d bytes", seed, changes, size)
		}
	}
}

func FuzzPatch(f *testing.F) {
	f.Add([]byte{0, 0, 0, 2, 0, 0x81, 1, 3, 5, 0, 0, 0, 0}, []byte{0, 0, 0, 1, 4, 5, 0, 0, 0, 1, 0, 1})
	f.Add([]byte{0xff, 0xff, 0xff, 0xff, 0x80}, []byte{2, 9, 1, 7})
	f.Fuzz(func(t *testing.T, a, b []byte) {
		checkPatch(t, a, b)
		if patched, _ := AppendPatched(nil, a, b); len(patched) > len(a)+len(b) {
			t.Fatalf("a patch made %d bytes", len(patched))
		}
	})
}
