package validator

import (
	"fmt"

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

// refuseEndOfSealing refuses a change of validators while too few of the present ones can hand over. Those who can also seal, so it goes by the seals,
// and by the links, which show a failure sooner. It runs on the loop.
func (n *node) refuseEndOfSealing(payment *chain.Payment) *api.Error {
	change, present := n.dueChange(payment), n.core.Network.Committee
	if change == nil || change.AllowHalt || change.EndSealing || !change.Protocol.Rules().Seals {
		return nil
	}
	why, live := n.replica.Seals().Paused(), 0
	for _, v := range present.Voters() {
		if v == n.self || n.Live(v) {
			live++
		}
	}
	if live < present.Supermajority() {
		why = fmt.Sprintf("only %d of the %d validators are in touch, and %d must hand over", live, present.Members(), present.Supermajority())
	}
	if why == "" {
		return nil
	}
	flag := "--end-sealing"
	if !present.Protocol.Rules().NamesEndOfSealing {
		flag = "--allow-halt"
	}
	return api.Refusef(api.CodeActNotAllowed, "it would end sealing: %s. Submit it again once blocks are being sealed, or read docs/seals.md and draft it with %s", why, flag)
}
