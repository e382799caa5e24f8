package chain

import "slices"

// TagKey begins the hash that a [KeyTag] is cut from.
const TagKey Tag = 53

// maxKept counts the root too.
const maxKept = MaxKeys + 1

// A KeyTag stands for a key together with its grant. So a key whose grant a thief has changed is no longer the one that was meant.
type KeyTag [16]byte

// Tag returns the name by which [KeepOnlyKeys] keeps the key.
func (k *AccountKey) Tag() KeyTag {
	sum := TagKey.Sum(k.Key[:], k.Grant.append(nil))
	return KeyTag(sum[:])
}

// MarshalText implements encoding.TextMarshaler.
func (t KeyTag) MarshalText() ([]byte, error) { return appendHex(nil, t[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *KeyTag) UnmarshalText(text []byte) error { return parseHex(t[:], text) }

func appendKeyTags(b []byte, tags []KeyTag) []byte {
	b = append(b, byte(len(tags)))
	for i := range tags {
		b = append(b, tags[i][:]...)
	}
	return b
}

func readKeyTags(d *Decoder) (tags []KeyTag) {
	for encoded := range slices.Chunk(d.Take(int(d.Uint8())*len(KeyTag{})), len(KeyTag{})) {
		tags = append(tags, KeyTag(encoded))
	}
	return tags
}

// keepOnly removes all that a change does not name, but for its signer. It gives nobody any authority.
func (s keys) keepOnly(ring *Keyring, change *KeyChange, signer Address) {
	for _, address := range append([]Address{ring.Root}, ring.Listed...) {
		if key, _ := s.find(ring, address); address != signer && !slices.Contains(change.Keep, key.Tag()) {
			ring.remove(address)
		}
	}
	if ring.Guardian != change.Guardian {
		ring.setGuardian(Guardian{}, s.now, s.rules())
		return
	}
	ring.cancelNextGuardian()
	ring.cancelRecovery()
}
