package reference

import (
	"encoding/binary"
	"math"
	"slices"
	"strings"
	"time"

	"kestrel/chain"
)

const (
	keyringsTable chain.Table = 8
	keysTable     chain.Table = 9
	haltsTable    chain.Table = 11
	needsKeyring  chain.Flags = 1
)

const (
	mayPay = 1 << iota
	mayRefund
	mayCapture
	mayManage
	mayGuard
	mayPayOut
	mayAll = 1<<iota - 1
)

// rightsByKind has the kinds with details that need another right than mayPay.
var rightsByKind = map[string]uint8{
	"capture": mayCapture, "release": mayCapture, "cancel_request": mayCapture, "payout": mayPayOut, "refund": mayRefund,
	"set_home": mayManage, "admit_to_home": mayManage, "remove_from_home": mayManage,
	"authorize_key": mayManage, "revoke_key": mayManage, "set_guardian": mayManage, "cancel_recovery": mayManage, "keep_only_keys": mayManage,
	"stop_account": mayGuard, "resume_account": mayGuard, "recover_account": mayGuard,
}

// The exported fields of these types are those of the records, in order.
type (
	limits struct {
		Rights             uint8
		Expires            uint32
		MaxPayment, Budget uint64
		Period             uint32
	}
	keyFields struct {
		Spent  uint64
		Since  uint32
		Limits limits
	}
	guardian struct {
		Account chain.Address
		Delay   uint32
	}
	ringFields struct {
		Version     uint64
		Root        chain.Address
		Guardian    guardian
		Stopped     bool
		RecoveryKey chain.Address
		RecoveryDue uint32
		Next        guardian
		NextDue     uint32
	}
)

type key struct {
	keyFields
	payees []chain.Address
}

func (k *key) isOwner() bool { return k.Limits == limits{Rights: mayAll} && len(k.payees) == 0 }

func (k *key) sends() bool { return k.Limits.Rights&(mayPay|mayPayOut) != 0 }

func (k *key) expired(now uint32) bool { return k.Limits.Expires != 0 && k.Limits.Expires <= now }

func (k *key) lacksBound(rules chain.Rules) bool {
	onlyRefunds := k.Limits.Rights&mayRefund != 0 && !k.sends()
	return rules.BoundsRefundKeys && onlyRefunds && k.Limits.Budget == 0 && len(k.payees) == 0
}

func (k *key) mayPay(payee chain.Address) bool {
	return len(k.payees) == 0 || slices.Contains(k.payees, payee)
}

// A keyring is an account's in one second.
type keyring struct {
	ringFields
	listed []chain.Address
	// recorded are the keys that had records before the payment.
	recorded []chain.Address
	// named are the keys and guardians that may have had origins then.
	named   []string
	account chain.Address
	now     uint32
	ledger  *Ledger
}

// unpack reads fields, and returns the list of addresses that follows them.
func unpack(value []byte, fields any) []chain.Address {
	size, _ := binary.Decode(value, binary.BigEndian, fields)
	list := make([]chain.Address, value[size])
	_, _ = binary.Decode(value[size+1:], binary.BigEndian, list)
	return list
}

func pack(fields any, list []chain.Address) []byte {
	value, _ := binary.Append(nil, binary.BigEndian, fields)
	value, _ = binary.Append(append(value, byte(len(list))), binary.BigEndian, list)
	return value
}

// BeginPartial must precede the payments of every partial block, also of an empty one. It counts the seconds without any.
func (l *Ledger) BeginPartial(slot chain.Slot, version chain.Protocol) {
	now := uint32(slot / 2)
	if version.Rules().HaltsPauseDelays && l.second != 0 && now > l.second+1 {
		e := unasked(slot)
		e.Put(chain.Record{Key: haltsTable.Key(), Value: binary.BigEndian.AppendUint32(nil, l.halted()+now-l.second-1)})
		l.Apply(&e)
	}
	l.second = now
}

func (l *Ledger) halted() uint32 {
	if record, found := l.records.byKey[haltsTable.Key()]; found {
		return binary.BigEndian.Uint32(record.Value)
	}
	return 0
}

// running is the time by which the keyring's delays go.
func (r *keyring) running() uint32 { return r.now - r.ledger.halted() }

func (l *Ledger) keyring(account chain.Address, slot chain.Slot) *keyring {
	r := &keyring{ringFields: ringFields{Root: account}, account: account, now: uint32(slot / 2), ledger: l}
	if record, found := l.records.byKey[keyringsTable.Key(account[:])]; found {
		r.recorded = unpack(record.Value, &r.ringFields)
		r.listed = slices.Clone(r.recorded)
		r.named = r.names()
	}
	if r.NextDue != 0 && r.NextDue <= r.running() {
		r.ringFields = ringFields{Version: r.Version, Root: r.Root, Guardian: r.Next}
	}
	if r.RecoveryDue != 0 && r.RecoveryDue <= r.running() {
		r.Root, r.listed, r.Stopped = r.RecoveryKey, nil, false
		r.RecoveryKey, r.RecoveryDue = chain.Address{}, 0
	}
	return r
}

