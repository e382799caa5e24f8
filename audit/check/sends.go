package check

import (
	"fmt"
	"slices"

	"kestrel/audit/record"
	"kestrel/audit/wire"
)

const (
	slotMS    = 500
	verdictMS = 3 * slotMS
	// recoveryMS is what a node has after a fault: 1.5 s to rejoin, and the 2 s in which all must be well again.
	recoveryMS = 3500
)

// sends follows each send from the door to its verdict.
func (c *checker) sends() {
	c.offered = c.demand()
	questions := map[string][]int{}
	for line, e := range c.entries {
		if e.Kind == "payment" {
			questions[e.Client] = append(questions[e.Client], line)
		}
	}
	chances := map[wire.Bytes]int{} // how many sends of these bytes were neither refused nor dropped
	taken := map[wire.Bytes]int{}   // how many were not refused
	for line, e := range c.entries {
		if e.Kind == "send" && (e.Error == nil || !e.Error.Data.Refused) {
			taken[e.Params.Payment]++
		}
		if e.Kind == "send" && c.mayExecute(line, e, questions[e.Client]) {
			chances[e.Params.Payment]++
		}
	}
	for payment := range chances {
		c.Counts["executed, of this record's sends"] += len(c.inclusions[payment])
	}
	for line, e := range c.entries {
		// What was dropped may be in the chain as void, but a purchase that was refused may not.
		payment, n := e.Params.Payment, len(c.inclusions[e.Params.Payment])
		if e.Kind == "send" && (n-c.voids[payment] > chances[payment] || n > taken[payment] && wire.Decode(payment).Decision == nil) {
			c.wrong("8 what is refused or dropped never takes effect", line, "it is in the chain %d times", n)
		}
	}
}

func (c *checker) mayExecute(line int, e record.Entry, questions []int) bool {
	switch {
	case e.Invalid:
		if e.Result != nil {
			c.wrong("4 invalid payments are refused", line, "%s", e.Result.State)
		}
		return false
	case e.Error != nil:
		c.refusal(line, e)
		return !e.Error.Data.Refused
	case e.Result != nil && e.Result.Acceptance != nil:
		return c.acceptance(line, e, questions)
	}
	return true
}

func (c *checker) refusal(line int, e record.Entry) {
	p := wire.Decode(e.Params.Payment)
	truth, settled := c.settled[p.IDOn(c.network.ChainID)]
	if settled && e.Error.Data.Scope == "purchase" {
		c.wrong("8 a no for a purchase is for ever", line, "%s, but the chain has %+v", e.Error.Data.Reason, truth)
	}
	switch reason := e.Error.Data.Reason; {
	case reason == "nonce_reused": // The audit sends some payments twice.
	case p.Decision != nil && c.trueOfAct(e, *p.Decision):
	case c.trueOfKey(e, p):
	case reason == "expired" && e.End+verdictMS >= int64(p.Expiry)*1000:
	case !slices.Contains([]string{"overloaded", "cut_off", "outcome_unknown", "behind", "pruned"}, reason):
		c.wrong("9 a valid payment is not called invalid", line, "%s: %s", reason, e.Error.Message)
	case c.spared(e.End, e.Node, c.nodeOf(p.Lane)):
		c.late("9 within capacity nothing valid is refused", line, "%s: %s", reason, e.Error.Message)
	case reason == "overloaded" && e.End-e.Start > slotMS:
		c.late("9 an overloaded validator refuses at once", line, "after %d ms", e.End-e.Start)
	case reason == "overloaded" && c.beyondCapacity(e):
		c.Counts[fmt.Sprintf("excused: overloaded while over %d a second were offered", c.crowd.Capacity)]++
	case reason == "overloaded" && c.overloaded(e.End):
		c.Counts["excused: overloaded while the lab made an overload"]++
	case reason == "overloaded":
		c.late("9 a fault does not make a light load an overload", line, "lane %d", p.Lane)
	}
}

// nodeOf returns the validator of a lane, if the record says which node that is.
func (c *checker) nodeOf(lane int) string {
	if lane < len(c.load.Validators) {
		return c.load.Validators[lane]
	}
	return ""
}

// acceptance reports whether the send was never called dropped.
func (c *checker) acceptance(line int, e record.Entry, questions []int) bool {
	accepted := *e.Result.Acceptance
	slot, included := c.slots[accepted]
	if included && !slices.Contains(c.inclusions[e.Params.Payment], accepted) {
		c.wrong("2 a sub-block holds all that it accepted", line, "%+v lacks the payment", accepted)
	}
	if c.spared(e.End, e.Node, c.nodeOf(accepted.Lane)) {
		c.Counts["accepted without faults"]++
		if now := uint64(e.End / slotMS); !included || slot > now+1 {
			c.late("5 a payment is in the very next block", line, "accepted in slot %d, included in %d", now, slot)
		}
	}
	if c.overloaded(e.End) {
		c.Counts["accepted under overload"]++
		if !included {
			c.late("9 under overload nothing is accepted and lost", line, "%+v", accepted)
		}
	}
	decided, dropped := false, false
	var asked []string
	for _, at := range questions {
		q := c.entries[at]
		if asked = append(asked, q.Node); q.Result == nil {
			continue
		}
		switch q.Result.State {
		case "final", "expired", "dropped":
			decided, dropped = true, dropped || q.Result.State != "final"
			switch wait := q.End - e.End; {
			case wait <= verdictMS:
			case c.calm(e.End):
				c.late("8 the verdict takes at most 1.5 s without faults", at, "%d ms", wait)
			case c.overloaded(e.End):
				c.late("8 the verdict takes at most 1.5 s under overload", at, "%d ms", wait)
			case c.connected(e.End, asked...):
				c.late("8 the verdict takes at most 1.5 s while a majority is connected", at, "%d ms", wait)
			}
		default:
			if q.Params.Wait == "final" && !q.Result.AsOf.Stale && (q.End-q.Start >= q.Params.TimeoutMS || q.Start-e.End > verdictMS) {
				c.late("8 after 1.5 s a current node has the verdict", at, "%s after %d ms", q.Result.State, q.End-e.End)
			}
		}
	}
	if !decided {
		c.wrong("8 every acceptance gets a verdict", line, "none in %d questions", len(questions))
	}
	return !dropped
}
