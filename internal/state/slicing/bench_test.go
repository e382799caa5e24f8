package slicing_test

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"kestrel/chain"
	"kestrel/internal/node/parallel"
	"kestrel/internal/state/slicing"
)

// The country has three million shops in 4,000 homes. Its partial blocks have 10,000 payments.
const countryShops, countryHomes, countryPayments = 3_000_000, 4000, 10_000

func homeOfShop(shop int) chain.Address { return address(-1 - shop%countryHomes) }

var country = sync.OnceValue(loadCountry)

func loadCountry() *slicing.Directory {
	return slicing.NewDirectory(0, func(yield func(account, home chain.Address) bool) {
		for shop := 0; shop < countryShops && yield(address(shop), homeOfShop(shop)); shop++ {
		}
	}, parallel.For)
}

// retail returns enough partial blocks to overflow the caches. A third of the payments go to one shop, most have a fee, and a quarter have a signer.
func retail(d *slicing.Directory, moves int) (frames []*chain.Frame) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 32 {
		f := &chain.Frame{Receipts: make([]chain.Receipt, countryPayments)}
		for i := range f.Receipts {
			r, shop := &f.Receipts[i], random.IntN(countryShops)*min(random.IntN(3), 1)
			r.Purchase = chain.Purchase{Payer: address(countryShops + 1 + random.IntN(300_000_000)), Payee: address(shop), Amount: 100, Expiry: slot.Second() + 9}
			if r.Outcome = chain.Paid; i < moves {
				r.Purchase = must(chain.Purchase{Payer: address(random.IntN(countryShops)), Payee: homeOfShop(random.IntN(countryShops))}.SettingHome())
			} else if random.IntN(10) < 8 {
				r.Purchase = must(r.WithSale(chain.Sale{Parts: []chain.Part{{Payee: address(countryShops), Amount: 1}}}))
			}
			if random.IntN(4) == 0 {
				r.Signer = address(i)
			}
		}
		chain.Identify(f.Receipts, chainID)
		f.Header = chain.Header{Version: 5, Seq: 1, Part: 1, Slot: slot, Count: countryPayments, Receipts: chain.ReceiptsRoot(f.Receipts)}
		f.Header.Extension, _ = d.Commit(1, f.Receipts, parallel.For)
		frames = append(frames, f)
	}
	return frames
}

// With -cpu 1 these give the processor time for one partial block, and with more the wait.
func BenchmarkCommit(b *testing.B) {
	nobody := slicing.NewDirectory(0, func(func(account, home chain.Address) bool) {}, parallel.For)
	for _, c := range []struct {
		*slicing.Directory
		shops, moves int
	}{{nobody, 0, 0}, {country(), countryShops, 0}, {country(), countryShops, 10}, {country(), countryShops, 160}, {country(), countryShops, countryPayments}} {
		b.Run(fmt.Sprintf("homed=%d/moves=%d", c.shops, c.moves), func(b *testing.B) {
			frames := retail(c.Directory, c.moves)
			for i := 0; b.Loop(); i++ {
				c.Commit(1, frames[i%len(frames)].Receipts, parallel.For)
			}
		})
	}
}

// BenchmarkFinish is what is left for the beat if the payments have executed ahead of it.
func BenchmarkFinish(b *testing.B) {
	frames := retail(country(), 0)
	for i := 0; b.Loop(); i++ {
		b.StopTimer()
		commitment, receipts := country().Begin(), frames[i%len(frames)].Receipts
		commitment.Add(receipts[:len(receipts)/512*512], parallel.For)
		b.StartTimer()
		commitment.Finish(1, receipts, parallel.For)
	}
}

func BenchmarkCut(b *testing.B) {
	frames := retail(country(), 0)
	whole, _, _ := country().Cut(frames[0], parallel.For)
	setOf := func(i int) slicing.Set { return slicing.Set{slicing.Home(homeOfShop(1 + i%(countryHomes-1)))} }
	b.Run("whole", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			_, _, _ = country().Cut(frames[i%len(frames)], parallel.For)
		}
	})
	b.Run("encode", func(b *testing.B) {
		size := 0
		for i := 0; b.Loop(); i++ {
			size += len(whole.Append(make([]byte, 0, 2048), setOf(i)))
		}
		b.ReportMetric(float64(size)/float64(b.N), "bytes")
	})
	b.Run("verify", func(b *testing.B) {
		var cuts [1000][]byte
		for i := range cuts {
			cuts[i] = whole.Append(nil, setOf(i))
		}
		for i := 0; b.Loop(); i = (i + 1) % len(cuts) {
			must(slicing.Verify(cuts[i], chainID, setOf(i)))
		}
	})
}

func BenchmarkLoadDirectory(b *testing.B) {
	for b.Loop() {
		loadCountry()
	}
}
