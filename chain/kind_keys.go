package chain

import (
	"errors"
	"slices"
)

// Each KeyAction is a kind of payment.
func init() {
	for action := AuthorizeKey; action.known(); action++ {
		RegisterKind(action.kind())
	}
}

func (a KeyAction) kind() *Kind {
	kind := &Kind{
		Name: keyActions[a].name, Code: uint8(a), MaxDetails: 8 + len(Address{}) + maxGrantSize, Right: MayManage,
		WellFormed: func(details string) bool {
			_, err := readKeyChange(a, details)
			return err == nil
		},
		Allowed: func(r Rules) bool { return r.AccountKeys },
		Check:   checkKeyChange,
		CheckIn: checkGrantIn,
		Leg: func(r *Receipt, i int) (Posting, bool) {
			return Posting{From: r.Payer, To: r.Payee, Type: Noted}, i == 0
		},
		Execute:  executeKeyChange,
		Describe: func(r *Receipt) string { return r.KeyChange().Describe() },
	}
	if a.byGuardian() {
		kind.Right = MayGuard
	}
	if a == KeepOnlyKeys {
		kind.MaxDetails, kind.Allowed = len(Address{})+4+1+maxKept*len(KeyTag{}), func(r Rules) bool { return r.KeepsOnlyKeys }
	}
	return kind
}

func checkKeyChange(p *Purchase) error {
	switch change := p.KeyChange(); {
	case p.Amount != 0:
		return errors.New("a change of keys pays nothing, so its amount must be zero")
	case !change.Action.byGuardian() && p.Payee != p.Payer:
		return errors.New("an account is both the payer and the payee of a change to its own keys")
	default:
		return change.check(p.Payee)
	}
}

func checkGrantIn(p *Purchase, rules Rules) error {
	if change := p.KeyChange(); rules.BoundsRefundKeys {
		return change.Grant.CheckBound()
	}
	return nil
}

// revokesItsSigner reports whether a key gives itself up, which needs no right. That is how a payee ends a mandate.
func (r *Receipt) revokesItsSigner() bool {
	change := r.KeyChange()
	return change.Action == RevokeKey && change.Key == r.SignedBy()
}

// permitChange decides a change of keys whose signer has the right for its kind.
func (s keys) permitChange(r *Receipt, signer *Grant) Denial {
	change, ring := r.KeyChange(), s.ring(r.Payee)
	switch action := change.Action; {
	case action.byGuardian() && ring.Guardian.Account != r.Payer:
		return NotGuardian
	case change.NeedsVersion() && change.Version != ring.Version:
		return KeysChanged
	case change.RemovesGuardian() && s.rules().RemovalNamesGuardian && !slices.Contains([]uint64{ring.Version, ring.GuardiansTag()}, change.Version):
		return KeysChanged
	case action == AuthorizeKey && len(s.sponsorsThrough(&ring, r.SignedBy())) > maxSponsors:
		return TooManyKeys
	case action == AuthorizeKey || action == RevokeKey:
		return s.permitGrant(&ring, &change, signer)
	case !action.byGuardian() && !signer.IsOwner():
		return BeyondOwnGrant
	}
	return 0
}

// permitGrant treats a revocation as the grant of nothing.
func (s keys) permitGrant(ring *Keyring, change *KeyChange, signer *Grant) Denial {
	before, existed := s.find(ring, change.Key)
	adds := change.Action == AuthorizeKey
	switch ring.remove(change.Key); {
	case existed && !signer.covers(&before.Grant), adds && !signer.covers(&change.Grant), change.Grant.Rights&^s.rightsOf(signer) != 0:
		return BeyondOwnGrant
	case before.IsOwner() && !change.Grant.IsOwner() && !s.hasOwner(ring):
		return LastOwnerKey
	case adds && !s.makeRoom(ring):
		return TooManyKeys
	}
	return 0
}

func (s keys) hasOwner(ring *Keyring) bool {
	return ring.Root != Address{} || slices.ContainsFunc(ring.Listed, func(listed Address) bool {
		key, _ := s.recorded(ring.Account, listed)
		return key.IsOwner()
	})
}

// makeRoom drops the expired keys from a full keyring, and reports whether it can take another.
func (s keys) makeRoom(ring *Keyring) bool {
	if len(ring.Listed) == MaxKeys {
		for _, listed := range ring.Listed {
			if key, _ := s.recorded(ring.Account, listed); key.HasExpired(s.now) {
				ring.remove(listed)
			}
		}
	}
	return len(ring.Listed) < MaxKeys
}

