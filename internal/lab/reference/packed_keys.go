package reference

import (
	"encoding/binary"
	"maps"
	"math/big"
	"slices"

	"kestrel/chain"
)

const packedTable chain.Table = 7

// packedFields are followed by three amounts of Width bytes.
type packedFields struct {
	Address                chain.Address
	Rights                 uint8
	Expires, Period, Since uint32
	Width                  uint8
}

// keyValues has the values of an account's records in the tables 8 to 10.
type keyValues map[chain.RecordKey][]byte

func isOfKeys(key chain.RecordKey) bool {
	return keyringsTable <= key.Table() && key.Table() <= originsTable && len(key.Bytes()) >= 20
}

// unpacked returns nil unless the account's keys are packed.
func (l *Ledger) unpacked(account chain.Address) keyValues {
	record, found := l.records.byKey[packedTable.Key(account[:])]
	if !found {
		return nil
	}
	values := keyValues{}
	var listed []chain.Address
	for rest := record.Value[8:]; len(rest) > 0; {
		var f packedFields
		size, _ := binary.Decode(rest, binary.BigEndian, &f)
		var amounts [3]uint64
		rest = rest[size:]
		for i := range amounts {
			amounts[i], rest = new(big.Int).SetBytes(rest[:f.Width]).Uint64(), rest[f.Width:]
		}
		listed = append(listed, f.Address)
		values[keysTable.Key(account[:], f.Address[:])] = pack(keyFields{amounts[2], f.Since, limits{f.Rights, f.Expires, amounts[0], amounts[1], f.Period}}, nil)
		values[originsTable.Key(account[:], f.Address[:])] = pack(uint64(len(listed)), []chain.Address{account})
	}
	values[keyringsTable.Key(account[:])] = pack(ringFields{Version: binary.BigEndian.Uint64(record.Value), Root: account}, listed)
	return values
}

// lookUp returns a record, whether or not it is packed or has expired.
func (l *Ledger) lookUp(key chain.RecordKey) (chain.Record, bool) {
	if isOfKeys(key) {
		account := chain.Address(key.Bytes())
		if value, found := l.unpacked(account)[key]; found {
			return chain.Record{Key: key, Owner: account, Value: value}, true
		}
	}
	record, found := l.records.byKey[key]
	return record, found
}

// storeKeys turns what a payment writes to an account's keys into the form that they must have. Only a change of those keys packs them.
func (l *Ledger) storeKeys(account chain.Address, packs bool, e *Effect) {
	values := l.unpacked(account)
	wasPacked := values != nil
	if e.rest == nil || !wasPacked && !packs {
		return
	}
	written := map[chain.RecordKey]write{}
	for _, w := range e.rest.writes {
		if isOfKeys(w.Key) && chain.Address(w.Key.Bytes()) == account {
			written[w.Key] = w
		}
	}
	if len(written) == 0 {
		return
	}
	after := func(key chain.RecordKey) []byte {
		if w, found := written[key]; found {
			return w.Value
		}
		record, _ := l.lookUp(key)
		return record.Value
	}
	value, replaced := packedValue(account, after)
	if value == nil && !wasPacked {
		return
	}
	e.rest.writes = slices.DeleteFunc(e.rest.writes, func(w write) bool { _, found := written[w.Key]; return found })
	for _, key := range slices.Concat(replaced, slices.Collect(maps.Keys(written)), slices.Collect(maps.Keys(values))) {
		if _, exists := l.records.byKey[key]; exists {
			e.Delete(key)
		} else if value == nil && after(key) != nil {
			e.Put(chain.Record{Key: key, Owner: account, Value: after(key)})
		}
	}
	if value == nil {
		e.Delete(packedTable.Key(account[:]))
	} else {
		e.Put(chain.Record{Key: packedTable.Key(account[:]), Owner: account, Value: value})
	}
}

// packedValue returns nil if the keys cannot be packed, and otherwise also names the records that it replaces.
func packedValue(account chain.Address, valueOf func(chain.RecordKey) []byte) (value []byte, replaced []chain.RecordKey) {
	var ring ringFields
	replaced = append(replaced, keyringsTable.Key(account[:]))
	listed := unpack(valueOf(replaced[0]), &ring)
	if ring != (ringFields{Version: ring.Version, Root: account}) || len(listed) > 4 {
		return nil, nil
	}
	value = binary.BigEndian.AppendUint64(nil, ring.Version)
	for _, address := range listed {
		var k keyFields
		grant, origin := keysTable.Key(account[:], address[:]), originsTable.Key(account[:], address[:])
		payees := unpack(valueOf(grant), &k)
		if len(payees) > 0 || k.Limits.Rights&mayManage != 0 || valueOf(origin) == nil || !slices.Equal(unpack(valueOf(origin), new(uint64)), []chain.Address{account}) {
			return nil, nil
		}
		amounts := []uint64{k.Limits.MaxPayment, k.Limits.Budget, k.Spent}
		width := len(new(big.Int).SetUint64(slices.Max(amounts)).Bytes())
		value = append(value, concat(packedFields{address, k.Limits.Rights, k.Limits.Expires, k.Limits.Period, k.Since, uint8(width)})...)
		for _, amount := range amounts {
			value = append(value, new(big.Int).SetUint64(amount).FillBytes(make([]byte, width))...)
		}
		replaced = append(replaced, grant, origin)
	}
	return value, replaced
}
