package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/wait"
)

// Keys says who can sign for an account, and what its guardian has done.
type Keys = api.Keys

// Keys returns an account's keys at a level. It is a current node's word, as [Client.Balance] is.
func (c *Client) Keys(ctx context.Context, account chain.Address, level chain.Level) (Keys, error) {
	now, err := c.Time(ctx)
	if err != nil {
		return Keys{}, err
	}
	second := chain.SlotAt(now).Second()
	// Ask until one answer holds the keyring and all the keys that it lists.
	for asked := []chain.RecordKey{chain.KeyringKey(account)}; ; {
		found, err := c.Records(ctx, level, asked...)
		if err != nil {
			return Keys{}, err
		}
		ring := chain.NewKeyring(account)
		if record, exists := found.Find(asked[0]); exists {
			if ring, err = c.readKeyring(ctx, record); err != nil {
				return Keys{}, err
			}
		}
		ring, needed := ring.At(second), asked[:1:1]
		for _, key := range ring.Listed {
			needed = append(needed, chain.GrantKey(account, key))
		}
		if slices.Equal(needed, asked) {
			return readKeys(ring, found, second)
		}
		asked = needed
	}
}

// readKeyring gives the times of the calendar. They are compared with the present, so they must count even the latest halt.
func (c *Client) readKeyring(ctx context.Context, record chain.Record) (chain.Keyring, error) {
	ring, err := chain.ReadKeyring(record)
	if err != nil || !ring.IsWaiting() {
		return ring, err
	}
	found, err := c.Records(ctx, chain.Provisional, chain.HaltsKey())
	halts, _ := found.Find(chain.HaltsKey())
	return ring.AfterHalts(chain.HaltedSeconds(halts)), err
}

func readKeys(ring chain.Keyring, found api.Records, now chain.Expiry) (Keys, error) {
	keys := Keys{Keyring: ring, AsOf: found.AsOf}
	if ring.Root != (chain.Address{}) {
		keys.Keys = append(keys.Keys, chain.RootKey(ring.Root))
	}
	for _, listed := range ring.Listed {
		record, _ := found.Find(chain.GrantKey(ring.Account, listed))
		key, err := chain.ReadAccountKey(record)
		if err != nil {
			return Keys{}, err
		}
		keys.Keys = append(keys.Keys, key.At(now))
	}
	return keys, nil
}

// AuthorizeKey lets the key with an address sign for the manager's account, or replaces what it may do. Use the key with [OnBehalfOf].
// The account must have received money before. The errors are [Client.Pay]'s, here and for the other changes of keys, but an expiry is an [UndecidedError].
// A change that another overtakes fails with [chain.KeysChanged], if it might undo that one.
func (c *Client) AuthorizeKey(ctx context.Context, manager Signer, key chain.Address, grant chain.Grant, level chain.Level) (Receipt, error) {
	defer c.authorizations.take(ctx, manager.Account())()
	return c.changeKeys(ctx, manager, manager.Account(), chain.KeyChange{Action: chain.AuthorizeKey, Key: key, Grant: grant}, level)
}

// Mandate returns the grant by which a payee's key can collect up to so much in each period. Revoking the key cancels it.
func Mandate(payee chain.Address, budget chain.Amount, period chain.Period) chain.Grant {
	return chain.Grant{Rights: chain.MayPay, Budget: budget, Period: period, Payees: []chain.Address{payee}}
}

// ErrNoSuchKey means that the key to revoke was not among the account's, and that nothing went with it: it has been revoked already, or another was meant.
var ErrNoSuchKey = errors.New("the account has no such key")

