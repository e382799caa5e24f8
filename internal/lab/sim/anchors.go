package sim

import (
	"cmp"
	"slices"
	"time"

	"kestrel/internal/protocol/chainlog"
	"kestrel/internal/protocol/consensus"
	"kestrel/internal/protocol/seal"
	"kestrel/internal/protocol/signstate"
)

// The moments of the storms with anchors.
const (
	ProvenByAnchor Moment = "disk proven by its anchor after a loss of power"
	TornAnchor     Moment = "stop between a disk's sync and its anchor's"
	LostAnchor     Moment = "lost anchor"
	Adopted        Moment = "anchor that comes into force after its adoption"
	BehindCut      Moment = "rejoining through a single peer"
	RetiredDisk    Moment = "start on a retired disk"
)

// anchoredStorms are those to which stormyAnchors and stormySomeAnchors add anchors.
var anchoredStorms = []Weather{
	stormy, stormy, stormy, stormyBackups, stormyChanges, stormyChanges, stormyCheckedChanges, stormyHastyChanges, stormyEpochEnds, stormyGrowth, stormyFirstStart,
	stormyMoves, stormyMovedMajority, stormyOldEpochs, stormyFounders, stormyStalls, stormyEnds, stormySeals, stormySeals, stormyTwinsLosses, stormyOldRecords,
}

func (p plan) withAnchors(d dice) plan {
	if p.anchorShare, p.anchorTime = 1, pick(d, 0, ms, 10*ms); p.weather == stormy && p.story == nil && p.spares == 0 && d.chance(0.25) {
		p.size, p.healAt, p.faultGap = max(p.size, 4), p.healAt+7*time.Second, 1500*ms
		p.faults = []fault{(*world).restartBehindCut, (*world).restartBehindCut, pick(d, p.faults...)}
	}
	return p
}

// withSomeAnchors loses none in a run with a story, which has its own account of what is lost.
func (p plan) withSomeAnchors(d dice) plan {
	if p.weather == stormy && p.story == nil {
		p.faults = append(p.faults, (*world).replaceAnchor, pick(d, (*world).replaceAnchor, (*world).retire))
	}
	p = p.withAnchors(d)
	p.anchorShare = 0.6
	return p
}

// drawAnchor gives a machine with a new key its anchor, if it is to have one.
func (v *validator) drawAnchor() {
	if share := v.w.anchorShare; share == 1 || share > 0 && v.w.chance(share) {
		v.anchor = &signstate.State{Stage: signstate.Fresh, Born: v.keys[0].Public()}
	} else {
		v.anchor = nil
	}
}

// replaceAnchor is 'kestrel anchor new', for a validator that has lost its anchor in a power cut, or never had one.
func (w *world) replaceAnchor(v *validator, lasts time.Duration) {
	if v.anchor == nil {
		w.crash(v, lasts)
	} else {
		w.reboot(v, lasts)
		w.reached[LostAnchor]++
	}
	w.say("FAULT: %s gets a new anchor", v.name)
	v.anchor, v.anchorProves = &signstate.State{Stage: signstate.Adopting}, false
}

// restartBehindCut crashes a validator whose syncs have fallen behind, and leaves it a link to just one peer.
func (w *world) restartBehindCut(v *validator, lasts time.Duration) {
	lag, cutFor := min(lasts, 2*time.Second), w.between(5*time.Second, 6*time.Second)
	if w.committee().size() < 4 || w.now+lag+cutFor > w.healAt {
		return
	}
	w.slowDisk(v, lag)
	w.after(lag, func() {
		w.crash(v, w.between(0, 100*ms))
		pair := w.group(v, 2)
		w.sever("of "+v.name+", but for one,", cutFor, func(from, to *validator) bool {
			return (from == v || to == v) && !(slices.Contains(pair, from) && slices.Contains(pair, to))
		})
		w.after(cutFor-ms, func() { w.reachIf(BehindCut, v.process != nil && v.process.view.Voting && v.process.view.Peers == 1) })
	})
}

// retire is 'kestrel disk retire', although the validator then starts again on that disk.
func (w *world) retire(v *validator, lasts time.Duration) {
	w.reboot(v, lasts)
	w.say("FAULT: the disk of %s is retired", v.name)
	v.retired = true
}

// signed returns what the validator's anchor remembers, or else its host.
func (v *validator) signed() signstate.State {
	return *cmp.Or(v.anchor, &signstate.State{Locked: v.onceLocked, Note: v.note})
}

// recollect is the real driver's, at each start.
func (v *validator) recollect() {
	host := signstate.State{Locked: v.onceLocked, Note: v.note}
	if v.anchor != nil {
		*v.anchor = v.anchor.Beside(host)
		v.note.Partial = v.note != seal.Note{}
	}
	disk, memory := chainlog.ReadDisk(v.store, v.replica.Head().Header.Seq), signstate.Memory{State: v.signed(), Retired: v.retired}
	rights, _ := memory.Judge(disk, v.replica.Network(), v.keys[0].Public())
	v.saveNote(rights.Limit(memory.Note))
	v.w.reachIf(RetiredDisk, v.retired)
	v.retired = false
}

func (v *validator) saveNote(note seal.Note) {
	if v.anchor != nil {
		v.anchor.Note = note
	} else {
		v.note = note
	}
}

// advanceAnchor notes a sync that has ended.
func (p *process) advanceAnchor(ticket chainlog.Ticket, view consensus.View) {
	if a := p.anchor; a != nil {
		adopting := a.Stage == signstate.Adopting
		a.Advance(chainlog.SyncMarker{Boot: p.core.Boot, Ticket: ticket}, view.Progress)
		p.w.reachIf(Adopted, adopting && a.Stage == signstate.Anchored)
	}
}

// syncAnchor comes between the disk's sync and all that waits for it. If the process ends meanwhile, the write may or may not be whole.
func (p *process) syncAnchor(ticket chainlog.Ticket, then func()) {
	w, anchor, view := p.w, p.anchor, p.view
	if anchor == nil || w.anchorTime == 0 {
		p.advanceAnchor(ticket, view)
		then()
		return
	}
	early := w.chance(0.5)
	if early {
		p.advanceAnchor(ticket, view)
	}
	w.after(w.anchorTime, func() {
		if w.reachIf(TornAnchor, p.dead); !p.dead {
			p.advanceAnchor(ticket, view)
			then()
		}
	})
}

// owesNoOrder reports whether the chain must go on by itself: it has begun, every validator has always had its anchor, and none has lost a disk.
func (w *world) owesNoOrder() bool {
	lacks := func(v *validator) bool { return v.anchor == nil }
	return w.record.tip().Seq > 0 && !slices.ContainsFunc(w.validators, lacks) && w.anchorShare == 1 && w.reached[Amnesia] == 0 && !w.changesValidators()
}

// lacksNote reports whether the validator may have pledged more than it has noted. It then seals only once a supermajority has pledged without it.
// Where every key keeps its anchor, only a bug can lose a note.
func (v *validator) lacksNote() bool {
	s := v.signed()
	return v.w.anchorShare < 1 && (s.Note.Partial || s.Note == seal.Note{} && !s.NeverPledged())
}
