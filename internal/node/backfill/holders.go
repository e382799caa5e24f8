package backfill

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/state/replica"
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
	for more := true; more; more = pause(ctx, tellPoll, b.rereadings.due) {
		before := b.own.Load()
		b.answerRereadings()
		own := b.own.Load()
		if before != nil && before.Holes != 0 {
			b.giveUpCommonHoles()
		}
		if own == nil || time.Since(own.heardAt) >= tellInterval || !own.Complete && b.Checked() && b.Replica.History.Missing() == 0 {
			own = b.newReport()
			b.own.Store(own)
			b.noteCopies(own)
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

// giveUpCommonHoles stops counting as missing the sub-blocks that every validator lacks, as after resuming from an archive. They are still asked for.
func (b *Backfill) giveUpCommonHoles() {
	holes, alike := b.Replica.History.HolesUpTo(math.MaxUint64), true
	if holes == b.Replica.History.Lost() {
		return
	}
	for _, v := range b.Replica.Network().Voters() {
		r := b.reports[v].Load()
		if r.counts() {
			b.Replica.History.GiveUp(r.Lost)
		}
		alike = alike && (v == b.Mesh.Self() || r.counts() && r.Holes == holes.Hash)
	}
	if alike {
		b.Replica.History.GiveUp(holes)
	}
}

// askWhatIsLost is how an archive learns of those.
func (b *Backfill) askWhatIsLost(ctx context.Context, from *seeds) {
	if b.Replica.History.HolesUpTo(math.MaxUint64) == (replica.Holes{}) || b.Replica.History.Missing() == 0 {
		return
	}
	_, answer := from.askNext(ctx, []byte{kindReport})
	if r, err := chain.Decode[report](answer); err == nil {
		b.Replica.History.GiveUp(r.Lost)
	}
}

func (b *Backfill) newReport() *report {
	r := &report{final: b.Replica.Tips().Final.Block, Holdings: b.Replica.History.Holdings(), heardAt: time.Now()}
	if !b.Checked() {
		r.Doubt()
	}
	return r
}

func (r *report) counts() bool { return r != nil && time.Since(r.heardAt) <= reportLifetime }

// ErrAwaitsArchive is in CheckChange's error if only blocks beyond the retention are at stake. Nobody fetches again what it has pruned, so it may last until an archive answers.
var ErrAwaitsArchive = errors.New("the oldest are beyond its retention, but no node in its archives has said that it holds them")

// CheckChange fails if a change removes a validator whose history none of those that stay is known to hold.
// One that is silent may hold all that it last meant to keep, or if it was never heard, everything. So then one that stays
// must keep as much, and lack nothing. A new key that a validator has not loaded removes it too, since that key may be on another host. It does not block.
func (b *Backfill) CheckChange(self chain.Validator, change *chain.SetValidators, loaded func(chain.Validator, chain.PublicKey) bool) error {
	return b.checkChange(self, change, loaded, func(chain.Validator) bool { return true })
}

// checkChange relies on only some of those that stay.
func (b *Backfill) checkChange(self chain.Validator, change *chain.SetValidators, loaded func(chain.Validator, chain.PublicKey) bool, reliable func(chain.Validator) bool) error {
	reportOf := func(v chain.Validator) *report {
		if v == self {
			return b.own.Load()
		}
		return b.reports[v].Load()
	}
	var leaving []chain.Validator
	var staying []*report
	for _, v := range b.Replica.Network().Voters() {
		movesOut := func(e chain.Edit) bool {
			return e.Validator == v && e.Kind == chain.RekeyValidator && !loaded(v, e.Key)
		}
		if change.Touches(v, chain.RemoveValidator) || slices.ContainsFunc(change.Edits, movesOut) {
			leaving = append(leaving, v)
		} else if r := reportOf(v); reliable(v) && r.counts() && r.final+levelBlocks >= b.Replica.Tips().Final.Block {
			staying = append(staying, r)
		}
	}
	for _, v := range leaving {
		switch theirs := cmp.Or(reportOf(v), new(report)); {
		case !theirs.counts() && !slices.ContainsFunc(staying, func(r *report) bool { return r.Complete && r.Outlasts(theirs.Holdings) }):
			return fmt.Errorf("validator %d is silent, and may hold blocks that all who stay still lack, or do not retain", v)
		case theirs.counts() && !slices.ContainsFunc(staying, func(r *report) bool { return r.Covers(theirs.Holdings) }):
			err := fmt.Errorf("validator %d keeps blocks from %d on and signed payments from block %d on, and none who stays is known to hold them all",
				v, theirs.Blocks.Any, theirs.Bodies.Any)
			if slices.ContainsFunc(staying, func(r *report) bool { return r.Covers(theirs.Retained(theirs.final)) }) {
				return fmt.Errorf("%w: %w", err, ErrAwaitsArchive)
			}
			return err
		}
	}
	return nil
}
