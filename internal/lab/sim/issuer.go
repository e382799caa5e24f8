package sim

import (
	"time"

	"kestrel/chain"
)

// issuerAccount is the account that issues money, in the runs that have an issuer.
const issuerAccount = 0

// An issuer issues and redeems, while the operators change its cap and the reserve. Both are careless:
// they draft from any node's state, and send any old act again, through any lane and with a fresh id.
type issuer struct {
	w    *world
	acts []*chain.Act
	// freezes says that it stands for the compliance keys instead.
	freezes bool
}

func (i *issuer) act() {
	w := i.w
	adviser := w.anyServer()
	if w.now >= w.healAt || adviser == nil {
		return
	}
	if len(i.acts) == 0 || w.chance(0.6) {
		state, _ := adviser.replica.Governance(chain.Provisional)
		i.acts = append(i.acts, i.draft(state, adviser.replica.RecordsAt(chain.Provisional)))
	}
	act := i.acts[len(i.acts)-1-w.IntN(min(len(i.acts), pick(w.dice, 1, 1, 3, 1000)))]
	for range pick(w.dice, 1, 2, 3) {
		expiry := chain.ExpiryAt(w.chainClock.now().Add(w.between(time.Second, 3*time.Second)))
		w.wallets.submit(*act.Payment(chain.Validator(w.IntN(w.size)), expiry))
	}
}

func (i *issuer) draft(state *chain.Governance, lookUp func(chain.RecordKey) (chain.Record, bool)) *chain.Act {
	w := i.w
	if i.freezes {
		return w.draftCase(state, lookUp)
	}
	address, amount := w.addresses[issuerAccount], w.drawAmount()
	act, key := &chain.Act{Chain: w.genesis.Network.ID, Deadline: chain.Never - 1}, w.accountKeys[issuerAccount]
	switch kind := w.IntN(10); {
	case kind < 2 || len(state.Issuers) == 0:
		act.Change, key = &chain.SetCap{Issuer: address, Cap: 4 * amount}, operatorKey
	case kind < 3:
		act.Change, key = &chain.SetReserve{Reserve: amount / 4, FreeAccountsPerDay: uint32(amount % 3)}, operatorKey
	case kind < 5 && w.hasUnits:
		act.Change, key = &chain.SetUnit{Unit: pick[chain.Amount](w.dice, 1, 1, 10, 10, 10, 100)}, operatorKey
	case kind < 7:
		act.Change = &chain.Issue{Issuer: address, To: pick(w.dice, w.addresses...), Amount: amount}
	default:
		act.Change = &chain.Redeem{Issuer: address, Amount: amount}
	}
	act.Version = state.Version(act.Change.Subject())
	act.Approve(key)
	return act
}

// checkTotal holds a node's balances, and the supply that it states, to the genesis plus issued minus redeemed.
func (n *node) checkTotal(at *partial, level chain.Level) {
	var total chain.Amount
	for _, address := range n.w.addresses {
		standing, balance, _ := n.replica.Standing(address, level)
		balance += standing.Held
		total += balance
	}
	state, _ := n.replica.Governance(level)
	if want := at.ledger.Governance.Supply; total != want || state.Supply != want {
		n.w.fail("%s has a total of %d and a supply of %d at %v, not %d", n.name, total, state.Supply, at, want)
	}
}
