package consensus

import "kestrel/chain"

// A pulse shows that its sender's process is running.
type pulse struct{ unchecked }

func (*pulse) Read(*chain.Decoder) {}

// Pulse sends every other validator a pulse. While View.Pulsing is set, the driver calls it every membership.PulseInterval.
// It is safe to call from any goroutine, and should not be called from the core's: a proposer that is only busy must not seem dead.
func Pulse(network *chain.Network, self chain.Validator, host Host) {
	message := []byte{kindPulse}
	for v := range chain.Validator(network.Size()) {
		if v != self {
			host.Send(v, Heartbeat, message)
		}
	}
}

// watched reports whether others may be waiting for us to propose. That lasts until our successor has locked something.
func (c *Core) watched() bool {
	return c.log.Term().Proposer() == c.Self || c.head().Next == c.Self || c.locked().Proposer() == c.Self
}
