package chain

import (
	"math/bits"
	"slices"
)

// PackedKeysTable has one record in place of an account's keyring, its keys and their origins, if those are as plain as
// a card holder's: see [Rules.PacksKeys]. Its key is the account, which also owns it. Read it through [FindRecord].
const PackedKeysTable Table = 7

// maxPackedKeys is small, because a payment by one of the keys rewrites them all.
const maxPackedKeys = 4

// PackedKey returns the key of an account's record in [PackedKeysTable].
func PackedKey(account Address) RecordKey { return PackedKeysTable.Key(account[:]) }

// Packed returns the key of the only other record that can stand for this key's, if there is one.
func (k RecordKey) Packed() (_ RecordKey, possible bool) {
	account, named := k.Account()
	if table := k.Table(); !named || table != KeyringsTable && table != KeysTable && table != OriginsTable {
		return RecordKey{}, false
	}
	return PackedKey(account), true
}

// FindRecord returns the record with a key, also if that is packed. stored returns records as the log has them.
func FindRecord(stored func(RecordKey) (Record, bool), key RecordKey) (Record, bool) {
	record, found := stored(key)
	if name, possible := key.Packed(); possible && !found {
		if record, found = stored(name); found {
			return record.standingFor(key)
		}
	}
	return record, found
}

// standingFor returns the record itself, or one that is packed in it.
func (r *Record) standingFor(key RecordKey) (Record, bool) {
	if r.Key == key {
		return *r, true
	}
	if packed, err := readPackedKeys(*r); err == nil {
		for _, record := range packed.unpack() {
			if record.Key == key {
				return record, true
			}
		}
	}
	return Record{}, false
}

// packedKeys are those that an account's first key has added, in that order.
type packedKeys struct {
	account Address
	version uint64
	count   int
	keys    [maxPackedKeys]AccountKey
}

// fitsPacked leaves out the keys that manage others. One of those could revoke the first key, which
// would then need more room than before, and so could be declined just when the first key has been stolen.
func (g *Grant) fitsPacked() bool { return g.Rights&MayManage == 0 && len(g.Payees) == 0 }

// amountsWidth cannot rise with a payment, which stays within the budget. So a full ledger declines no tap.
func (k *AccountKey) amountsWidth() int {
	return (bits.Len64(uint64(k.MaxPayment|k.Budget|k.Spent)) + 7) / 8
}

// record appends the value to a buffer.
func (p *packedKeys) record(b []byte) Record {
	b = be.AppendUint64(b, p.version)
	for i := range p.count {
		k := &p.keys[i]
		width := k.amountsWidth()
		b = be.AppendUint32(append(append(b, k.Key[:]...), byte(k.Rights)), uint32(k.Expires))
		b = append(be.AppendUint32(be.AppendUint32(b, uint32(k.Period)), uint32(k.Since)), byte(width))
		for _, amount := range [...]Amount{k.MaxPayment, k.Budget, k.Spent} {
			var whole [8]byte
			be.PutUint64(whole[:], uint64(amount))
			b = append(b, whole[8-width:]...)
		}
	}
	return Record{Key: PackedKey(p.account), Owner: p.account, Value: b}
}

func readPackedKeys(r Record) (p packedKeys, _ error) {
	d := NewDecoder(r.Value)
	p.account, p.version = r.Owner, d.Uint64()
	for ; d.More() && p.count < maxPackedKeys; p.count++ {
		k := &p.keys[p.count]
		d.Fill(k.Key[:])
		k.Rights, k.Expires, k.Period, k.Since = Rights(d.Uint8()), Expiry(d.Uint32()), Period(d.Uint32()), Expiry(d.Uint32())
		width := int(d.Uint8())
		for _, amount := range [...]*Amount{&k.MaxPayment, &k.Budget, &k.Spent} {
			for _, digit := range d.Take(width) {
				*amount = *amount<<8 | Amount(digit)
			}
		}
		d.Require(width == k.amountsWidth(), "a packed key's amounts have the wrong width")
	}
	d.Require(r.Key == PackedKey(p.account), "not a record of packed keys")
	return p, d.Finish()
}

// find returns nil for a key that is not listed.
func (p *packedKeys) find(key Address) *AccountKey {
	for i := range p.count {
		if p.keys[i].Key == key {
			return &p.keys[i]
		}
	}
	return nil
}

// unpack returns the records that it stands for.
func (p *packedKeys) unpack() (records []Record) {
	ring := Keyring{Account: p.account, Version: p.version, Root: p.account}
	for i, key := range p.keys[:p.count] {
		ring.Listed = append(ring.Listed, key.Key)
		added := origin{uint64(i + 1), []Address{p.account}} // Only the order of ranks has a meaning.
		records = append(records, key.record(p.account, nil), added.record(p.account, KeyOrigin(p.account, key.Key)))
	}
	return append(records, ring.record(nil))
}

func (s keys) packed(account Address) (_ packedKeys, found bool) {
	record, found := s.Record(PackedKey(account))
	if !found {
		return packedKeys{}, false
	}
	packed, err := readPackedKeys(record)
	return packed, err == nil
}

// pack reports false if the keyring's records hold anything that the packed one would lose.
func (s keys) pack(ring *Keyring) (_ packedKeys, fits bool) {
	packed := packedKeys{account: ring.Account, version: ring.Version, count: len(ring.Listed)}
	if ring.Root != ring.Account || ring.Guardian != (Guardian{}) || ring.Stopped || ring.IsWaiting() || packed.count > maxPackedKeys {
		return packed, false
	}
	for i, address := range ring.Listed {
		packed.keys[i], _ = s.stored(ring.Account, address)
		if !packed.keys[i].fitsPacked() || !slices.Equal(s.originOf(ring, address).sponsors, []Address{ring.Account}) {
			return packed, false
		}
	}
	return packed, true
}

// unpackKeys precedes a change of an account's keys, and packKeys follows it. So the change knows only one form.
func unpackKeys(l Ledger, account Address) {
	if packed, found := keysOf(l).packed(account); found {
		l.Delete(PackedKey(account))
		for _, record := range packed.unpack() {
			l.Put(record)
		}
	}
}

func packKeys(l Ledger, ring *Keyring) {
	if packed, fits := keysOf(l).pack(ring); fits {
		for _, record := range packed.unpack() {
			l.Delete(record.Key)
		}
		l.Put(packed.record(l.Buffer()))
	}
}

// putKey rewrites one of an account's keys, in the form that it has.
func putKey(l Ledger, account Address, key *AccountKey) {
	packed, _ := keys{View: l}.packed(account)
	if place := packed.find(key.Key); place != nil {
		*place = *key
		l.Put(packed.record(l.Buffer()))
	} else {
		l.Put(key.record(account, l.Buffer()))
	}
}
