package rpc

import (
	"context"
	"sync"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/state/replica"
)

// recentSeconds is how many closed seconds all sources ask about together. An older one may have to
// be hashed, which takes its source's turn, so another source must not be made to wait for that.
const recentSeconds = 64

// These are about what a call costs a processor if it only follows another.
const sharedProofInRecord, sharedProofInText = 3 * time.Microsecond, 40 * time.Microsecond

// absenceCrowds gathers the calls for proofs of absence by their second. An overload or a halt expires thousands of
// purchases together, and their proofs differ only in a page. So the first call waits and works for all that follow it.
type absenceCrowds struct {
	mu      sync.Mutex
	waiting map[crowdKey][]absentee
}

type crowdKey struct {
	second chain.Expiry
	// source is nil for a recent second.
	source *source
}

// An absentee is a call in a crowd. All but the first have a seat in the waiting room.
type absentee struct {
	*call
	print chain.Print
}

// proveInCrowd answers a claim about a second that has closed.
func (c *call) proveInCrowd(claim chain.Absence) *api.Error {
	crowds, key := &c.server.crowds, crowdKey{second: claim.Expiry}
	if c.server.Replica.Tip(chain.Final).Slot.ClosedThrough()-key.second >= recentSeconds {
		key.source = c.caller.source
	}
	crowds.mu.Lock()
	defer crowds.mu.Unlock()
	crowd := crowds.waiting[key]
	if crowd == nil {
		if refusal := c.lead(key, claim); refusal != nil {
			return refusal
		}
	} else if refusal := c.server.room.reserve(c); refusal != nil {
		return refusal
	} else if c.flooding && c.inRecord {
		c.server.floods.Charge(sharedProofInRecord)
	} else if c.flooding {
		c.server.floods.Charge(sharedProofInText)
	}
	c.waited = true
	crowds.waiting[key] = append(crowd, absentee{c, claim.Print})
	return nil
}

// lead starts the work for a new crowd. That answers this call too.
func (c *call) lead(key crowdKey, claim chain.Absence) *api.Error {
	c.charge(proofCost - sharedProofCost)
	pending, err := c.server.full.Absences.Prove(claim)
	if err != nil {
		return c.unreadable(err)
	}
	turn := c.proveInTurn
	if key.source == nil {
		turn = c.proveInCommonTurn
	}
	return c.detachProof(func(ctx context.Context) *api.Error {
		second, arrived, err := awaitProof(ctx, c, turn, pending.Second)
		for i, a := range c.server.crowds.take(key) {
			if i > 0 {
				c.server.room.release()
			}
			if refusal := a.answer(second, arrived, err); refusal != nil {
				a.fail(refusal)
			}
		}
		return nil
	})
}

func (cs *absenceCrowds) take(key crowdKey) []absentee {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	defer delete(cs.waiting, key)
	return cs.waiting[key]
}

func (a absentee) answer(second *replica.ClosedSecond, arrived bool, err error) *api.Error {
	if !arrived {
		return errNoRoot()
	}
	var proven api.Absence
	if err == nil {
		proven, err = second.Prove(a.print)
	}
	if err != nil {
		return a.unreadable(err)
	}
	if proven.AsOf = a.asOf(proven.AsOf.Position); a.proveInRecord(&proven) {
		return nil
	}
	return a.reply(proven)
}
