package backfill

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/state/replica"
	"kestrel/internal/wait"
)

const (
	// A validator tells each peer what it holds as soon as they are in touch, and then after each tellInterval.
	tellInterval, tellPoll = time.Second, 100 * time.Millisecond
	// reportLifetime is how long its word counts.
	reportLifetime = 5 * time.Second
	// levelBlocks is how far behind a validator may be, and still count as a holder. One that is further may yet skip blocks.
	levelBlocks = 2 * uint64(reportLifetime/chain.SlotDuration)
)

// A report is what a validator says that it holds.
type report struct {
	replica.Holdings
	final   uint64 // block
	heardAt time.Time
}

func (r *report) encode() []byte {
	return r.Holdings.Append(binary.BigEndian.AppendUint64([]byte{kindReport}, r.final))
}

// Read reads what encode wrote.
func (r *report) Read(d *chain.Decoder) {
	d.Require(d.Uint8() == kindReport, "no report of holdings")
	r.final, r.heardAt = d.Uint64(), time.Now()
	r.Holdings.Read(d)
}

// tell keeps our own report up to date, and sends it to the other validators.
func (b *Backfill) tell(ctx context.Context) {
	var toldAt [chain.MaxValidators]time.Time
	for more := true; more; more = wait.For(ctx, tellPoll) {
		before := b.own.Load()
		own := before
		if own == nil || time.Since(own.heardAt) >= tellInterval || !own.Complete && b.Replica.Missing() == 0 {
			own = &report{final: b.Replica.Tips().Final.Block, Holdings: b.Replica.Holdings(), heardAt: time.Now()}
			b.own.Store(own)
		}
		news := before == nil || own.Complete != before.Complete
		for peer := range chain.Validator(b.peers.count()) {
			if !b.Mesh.Live(peer) {
				toldAt[peer] = time.Time{}
			} else if news || time.Since(toldAt[peer]) >= tellInterval {
				toldAt[peer] = time.Now()
				b.Mesh.SendBulk(peer, own.encode())
			}
		}
	}
}

// CheckChange fails if a change removes a validator whose history none of those that stay is known to hold.
// One that is silent may hold anything, so then one that stays must lack nothing. It does not block.
func (b *Backfill) CheckChange(self chain.Validator, change *chain.SetValidators) error {
	reportOf := func(v chain.Validator) *report {
		r := b.reports[v].Load()
		if v == self {
			r = b.own.Load()
		}
		if r == nil || time.Since(r.heardAt) > reportLifetime {
			return nil
		}
		return r
	}
	var leaving []chain.Validator
	var staying []*report
	for _, v := range b.Replica.Network().Voters() {
		if change.Touches(v, chain.RemoveValidator) {
			leaving = append(leaving, v)
		} else if r := reportOf(v); r != nil && r.final+levelBlocks >= b.Replica.Tips().Final.Block && r.final > 0 {
			staying = append(staying, r)
		}
	}
	for _, v := range leaving {
		switch theirs := reportOf(v); {
		case theirs == nil && !slices.ContainsFunc(staying, func(r *report) bool { return r.Complete }):
			return fmt.Errorf("validator %d is silent, and may hold blocks that all who stay still lack", v)
		case theirs != nil && !slices.ContainsFunc(staying, func(r *report) bool { return r.Covers(theirs.Holdings) }):
			return fmt.Errorf("validator %d keeps blocks from %d on and signed payments from block %d on, and none who stays is known to hold them all",
				v, theirs.Blocks.Any, theirs.Bodies.Any)
		}
	}
	return nil
}
