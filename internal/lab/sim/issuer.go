package sim

import (
	"maps"
	"slices"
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
}

func (i *issuer) act() {
	w := i.w
	adviser := w.anyServer()
	if w.now >= w.healAt || adviser == nil {
		return
	}
	if len(i.acts) == 0 || w.chance(0.6) {
		state, _ := adviser.replica.Governance(chain.Provisional)
		i.acts = append(i.acts, i.draft(state))
	}
	act := i.acts[len(i.acts)-1-w.IntN(min(len(i.acts), pick(w.dice, 1, 1, 3, 1000)))]
	for range pick(w.dice, 1, 2, 3) {
		expiry := chain.ExpiryAt(w.chainClock.now().Add(w.between(time.Second, 3*time.Second)))
		w.wallets.submit(*act.Payment(chain.Validator(w.IntN(w.size)), expiry))
	}
}

func (i *issuer) draft(state *chain.Governance) *chain.Act {
	w := i.w
	address, amount := w.addresses[issuerAccount], 1+chain.Amount(w.IntN(openingBalance))
	act, key := &chain.Act{Chain: w.genesis.Network.ID, Deadline: chain.Never - 1}, w.accountKeys[issuerAccount]
	switch kind := w.IntN(10); {
	case kind < 2 || len(state.Issuers) == 0:
		act.Change, key = &chain.SetCap{Issuer: address, Cap: 4 * amount}, operatorKey
	case kind < 3:
		act.Change, key = &chain.SetReserve{Reserve: amount / 4, FreeAccountsPerDay: uint32(amount % 3)}, operatorKey
	case kind < 7:
		act.Change = &chain.Issue{Issuer: address, To: pick(w.dice, w.addresses...), Amount: amount}
	default:
		act.Change = &chain.Redeem{Issuer: address, Amount: amount}
	}
	act.Version = state.Version(act.Change.Subject())
	act.Approve(key)
	return act
}

// money is the model's idea of what acts have decided.
type money struct {
	versions         map[string]uint64 // shared with the parent until it changes
	cap, reserve     chain.Amount
	issued, redeemed chain.Amount
	// free is how many later accounts need no reserve. No run is long enough for that to grow.
	free int
}

// movesMoney reports whether an act is one of an issuer's run, as opposed to a change of the validators.
func movesMoney(act *chain.Act) bool {
	return slices.Contains([]string{"cap", "reserve", "issue", "redeem"}, act.Kind())
}

// decide executes an act on the model.
func (r *record) decide(p *partial, act *chain.Act) (chain.Outcome, chain.Reason) {
	subject, m := act.Change.Subject(), &p.money
	if _, mayIssue := m.versions[(&chain.SetCap{Issuer: r.w.addresses[issuerAccount]}).Subject()]; act.Version != m.versions[subject] ||
		subject == chain.MoneySubject(r.w.addresses[issuerAccount]) && !mayIssue {
		r.w.reached[StaleAct]++
		return chain.Void, 0
	}
	versions := map[string]uint64{}
	maps.Copy(versions, m.versions)
	versions[subject]++
	m.versions = versions
	switch outstanding := m.issued - m.redeemed; c := act.Change.(type) {
	case *chain.SetCap:
		m.cap = c.Cap
	case *chain.SetReserve:
		m.reserve, m.free = c.Reserve, int(c.FreeAccountsPerDay)
	case *chain.Issue:
		payee := slices.Index(r.w.addresses, c.To)
		if outstanding+c.Amount > m.cap {
			return chain.Declined, chain.OverCap
		}
		if !p.accepts(payee, c.Amount) {
			return chain.Declined, chain.PayeeReserve
		}
		m.issued += c.Amount
		p.credit(payee, c.Amount)
		r.w.reached[Issue]++
	case *chain.Redeem:
		if c.Amount > outstanding {
			return chain.Declined, chain.OverOutstanding
		}
		if c.Amount > p.balances[issuerAccount] {
			return chain.Declined, chain.InsufficientFunds
		}
		m.redeemed, p.balances[issuerAccount] = m.redeemed+c.Amount, p.balances[issuerAccount]-c.Amount
		r.w.reached[Redemption]++
	}
	return chain.Paid, 0
}

// keepsReserve reports whether an account that can afford an amount may part with it.
func (p *partial) keepsReserve(payer int, amount chain.Amount) bool {
	return amount == 0 || p.ranks[payer] <= p.money.free || p.balances[payer]-amount >= p.money.reserve
}

// accepts reports whether an account exists, or may be opened with an amount.
func (p *partial) accepts(payee int, amount chain.Amount) bool {
	return amount == 0 || p.opened[payee] || slices.Max(p.ranks[:]) < p.money.free || amount >= p.money.reserve
}

func (p *partial) credit(payee int, amount chain.Amount) {
	if p.balances[payee] += amount; !p.opened[payee] && amount > 0 {
		p.opened[payee], p.ranks[payee] = true, slices.Max(p.ranks[:])+1
	}
}

// checkTotal holds a node's balances, and the supply that it states, to the genesis plus issued minus redeemed.
func (n *node) checkTotal(at *partial, level chain.Level) {
	var total chain.Amount
	for _, address := range n.w.addresses {
		balance, _ := n.replica.Balance(address, level)
		total += balance
	}
	state, _ := n.replica.Governance(level)
	if want := n.w.genesis.Network.Supply + at.money.issued - at.money.redeemed; total != want || state.Supply != want {
		n.w.fail("%s has a total of %d and a supply of %d at %v, not %d", n.name, total, state.Supply, at, want)
	}
}
