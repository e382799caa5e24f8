package reference

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"

	"kestrel/chain"
)

const homesTable, admissionsTable chain.Table = 30, 31

// HomeOf returns the keeper of an account's home, or zero.
func (l *Ledger) HomeOf(account chain.Address) chain.Address { return l.homes.of[account] }

// changeHome completes a payment of the three kinds that concern homes.
func (l *Ledger) changeHome(p *chain.Payment, kind string, slot chain.Slot, e *Effect) chain.Reason {
	keeper, account := p.Payer, p.Payee
	if kind == "set_home" {
		keeper, account = p.Payee, p.Payer
	}
	admission, home := admissionsTable.Key(keeper[:], account[:]), homesTable.Key(account[:])
	_, admitted := l.Record(admission, slot)
	switch member := l.HomeOf(account) == keeper; {
	case kind == "remove_from_home":
		if admitted {
			e.Delete(admission)
		}
		if member {
			e.Delete(home)
		}
	case member:
	case kind == "admit_to_home":
		if keeper != account {
			e.Put(chain.Record{Key: admission, Owner: keeper, Deadline: slot.Second() + 7*secondsPerDay})
		}
	case keeper == chain.Address{}:
		e.Delete(home)
	case !admitted && keeper != account:
		return chain.NotAdmitted
	default:
		if admitted {
			e.Delete(admission)
		}
		e.Put(chain.Record{Key: home, Owner: account, Value: keeper[:]})
	}
	return 0
}

// homes mirrors the table of homes, and gathers the slices of the current partial block.
type homes struct {
	of map[chain.Address]chain.Address
	// members are in order. roots has their tries' hashes, and root the hash of all, unless it is nil.
	members map[chain.Address][]chain.Address
	roots   map[chain.Address]chain.Hash
	root    *chain.Hash

	// before has the earlier homes of those that have moved in this partial block, and touched the homes that the last payment has changed.
	before  map[chain.Address]chain.Address
	touched []chain.Address
	listed  map[chain.Address][]byte
	count   uint32
}

func (h homes) clone() homes {
	h.of, h.members, h.roots = maps.Clone(h.of), maps.Clone(h.members), maps.Clone(h.roots)
	h.before, h.listed, h.touched = maps.Clone(h.before), maps.Clone(h.listed), nil
	return h
}

func newHomes() homes {
	type byAddress = map[chain.Address]chain.Address
	return homes{of: byAddress{}, before: byAddress{}, members: map[chain.Address][]chain.Address{}, roots: map[chain.Address]chain.Hash{}, listed: map[chain.Address][]byte{}}
}

func compareAddresses(a, b chain.Address) int { return bytes.Compare(a[:], b[:]) }

func (h *homes) noteWrite(w write) {
	if w.Key.Table() != homesTable {
		return
	}
	account := chain.Address(w.Key.Bytes())
	if _, again := h.before[account]; !again {
		h.before[account] = h.of[account]
	}
	if old, had := h.of[account]; had {
		h.setMembers(old, slices.DeleteFunc(slices.Clone(h.members[old]), func(a chain.Address) bool { return a == account }))
		delete(h.of, account)
	}
	if !w.deletes {
		keeper := chain.Address(w.Value)
		i, _ := slices.BinarySearchFunc(h.members[keeper], account, compareAddresses)
		h.setMembers(keeper, slices.Insert(slices.Clip(h.members[keeper]), i, account))
		h.of[account] = keeper
	}
}

func (h *homes) setMembers(keeper chain.Address, members []chain.Address) {
	if h.members[keeper] = members; len(members) == 0 {
		delete(h.members, keeper)
	}
	delete(h.roots, keeper)
	h.root, h.touched = nil, append(h.touched, keeper)
}

// List puts a payment into its slices, just after [Ledger.Apply]. Call it for every payment of a partial block, or for none.
func (l *Ledger) List(p *chain.Payment, e *Effect) {
	h := &l.homes
	accounts := append(make([]chain.Address, 0, 8), p.Payer, p.Payee)
	for leg := range e.Legs {
		for _, end := range [...]Account{leg.From, leg.To} {
			if end != Outside {
				accounts = append(accounts, l.address(end))
			}
		}
	}
	names := append(make([]chain.Address, 0, 16), h.touched...)
	for _, account := range accounts {
		home, moved := h.before[account]
		if !moved {
			home = h.of[account]
		}
		if names = append(names, chain.Address{19: account[0]}); home != (chain.Address{}) {
			names = append(names, home)
		}
	}
	for i, name := range names {
		if slices.Contains(names[:i], name) {
			continue
		}
		listing := h.listed[name]
		if listing == nil {
			listing = append([]byte{80}, p.ID[:]...)
		}
		if p.Signer == (chain.Address{}) {
			h.listed[name] = binary.BigEndian.AppendUint32(listing, h.count)
		} else {
			h.listed[name] = append(binary.BigEndian.AppendUint32(listing, h.count+1<<31), p.Signer[:]...)
		}
	}
	h.count, h.touched = h.count+1, nil
}

// Extension returns what the header of the partial block must have, whose payments have all been listed, and begins the next.
func (l *Ledger) Extension(version chain.Protocol) chain.Hash {
	h := &l.homes
	var sliced chain.Hash
	if h.count > 0 && version.Rules().Slices {
		if h.listed[chain.Address{}] == nil {
			h.listed[chain.Address{}] = []byte{80}
		}
		names := append(slices.SortedFunc(maps.Keys(h.listed), compareAddresses), chain.Address{})
		leaves := make([]chain.Hash, len(h.listed))
		for i := range leaves {
			digest := sha256.Sum256(h.listed[names[i]])
			leaves[i] = sha256.Sum256(slices.Concat([]byte{81}, names[i][:], names[i+1][:], digest[:]))
		}
		sliced = sha256.Sum256(concat(uint8(82), uint32(len(leaves)), chain.Fold(leaves)))
	}
	h.count, h.touched = 0, nil
	clear(h.listed)
	clear(h.before)
	if h.root == nil {
		h.root = new(addressTrie(slices.SortedFunc(maps.Keys(h.members), compareAddresses), 0, 1, h.homeLeaf))
	}
	return joinOrZero(joinOrZero(sliced, *h.root), chain.Hash{})
}

func (h *homes) homeLeaf(keepers []chain.Address) chain.Hash {
	root, known := h.roots[keepers[0]]
	if !known {
		root = addressTrie(h.members[keepers[0]], 0, 32, func(members []chain.Address) chain.Hash { return sha256.Sum256(concat(uint8(83), members)) })
		h.roots[keepers[0]] = root
	}
	return sha256.Sum256(slices.Concat([]byte{84}, keepers[0][:], root[:]))
}

func addressTrie(keys []chain.Address, depth, fit int, leaf func([]chain.Address) chain.Hash) chain.Hash {
	if len(keys) == 0 {
		return chain.Hash{}
	} else if len(keys) <= fit {
		return leaf(keys)
	}
	zeros := 0
	for zeros < len(keys) && keys[zeros][depth/8]&(0x80>>(depth%8)) == 0 {
		zeros++
	}
	return joinOrZero(addressTrie(keys[:zeros], depth+1, fit, leaf), addressTrie(keys[zeros:], depth+1, fit, leaf))
}

func joinOrZero(left, right chain.Hash) chain.Hash {
	if left == (chain.Hash{}) && right == (chain.Hash{}) {
		return chain.Hash{}
	}
	return chain.Branch(left, right)
}
