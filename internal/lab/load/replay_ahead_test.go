package load

import (
	"context"
	"sync"
	"time"

	"kestrel/chain"
	"kestrel/internal/node/chores"
	"kestrel/internal/state/receiptblock"
	"kestrel/internal/state/replica"
)

// planLeads are about how long before the beat a proposer adds to its plan.
var planLeads = [...]time.Duration{70, 42, 25, 15, 9, 5, 2}

// planTimer fires when the next plan is due, or never.
func (r *replay) planTimer(beat time.Duration) <-chan time.Time {
	for _, lead := range planLeads {
		if left := beat - lead*time.Millisecond - r.now(); left > 0 && r.ahead {
			return time.After(left)
		}
	}
	return nil
}

func (r *replay) nextSlot() chain.Slot { return max(r.Head().Header.Child().Slot, r.network.Slot) }

func (r *replay) plan() {
	subs, prepared := r.take()
	r.Expect(r.Term.Epoch(), r.nextSlot(), subs, prepared)
	nudge(r.woken)
}

func (r *replay) speculate() {
	for range r.woken {
		for r.Speculator.Busy() {
			r.Speculator.Step()
		}
	}
}

// noteBeat is for one goroutine at a time for each figure.
func (r *replay) noteBeat(waits *Waits, due time.Duration) {
	if due >= r.Duration/2 {
		waits.Add(InMillis(r.now() - due))
	}
}

type shownPartial struct {
	*chain.Frame
	due time.Duration
}

// follow is a read node's goroutine, without the link.
func (r *replay) follow(ctx context.Context) {
	worker, choreDone, stop := startChores(ctx)
	defer stop()
	for ahead := r.Ahead.Latest(); ; worker.Assign(r.reader.Chore()) {
		select {
		case <-choreDone:
		case <-ahead.Superseded():
			if ahead = r.Ahead.Latest(); ahead.Parent != r.reader.Head().Header.Hash && len(r.beats) > 0 {
				r.readPartial(<-r.beats)
			}
			r.reader.ExecuteAhead(ahead.Parent, ahead.Slot, bytesOf(ahead.Runs))
		case shown, more := <-r.beats:
			if !more {
				return
			}
			r.readPartial(shown)
		}
	}
}

// startChores returns a worker that never rests.
func startChores(ctx context.Context) (_ *chores.Worker, done <-chan struct{}, stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	finished := make(chan struct{}, 1)
	worker := chores.NewWorker(func() { nudge(finished) })
	worker.Hurry(true)
	var running sync.WaitGroup
	running.Go(func() { worker.Run(ctx) })
	return worker, finished, func() {
		cancel()
		running.Wait()
	}
}

func nudge(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func bytesOf(runs []receiptblock.Run) (all [][]byte) {
	for _, run := range runs {
		all = append(all, run.Bytes)
	}
	return all
}

func (r *replay) readPartial(shown shownPartial) {
	n, h := r.reader, &shown.Header
	frame, err := replica.InRuns(h, bytesOf(r.Runs(shown.Frame)))
	if !r.ahead || h.Count == 0 {
		frame, err = n.DecodeFrame(r.AppendFrame(nil, shown.Frame))
	}
	var executed *replica.Executed
	if err == nil {
		executed, err = n.VerifyDecoded(n.Head(), frame)
	}
	if err != nil {
		r.t.Error(err)
		return
	}
	n.Adopt(executed)
	n.Show(h.Seq)
	if r.noteBeat(&r.read, shown.due); h.Seq > lockLag {
		n.Lock(r.network.Certify(&n.At(h.Seq - lockLag).Header))
	}
	n.Store.Commit()
}
