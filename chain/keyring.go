package chain

import "slices"

const (
	// KeyringsTable has a [Keyring] for each account whose keys or guardian have ever changed. Its key is the account.
	KeyringsTable Table = 8
	// KeysTable has an [AccountKey] for each key that a keyring lists. Its key is the account, and then the key's address.
	KeysTable Table = 9
)

// NeedsKeyring is set if an account's first key has changed, or the account is stopped or being recovered.
// Without it the first key needs no record to sign, and any other key only its own.
const NeedsKeyring Flags = 1 << 0

// MaxKeys is the most keys that a keyring can list.
const MaxKeys = 64

// KeyringKey returns the key of the record of an account's keyring.
func KeyringKey(account Address) RecordKey { return KeyringsTable.Key(account[:]) }

// GrantKey returns the key of the record that says what a key may do for an account.
func GrantKey(account, key Address) RecordKey { return KeysTable.Key(account[:], key[:]) }

// A Guardian is an account that can stop another at once, and give it a new key after a delay. The zero value is none.
type Guardian struct {
	Account      Address `json:"account"`
	DelaySeconds uint32  `json:"delay_seconds"`
}

func (g *Guardian) append(b []byte) []byte {
	return be.AppendUint32(append(b, g.Account[:]...), g.DelaySeconds)
}

func (g *Guardian) read(d *Decoder) {
	d.Fill(g.Account[:])
	g.DelaySeconds = d.Uint32()
}

// A Keyring says who has a say over one account. Keys are named by their addresses.
type Keyring struct {
	Account Address `json:"account"`
	// Version differs after each change. One that gives authority must name it, so none can be held back and sent after a revocation.
	Version uint64 `json:"version"`
	// Root is an owner key that needs no record: the first, or the latest that a guardian installed. It is zero once that is revoked or changed.
	Root Address `json:"root,omitzero"`
	// Listed are the other keys.
	Listed   []Address `json:"-"`
	Guardian Guardian  `json:"guardian,omitzero"`
	// Stopped says that nothing can be signed for the account but changes of its keys, by an owner key.
	Stopped bool `json:"stopped"`
	// At RecoveryDue, unless that is zero, RecoveryKey takes the place of all keys, and the stop ends.
	RecoveryKey Address `json:"recovery_key,omitzero"`
	RecoveryDue Expiry  `json:"recovery_due,omitzero"`
	// At NextGuardianDue, unless that is zero, NextGuardian takes the guardian's place, and its stop and its recovery end.
	NextGuardian    Guardian `json:"next_guardian,omitzero"`
	NextGuardianDue Expiry   `json:"next_guardian_due,omitzero"`
}

// NewKeyring returns the keyring of an account that has no record of one.
func NewKeyring(account Address) Keyring { return Keyring{Account: account, Root: account} }

// IsWaiting reports whether a recovery or a change of guardian is set.
func (k *Keyring) IsWaiting() bool { return k.RecoveryDue != 0 || k.NextGuardianDue != 0 }

// AfterHalts turns the times of a keyring's record into those of the calendar, given the [HaltedSeconds] of the same state.
func (k Keyring) AfterHalts(seconds uint32) Keyring {
	if k.RecoveryDue != 0 {
		k.RecoveryDue += Expiry(seconds)
	}
	if k.NextGuardianDue != 0 {
		k.NextGuardianDue += Expiry(seconds)
	}
	return k
}

// At returns the keyring with all that is due by a second carried out. Its record only catches up with the next change.
func (k Keyring) At(now Expiry) Keyring {
	// Replacing a guardian cancels its recovery, and a later one cannot be due sooner.
	if k.NextGuardianDue != 0 && k.NextGuardianDue <= now {
		k.appoint(k.NextGuardian)
	}
	if k.RecoveryDue != 0 && k.RecoveryDue <= now {
		k.Root, k.Listed = k.RecoveryKey, nil
		k.resume()
	}
	return k
}

func (k *Keyring) appoint(guardian Guardian) {
	k.Guardian, k.NextGuardian, k.NextGuardianDue = guardian, Guardian{}, 0
	k.resume()
}

// cancelNextGuardian also ends the recovery that the change would have ended, to which the owner had no need to object.
func (k *Keyring) cancelNextGuardian() {
	if k.NextGuardianDue != 0 {
		k.NextGuardian, k.NextGuardianDue = Guardian{}, 0
		k.cancelRecovery()
	}
}

