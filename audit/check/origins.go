package check

import (
	"cmp"
	"maps"
	"slices"

	"kestrel/audit/wire"
)

// A lineage says through which keys a key or a guardian came into a keyring, and in what order.
type lineage struct {
	rank     uint64
	sponsors []wire.Bytes
}

func encodeGuardian(c wire.KeyChange) wire.Bytes {
	return wire.Join(cmp.Or(c.Guardian, wire.ZeroAddress), uint32(c.Delay))
}

func (ring *keyring) originThrough(signer wire.Bytes) (o lineage) {
	for name, other := range ring.origins {
		if ring.lists(name) {
			o.rank = max(o.rank, other.rank)
		}
	}
	spare, seen := -1, map[wire.Bytes]bool{}
	for _, sponsor := range ring.origin(signer).sponsors {
		if seen[sponsor] && sponsor == signer {
			continue
		}
		if _, has := ring.keys[sponsor]; !has || seen[sponsor] {
			spare = len(o.sponsors)
		}
		o.sponsors, seen[sponsor] = append(o.sponsors, sponsor), true
	}
	if len(o.sponsors) == 65 && ring.keys[signer].isOwner() {
		if spare < 0 {
			spare = slices.Index(o.sponsors, signer)
		}
		o.sponsors = slices.Delete(o.sponsors, spare, spare+1)
	}
	return lineage{o.rank + 1, append(o.sponsors, signer)}
}

func (ring *keyring) lists(name wire.Bytes) bool {
	key, has := ring.keys[name]
	return has && !key.isRoot || name == encodeGuardian(ring.guardian) || name == encodeGuardian(ring.nextGuardian.KeyChange)
}

func (ring *keyring) origin(name wire.Bytes) lineage {
	if !ring.lists(name) {
		return lineage{}
	}
	return ring.origins[name]
}

func (ring *keyring) revokeDescendants(revoked, by wire.Bytes, now uint64) {
	signer, own := ring.keys[by], ring.origin(by)
	stays := func(name wire.Bytes) bool {
		o := ring.origin(name)
		return ring.lists(name) && (!slices.Contains(o.sponsors, revoked) || slices.Contains(own.sponsors, revoked) && o.rank <= own.rank)
	}
	goes := func(name wire.Bytes) bool {
		sponsors := ring.origin(name).sponsors
		for slices.Contains(sponsors, revoked) {
			sponsors = sponsors[slices.Index(sponsors, revoked)+1:]
		}
		return !stays(name) && !slices.ContainsFunc(sponsors, stays)
	}
	lostOwner := false
	maps.DeleteFunc(ring.keys, func(address wire.Bytes, key accountKey) bool {
		lost := !key.isRoot && goes(address) && !signer.exceededBy(key.Grant)
		lostOwner = lostOwner || lost && key.isOwner()
		return lost
	})
	if lostOwner && ring.nextGuardian.due != 0 {
		ring.nextGuardian, ring.recovery = pending{}, pending{}
	}
	if signer.isOwner() && ring.nextGuardian.due == 0 && goes(encodeGuardian(ring.guardian)) {
		ring.guard(wire.KeyChange{Code: wire.SetGuardian}, now)
	}
}

// recordOrigins writes the origin of what a change adds, and removes those of all that the keyring has lost.
func (m *model) recordOrigins(account wire.Bytes, ring *keyring, change wire.KeyChange, added lineage) {
	origins := map[wire.Bytes]lineage{}
	for name, o := range ring.origins {
		if ring.lists(name) {
			origins[name] = o
		} else {
			m.remove(originTable + account + name)
		}
	}
	ring.origins = origins
	name := change.Key
	if change.Delay != 0 {
		name = encodeGuardian(change)
	} else if change.Code != wire.AuthorizeKey {
		return
	}
	value := wire.Join(added.rank, byte(len(added.sponsors)))
	for _, sponsor := range added.sponsors {
		value += sponsor
	}
	origins[name] = added
	m.put(wire.Record{Key: originTable + account + name, Owner: account, Value: value})
}
