package ledger

import (
	"runtime"
	"slices"

	"kestrel/chain"
)

// A recordWarmer reads the records that a run of payments is likely to look up, a step for all at a time: see warmRun. It changes no result.
type recordWarmer struct {
	keys    []chain.RecordKey
	hashes  []uint64
	sources []chain.Address
	// likely lists the layers whose filters have a key, from the top down, and found those with its latest change.
	likely, found []likelyChange
}

type likelyChange struct {
	records *recordChanges
	// index is at first the key's among the hashes, and once found the change's.
	index int
}

func (t *trials) warmRecords(previews []preview, receipts []chain.Receipt) {
	w := &t.warmer
	w.keys, w.hashes, w.sources = w.keys[:0], w.hashes[:0], w.sources[:0]
	for i := range previews {
		r, p := &receipts[i], &previews[i]
		if p.outcome != 0 || p.plain || p.shortcut != nil && !r.HasSigner() {
			continue
		}
		if w.keys = r.AppendLikelyReads(w.keys); r.IsCapture() || r.IsRelease() {
			w.sources = append(w.sources, r.Source())
		}
	}
	for i := range w.keys {
		w.hashes = append(w.hashes, hashKey(w.keys[i].Encoded()))
	}
	for hashes := range slices.Chunk(w.hashes, previewRun) {
		for inBase := range slices.Chunk(w.warmLayers(t.ledger, t.layer.parent, hashes), warmRun) {
			t.ledger.records.warm(inBase)
		}
	}
	t.ledger.accounts.warmFind(w.sources)
}

// warmLayers returns the hashes that no layer has, in their own memory.
func (w *recordWarmer) warmLayers(l *Ledger, at *Layer, hashes []uint64) (left []uint64) {
	var short [previewRun]uint32
	var room [previewRun]uint16
	for i, hash := range hashes {
		short[i] = uint32(hash)
	}
	for layer := at; layer != l.base; layer = layer.below() {
		for _, i := range layer.filter.sift(room[:], short[:len(hashes)]) {
			w.likely = append(w.likely, likelyChange{&layer.records, int(i)})
		}
	}
	var sum uint64
	for _, c := range w.likely {
		sum += c.records.places.peek(short[c.index])
	}
	for _, c := range w.likely {
		if place, ok := c.records.places.find(short[c.index], func(int) bool { return hashes[c.index] != 0 }); ok {
			w.found, hashes[c.index] = append(w.found, likelyChange{c.records, place}), 0
		}
	}
	for _, c := range w.found {
		sum += c.records.list[c.index].hash
	}
	for _, c := range w.found {
		s := c.records.at(c.index)
		sum += uint64(s[0] + s[len(s)-1])
	}
	runtime.KeepAlive(sum)
	w.likely, w.found = slices.Delete(w.likely, 0, len(w.likely)), slices.Delete(w.found, 0, len(w.found))
	return slices.DeleteFunc(hashes, func(hash uint64) bool { return hash == 0 })
}

// warmFind reads what finding up to previewRun opening accounts will.
func (a *accounts) warmFind(addresses []chain.Address) {
	var each [previewRun]*chain.Address
	for i := range addresses {
		each[i] = &addresses[i]
	}
	a.opening.warm(each[:len(addresses)])
}
