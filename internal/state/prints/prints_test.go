package prints

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"kestrel/chain"
)

func TestASetDependsOnlyOnItsMembersAndProvesExactlyTheOthersAbsent(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		// A narrow mask stands for someone who grinds ids, and gives repeats.
		random, mask := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)), rapid.SampledFrom([]chain.Print{1<<64 - 1, 1<<9 - 1, 1}).Draw(t, "mask")
		var members []chain.Print
		set := new(Set)
		for range 6 {
			for adding, n := random.IntN(3) > 0, random.IntN(120); n > 0; n-- {
				if p := chain.Print(random.Uint64()) & mask; adding {
					members = append(members, p)
					set.Add(p)
				} else if len(members) > 0 && set.Remove(members[0]) {
					members = members[1:]
				}
			}
			path := chain.AbsencePath{Closed: chain.Closed{Lasting: set.Root()}}
			if want := Of(members).Root(); path.Closed.Lasting != want {
				t.Fatalf("%d members have another root if they are added one by one", len(members))
			}
			for _, p := range append(slices.Clone(members), chain.Print(random.Uint64())&mask, chain.Print(random.Uint64())) {
				var absent bool
				path.Page, path.Path, absent = set.Prove(p)
				if err := path.Verify(chain.Absence{Print: p, ForgottenAt: 1}, 0); absent == slices.Contains(members, p) || absent != (err == nil) {
					t.Fatalf("%x is absent: %t, and its proof gives %v", p, absent, err)
				}
			}
		}
	})
}

func randomPrints(n, groundBits int) []chain.Print {
	list := make([]chain.Print, n)
	for i := range list {
		list[i] = chain.Print(rand.Uint64() >> groundBits)
	}
	return list
}

func BenchmarkCloseASecond(b *testing.B) {
	for _, groundBits := range []int{0, 16} {
		b.Run(fmt.Sprint("ground=", groundBits), func(b *testing.B) {
			list := randomPrints(200_000, groundBits)
			for b.Loop() {
				OfDistinct(list).Root()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(list)), "ns/print")
		})
	}
}

// Each block pays 1,000 links, and sweeps as many of ten million.
func BenchmarkLasting(b *testing.B) {
	list, next := randomPrints(10_000_000, 0), 0
	set := Of(list)
	set.Root()
	for b.Loop() {
		for _, p := range randomPrints(1000, 0) {
			set.Remove(list[next])
			set.Add(p)
			list[next], next = p, (next+1)%len(list)
		}
		set.Root()
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*1000), "ns/link")
}