// executeKeyChange makes a change that permitChange has allowed.
func executeKeyChange(l Ledger, r *Receipt) (Outcome, Reason) {
	state, change := keysOf(l), r.KeyChange()
	stored := state.storedRing(r.Payee)
	ring, rules := stored.At(state.now), state.rules()
	if rules.RevokesDescendants && (change.Action == AuthorizeKey || change.Action == SetGuardian && !change.RemovesGuardian()) {
		l.Put(state.newOrigin(&ring, &change, r.SignedBy()))
	}
	if rules.RevocationCancelsGuardian && state.deposesOwner(&ring, &change) {
		ring.cancelNextGuardian()
	}
	if rules.RevokesDescendants && change.Action == RevokeKey && !r.revokesItsSigner() {
		state.revokeDescendants(&ring, change.Key, r.SignedBy())
	}
	if change.Action == KeepOnlyKeys {
		state.keepOnly(&ring, &change, r.SignedBy())
	}
	_, had := state.find(&ring, change.Key)
	if change.Action == AuthorizeKey {
		key := state.authorize(&ring, &change)
		l.Put(key.record(ring.Account, l.Buffer()))
	}
	ring.apply(&change, state.now, rules)
	if rules.ScattersKeyVersions {
		ring.scatterVersion(&r.ID, change.Action == AuthorizeKey && !had)
	}
	replaceKeyring(l, &stored, &ring)
	return l.Post()
}

// replaceKeyring also removes the records of all that the keyring has lost.
func replaceKeyring(l Ledger, stored, ring *Keyring) {
	for _, key := range stored.Listed {
		if !slices.Contains(ring.Listed, key) {
			l.Delete(GrantKey(ring.Account, key))
			l.Delete(KeyOrigin(ring.Account, key))
		}
	}
	for _, guardian := range [...]Guardian{stored.Guardian, stored.NextGuardian} {
		if guardian != ring.Guardian && guardian != ring.NextGuardian {
			l.Delete(GuardianOrigin(ring.Account, guardian))
		}
	}
	withoutHalts := ring.AfterHalts(-keysOf(l).halted(ring))
	l.Put(withoutHalts.record(l.Buffer()))
	flags := l.Flags(ring.Account) &^ NeedsKeyring
	if ring.Root != ring.Account || ring.Stopped || ring.RecoveryDue != 0 {
		flags |= NeedsKeyring
	}
	l.SetFlags(ring.Account, flags)
}

// deposesOwner reports whether a change revokes or limits an owner key.
func (s keys) deposesOwner(ring *Keyring, change *KeyChange) bool {
	if change.Action != AuthorizeKey && change.Action != RevokeKey {
		return false
	}
	before, _ := s.find(ring, change.Key)
	return before.IsOwner() && !change.Grant.IsOwner()
}

// authorize lists a key, and returns it. Unless its period changes it keeps what it has spent, so repeating a command gives no fresh budget.
func (s keys) authorize(ring *Keyring, change *KeyChange) AccountKey {
	key := AccountKey{Key: change.Key, Grant: change.Grant, Since: s.now}
	if before, _ := s.find(ring, key.Key); before.Budget != 0 && before.Period == key.Period {
		key.Spent, key.Since = before.Spent, before.Since
	}
	ring.remove(key.Key)
	s.makeRoom(ring)
	ring.Listed = append(ring.Listed, key.Key)
	return key
}

func (k *Keyring) apply(change *KeyChange, now Expiry, rules Rules) {
	k.Version++
	switch change.Action {
	case AuthorizeKey, KeepOnlyKeys:
	case RevokeKey:
		k.remove(change.Key)
	case SetGuardian:
		k.setGuardian(change.Guardian, now, rules)
	case CancelRecovery:
		k.cancelRecovery()
	case StopAccount:
		k.Stopped = true
	case ResumeAccount:
		k.resume()
	case RecoverAccount:
		if k.RecoveryKey != change.Key { // Asking again does not put it off.
			k.RecoveryKey, k.RecoveryDue = change.Key, now+Expiry(k.Guardian.DelaySeconds)
		}
	}
}

func (k *Keyring) setGuardian(guardian Guardian, now Expiry, rules Rules) {
	k.cancelRecovery()
	switch repeats := k.NextGuardianDue != 0 && k.NextGuardian == guardian; {
	case !k.Stopped: // Otherwise whoever has stolen an owner key could end the stop at once.
		k.appoint(guardian)
	case !repeats || !rules.RepeatKeepsGuardianDue:
		k.NextGuardian, k.NextGuardianDue = guardian, now+Expiry(k.Guardian.DelaySeconds)
	}
}
