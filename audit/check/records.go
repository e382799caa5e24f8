package check

import (
	"cmp"
	"crypto/sha256"
	"maps"
	"slices"
	"strconv"

	"kestrel/audit/wire"
)

// The tables of records.
const standingTable, holdTable, requestTable, payoutTable, rowTable, keyringTable, keyTable, freezeTable wire.Bytes = "\x00", "\x01", "\x04", "\x05", "\x06", "\x08", "\x09", "\x0c"

// The tables of version 4.
const originTable, haltsTable wire.Bytes = "\x0a", "\x0b"

const mustReadKeyring, isFrozen, isBarred = 1, 16, 32

// A standing has no reserves, since the audit's accounts store far less than is free.
type standing struct {
	stored uint64
	flags  int
}

func (m *model) put(r wire.Record) { m.replace(r.Key, r) }

func (m *model) remove(key wire.Bytes) { m.replace(key, wire.Record{}) }

func (m *model) replace(key wire.Bytes, r wire.Record) {
	if old := m.records.Put(key, r); old.Owner != "" {
		m.restate(old.Owner, func(s *standing) { s.stored -= uint64(len(old.Encoded())) })
	}
	if r.Owner != "" {
		m.restate(r.Owner, func(s *standing) { s.stored += uint64(len(r.Encoded())) })
	}
}

func (m *model) restate(account wire.Bytes, change func(*standing)) {
	s := m.standings[account]
	change(&s)
	m.standings[account] = s
	if held := amountAt(m.held[account], 1<<63); held == 0 && s == (standing{}) {
		m.remove(standingTable + account)
	} else {
		m.put(wire.Record{Key: standingTable + account, Value: wire.Join(held, s.stored, uint32(0), byte(s.flags))})
	}
}

func (m *model) setFlag(account wire.Bytes, flag int, set bool) {
	m.restate(account, func(s *standing) {
		if s.flags &^= flag; set {
			s.flags |= flag
		}
	})
}

func (m *model) recordHold(h *openHold) {
	zeros := len(strconv.FormatUint(h.unit, 10)) - 1
	value := wire.Join(h.held, h.terms.Price, h.Payee, h.Reference, byte(zeros<<4|len(h.terms.Parts)))
	for _, part := range h.terms.Parts {
		value += wire.Join(part.Payee, part.Amount)
	}
	for _, capture := range h.captures {
		legs, _ := capture.Legs()
		value += wire.Join(capture.ID, hashOf(wire.Bytes(capture.Reference))[:8], wire.Total(legs))
	}
	m.put(wire.Record{Deadline: h.terms.Deadline, Key: holdTable + h.ID, Owner: h.Payer, Value: value})
}

func hashOf(b wire.Bytes) wire.Bytes { return wire.Join(sha256.Sum256([]byte(b))) }

func (m *model) recordRequest(r wire.Receipt, a wire.Attempt, slot uint64) {
	record := wire.Record{Deadline: r.Expiry, Key: requestTable + a.Request}
	if a.LastsUntil != 0 {
		record.Deadline, record.Owner = a.LastsUntil+14*86_400, r.Payer
		record.Value = wire.Join(a.Extra, uint32(a.Retry), uint32(r.Expiry), byte(r.Lane), r.Seq, slot)
	}
	m.put(record)
}

func (m *model) recordPayoutRow(r wire.Receipt, row payoutRow, p payout) {
	const tagPayoutRow = "\x32"
	m.put(wire.Record{Key: payoutTable + row.payout, Owner: r.Payer, Value: wire.Join(uint32(p.closes), p.rows, p.total, p.list)})
	key := rowTable + hashOf(tagPayoutRow + row.name)[:20]
	m.put(wire.Record{Deadline: p.closes, Key: key, Owner: r.Payer, Value: wire.Join(row.list, row.found, uint32(r.Expiry), r.Salt)})
}

// recordKeyring writes the keyring that a change has left, and removes the keys that it no longer lists.
func (m *model) recordKeyring(account wire.Bytes, ring keyring) {
	root, listed := wire.ZeroAddress, wire.Bytes("")
	for _, address := range slices.SortedFunc(maps.Keys(ring.keys), func(a, b wire.Bytes) int { return cmp.Compare(ring.keys[a].listed, ring.keys[b].listed) }) {
		if ring.keys[address].isRoot {
			root = address
		} else {
			listed += address
		}
	}
	if past := m.keyrings[account]; past != nil {
		for address := range past[len(past)-1].keys {
			if key, kept := ring.keys[address]; !kept || key.isRoot {
				m.remove(keyTable + account + address)
			}
		}
	}
	m.put(wire.Record{Key: keyringTable + account, Owner: account, Value: wire.Join(
		ring.version, root, encodeGuardian(ring.guardian), ring.stopped, cmp.Or(ring.recovery.Key, wire.ZeroAddress), uint32(ring.recovery.due),
		encodeGuardian(ring.nextGuardian.KeyChange), uint32(ring.nextGuardian.due), byte(len(listed)/len(account)), listed,
	)})
	m.setFlag(account, mustReadKeyring, root != account || ring.stopped || ring.recovery.due != 0)
}

func (m *model) recordKey(account, address wire.Bytes, key accountKey) {
	m.put(wire.Record{Key: keyTable + account + address, Owner: account, Value: wire.Join(key.spent, uint32(key.since), key.Encoded())})
}

func (m *model) recordCases(a wire.Act, tookEffect bool) {
	value := wire.Join(a.Version+1, a.Digest, tookEffect)
	for _, freeze := range m.cases[a.Account] {
		value += wire.Join(freeze.Reference, freeze.Receiving)
	}
	m.put(wire.Record{Key: freezeTable + a.Account, Value: value})
	m.setFlag(a.Account, isFrozen, len(m.cases[a.Account]) > 0)
	m.setFlag(a.Account, isBarred, m.barred(a.Account))
}

// sweep ends a partial block, by removing some of the records that have expired.
func (m *model) sweep(seq, slot uint64, payments int) {
	for _, r := range m.records.ToSweep(slot, payments) {
		if r.Key[:1] == holdTable {
			m.release(m.holds[r.Key[1:]], seq)
		} else {
			m.remove(r.Key)
		}
	}
	m.records.EndPartial(slot)
}
