package sim

import (
	"maps"
	"slices"

	"kestrel/chain"
	"kestrel/internal/state/ethtx"
)

// stormyKeys is a storm, at times with a successor, in which keys are added, raced through many lanes, and revoked. It runs only if asked for.
const stormyKeys Weather = "storm-keys"

// The moments of that weather.
const (
	AddedKeyPaid     Moment = "payment by an added key"
	LostBudgetRace   Moment = "payment over a key's budget"
	AfterRevocation  Moment = "payment by a revoked key"
	RevokedTransfer  Moment = "transfer by a revoked key"
	RecoveredAccount Moment = "payment by a guardian's new key"
)

// Only the ward has a guardian, and only a recovery gives it the spare key.
const wardAccount, guardianAccount = 1, 2

var (
	phoneKey, tillKey   = chain.NewKey([32]byte{'k', 1}), chain.NewKey([32]byte{'k', 2})
	laptopKey, spareKey = chain.NewKey([32]byte{'k', 3}), chain.NewKey([32]byte{'k', 4})

	budgets = map[chain.Address]chain.Grant{
		phoneKey.Account(): {Rights: chain.MayPay, Budget: 12},
		tillKey.Account():  {Rights: chain.MayPay, Budget: 5, Period: 2},
	}
)

// useKeys changes an account's keys by what any node says of them, or races payments of one key through several lanes.
func (w *world) useKeys() {
	n, account := w.anyServer(), pick(w.dice, 0, wardAccount, accountCount*min(len(w.ethereumKeys), 1))
	if n == nil || w.now >= w.healAt {
		return
	}
	if w.chance(0.6) {
		key := pick(w.dice, phoneKey, tillKey, tillKey, spareKey)
		if account == wardAccount && w.chance(0.5) {
			key = spareKey
		}
		for range pick(w.dice, 1, 2, 5) {
			purchase := w.wallets.newPurchase()
			purchase.Payer, purchase.Amount = w.addresses[account], 1+chain.Amount(w.IntN(3))
			w.submitSigned(purchase, key.SignPayment)
		}
		return
	}
	plain, ring := w.wallets.newPurchase(), chain.Keyring{}
	plain.Payee, plain.Amount = w.addresses[account], 0
	if record, found, _ := n.replica.Record(chain.KeyringKey(plain.Payee), chain.Provisional); found {
		ring, _ = chain.ReadKeyring(record) // The model would tell.
	}
	change := w.drawKeyChange(account, &ring)
	if change.Version = ring.Version; change.Action >= chain.StopAccount && change.Action != chain.KeepOnlyKeys {
		account = guardianAccount
	}
	plain.Payer = w.addresses[account]
	purchase, err := plain.WithKeyChange(change)
	if err != nil {
		w.fail("%v", err)
	}
	w.submitSigned(purchase, w.firstKey(account))
	w.submitSigned(purchase, laptopKey.SignPayment) // One of the two is likely to have no authority, and must not use up the id.
}

func (w *world) drawKeyChange(account int, ring *chain.Keyring) chain.KeyChange {
	if account == wardAccount && w.chance(0.75) {
		guardian, towardsRecovery := chain.Guardian{Account: w.addresses[guardianAccount], DelaySeconds: 1}, chain.SetGuardian
		if ring.Guardian == guardian {
			towardsRecovery = chain.RecoverAccount
		}
		aimless := pick(w.dice, chain.SetGuardian, chain.CancelRecovery, chain.StopAccount, chain.ResumeAccount, chain.RecoverAccount)
		if aimless == chain.CancelRecovery && ring.Version%2 == 1 && w.genesis.Network.Protocol.Rules().KeepsOnlyKeys {
			aimless = chain.KeepOnlyKeys // That ends a recovery too.
		}
		return chain.KeyChange{Action: pick(w.dice, towardsRecovery, aimless), Key: spareKey.Account(), Guardian: guardian}
	}
	change := chain.KeyChange{
		Action: pick(w.dice, chain.AuthorizeKey, chain.AuthorizeKey, chain.RevokeKey), Grant: chain.Grant{Rights: chain.AllRights},
		Key: pick(w.dice, phoneKey.Account(), tillKey.Account(), laptopKey.Account(), w.addresses[account]),
	}
	if grant, limited := budgets[change.Key]; limited {
		change.Grant = grant
	}
	return change
}

func (w *world) firstKey(account int) func(*chain.Payment) error {
	if account < accountCount {
		return w.accountKeys[account].SignPayment
	}
	return ethtx.Wallet{Key: w.ethereumKeys[account-accountCount]}.SignPayment
}

