package client_test

import (
	"testing"
	"time"

	"kestrel/api"
	"kestrel/internal/lab/memnet"
)

func TestNoEventThatIsTwoSecondsOldLacksStale(t *testing.T) {
	for name, c := range map[string]struct {
		params api.SubscribeParams
		work   time.Duration
	}{
		"a slow loop":          {work: 250 * time.Millisecond},
		"a loop that pauses":   {work: 4 * time.Second},
		"a backlog":            {params: api.SubscribeParams{FromSeq: 1}},
		"a slow loop, resumed": {api.SubscribeParams{FromSeq: 1}, 110 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				f := start(t, 1)
				f.Run()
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
