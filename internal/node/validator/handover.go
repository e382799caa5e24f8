package validator

import (
	"fmt"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

// dueChange returns the change of validators in a payment, unless there is none, or the lane has another reason to refuse it. It runs on the loop.
func (n *node) dueChange(payment *chain.Payment) *chain.SetValidators {
	if !payment.ChangesValidators() {
		return nil
	}
	change, epoch, governance := payment.Act.Change.(*chain.SetValidators), n.core.Network.Epoch, n.core.Replica.Head().Governance()
	if change.Epoch <= epoch || governance.Ending(epoch) != nil || !governance.IsDue(payment.Act, chain.SlotAt(n.core.ChainTime())) {
		return nil
	}
	return change
}

// sealingPatience is how long a lane puts a change off while no seal comes, before it refuses that.
// silencePatience takes its place if too few validators are in touch, as they also are just after a pause of a host.
const sealingPatience, silencePatience = 20 * time.Second, 3 * time.Second

// A sealingPause is what a lane knows of a pause that has put a change off.
type sealingPause struct {
	// sealed is the latest sealed block, and since is when the first change came after that.
	sealed uint64
	since  time.Duration
}

// awaitsSeal reports whether a pause is so recent that a handover or a seal may just be on its way. It runs on the loop.
func (n *node) awaitsSeal(patience time.Duration) bool {
	if sealed := n.replica.Seals().Block(); n.sealingPause == nil || n.sealingPause.sealed != sealed {
		n.sealingPause = &sealingPause{sealed, n.steady()}
	}
	return n.steady()-n.sealingPause.since < patience
}

// refuseEndOfSealing refuses a change of validators while too few of the present ones can hand over. Those who can also seal, so it goes by the seals,
// and by the links, which show a failure sooner. It runs on the loop.
func (n *node) refuseEndOfSealing(payment *chain.Payment) *api.Error {
	change, present := n.dueChange(payment), n.core.Network.Committee
	if change == nil || change.AllowHalt || change.EndSealing || !change.Protocol.Rules().Seals {
		return nil
	}
	why, patience, live := n.replica.Seals().Paused(), sealingPatience, 0
	for _, v := range present.Voters() {
		if v == n.self || n.Live(v) {
			live++
		}
	}
	if live < present.Supermajority() {
		why = fmt.Sprintf("only %d of the %d validators are in touch, and %d must hand over", live, present.Members(), present.Supermajority())
		patience = silencePatience
	}
	if why == "" {
		return nil
	}
	if n.awaitsSeal(patience) {
		return api.Refusef(api.CodeOverloaded, "the change waits for sealing to go on: %s", why).After(rereadingHold)
	}
	flag := "--end-sealing"
	if !present.Protocol.Rules().NamesEndOfSealing {
		flag = "--allow-halt"
	}
	return api.Refusef(api.CodeActNotAllowed, "it would end sealing: %s. Submit it again once blocks are being sealed, or read docs/seals.md and draft it with %s", why, flag)
}