func (w *world) submitSigned(purchase chain.Purchase, sign func(*chain.Payment) error) {
	w.wallets.nonce++
	payment := purchase.Unsigned(w.genesis.Network.ID, chain.Validator(w.IntN(w.size)), w.wallets.nonce)
	if err := sign(&payment); err != nil {
		w.fail("%v", err)
	}
	w.wallets.submit(payment)
}

// A keyTrail holds the paid receipts of every branch. It checks the promises about keys from those alone, without the reference ledger's records.
type keyTrail []settlement

// check takes the receipts of each branch in order.
func (t *keyTrail) check(w *world, p *partial, r *chain.Receipt) {
	w.reachIf(RecoveredAccount, r.Outcome.Settles() && r.Signer == spareKey.Account())
	if r.Act != nil || r.Payer == w.addresses[wardAccount] || w.heir != nil { // Their receipts do not tell the whole story.
		return
	}
	revoked, authorized, spent := t.standing(p, r)
	budget := budgets[r.SignedBy()].Budget
	over := budget != 0 && spent+r.Amount > budget
	if r.Outcome.Settles() && (!authorized || over) {
		w.fail("%v executes %v by key %v, for which authorized is %v, and which has spent %d of %d", p, r.ID, r.SignedBy(), authorized, spent, budget)
	}
	w.reachIf(AddedKeyPaid, r.Outcome == chain.Paid && r.HasSigner())
	w.reachIf(LostBudgetRace, over)
	w.reachIf(AfterRevocation, revoked)
	w.reachIf(RevokedTransfer, revoked && r.Transfer != nil)
	if paid := (settlement{in: p}); r.Outcome == chain.Paid {
		paid.receipt.Receipt = *r
		*t = append(*t, paid)
	}
}

// A heldKey is what the receipts say of a key that an account has. The first key has rank 0, until it is authorized again.
type heldKey struct {
	since    chain.Expiry
	spent    chain.Amount
	rank     int
	sponsors []chain.Address
}

// heldKeys follows "Origins" in docs/protocol.md, for an account whose keys are changed only by a few owner keys.
type heldKeys map[chain.Address]heldKey

// standing replays what the branch has done with the key that signed a receipt.
func (t keyTrail) standing(p *partial, r *chain.Receipt) (revoked, authorized bool, spent chain.Amount) {
	key, held, once := r.SignedBy(), heldKeys{r.Payer: {}}, !r.HasSigner()
	for i := range t {
		past, in := &t[i].receipt, t[i].in
		if past.Payer != r.Payer || !p.extends(in) {
			continue
		}
		switch change := past.KeyChange(); {
		case change.Action == chain.AuthorizeKey:
			held.authorize(change.Key, past.SignedBy(), i+1, in.Slot.Second())
			once = once || change.Key == key
		case change.Action == chain.RevokeKey:
			if in.committee.protocol.Rules().RevokesDescendants && change.Key != past.SignedBy() {
				held.dropDescendants(change.Key, past.SignedBy())
			}
			delete(held, change.Key)
		case past.SignedBy() == key:
			held.charge(key, past.Amount, in.Slot.Second(), p.Slot.Second())
		}
	}
	k, authorized := held[key]
	return once && !authorized, authorized, k.spent
}

func (h heldKeys) authorize(key, by chain.Address, rank int, now chain.Expiry) {
	k, has := h[key]
	if !has {
		k.since = now
	}
	var sponsors []chain.Address
	for _, sponsor := range h[by].sponsors {
		if sponsor != by || !slices.Contains(sponsors, by) {
			sponsors = append(sponsors, sponsor)
		}
	}
	k.rank, k.sponsors = rank, append(sponsors, by)
	h[key] = k
}

func (h heldKeys) dropDescendants(of, by chain.Address) {
	signer := h[by]
	cleared := func(key chain.Address) bool {
		k := h[key]
		return k.rank > 0 && (!slices.Contains(k.sponsors, of) || slices.Contains(signer.sponsors, of) && k.rank <= signer.rank)
	}
	maps.DeleteFunc(h, func(key chain.Address, k heldKey) (goes bool) {
		for _, sponsor := range k.sponsors {
			goes = sponsor == of || goes && !cleared(sponsor)
		}
		return goes && !cleared(key)
	})
}

// charge counts a payment only if it falls in the period that runs now.
func (h heldKeys) charge(key chain.Address, amount chain.Amount, then, now chain.Expiry) {
	k, period := h[key], chain.Expiry(budgets[key].Period)
	if period == 0 || (then-k.since)/period == (now-k.since)/period {
		k.spent += amount
		h[key] = k
	}
}
