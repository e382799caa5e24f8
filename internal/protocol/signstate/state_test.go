package signstate

import (
	"testing"

	"kestrel/internal/protocol/chainlog"
)

// The simulator finds an anchor that stays fresh in only one seed of a thousand.
func TestASyncMovesAnAnchorOn(t *testing.T) {
	synced := chainlog.SyncMarker{Boot: 1, Ticket: 2}
	anchored := State{Stage: Anchored, Synced: synced, Kept: synced}
	for _, c := range []struct {
		from     Stage
		progress Progress
		want     State
	}{
		{Unanchored, Progress{Binds: true, Locked: 7}, State{Locked: 7}},
		{Fresh, Progress{}, State{Stage: Adopting}},
		{Fresh, Progress{Binds: true}, anchored},
		{Adopting, Progress{}, State{Stage: Adopting}},
		{Adopting, Progress{Binds: true}, anchored},
		{Anchored, Progress{}, anchored},
		{Anchored, Progress{Lost: true}, State{Stage: Anchored, Synced: synced}},
	} {
		got := State{Stage: c.from}
		if got.Advance(synced, c.progress); got != c.want {
			t.Errorf("from stage %d, %+v leads to %+v", c.from, c.progress, got)
		}
	}
}
