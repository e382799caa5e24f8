package client

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

// stampMargin is how much older a node's locked partial block may be than its latest.
const stampMargin = 10 * time.Second

// A datedStamp is of a node's locked partial block, when its latest was of this slot.
type datedStamp struct {
	stamp chain.Stamp
	slot  chain.Slot
}

// stamps has the stamp for the next card. A node's word costs no round trip, and will do until a lane has refused a stamp.
type stamps struct {
	told    atomic.Pointer[datedStamp]
	doubted atomic.Bool
}

func (p *pool) noteStamp(status *api.Status) {
	if status.Locked.Seq != 0 {
		p.stamps.told.Store(&datedStamp{chain.StampOf(status.Locked), status.Slot})
	}
}

func (p *pool) stampFor(ctx context.Context, expiry chain.Expiry) (chain.Stamp, error) {
	latest := p.stamps.told.Load()
	if p.stamps.doubted.Load() {
		if proven, err := p.proveStamp(ctx, expiry); err == nil {
			latest = proven
		}
	}
	if latest == nil || !latest.covers(expiry) {
		return chain.Stamp{}, ErrNoStamp
	}
	return latest.stamp, nil
}

func (s *datedStamp) covers(expiry chain.Expiry) bool {
	return expiry.Time().Sub(s.slot.Start()) <= chain.MaxTapAge-stampMargin
}

// proveStamp returns the stamp of a final block.
func (p *pool) proveStamp(ctx context.Context, expiry chain.Expiry) (*datedStamp, error) {
	ctx, cancel := context.WithTimeout(ctx, p.config.Patience)
	defer cancel()
	return promptly(p, func() (proven *datedStamp, err error) {
		err = p.read(ctx, func(l *link) error {
			var latest api.Block
			if err := p.call(ctx, l, 0, api.MethodBlock, api.BlockParams{}, &latest); saysNever(err) {
				return fmt.Errorf("the node shows no block: %s", err.Error()) // Another may.
			} else if err != nil {
				return err
			} else if err := p.known.checkTimeIsUp(1, latest.Anchor); err != nil {
				return err
			}
			header := &latest.Anchor.Headers[0]
			if proven = (&datedStamp{chain.StampOf(header.Position()), header.Slot}); !proven.covers(expiry) {
				return ErrStale
			}
			return nil
		})
		return proven, err
	})
}
