package sendlog

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

type clock struct{ ms int64 }

func (c *clock) now() time.Time { return time.UnixMilli(c.ms) }

func payment(number uint64) *chain.Payment {
	p := &chain.Payment{Lane: 3}
	binary.LittleEndian.PutUint64(p.ID[len(p.ID)/2:], number)
	return p
}

func TestRefusedAndSlowSendsOutliveOrdinaryOnes(t *testing.T) {
	c := &clock{1000}
	l, asked := New(Small, c.now), payment(0)
	l.Note(asked, 990, api.Refusef(api.CodeCutOff, ""))
	passedOn := false
	answer := l.Watch(asked, true, func(api.Acceptance, *api.Error) { passedOn = true })
	c.ms = 1100
	answer(api.Acceptance{}, nil)
	l.Note(asked, 1099, nil)
	want := []api.TracedSend{{Arrived: 990, Answered: 1000, Lane: 3, Error: "cut_off"}, {Arrived: 1000, Answered: 1100, Lane: 3, Forwarded: true}, {Arrived: 1099, Answered: 1100, Lane: 3}}
	if got := l.Trace(api.TraceParams{ID: asked.ID}); !slices.Equal(got.Sends, want) || got.Since != 1000 || !passedOn {
		t.Errorf("got %+v", got)
	}

	flood := func(err *api.Error) api.Trace {
		for n := range uint64(2 * Small) {
			c.ms++
			l.Note(payment(n+1), l.Now(), err)
		}
		return l.Trace(api.TraceParams{ID: asked.ID})
	}
	if got := flood(nil); !slices.Equal(got.Sends, want[:2]) || got.Since <= 1100 || got.TroubleSince != 1000 {
		t.Errorf("after many acceptances: %+v", got)
	}
	if got := flood(api.Refusef(api.CodeOverloaded, "")); len(got.Sends) > 0 || got.TroubleSince <= 1100 {
		t.Errorf("after many refusals: %+v", got)
	}
}

func TestATraceHasOnlyTheLatestSends(t *testing.T) {
	l := New(Full, new(clock).now)
	for at := range api.Timestamp(100) {
		l.Note(payment(0), at, nil)
	}
	if sends := l.Trace(api.TraceParams{ID: payment(0).ID}).Sends; len(sends) != api.MaxTracedSends || sends[0].Arrived != 100-api.MaxTracedSends {
		t.Errorf("got %+v", sends)
	}
}

func TestASeqHasTheTimeOfItsLatestPartialBlockOrNone(t *testing.T) {
	l := levels{size: 8}
	expect := func(when string, want map[uint64]api.Timestamp) {
		for seq, at := range want {
			if got, _, _ := l.reached(seq); got != at {
				t.Errorf("%s, seq %d has the time %d, want %d", when, seq, got, at)
			}
		}
	}
	l.move(chain.Provisional, 1_000_000, 10)
	l.move(chain.Provisional, 1_000_003, 20)
	expect("at first", map[uint64]api.Timestamp{999_995: 0, 999_996: 10, 1_000_001: 20, 1_000_004: 0})
	l.move(chain.Provisional, 1_000_001, 30)
	expect("after a revocation", map[uint64]api.Timestamp{999_994: 0, 1_000_001: 20, 1_000_002: 0})
	l.move(chain.Provisional, 1_000_002, 40)
	expect("after its replacement", map[uint64]api.Timestamp{1_000_001: 20, 1_000_002: 40})
}

func BenchmarkWatch(b *testing.B) {
	l, p := New(Full, time.Now), payment(0)
	for b.Loop() {
		p.ID[len(p.ID)/2]++
		l.Watch(p, false, func(api.Acceptance, *api.Error) {})(api.Acceptance{}, nil)
	}
}
