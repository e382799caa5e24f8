package ledger

import (
	"runtime"
	"slices"

	"kestrel/chain"
)

// Nearly every sale asks whether its request is paid, cancelled or fenced, and it hardly ever is. Each answer would wait for several
// cache misses. So a trial guesses that there is no such record, and a run's guesses are checked together, which lets the misses overlap.
// A trial whose guess may be wrong is dropped, and its payment executes in its turn.

// isSeldomFound reports whether a trial should guess about a key.
func isSeldomFound(key []byte) bool {
	return chain.Table(key[1]) == chain.RequestTable || isScarce(key)
}

// guesses lists the hashes of the keys that trials have taken to be absent, with the previews of their payments.
type guesses struct {
	hashes   []uint64
	previews []*preview
}

// guesser has the guesses about scarce keys apart, since those have a filter of their own.
type guesser struct{ scarce, others guesses }

// note returns the key's hash.
func (g *guesser) note(key []byte, p *preview) uint64 {
	hash := hashKey(key)
	list := &g.others
	if isScarce(key) {
		list = &g.scarce
	}
	list.hashes, list.previews = append(list.hashes, hash), append(list.previews, p)
	return hash
}

// check drops the trials that may have guessed wrong after a layer, and then forgets all guesses.
func (g *guesser) check(l *Ledger, at *Layer) {
	g.scarce.check(l, at, func(y *Layer) filter { return y.records.scarce[:] })
	g.others.check(l, at, func(y *Layer) filter { return y.filter })
}

func (g *guesses) check(l *Ledger, at *Layer, filterOf func(*Layer) filter) {
	var short [previewRun]uint32
	var room [previewRun]uint16
	previews := g.previews
	for hashes := range slices.Chunk(g.hashes, previewRun) {
		for i, hash := range hashes {
			short[i] = uint32(hash)
		}
		var sum uint64
		for layer := at; layer != l.base; layer = layer.below() {
			likely := filterOf(layer).sift(room[:], short[:len(hashes)])
			for _, i := range likely {
				sum += layer.records.places.peek(short[i])
			}
			for _, i := range likely {
				if layer.records.mayHave(hashes[i]) {
					previews[i].distrust()
				}
			}
		}
		runtime.KeepAlive(sum)
		l.records.index.warm(hashes)
		for i, hash := range hashes {
			if _, found := l.records.index.find(hash, nil); found {
				previews[i].distrust()
			}
		}
		previews = previews[len(hashes):]
	}
	g.hashes, g.previews = g.hashes[:0], g.previews[:0]
}
