package sim

import (
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/consensus"
)

// A process is one run of a validator. It drives a core as the real loop does:
// calls gather in an inbox, and syncs and checkpoints go on beside the steps.
type process struct {
	*validator
	core *consensus.Core
	view consensus.View
	// owed is what was locked when the process started, and so what it must catch up with.
	owed *partial
	// barred is the last round in which earlier processes spoke.
	barred           chain.Round
	bootedAt, diedAt time.Duration
	dead             bool

	inbox       []func()
	wakeAt      time.Duration
	waking      bool
	pausedUntil time.Duration
	syncing     bool
	verifying   map[laneMark]int
}

func (p *process) steady() time.Duration { return p.w.now - p.bootedAt + ms }

func (p *process) clock() consensus.Time {
	return consensus.Time{Steady: p.steady(), Wall: dawn + p.w.now + p.skew + p.clockError}
}

// Send implements consensus.Host.
func (p *process) Send(to chain.Validator, class consensus.Class, message []byte) {
	var queued time.Duration
	if class == consensus.Bulk {
		queued = p.w.between(ms, 30*ms)
	}
	p.w.network.send(p, to, message, queued)
}

// Verifying implements consensus.Host.
func (p *process) Verifying(lane chain.Validator, mark chain.Mark) bool {
	return p.verifying[laneMark{lane, mark}] > 0
}

func (p *process) receive(from chain.Validator, parcel parcel) {
	if parcel.message != nil {
		// A paused process reads its sockets only when it wakes.
		arrived := p.steady() + max(p.pausedUntil-p.w.now, 0)
		p.post(func() { p.core.Receive(from, parcel.message, arrived) })
		return
	}
	if parcel.relayed != nil {
		p.post(func() {
			if _, err := consensus.Relay(p.w.genesis.Network, p.index, from, parcel.relayed, p); err != nil {
				p.w.fail("%s refuses to relay for v%d: %v", p.name, from, err)
			}
		})
	}
	key := laneMark{parcel.sub.SubBlock().Lane, parcel.sub.SubBlock().Mark}
	p.verifying[key]++
	p.w.after(p.w.between(0, 5*ms), func() {
		p.post(func() { p.verifying[key]--; p.core.AddSubBlock(parcel.sub) })
	})
}

func (p *process) post(call func()) {
	p.inbox = append(p.inbox, call)
	p.wakeIn(p.w.between(0, 2*ms))
}

func (p *process) wakeIn(wait time.Duration) {
	at := max(p.w.now+wait, p.pausedUntil)
	if p.waking && p.wakeAt <= at {
		return
	}
	p.waking, p.wakeAt = true, at
	p.w.after(at-p.w.now, func() {
		if !p.dead && p.waking && p.wakeAt == at {
			p.waking = false
			p.step()
		}
	})
}

func (p *process) step() {
	w := p.w
	if w.now < p.pausedUntil {
		p.wakeIn(0)
		return
	}
	p.core.SetTime(p.clock())
	for _, call := range p.inbox {
		call()
	}
	p.inbox = p.inbox[:0]
	wait := p.core.Advance() - p.steady()
	if !p.survives(p.store.Err()) || p.core.Left() {
		w.say("%s stops", p.name)
		p.stop(p.downtime, true)
		return
	}
	p.sync()
	if p.replica.Work() {
		wait = 0
	}
	p.saveCheckpoint()
	p.checkStep(p.core.View())
	p.markTime(p.view)
	p.wakeIn(max(wait, 0) + w.between(ms/10, ms))
}

func (p *process) markTime(view consensus.View) {
	p.marker.chainOffset, p.marker.hasTime = p.steady()+view.ChainOffset-p.w.now, view.ClockRunning
}

func (p *process) diskDelay() time.Duration {
	w := p.w
	delay := w.between(w.syncTime/4, w.syncTime)
	if w.now < p.slowDiskUntil {
		delay += w.between(0, p.slowDiskUntil-w.now)
	}
	return delay
}

func (p *process) sync() {
	ticket, wanted := p.core.Unsynced()
	if !wanted || p.syncing {
		return
	}
	p.syncing = true
	batches, rejoined := p.disk.Unsynced(), p.core.View().Voting
	p.w.after(p.diskDelay(), func() {
		if p.dead {
			return
		}
		if err := p.disk.syncFirst(batches); err != nil {
			_ = p.store.Fail(err) // the next step finds it, and stops
			return
		}
		p.marker.Ticket = ticket
		if rejoined {
			p.memory, p.disk.virgin, p.marker.provesDisk = intact, false, true
		}
		p.post(func() { p.syncing = false; p.core.Synced(ticket) })
	})
}

func (p *process) saveCheckpoint() {
	checkpoint := p.replica.Checkpoint()
	if checkpoint == nil {
		return
	}
	p.w.after(p.diskDelay()+p.w.between(0, 200*ms), func() {
		if !p.dead && p.survives(checkpoint.Save()) {
			p.w.reach(Checkpoint, p.validator)
		}
	})
}
