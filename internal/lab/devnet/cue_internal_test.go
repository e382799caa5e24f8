package devnet

import (
	"testing"
	"testing/synctest"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

func TestACueLetsHeadersPassThatDoNotSuit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &cue{part: 2, suits: func(h *chain.Header) bool { return h.Seq > 2 }, strike: make(chan *chain.Header, 1)}
		for _, seq := range []uint64{2, 7} {
			c.hear(api.Event{Type: api.EventPartial, Header: &chain.Header{Seq: seq, Part: 2, Slot: chain.SlotAt(time.Now())}}, 0)
		}
		if got := <-c.strike; got.Seq != 7 {
			t.Errorf("it struck at partial block %d", got.Seq)
		}
	})
}
