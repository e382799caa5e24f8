package chain

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"kestrel/chain/internal/wide"
)

// onEitherProcessor runs a test with the vector code, if this processor has it, and without.
func onEitherProcessor[T interface {
	testing.TB
	Run(string, func(T)) bool
}](t T, test func(T)) {
	verifies, hashes := wide.Verifies, wide.Hashes
	defer func() { wide.Verifies, wide.Hashes = verifies, hashes }()
	t.Run("vectors", func(t T) {
		if !verifies {
			t.Skip("this processor lacks the vector instructions")
		}
		test(t)
	})
	wide.Verifies, wide.Hashes = false, false
	t.Run("library", test)
}

func goodSignatures(n int) []wide.Signed {
	all := make([]wide.Signed, n)
	for i := range all {
		digest := TagPayment.Sum(fmt.Append(nil, i))
		key := NewKey(digest)
		all[i] = wide.Signed{Key: key.Public(), Digest: digest, Signature: key.Sign(digest)}
	}
	return all
}

func TestABatchNamesExactlyItsBadItems(t *testing.T) {
	signatures := goodSignatures(50)
	onEitherProcessor(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 2))
		var itemized, whole Batch
		for round := range 200 {
			want, oneIn := make([]bool, round%20), []int{2, 10, 1000}[round%3]
			for i := range want {
				want[i] = random.IntN(3*oneIn) > 0
				itemized.addVerdict(want[i])
				whole.addVerdict(want[i])
				for range random.IntN(3) {
					s := signatures[random.IntN(len(signatures))]
					if random.IntN(oneIn) == 0 {
						s.Signature[random.IntN(64)]++
						want[i] = false
					}
					itemized.Add(s.Key, s.Digest, s.Signature)
					whole.Add(s.Key, s.Digest, s.Signature)
				}
				itemized.addVerdict(true)
				itemized.EndItem()
				whole.EndItem()
			}
			if got := itemized.VerifyItems(); !slices.Equal(got, want) || whole.Verify() == slices.Contains(want, false) {
				t.Fatalf("round %d: got %v, want %v, and the same of the whole", round, got, want)
			}
		}
	})
}

func TestSumsAgreeWithSingleHashes(t *testing.T) {
	onEitherProcessor(t, func(t *testing.T) {
		source := rand.NewChaCha8([32]byte{})
		random := rand.New(source)
		for longest := 1; longest < 800; longest += 7 {
			sums, count := NewSums(), random.IntN(300)
			got, want := make([]Hash, count), make([]Hash, count)
			for i := range got {
				message := make([]byte, random.IntN(longest))
				_, _ = source.Read(message)
				want[i] = TagPage.Sum(message)
				sums.Sum(&got[i], TagPage, message[:len(message)/3], message[len(message)/3:])
			}
			if sums.Release(); !slices.Equal(got, want) {
				t.Fatalf("%d messages below %d bytes have other hashes", count, longest)
			}
		}
	})
}

func BenchmarkForgeries(b *testing.B) {
	signatures := goodSignatures(512)
	onEitherProcessor(b, func(b *testing.B) {
		for _, forged := range []int{0, 1, 512} {
			b.Run(fmt.Sprint(forged), func(b *testing.B) {
				var batch Batch
				for b.Loop() {
					for i, s := range signatures {
						if i < forged {
							s.Digest[0]++
						}
						batch.Add(s.Key, s.Digest, s.Signature)
						batch.EndItem()
					}
					batch.VerifyItems()
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(signatures)), "ns/signature")
			})
		}
	})
}
