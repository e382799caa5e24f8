package wide

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
)

// collidingP256 returns a good signature whose ladder, at a drawn step, adds its running sum or that sum's negative to itself.
func collidingP256(random *rand.Rand) P256Signed {
	for {
		u1, u2, bit := modN(hashed(random.Uint64())), modN(hashed(random.Uint64())), uint(4*random.IntN(62))
		sign := small(int64(1 - 2*random.IntN(2)))
		above := func(v *big.Int, from uint) *big.Int { return new(big.Int).Lsh(new(big.Int).Rsh(v, from), from-bit) }
		digit := func(v *big.Int, width uint) *big.Int {
			return new(big.Int).Sub(above(v, bit), above(v, bit+width))
		}
		// Before this step the sum is ofKey × Q + ofBase × G.
		bytes, next := modN(new(big.Int).Sub(u1, everyByte.number())), bit&^7+8
		ofKey, ofBase := above(u2, bit+4), new(big.Int).Add(above(bytes, next), above(everyByte.number(), next))
		if bit%8 == 0 && random.IntN(2) == 0 {
			ofKey, ofBase = above(u2, bit), ofBase.Sub(ofBase, timesN(sign, beside(digit(bytes, 8), 1)))
		} else {
			ofKey.Sub(ofKey, timesN(sign, digit(u2, 4)))
		}
		if modN(ofKey).Sign() == 0 {
			continue
		}
		d := overN(negative(ofBase), modN(ofKey))
		R := plainBase.times(new(big.Int).Add(u1, timesN(u2, d)))
		if r := modN(R.x); r.Sign() != 0 {
			return p256Signed(plainBase.times(d), timesN(u1, overN(r, u2)), r, overN(r, u2), R.hint())
		}
	}
}

// Odd signatures share their lanes and their inversions here, in a verifier whose memory the other curve has just used.
func TestBatchesOfNothingButOddP256Signatures(t *testing.T) {
	v, random := new(Verifier), rand.New(rand.NewPCG(9, 9))
	good, bad := oddP256()
	for range 300 {
		good = append(good, collidingP256(random))
	}
	pool, verdicts := slices.Concat(good, bad, bad, bad), map[P256Signed]bool{}
	var hinted []P256Signed
	for i := range pool {
		verdict, hint := byLibrary(&pool[i])
		if pool[i].Hint = hint; verdict != (i < len(good)) {
			t.Fatalf("case %d is not what it was meant to be", i)
		}
		if verdicts[pool[i]] = verdict; hint != NoHint {
			hinted = append(hinted, pool[i])
		}
	}
	draw := func(from []P256Signed, n int) (some []P256Signed) {
		for range n {
			some = append(some, from[random.IntN(len(from))])
		}
		return some
	}
	other := []Signed{{Key: minusBase}, {Key: minusBase, Signature: [64]byte{31: 0x80}}}
	for name := range eachKernelSet {
		for _, n := range []int{1, 7, 8, 9, 15, 16, 17, 31, 55, 56, 199, 200, 511, 1025} {
			v.All(slices.Repeat(other, n))
			want := draw(pool, n)
			got := slices.Clone(want)
			for i := range got {
				got[i].Hint = Hint(random.IntN(3))
			}
			for i, verdict := range v.EachP256(nil, got) {
				if verdict != verdicts[want[i]] || got[i] != want[i] {
					t.Fatalf("%s: at %d of %d, EachP256 says %v of %x, with hint %d", name, i, n, verdict, want[i], got[i].Hint)
				}
			}
			v.Each(nil, other)
			all := draw(hinted, n)
			if !v.AllP256(all) {
				t.Fatalf("%s refused %d good signatures", name, n)
			}
			place := random.IntN(n)
			all[place], all[place].Hint = bad[random.IntN(len(bad))], EvenY+Hint(n%2)
			if v.AllP256(all) {
				t.Fatalf("%s took %x, at %d of %d", name, all[place], place, n)
			}
		}
	}
}
