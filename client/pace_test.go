package client_test

import (
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/memnet"
)

func TestNoEventThatIsTwoSecondsOldLacksStale(t *testing.T) {
	for name, c := range map[string]struct {
		params api.SubscribeParams
		work   time.Duration
		held   time.Duration
	}{
		"a slow loop":          {work: 250 * time.Millisecond},
		"a loop that pauses":   {work: 4 * time.Second},
		"a backlog":            {params: api.SubscribeParams{FromSeq: 1}},
		"a slow loop, resumed": {params: api.SubscribeParams{FromSeq: 1}, work: 110 * time.Millisecond},
		"a late answer":        {params: api.SubscribeParams{FromSeq: 1}, held: 1400 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				f := start(t, 1)
				f.Run()
				if c.held > 0 {
					f.connectTo(f.altering(api.MethodSubscribe, func(result any) any {
						time.Sleep(c.held)
						return result
					}))
				}
				time.Sleep(5 * time.Second)
				began, oldest := time.Now(), uint64(0)
				for event, err := range f.Follow(t.Context(), c.params) {
					must(t, err)
					if event.Type != api.EventPartial {
						continue
					}
					lag := f.Nodes[0].Tips().Shown.Seq - event.Position.Seq
					if oldest = max(oldest, lag); lag > 20 && !event.Stale {
						t.Fatalf("an event that is %d partial blocks old is not stale", lag)
					}
					if time.Since(began) < 10*time.Second {
						time.Sleep(c.work)
					} else if !event.Stale {
						break
					} else if time.Since(began) > time.Minute {
						t.Fatal("the events stay stale, although the loop is quick again")
					}
				}
				equal(t, oldest > 20, true)
			})
		})
	}
}

func TestAHaltAgesOnlyThePartialBlocksBeforeIt(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 1)
		f.Run()
		time.Sleep(3*time.Second + chain.PartialInterval/2)
		beforeHalt := f.Nodes[0].Tips().Shown.Seq
		f.BetweenSteps(func() { f.Ahead += 3 * time.Second }) // the slots of a halt
		time.Sleep(800 * time.Millisecond)
		for event, err := range f.Follow(f.ctx, api.SubscribeParams{FromSeq: 1}) {
			must(t, err)
			switch seq := event.Position.Seq; {
			case event.Type != api.EventPartial:
			case seq <= beforeHalt && !event.Stale:
				t.Errorf("partial block %d is from before the halt, but not stale", seq)
			case seq > beforeHalt+4 && event.Stale: // The block that was open keeps its slot.
				t.Errorf("partial block %d is from after the halt, but stale", seq)
			}
			if event.Position.Seq > beforeHalt+20 {
				break
			}
		}
	})
}

func TestABacklogThatBeginsWithALockIsStale(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 1)
		f.Nodes[0].Finalize()
		cursor := f.follow(api.SubscribeParams{FromSeq: 1})("partial 1").Cursor
		for range 30 {
			f.Nodes[0].Finalize()
		}
		expect := f.follow(api.SubscribeParams{Cursor: cursor})
		for _, want := range []string{"locked 1", "final 1", "partial 2"} {
			equal(t, expect(want).Stale, true)
		}
	})
}