// GuardiansTag is what the removal of a guardian may name in place of the version. Only an owner's choice of guardian changes it.
func (k *Keyring) GuardiansTag() (tag uint64) {
	for _, g := range [...]Guardian{k.Guardian, k.NextGuardian} {
		tag += be.Uint64(g.Account[:])>>16 + uint64(g.DelaySeconds)
	}
	return tag
}

// scatterVersion keeps a change from making good an authorization that was signed for a version to come.
// New keys are only counted, so that clients can add several at once. The version stays exact as a number in JavaScript.
func (k *Keyring) scatterVersion(change *ID, addsKey bool) {
	if !addsKey {
		k.Version += be.Uint64(change[4:])
	}
	k.Version %= 1 << 53
}

func (k *Keyring) resume() {
	k.Stopped = false
	k.cancelRecovery()
}

func (k *Keyring) cancelRecovery() { k.RecoveryKey, k.RecoveryDue = Address{}, 0 }

func (k *Keyring) has(key Address) bool { return key == k.Root || slices.Contains(k.Listed, key) }

func (k *Keyring) remove(key Address) {
	if key == k.Root {
		k.Root = Address{}
	}
	k.Listed = slices.DeleteFunc(slices.Clone(k.Listed), func(listed Address) bool { return listed == key })
}

// record appends the value to a buffer.
func (k *Keyring) record(b []byte) Record {
	b = AppendBool(k.Guardian.append(append(be.AppendUint64(b, k.Version), k.Root[:]...)), k.Stopped)
	b = be.AppendUint32(append(b, k.RecoveryKey[:]...), uint32(k.RecoveryDue))
	b = be.AppendUint32(k.NextGuardian.append(b), uint32(k.NextGuardianDue))
	return Record{Key: KeyringKey(k.Account), Owner: k.Account, Value: appendAddresses(b, k.Listed)}
}

// ReadKeyring decodes a record of [KeyringsTable]. Its times leave out all halts: see [Keyring.AfterHalts].
func ReadKeyring(r Record) (Keyring, error) {
	d := NewDecoder(r.Value)
	k := Keyring{Account: r.Owner, Version: d.Uint64()}
	d.Fill(k.Root[:])
	k.Guardian.read(d)
	k.Stopped = d.Bool()
	d.Fill(k.RecoveryKey[:])
	k.RecoveryDue = Expiry(d.Uint32())
	k.NextGuardian.read(d)
	k.NextGuardianDue, k.Listed = Expiry(d.Uint32()), readAddresses(d)
	d.Require(r.Key == KeyringKey(k.Account) && len(k.Listed) <= MaxKeys, "not the record of a keyring")
	return k, d.Finish()
}

// An AccountKey is one of an account's keys, with what it may do and what it has spent.
type AccountKey struct {
	Key Address `json:"key"`
	Grant
	// Spent is how much of the budget is gone in the period that began at Since.
	Spent Amount `json:"spent,omitzero"`
	Since Expiry `json:"since,omitzero"`
}

// RootKey returns what a keyring's Root stands for.
func RootKey(key Address) AccountKey { return AccountKey{Key: key, Grant: Grant{Rights: AllRights}} }

// At returns the key in the period that holds a second.
func (k AccountKey) At(now Expiry) AccountKey {
	if start := k.Period.start(k.Since, now); start > k.Since {
		k.Since, k.Spent = start, 0
	}
	return k
}

// Left returns what is left of the budget.
func (k *AccountKey) Left() Amount { return k.Budget - min(k.Spent, k.Budget) }

// record appends the value to a buffer.
func (k *AccountKey) record(account Address, b []byte) Record {
	b = be.AppendUint32(be.AppendUint64(b, uint64(k.Spent)), uint32(k.Since))
	return Record{Key: GrantKey(account, k.Key), Owner: account, Value: k.append(b)}
}

// ReadAccountKey decodes a record of [KeysTable].
func ReadAccountKey(r Record) (AccountKey, error) {
	d, name := NewDecoder(r.Value), r.Key.Bytes()
	k := AccountKey{Spent: Amount(d.Uint64()), Since: Expiry(d.Uint32())}
	copy(k.Key[:], name[len(name)/2:])
	k.read(d)
	d.Require(r.Key == GrantKey(r.Owner, k.Key), "not the record of a key")
	return k, d.Finish()
}