// RevokeKey takes all authority from one of the manager's account's keys, which may be the first. Any key can revoke itself.
// From version 4 the keys and the guardian that it has added go with it, unless the manager is the key itself, or one that it added after them.
//
// No authorization that was signed earlier can execute afterwards. That also holds if the error is [ErrNoSuchKey].
func (c *Client) RevokeKey(ctx context.Context, manager Signer, key chain.Address, level chain.Level) (Receipt, error) {
	revoke := func() (Receipt, error) {
		return c.changeKeys(ctx, manager, manager.Account(), chain.KeyChange{Action: chain.RevokeKey, Key: key}, level)
	}
	if own, _ := keyOf(manager); key == own { // It may be one that cannot read.
		return revoke()
	}
	reading := ReadAs(ctx, manager)
	before, err := c.Keys(reading, manager.Account(), chain.Provisional)
	if err != nil {
		return Receipt{}, err
	} else if _, had := before.Find(key); had {
		return revoke()
	}
	added, err := c.descendants(reading, &before, key)
	if err != nil {
		return Receipt{}, err
	}
	receipt, err := revoke()
	if err != nil {
		return receipt, err
	}
	if len(added) > 0 {
		after, err := c.Keys(reading, manager.Account(), receipt.Level)
		left := originsOf(&after)
		if err != nil || slices.ContainsFunc(added, func(origin chain.Record) bool { return !slices.Contains(left, origin.Key) }) {
			return receipt, nil //nolint:nilerr // The key was once the account's, and the revocation is made.
		}
	}
	return receipt, fmt.Errorf("%w: %v was revoked earlier, or never authorized for %v", ErrNoSuchKey, key, manager.Account())
}

// descendants returns the origins of all that may go with a key.
func (c *Client) descendants(ctx context.Context, keys *Keys, key chain.Address) ([]chain.Record, error) {
	found, err := c.Records(ctx, chain.Provisional, originsOf(keys)...)
	return slices.DeleteFunc(found.Records, func(origin chain.Record) bool { return !chain.DescendsFrom(origin, key) }), err
}

// originsOf leaves out a guardian whose end is already set.
func originsOf(keys *Keys) (names []chain.RecordKey) {
	for _, key := range keys.Listed {
		names = append(names, chain.KeyOrigin(keys.Account, key))
	}
	if keys.Guardian != (chain.Guardian{}) && keys.NextGuardianDue == 0 {
		names = append(names, chain.GuardianOrigin(keys.Account, keys.Guardian))
	}
	return names
}

// SetGuardian names an account that can stop the owner's at once, and give it a new key after the delay. The zero address removes the guardian.
// While the account is stopped, the change waits for the old guardian's delay.
func (c *Client) SetGuardian(ctx context.Context, owner Signer, guardian chain.Address, delay time.Duration, level chain.Level) (Receipt, error) {
	change := chain.KeyChange{Action: chain.SetGuardian}
	if guardian != (chain.Address{}) {
		change.Guardian = chain.Guardian{Account: guardian, DelaySeconds: uint32(min(max(delay, 0), 2*chain.MaxGuardianDelay) / time.Second)}
	}
	return c.changeKeys(ctx, owner, owner.Account(), change, level)
}

// CancelRecovery objects to the recovery that the guardian has begun. It does not end a stop.
func (c *Client) CancelRecovery(ctx context.Context, owner Signer, level chain.Level) (Receipt, error) {
	return c.changeKeys(ctx, owner, owner.Account(), chain.KeyChange{Action: chain.CancelRecovery}, level)
}

// StopAccount keeps all of an account's keys from spending. The account can still receive.
func (c *Client) StopAccount(ctx context.Context, guardian Signer, account chain.Address, level chain.Level) (Receipt, error) {
	return c.changeKeys(ctx, guardian, account, chain.KeyChange{Action: chain.StopAccount}, level)
}

// ResumeAccount ends an account's stop, and cancels its recovery.
func (c *Client) ResumeAccount(ctx context.Context, guardian Signer, account chain.Address, level chain.Level) (Receipt, error) {
	return c.changeKeys(ctx, guardian, account, chain.KeyChange{Action: chain.ResumeAccount}, level)
}

// RecoverAccount begins a recovery. Unless the owner objects within the delay, the key then takes the place of all the account's keys, and its stop ends.
func (c *Client) RecoverAccount(ctx context.Context, guardian Signer, account, key chain.Address, level chain.Level) (Receipt, error) {
	return c.changeKeys(ctx, guardian, account, chain.KeyChange{Action: chain.RecoverAccount, Key: key}, level)
}

