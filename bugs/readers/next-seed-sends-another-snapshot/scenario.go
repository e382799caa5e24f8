package main

import (
	"fmt"
	"slices"
	"sync"
)

// Three read nodes join over links that carry about 1.6 times the stream, so that a snapshot of 3 MB takes some 45 s.
// Each has two seeds, and in the control one. Once a node has loaded its snapshot, it should gain on the chain. It needs tc's tbf.
func main() {
	routed = true
	genesis(3, 5000)
	startValidators()
	lifetime = func() int { return 55 }
	load(1500)
	var readers []*node
	for i, kbit := range []int{600, 630, 660} {
		seeds := []*node{validators[i], validators[(i+1)%3]}
		if control {
			seeds = seeds[:1]
		}
		r := newReader(fmt.Sprint("r", i), seeds...)
		r.thin(kbit, 50)
		readers = append(readers, r)
	}
	cut(readers, readers)
	if !within(80, func() bool { return validators[0].status().Final.Seq > 625 }) { // All seeds now have a snapshot beyond seq 300.
		finish(2, "the chain is not running")
	}
	var group sync.WaitGroup
	loaded, gained := make([]bool, len(readers)), make([]uint64, len(readers))
	for i, r := range readers {
		r.start()
		group.Go(func() {
			if loaded[i] = within(80, func() bool { sleep(0.3); return r.status().Final.Seq > 0 }); !loaded[i] {
				return
			}
			say("%s has loaded the snapshot of seq %d from %s", r.name, r.status().Final.Seq, r.status().Upstream)
			sleep(5)
			before := r.status().AsOf.Seq
			sleep(12)
			gained[i] = r.status().AsOf.Seq - before + 1
			say("%s follows %s, and has gone on by %d in 12 s, to seq %d of %d", r.name, r.status().Upstream, gained[i]-1, r.status().AsOf.Seq, validators[0].status().AsOf.Seq)
		})
	}
	group.Wait()
	if !slices.Contains(loaded, true) || !validators[0].current() {
		finish(2, "no snapshot arrived, or the chain has stopped")
	} else if slices.Contains(gained, 1) {
		finish(1, "a read node that had just loaded a snapshot stood still, to load another from the next seed")
	}
	finish(0, "history followed each snapshot")
}
