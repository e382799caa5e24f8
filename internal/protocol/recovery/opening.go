package recovery

import (
	"slices"

	"kestrel/chain"
)

// Openers returns the validators that a cold start needs while the epoch has had no leader. After a restart of the chain
// those are the majority that kept their keys. A new key has never voted, and may never run.
func Openers(network *chain.Network) []chain.Validator {
	if network.Restarted() {
		previous := network.CommitteeOf(network.Base.Term.Epoch())
		kept := slices.DeleteFunc(network.Voters(), func(v chain.Validator) bool { return network.Key(v) != previous.Key(v) })
		if len(kept) >= network.Quorum() {
			return kept
		}
	}
	return network.Voters()
}

func (e Evidence) allOpeners(pass func(Witness) bool) bool {
	passing := e.list(pass)
	return !slices.ContainsFunc(Openers(e.Network), func(v chain.Validator) bool { return !slices.Contains(passing, v) })
}

// unopened reports whether the openers show that the epoch has had no leader. Before the first, every one of them has synced the round of a fence.
func (e Evidence) unopened() bool {
	return e.allOpeners(func(w Witness) bool { return w.Term.Round() <= e.Network.Epoch.FirstRound()+1 })
}

// awaited returns the absent validators that a cold start needs.
func (e Evidence) awaited() []chain.Validator {
	if e.unopened() {
		return nil
	}
	return e.absent()
}

// RollToOrder returns the roll that an order covers, given that the evidence is Complete.
func (e Evidence) RollToOrder() Roll {
	if len(e.absent()) > 0 {
		return e.OpenersRoll
	}
	return e.Roll
}
