package ledger

import "sync/atomic"

// segmentViews lets look-ups read the segments, by their handles, while a merge appends to them.
// A record must be in its view before the index names it, and stay until no look-up can have seen the name.
type segmentViews struct {
	byHandle atomic.Pointer[[]atomic.Pointer[segmentView]]
}

// A segmentView has a segment's lists with all their room, so that it changes only when they move.
type segmentView struct {
	data   []byte
	bounds []uint32
}

func (v *segmentViews) of(handle uint32) *atomic.Pointer[segmentView] {
	return &(*v.byHandle.Load())[handle]
}

func (v *segmentViews) record(at location) stored {
	view, row := v.of(at.handle()).Load(), at.row()
	return view.data[view.bounds[row]:view.bounds[row+1]]
}

// show makes the segment's view anew.
func (v *segmentViews) show(g *segment) {
	if old := v.byHandle.Load(); old == nil || int(g.handle) >= len(*old) {
		longer := make([]atomic.Pointer[segmentView], 2*g.handle+1)
		for i := 0; old != nil && i < len(*old); i++ {
			longer[i].Store((*old)[i].Load())
		}
		v.byHandle.Store(&longer)
	}
	v.of(g.handle).Store(&segmentView{g.data[:cap(g.data)], g.bounds[:cap(g.bounds)]})
}
