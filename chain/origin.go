package chain

import "slices"

// OriginsTable says which keys each listed key and each guardian owes its place to: see [Rules.RevokesDescendants].
// Its key is the account, and then the key's address, or the guardian with its delay. No payment of money reads it.
const OriginsTable Table = 10

// An origin is zero for a root, and for what an earlier version added.
type origin struct {
	// rank is above those of all that the keyring had then.
	rank uint64
	// sponsors end with the key that signed. Each descends from those before it.
	// One that was authorized again can stand twice: in its first place, and in its latest.
	sponsors []Address
}

// KeyOrigin names the origin of one of an account's keys.
func KeyOrigin(account, key Address) RecordKey { return OriginsTable.Key(account[:], key[:]) }

// GuardianOrigin names the origin of an account's guardian.
func GuardianOrigin(account Address, g Guardian) RecordKey {
	return OriginsTable.Key(account[:], g.append(nil))
}

// origins names the records of all that the keyring has.
func (k *Keyring) origins() (names []RecordKey) {
	for _, key := range k.Listed {
		names = append(names, KeyOrigin(k.Account, key))
	}
	return append(names, GuardianOrigin(k.Account, k.Guardian), GuardianOrigin(k.Account, k.NextGuardian))
}

func (s keys) origin(name RecordKey) (o origin) {
	if record, found := s.Record(name); found {
		o = readOrigin(record)
	}
	return o
}

func readOrigin(record Record) origin {
	d := NewDecoder(record.Value)
	return origin{d.Uint64(), readAddresses(d)}
}

// DescendsFrom reports whether a record of [OriginsTable] has a key among its sponsors.
func DescendsFrom(record Record, key Address) bool {
	return slices.Contains(readOrigin(record).sponsors, key)
}

// originOf ignores the record that a key had before a recovery made it the root.
func (s keys) originOf(ring *Keyring, key Address) origin {
	if key == ring.Root {
		return origin{}
	}
	return s.origin(KeyOrigin(ring.Account, key))
}

// sponsorsThrough returns the sponsors of what a key adds, including those that have left the keyring.
// If they are too many, an owner key sheds the latest that has left or is repeated, so that a thief's rotations push out only the thief's keys.
func (s keys) sponsorsThrough(ring *Keyring, signer Address) (sponsors []Address) {
	spare := -1
	for _, sponsor := range s.originOf(ring, signer).sponsors {
		repeated := slices.Contains(sponsors, sponsor)
		if repeated && sponsor == signer {
			continue
		}
		if repeated || !ring.has(sponsor) || spare < 0 && sponsor == signer {
			spare = len(sponsors)
		}
		sponsors = append(sponsors, sponsor)
	}
	if key, _ := s.find(ring, signer); key.IsOwner() && len(sponsors) >= maxOwnersSponsors && spare >= 0 {
		sponsors = slices.Delete(sponsors, spare, spare+1)
	}
	return append(sponsors, signer)
}

const (
	// maxOwnersSponsors is as many as an owner key can pass on.
	maxOwnersSponsors = MaxKeys + 1
	// maxSponsors leaves room for a line of limited keys below any owner key, within [MaxRecordValue].
	maxSponsors = maxOwnersSponsors + 32
)

// newOrigin returns the record for what a change adds, given the keyring before it.
func (s keys) newOrigin(ring *Keyring, change *KeyChange, signer Address) Record {
	name := KeyOrigin(ring.Account, change.Key)
	if change.Action == SetGuardian {
		name = GuardianOrigin(ring.Account, change.Guardian)
	}
	var rank uint64
	for _, other := range ring.origins() {
		rank = max(rank, s.origin(other).rank)
	}
	value := appendAddresses(be.AppendUint64(nil, rank+1), s.sponsorsThrough(ring, signer))
	return Record{Key: name, Owner: ring.Account, Value: value}
}

// descendants returns the keys that go when the signer revokes another, and whether the guardian does.
func (s keys) descendants(ring *Keyring, revoked, signer Address) (lost []Address, guardian bool) {
	manager, _ := s.find(ring, signer)
	own := s.originOf(ring, signer)
	rotates := slices.Contains(own.sponsors, revoked)
	// In a rotation, the new key takes the account as it found it.
	suspect := func(o origin) bool {
		return slices.Contains(o.sponsors, revoked) && (!rotates || o.rank > own.rank)
	}
	origins, trusted := map[Address]origin{}, map[Address]bool{}
	for _, key := range ring.Listed {
		origins[key] = s.originOf(ring, key)
		trusted[key] = !suspect(origins[key])
	}
	goes := func(o origin) bool {
		for _, sponsor := range slices.Backward(o.sponsors) {
			if sponsor == revoked || trusted[sponsor] {
				return sponsor == revoked && suspect(o)
			}
		}
		return false
	}
	for _, listed := range ring.Listed {
		if !goes(origins[listed]) {
			continue
		}
		if key, _ := s.find(ring, listed); manager.covers(&key.Grant) {
			lost = append(lost, listed)
		}
	}
	return lost, manager.IsOwner() && goes(s.origin(GuardianOrigin(ring.Account, ring.Guardian)))
}

// revokeDescendants does no more than the signer could with changes of their own.
func (s keys) revokeDescendants(ring *Keyring, revoked, signer Address) {
	lost, guardian := s.descendants(ring, revoked, signer)
	for _, key := range lost {
		if s.deposesOwner(ring, &KeyChange{Action: RevokeKey, Key: key}) {
			ring.cancelNextGuardian()
		}
		ring.remove(key)
	}
	if guardian && ring.NextGuardianDue == 0 {
		ring.setGuardian(Guardian{}, s.now, s.rules())
	}
}
