package election

import (
	"slices"

	"kestrel/chain"
	"kestrel/internal/protocol/recovery"
)

// NoteKey is called when the process is given a further key.
func (c *coldStart) NoteKey(key chain.PublicKey) { c.host.Keys = append(c.host.Keys, key) }

// noteNewKey is called if this process is older than the epoch's first leader.
// A key that is added again is not new: it would sign the handover of its former committee, and may have sealed another side there.
func (c *coldStart) noteNewKey() {
	hadSeat := c.anyKeyIsSeated(func(in *chain.Committee, _ chain.PublicKey) bool { return in.Epoch < c.Network.Epoch })
	c.newKey = c.newKey || !hadSeat && recovery.IsNewcomer(c.Network, c.Self)
}

// NewKey reports whether no key of ours can have signed for another side of a fork.
// Either the anchor shows that, or none had a seat before this process held it.
func (c *coldStart) NewKey() bool {
	return c.newKey || c.host.NeverPledged && !c.anyKeyIsSeated(func(_ *chain.Committee, key chain.PublicKey) bool { return key != c.host.Born })
}

func (c *coldStart) anyKeyIsSeated(counts func(*chain.Committee, chain.PublicKey) bool) bool {
	return slices.ContainsFunc(c.Network.Committees(), func(in *chain.Committee) bool {
		return slices.ContainsFunc(c.host.Keys, func(key chain.PublicKey) bool {
			_, seated := in.SeatOf(key)
			return seated && counts(in, key)
		})
	})
}