// changeKeys signs afresh if another change gets in first, unless it might undo that one.
// Each attempt names one version, so a later one rules out the earlier.
func (c *Client) changeKeys(ctx context.Context, signer Signer, account chain.Address, change chain.KeyChange, level chain.Level) (Receipt, error) {
	var denial error
	for before := (*Keys)(nil); ; {
		if change.Action != chain.RevokeKey && change.Action != chain.KeepOnlyKeys {
			keys, err := c.Keys(ReadAs(ctx, signer), account, chain.Provisional)
			if err == nil && change.NeedsVersion() {
				keys, err = c.onceLocked(ReadAs(ctx, signer), &keys)
			}
			if err != nil {
				return Receipt{}, err
			} else if before != nil && change.Action != chain.StopAccount && change.Action != chain.CancelRecovery && !onlyAddsOthers(before, &keys, change.Key) && !isInForce(&change, &keys) {
				return Receipt{}, denial
			}
			if before, change.Version = &keys, keys.Version; change.RemovesGuardian() {
				change.Version = keys.GuardiansTag()
			}
		}
		purchase, err := c.prepareKeyChange(ctx, signer, account, change)
		if err != nil {
			return Receipt{}, err
		}
		receipt, err := c.Pay(ctx, signer, purchase, level)
		if decline, ok := errors.AsType[*DeclinedError](err); ok && decline.Receipt.Reason == chain.InsufficientFunds {
			return receipt, fmt.Errorf("%w: %v has never received money, so pay it any amount first", err, account)
		} else if errors.Is(err, ErrExpired) {
			return Receipt{}, &UndecidedError{Cause: errOwnAttemptExpired}
		} else if !errors.Is(err, chain.KeysChanged) {
			return receipt, err
		}
		denial = err
	}
}

// onceLocked reads the keys as soon as the lock has reached a provisional reading. A version that is
// not locked may be taken back, and a revocation could then lead to it, and so make good what was signed for it.
func (c *Client) onceLocked(ctx context.Context, latest *Keys) (Keys, error) {
	for {
		keys, err := c.Keys(ctx, latest.Account, chain.Locked)
		if err != nil || keys.Version == latest.Version || keys.AsOf.Seq >= latest.AsOf.Seq {
			return keys, err
		}
		if !wait.For(ctx, chain.PartialInterval/2) {
			return Keys{}, fmt.Errorf("waiting for an earlier change of keys to be locked: %w", ctx.Err())
		}
	}
}

// isInForce reports whether the keys are as a change would leave them, perhaps through an earlier call. Making
// it once more then undoes nothing, and gives a receipt where there would only be a node's word.
func isInForce(change *chain.KeyChange, keys *Keys) bool {
	switch change.Action {
	case chain.AuthorizeKey:
		key, listed := keys.Find(change.Key)
		return listed && key.Grant.Equal(&change.Grant)
	case chain.SetGuardian:
		if keys.NextGuardianDue != 0 {
			return keys.NextGuardian == change.Guardian && keys.RecoveryDue == 0
		}
		return keys.Guardian == change.Guardian && keys.RecoveryDue == 0 && !keys.Stopped
	case chain.ResumeAccount:
		return !keys.Stopped && keys.RecoveryDue == 0
	default:
		return change.Action == chain.RecoverAccount && keys.RecoveryKey == change.Key
	}
}

// onlyAddsOthers reports whether every change between two readings added a key other than this one. The version
// moves with every change, so it also tells of one that left no trace, such as the revocation of a key that was not yet listed.
func onlyAddsOthers(before, after *Keys, key chain.Address) bool {
	version := before.Version
	for _, other := range after.Keys {
		if _, had := before.Find(other.Key); !had && other.Key != key {
			version++
		}
	}
	return after.Version == version
}

func (c *Client) prepareKeyChange(ctx context.Context, signer Signer, account chain.Address, change chain.KeyChange) (Purchase, error) {
	now, err := c.Time(ctx)
	if err != nil {
		return Purchase{}, err
	}
	if change.Grant.HasExpired(chain.SlotAt(now).Second()) {
		return Purchase{}, errors.New("the key's expiry has passed")
	}
	terms := chain.Purchase{Payer: signer.Account(), Payee: account, Expiry: chain.ExpiryAt(now.Add(lifetimeFor(signer)))}
	_, _ = rand.Read(terms.Salt[:]) // It never fails.
	terms, err = terms.WithKeyChange(change)
	return Purchase{ChainID: c.Network().ID, Purchase: terms}, err
}
