package slicing

import (
	"encoding/binary"
	"iter"
	"maps"
	"slices"

	"kestrel/chain"
)

// A Roster knows which accounts lie in a set of slices, after some partial block. It is not safe for concurrent use.
type Roster struct {
	set   Set
	homes map[chain.Address]chain.Address
}

// NewRoster returns a roster whose [Roster.Members] the caller has kept.
func NewRoster(set Set, members iter.Seq2[chain.Address, chain.Address]) *Roster {
	return &Roster{set, maps.Collect(members)}
}

// Has reports whether every receipt of the next partial block that concerns an account is in the roster's slices.
func (r *Roster) Has(account chain.Address) bool {
	_, homed := r.homes[account]
	return homed || r.set.Has(ByAddress(account))
}

// HomeOf returns the keeper of an account's home, or zero unless that is one of the roster's.
func (r *Roster) HomeOf(account chain.Address) chain.Address { return r.homes[account] }

// Members yields the accounts that have one of the roster's homes, with its keeper.
func (r *Roster) Members() iter.Seq2[chain.Address, chain.Address] { return maps.All(r.homes) }

// Apply follows the next partial block, and returns the moves into, out of and between the roster's homes. Any other home is zero in those.
func (r *Roster) Apply(c *Cut) (moves []Move) {
	for i := range c.Receipts {
		account, moved := c.Receipts[i].Mover()
		if !moved {
			continue
		}
		from := r.homes[account]
		to := c.Receipts[i].HomeAfter(from)
		if !r.set.Has(Home(to)) {
			to = chain.Address{}
		}
		if to != from {
			moves = append(moves, Move{account, from, to, c.Places[i]})
			r.put(account, to)
		}
	}
	return moves
}

// Undo takes back the latest partial block, given what Apply returned for it.
func (r *Roster) Undo(moves []Move) {
	for _, m := range slices.Backward(moves) {
		r.put(m.Account, m.From)
	}
}

func (r *Roster) put(account, home chain.Address) {
	if r.homes[account] = home; home == (chain.Address{}) {
		delete(r.homes, account)
	}
}

// AppendRoster appends what [VerifyRoster] reads, given all of the partial block that led to this directory.
func (d *Directory) AppendRoster(b []byte, c *Cut, set Set) []byte {
	b = appendHash(appendHash(appendHash(b, c.roots.slices), c.roots.homes), c.roots.later)
	for _, id := range set {
		if !id.IsHome() {
			continue
		}
		rows, siblings := d.homes.descend(chain.Address(id))
		b = append(b, byte(len(siblings)))
		for _, sibling := range siblings {
			b = appendHash(b, sibling)
		}
		members := d.membersOf(chain.Address(id)).appendRows(nil)
		b = binary.AppendUvarint(b, uint64(len(members)))
		for _, m := range members {
			b = m.appendTo(b)
		}
		if len(members) == 0 { // The home's place is empty, or a neighbour has it.
			if b = chain.AppendBool(b, len(rows) > 0); len(rows) > 0 {
				b = rows[0].appendTo(b)
			}
		}
	}
	return b
}

// VerifyRoster returns the roster of a set after a partial block, whose header the caller has checked.
func VerifyRoster(data []byte, h *chain.Header, set Set) (*Roster, error) {
	if !chain.Protocol(h.Version).Rules().Slices {
		return nil, ErrNoSlices
	}
	r, d := &Roster{set, map[chain.Address]chain.Address{}}, chain.NewDecoder(data)
	stated := roots{readHash(d), readHash(d), readHash(d)}
	whole := stated.extension() == h.Extension
	for _, id := range set {
		if id.IsHome() && !d.Failed() {
			whole = r.readHome(d, chain.Address(id)) == stated.homes && whole
		}
	}
	if err := d.Finish(); err != nil {
		return nil, err
	} else if !whole {
		return nil, badProof("these are not the members after partial block %d", h.Seq)
	}
	return r, nil
}

// readHome adds one home's members, and returns the root of all homes that they lead to.
func (r *Roster) readHome(d *chain.Decoder, keeper chain.Address) (node chain.Hash) {
	siblings := make([]chain.Hash, d.Uint8())
	d.Require(len(siblings) <= 8*len(keeper), "a path is too long")
	for i := range siblings {
		siblings[i] = readHash(d)
	}
	var members []member
	for count := d.Uvarint(); count > 0 && !d.Failed(); count-- {
		var m member
		d.Fill(m[:])
		d.Require(len(members) == 0 || compare(&members[len(members)-1], &m) < 0, "the members are out of order")
		members, r.homes[m.key()] = append(members, m), keeper
	}
	if d.Failed() {
		return node
	}
	if len(members) > 0 {
		node = newTrie([]household{{keeper, newTrie(members, 0)}}, 0).hash
	} else if d.Bool() {
		neighbour := household{members: new(trie[member])}
		d.Fill(neighbour.keeper[:])
		d.Fill(neighbour.members.hash[:])
		d.Require(neighbour.keeper != keeper, "a home's members are left out")
		node = newTrie([]household{neighbour}, 0).hash
	}
	for depth, sibling := range slices.Backward(siblings) {
		d.Require(node != chain.Hash{} || sibling != chain.Hash{}, "a path is not in its shortest form")
		if bit(keeper, depth) == 0 {
			node = join(node, sibling)
		} else {
			node = join(sibling, node)
		}
	}
	return node
}
