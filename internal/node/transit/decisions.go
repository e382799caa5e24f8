package transit

import (
	"sync"

	"kestrel/api"
)

// window is how many of a sender's latest requests are remembered. One that is older than those is ignored.
const window = 4096

// A Request names one copy of a forwarded payment.
type Request struct {
	// Boot is a random number that stands for one run of the sender's process, in which ID counts the payments.
	Boot, ID uint64
	// Connection rises from one copy to the next, unless the network made the copy.
	Connection uint64
}

// Decisions remembers what a lane has said to one sender's requests. It goes by their numbers
// and not by a clock, so no delay can get one decided again. It is safe for concurrent use.
type Decisions struct {
	mu sync.Mutex
	// The transport still delivers from the connection before the latest, which may have been made by the run before.
	latest, previous run
}

type run struct {
	boot uint64
	// decisions holds, for each remainder of an id divided by window, the decision with the highest such id.
	decisions map[uint64]*decision
}

type decision struct {
	// Request is the latest copy that has arrived.
	Request
	made       bool
	acceptance api.Acceptance
	refusal    *api.Error
}

// Once calls decide if a request is new. It passes the decision to answer when that is made, and again for each copy
// that arrives afterwards. The answer is always addressed to the latest copy.
func (d *Decisions) Once(request Request, decide func(Reply), answer func(Request, api.Acceptance, *api.Error)) {
	d.mu.Lock()
	decisions := d.of(request.Boot)
	held := decisions[request.ID%window]
	if held != nil && held.ID >= request.ID {
		if held.ID == request.ID {
			held.Connection = max(held.Connection, request.Connection)
		}
		known := *held
		d.mu.Unlock()
		if known.ID == request.ID && known.made {
			answer(known.Request, known.acceptance, known.refusal)
		}
		return
	}
	held = &decision{Request: request}
	decisions[request.ID%window] = held
	d.mu.Unlock()
	decide(func(acceptance api.Acceptance, refusal *api.Error) {
		d.mu.Lock()
		held.made, held.acceptance, held.refusal = true, acceptance, refusal
		latest := held.Request
		d.mu.Unlock()
		answer(latest, acceptance, refusal)
	})
}

// of returns the decisions about one run's requests. A new run takes the place of the older of the two.
func (d *Decisions) of(boot uint64) map[uint64]*decision {
	for _, known := range []run{d.latest, d.previous} {
		if known.decisions != nil && known.boot == boot {
			return known.decisions
		}
	}
	d.previous, d.latest = d.latest, run{boot, map[uint64]*decision{}}
	return d.latest.decisions
}