// key returns nil unless the account has the key.
func (r *keyring) key(address chain.Address) *key {
	if address == r.Root {
		return &key{keyFields: keyFields{Limits: limits{Rights: mayAll}}}
	}
	if !slices.Contains(r.listed, address) {
		return nil
	}
	k := new(key)
	k.payees = unpack(r.ledger.records.byKey[keysTable.Key(r.account[:], address[:])].Value, &k.keyFields)
	start := k.Since
	if period := k.Limits.Period; period == math.MaxUint32 {
		today := time.Unix(int64(r.now), 0).UTC().Truncate(24 * time.Hour)
		start = uint32(today.AddDate(0, 0, 1-today.Day()).Unix())
	} else if period != 0 {
		start += (r.now - start) / period * period
	}
	if start > k.Since {
		k.Spent, k.Since = 0, start
	}
	return k
}

func (r *keyring) putKey(address chain.Address, k *key, e *Effect) {
	e.Put(chain.Record{Key: keysTable.Key(r.account[:], address[:]), Owner: r.account, Value: pack(k.keyFields, k.payees)})
}

// checkAuthority voids a payment that would otherwise be paid or declined, unless its key may sign it.
func (l *Ledger) checkAuthority(p *chain.Payment, at Context, e *Effect) {
	plain := p.Signer == chain.Address{} && p.Details.IsZero() && l.standings[l.number(p.Payer)].Stored == 0
	if e.Outcome.Settles() && p.Act == nil && !plain && !l.hasAuthority(p, at, e) {
		e.Outcome, e.Reason = chain.Void, 0
	}
}

func (l *Ledger) hasAuthority(p *chain.Payment, at Context, e *Effect) bool {
	slot, rules := at.Slot, at.Protocol.Rules()
	ring, address, right, kind := l.keyring(p.Payer, slot), p.Payer, uint8(mayPay), ""
	if p.Signer != (chain.Address{}) {
		address = p.Signer
	}
	if !p.Details.IsZero() {
		kind = p.Details.Kind().Name
		right = max(right, rightsByKind[kind])
	} else if p.Refunds != (chain.ID{}) {
		right = mayRefund
	}
	signer := ring.key(address)
	resigns := kind == "revoke_key" && p.Details.Data() == string(address[:])
	switch {
	case signer == nil, signer.expired(ring.now), signer.Limits.Rights&right == 0 && !resigns:
		return false
	case right == mayRefund && signer.lacksBound(rules):
		return false
	case kind == "refund" && !signer.sends() && !isProven(p, at):
		return false
	case ring.Stopped && (right != mayManage || !signer.isOwner()), ring.Stopped && rules.StopsHomeChanges && strings.HasSuffix(kind, "_home"):
		return false
	}
	var total uint64
	for _, each := range l.spending(p, slot, kind, e) {
		if !signer.mayPay(each.payee) || kind == "capture" && signer.Limits.Rights&mayPay == 0 {
			return false
		}
		total += min(uint64(each.amount), math.MaxUint64-total)
	}
	if most := signer.Limits.MaxPayment; most != 0 && total > most {
		return false
	}
	if budget := signer.Limits.Budget; budget != 0 {
		if total > budget-min(budget, signer.Spent) {
			return false
		}
		signer.Spent += total
		ring.putKey(address, signer, e)
	}
	if signer.Limits.Budget != 0 || rules.BoundsReservesByRight && !signer.sends() {
		e.more().limited = true
	}
	return right&(mayManage|mayGuard) == 0 || strings.HasSuffix(kind, "_home") || l.keyring(p.Payee, slot).change(readKeyChange(p), signer, rules, e)
}

// spending returns what counts against the limits of the key that signed.
func (l *Ledger) spending(p *chain.Payment, slot chain.Slot, kind string, e *Effect) (parts []part) {
	if (kind == "sale" || kind == "hold") && saleOf(p).fence == 2 {
		return []part{{payee: p.Payee}}
	}
	switch kind {
	case "hold":
		s := saleOf(p)
		others, _ := addUp(s.parts)
		return append(s.parts, part{p.Payee, s.held - others})
	case "capture":
		if _, h, open := l.holdFor(p, slot); open {
			parts = captureOf(p).parts
			others, _ := addUp(parts)
			for i, each := range parts {
				parts[i].amount -= min(each.amount, h.due(each.payee, others+p.Amount))
				if !captureOf(p).raises(each.payee) && partOf(h.parts, each.payee) > 0 {
					parts[i].amount = 0
				}
			}
		}
	default:
		for leg := range e.Legs {
			parts = append(parts, part{l.address(leg.To), leg.Amount})
		}
	}
	return slices.DeleteFunc(parts, func(each part) bool { return each.amount == 0 })
}
