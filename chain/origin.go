package chain

import "slices"

// OriginsTable says which keys each listed key and each guardian owes its place to: see [Rules.RevokesDescendants].
// Its key is the account, and then the key's address, or the guardian with its delay. No payment of money reads it.
const OriginsTable Table = 10

// An origin is zero for a root, and for what an earlier version added.
type origin struct {
	// rank is above those of all that the keyring had then.
	rank uint64
	// sponsors end with the key that signed. Each was authorized by the one before it.
	sponsors []Address
}

func keyOrigin(account, key Address) RecordKey { return OriginsTable.Key(account[:], key[:]) }

func guardianOrigin(account Address, g Guardian) RecordKey {
	return OriginsTable.Key(account[:], g.append(nil))
}

// origins names the records of all that the keyring has.
func (k *Keyring) origins() (names []RecordKey) {
	for _, key := range k.Listed {
		names = append(names, keyOrigin(k.Account, key))
	}
	return append(names, guardianOrigin(k.Account, k.Guardian), guardianOrigin(k.Account, k.NextGuardian))
}

func (s keys) origin(name RecordKey) (o origin) {
	if record, found := s.Record(name); found {
		d := NewDecoder(record.Value)
		o.rank = d.Uint64()
		o.sponsors = readAddresses(d)
	}
	return o
}

// originOf ignores the record that a key had before a recovery made it the root.
func (s keys) originOf(ring *Keyring, key Address) origin {
	if key == ring.Root {
		return origin{}
	}
	return s.origin(keyOrigin(ring.Account, key))
}

// sponsorsThrough returns the sponsors of what a key adds. Only an owner key sheds those that have left
// the keyring. Any other could use that to escape a revocation, by replacing itself.
func (s keys) sponsorsThrough(ring *Keyring, signer Address) []Address {
	key, _ := s.find(ring, signer)
	return append(slices.DeleteFunc(s.originOf(ring, signer).sponsors, func(sponsor Address) bool {
		return sponsor == signer || key.IsOwner() && !ring.has(sponsor)
	}), signer)
}

// maxSponsors is as many as an owner key can pass on.
const maxSponsors = MaxKeys + 1

// newOrigin returns the record for what a change adds, given the keyring before it.
func (s keys) newOrigin(ring *Keyring, change *KeyChange, signer Address) Record {
	name := keyOrigin(ring.Account, change.Key)
	if change.Action == SetGuardian {
		name = guardianOrigin(ring.Account, change.Guardian)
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
		since := o.sponsors[slices.Index(o.sponsors, revoked)+1:]
		return suspect(o) && !slices.ContainsFunc(since, func(key Address) bool { return trusted[key] })
	}
	for _, listed := range ring.Listed {
		if !goes(origins[listed]) {
			continue
		}
		if key, _ := s.find(ring, listed); manager.covers(&key.Grant) {
			lost = append(lost, listed)
		}
	}
	return lost, manager.IsOwner() && goes(s.origin(guardianOrigin(ring.Account, ring.Guardian)))
}

// revokeDescendants does no more than the signer could with changes of their own.
func (s keys) revokeDescendants(ring *Keyring, revoked, signer Address) {
	lost, guardian := s.descendants(ring, revoked, signer)
	for _, key := range lost {
		ring.remove(key)
	}
	if guardian && ring.NextGuardianDue == 0 {
		ring.setGuardian(Guardian{}, s.now, s.version.Rules())
	}
}
