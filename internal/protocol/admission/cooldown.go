package admission

import "time"

const (
	// leastRush is how long the machines must have been full before what a lane admitted meanwhile counts as its capacity.
	leastRush = 2 * time.Second
	// cooldownShare is the part of that capacity which a returning crowd may fill.
	cooldownShare = 0.7
)

// A cooldown paces the crowd that a rush has left. If that filled the machines, new purchases would queue behind it until it had expired.
//
// It applies only once the demand has fallen. If the capacity has returned instead, what was served meanwhile says nothing of it.
type cooldown struct {
	// rush is for how long full machines have refused new purchases, and served how many payments a second the lane admitted meanwhile.
	rush   time.Duration
	served float64

	applies bool
	// Every payment takes a token, but only the crowd needs one.
	tokens float64
}

func (c *cooldown) observe(elapsed time.Duration, e *excess, machinesFull bool) {
	if machinesFull && !e.shoppersFit() {
		c.rush, c.served = c.rush+elapsed, e.admitted
	} else if !e.isLarge() {
		c.rush = 0
	}
	step := cooldownShare * c.served * elapsed.Seconds()
	c.applies, c.tokens = c.rush > leastRush && e.shoppers < c.served/2, min(max(c.tokens, -step)+step, 2*step)
}

func (c *cooldown) hasRoom() bool { return !c.applies || c.tokens > 0 }
