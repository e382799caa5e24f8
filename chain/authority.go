package chain

import (
	"cmp"
	"slices"
)

// A View is the part of the state that decides whether a key has authority. A [Ledger] is one.
type View interface {
	Flags(Address) Flags
	Record(RecordKey) (Record, bool)
}

// CheckAuthority returns why the key that signed a payment has no authority for it in a second of a committee's epoch, or zero.
func CheckAuthority(state View, r *Receipt, now Expiry, epoch *Committee) Denial {
	_, denial := keys{state, now, epoch}.permit(r)
	return denial
}

// UseAuthority is CheckAuthority for a payment that is about to execute. It also stages the
// charge to the key's budget, and reports whether [MaxReservesByLimitedKey] binds the payment.
func UseAuthority(l Ledger, r *Receipt) (limited bool, _ Denial) {
	state := keysOf(l)
	key, denial := state.permit(r)
	if denial == 0 && key.Budget != 0 {
		l.Put(key.record(r.Payer, l.Buffer()))
	}
	return key.Budget != 0 || !key.sendsMoney() && r.Act == nil && state.rules().BoundsReservesByRight, denial
}

// MaxReservesByLimitedKey is how high a key with a budget, or without the right to send money, can raise its account's [Standing.Reserves], and any key those of another account.
// Without a bound it could tie up the whole balance, with the records of tiny holds, captures or payouts.
const MaxReservesByLimitedKey = 2

// keys reads keyrings and keys as they are in one second.
type keys struct {
	View
	now   Expiry
	epoch *Committee
}

func (s keys) rules() Rules { return s.epoch.Version().Rules() }

func keysOf(l Ledger) keys {
	at := l.Place()
	return keys{l, at.Slot.Second(), at.Committee}
}

func (s keys) storedRing(account Address) Keyring {
	record, found := s.Record(KeyringKey(account))
	if !found {
		return NewKeyring(account)
	}
	ring, _ := ReadKeyring(record) // Only this package writes the table.
	return ring.AfterHalts(s.halted(&ring))
}

// halted reads nothing unless the keyring has a time.
func (s keys) halted(ring *Keyring) uint32 {
	if !ring.IsWaiting() {
		return 0
	}
	record, _ := s.Record(HaltsKey())
	return HaltedSeconds(record)
}

func (s keys) ring(account Address) Keyring { return s.storedRing(account).At(s.now) }

func (s keys) recorded(account, key Address) (AccountKey, bool) {
	record, found := s.Record(GrantKey(account, key))
	if !found {
		return AccountKey{}, false
	}
	read, err := ReadAccountKey(record)
	return read.At(s.now), err == nil
}

func (s keys) find(ring *Keyring, key Address) (AccountKey, bool) {
	switch {
	case key == ring.Root:
		return RootKey(key), true
	case slices.Contains(ring.Listed, key):
		return s.recorded(ring.Account, key)
	}
	return AccountKey{}, false
}

// signer finds the key that signed, with as few records as the account's flags allow.
func (s keys) signer(r *Receipt) (key AccountKey, found, stopped bool) {
	switch {
	case s.Flags(r.Payer)&NeedsKeyring != 0:
		ring := s.ring(r.Payer)
		key, found = s.find(&ring, r.SignedBy())
		return key, found, ring.Stopped
	case r.HasSigner():
		key, found = s.recorded(r.Payer, r.Signer)
		return key, found, false
	}
	return RootKey(r.Payer), true, false
}

// permit is the one rule about authority, for every kind and scheme. It returns the key as the payment would leave it.
func (s keys) permit(r *Receipt) (AccountKey, Denial) {
	if r.Act != nil {
		return AccountKey{}, 0 // Governance says who may sign one.
	}
	kind := r.Kind()
	key, found, stopped := s.signer(r)
	switch {
	case !found:
		return key, KeyUnknown
	case key.HasExpired(s.now):
		return key, KeyExpired
	case stopped && (kind.Right != MayManage || !key.IsOwner() || !r.IsKeyChange() && s.rules().StopsHomeChanges):
		return key, AccountStopped
	case s.rightsOf(&key.Grant)&cmp.Or(kind.Right, MayPay) == 0 && !r.revokesItsSigner():
		return key, KeyLacksRight
	case r.IsKeyChange():
		return key, s.permitChange(r, &key.Grant)
	case kind.Right == MayCapture && key.Rights&MayPay == 0 && len(partsBeyondHold(s.View, r)) > 0:
		return key, KeyLacksRight
	case !key.sendsMoney() && r.isUnproven(s.epoch): // Any other key could send the same money without the label.
		return key, KeyLacksRight
	case !key.limitsMoney():
		return key, 0
	}
	var room [2]Part
	denial := key.spend(r.appendSpending(room[:0], s.View))
	return key, denial
}

// sendsMoney reports whether the grant has a right to give the account's money away at will.
func (g *Grant) sendsMoney() bool { return g.Rights&(MayPay|MayPayOut) != 0 }

// rightsOf returns those of a grant's rights that its key can use, or give to others.
func (s keys) rightsOf(g *Grant) Rights {
	if g.refundsWithoutBound() && s.rules().BoundsRefundKeys {
		return g.Rights &^ MayRefund
	}
	return g.Rights
}

// barToIssuer returns why the account of an act's issuer keeps its first key from issuing and redeeming, or zero.
func barToIssuer(l Ledger, a *Act) Reason {
	change, byIssuer := a.Change.(issuersChange)
	if !byIssuer {
		return 0
	}
	switch key, _, stopped := keysOf(l).signer(&Receipt{Purchase: Purchase{Payer: change.issuer()}}); {
	case stopped || !key.IsOwner():
		return NotAllowed
	case l.Flags(change.issuer())&FrozenPaying != 0:
		return PayerFrozen
	}
	return 0
}

// appendSpending appends what counts against the limits of a payment's key. See [Kind.Spending].
func (r *Receipt) appendSpending(parts []Part, state View) []Part {
	if r.IsPlain() && r.Amount > 0 {
		return append(parts, Part{r.Payee, r.Amount})
	}
	if r.saleTerms().fence == Withdrawal { // It spends nothing, but a key may call off only what it could have paid.
		return append(parts, Part{r.Payee, 0})
	}
	if spending := r.Kind().Spending; spending != nil {
		return append(parts, spending(state, r)...)
	}
	for leg := range r.Legs() {
		if leg.Type != Noted && leg.Amount > 0 {
			parts = append(parts, Part{leg.To, leg.Amount})
		}
	}
	return parts
}

// Allows returns why one payment of these parts is beyond the grant, whatever is left of its budget, or zero.
func (g *Grant) Allows(parts ...Part) Denial {
	_, denial := g.total(parts)
	return denial
}

func (g *Grant) total(parts []Part) (total Amount, _ Denial) {
	for _, part := range parts {
		if !g.mayPay(part.Payee) {
			return 0, PayeeNotListed
		}
		total = addCapped(total, part.Amount)
	}
	if g.MaxPayment != 0 && total > g.MaxPayment {
		return 0, OverPaymentLimit
	}
	return total, 0
}

func (k *AccountKey) spend(parts []Part) Denial {
	total, denial := k.total(parts)
	switch {
	case denial != 0 || k.Budget == 0:
		return denial
	case total > k.Left():
		return OverBudget
	}
	k.Spent += total
	return 0
}
