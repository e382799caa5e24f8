package chain

import (
	"errors"
	"fmt"
	"time"
)

// A KeyAction is a way to change who has a say over an account. Its value is the code of its kind of payment.
type KeyAction uint8

// The actions. The account's guardian signs StopAccount, ResumeAccount and RecoverAccount, and its own keys the others.
const (
	// AuthorizeKey adds a key, or replaces what it may do.
	AuthorizeKey KeyAction = iota + 24
	RevokeKey
	// SetGuardian names or removes the guardian, and cancels its recovery. In a stopped account it takes the old guardian's delay.
	SetGuardian
	// CancelRecovery is the owner's objection.
	CancelRecovery
	StopAccount
	// ResumeAccount ends the stop, and cancels the recovery.
	ResumeAccount
	// RecoverAccount makes one key take the place of all, after the delay.
	RecoverAccount
	// KeepOnlyKeys removes every key but its signer and those that it names, any other guardian, and all that is pending.
	KeepOnlyKeys
)

// The fields of a key change, in the order in which its details hold them.
const (
	hasVersion = 1 << iota
	hasKey
	hasGrant
	hasGuardian
	hasKeep
)

// What only takes authority away names no version, so that no thief can fend it off with other changes.
var keyActions = [...]struct {
	name   string
	fields uint8
}{
	AuthorizeKey:   {"authorize_key", hasVersion | hasKey | hasGrant},
	RevokeKey:      {"revoke_key", hasKey},
	SetGuardian:    {"set_guardian", hasVersion | hasGuardian},
	CancelRecovery: {"cancel_recovery", 0},
	StopAccount:    {"stop_account", 0},
	ResumeAccount:  {"resume_account", hasVersion},
	RecoverAccount: {"recover_account", hasVersion | hasKey},
	KeepOnlyKeys:   {"keep_only_keys", hasGuardian | hasKeep},
}

func (a KeyAction) known() bool { return AuthorizeKey <= a && a <= KeepOnlyKeys }

func (a KeyAction) has(field uint8) bool { return keyActions[a].fields&field != 0 }

func (a KeyAction) byGuardian() bool { return StopAccount <= a && a <= RecoverAccount }

// MaxGuardianDelay is the longest that a recovery can take.
const MaxGuardianDelay = 366 * 24 * time.Hour

// A KeyChange holds the terms of a purchase that moves no money, and changes who has a say over its payee's account.
// Its payer is that account too, or else the guardian. Each action has only the fields that it needs.
type KeyChange struct {
	Action KeyAction `json:"-"`
	// Version is that of the account's [Keyring] before the change.
	Version  uint64   `json:"version,omitzero"`
	Key      Address  `json:"key,omitzero"`
	Grant    Grant    `json:"grant,omitzero"`
	Guardian Guardian `json:"guardian,omitzero"`
	Keep     []KeyTag `json:"keep,omitempty"`
}

// NeedsVersion reports whether the change must name the keyring's version.
// The removal of a guardian need not, or the guardian could fend it off with changes of its own: see [Keyring.GuardiansTag].
func (c *KeyChange) NeedsVersion() bool { return c.Action.has(hasVersion) && !c.RemovesGuardian() }

// RemovesGuardian reports whether the change leaves the account without a guardian.
func (c *KeyChange) RemovesGuardian() bool {
	return c.Action == SetGuardian && c.Guardian == Guardian{}
}

// WithKeyChange turns a plain purchase of nothing into a change of keys.
func (p Purchase) WithKeyChange(c KeyChange) (Purchase, error) {
	if !c.Action.known() {
		return Purchase{}, fmt.Errorf("no change of keys has the code %d", c.Action)
	}
	if err := c.check(p.Payee); err != nil {
		return Purchase{}, err
	}
	var data []byte
	if c.Action.has(hasVersion) {
		data = be.AppendUint64(data, c.Version)
	}
	if c.Action.has(hasKey) {
		data = append(data, c.Key[:]...)
	}
	if c.Action.has(hasGrant) {
		data = c.Grant.append(data)
	}
	if c.Action.has(hasGuardian) {
		data = c.Guardian.append(data)
	}
	if c.Action.has(hasKeep) {
		data = appendKeyTags(data, c.Keep)
	}
	return p.withDetails(c.Action.kind(), data)
}

// IsKeyChange reports whether the purchase is a [KeyChange].
func (p *Purchase) IsKeyChange() bool { return KeyAction(p.Details.code()).known() }

// KeyChange undoes WithKeyChange. It is zero for any other kind of purchase.
func (p *Purchase) KeyChange() (c KeyChange) {
	if p.IsKeyChange() {
		c, _ = readKeyChange(KeyAction(p.Details.code()), p.Details.Data()) // Details are well formed.
	}
	return c
}

func readKeyChange(action KeyAction, details string) (KeyChange, error) {
	c, d := KeyChange{Action: action}, NewDecoder([]byte(details))
	if action.has(hasVersion) {
		c.Version = d.Uint64()
	}
	if action.has(hasKey) {
		d.Fill(c.Key[:])
	}
	if action.has(hasGrant) {
		c.Grant.read(d)
	}
	if action.has(hasGuardian) {
		c.Guardian.read(d)
	}
	if action.has(hasKeep) {
		c.Keep = readKeyTags(d)
	}
	return c, d.Finish()
}

func (c *KeyChange) check(account Address) error {
	switch delay := time.Duration(c.Guardian.DelaySeconds) * time.Second; {
	case c.Action.has(hasKey) && c.Key == Address{}:
		return errors.New("no key has the zero address")
	case c.Action.has(hasGrant):
		return c.Grant.Check()
	case len(c.Keep) > maxKept:
		return fmt.Errorf("an account has at most %d keys to keep", maxKept)
	case c.Guardian == Guardian{}:
	case c.Guardian.Account == account || c.Guardian.Account == Address{}:
		return errors.New("a guardian must be another account")
	case delay == 0 || delay > MaxGuardianDelay:
		return fmt.Errorf("a guardian's delay must be from a second to %d days", MaxGuardianDelay/(24*time.Hour))
	}
	return nil
}

// Describe returns the change in plain words.
func (c KeyChange) Describe() string {
	switch c.Action {
	case AuthorizeKey:
		return fmt.Sprintf("key %v %s", c.Key, c.Grant.Describe())
	case RevokeKey:
		return fmt.Sprintf("key %v revoked", c.Key)
	case SetGuardian:
		if c.Guardian == (Guardian{}) {
			return "guardian removed"
		}
		return fmt.Sprintf("guardian %v named, with a delay of %s", c.Guardian.Account, describeSeconds(c.Guardian.DelaySeconds))
	case CancelRecovery:
		return "recovery cancelled by the owner"
	case StopAccount:
		return "stopped by the guardian"
	case ResumeAccount:
		return "resumed by the guardian"
	case RecoverAccount:
		return fmt.Sprintf("recovery to key %v begun by the guardian", c.Key)
	case KeepOnlyKeys:
		guardian := "no guardian"
		if c.Guardian != (Guardian{}) {
			guardian = fmt.Sprintf("the guardian %v", c.Guardian.Account)
		}
		return fmt.Sprintf("kept only the key that signed, %d named ones and %s", len(c.Keep), guardian)
	}
	return ""
}
