package slicing_test

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"

	"kestrel/chain"
	"kestrel/internal/state/slicing"
)

var chainID = chain.Hash{7}

const slot chain.Slot = 2000

func inTurn(n int, call func(int)) {
	for i := range n {
		call(i)
	}
}

func address(n int) chain.Address {
	sum := chain.TagAddress.Sum(binary.AppendUvarint(nil, uint64(n)))
	return chain.Address(sum[:])
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A world makes partial blocks, and keeps the homes in a plain map beside the directory. Its first accounts are the keepers.
type world struct {
	*rand.Rand
	accounts, keepers int
	homes             map[chain.Address]chain.Address
	directory         *slicing.Directory
	seq               uint64
}

func newWorld(seed uint64, accounts, keepers int) *world {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 0)), accounts: accounts, keepers: keepers, homes: map[chain.Address]chain.Address{}}
	for i := range w.IntN(accounts) {
		w.homes[address(i)] = w.keeper()
	}
	w.directory = slicing.NewDirectory(0, maps.All(w.homes), inTurn)
	return w
}

func (w *world) account() chain.Address { return address(w.IntN(w.accounts)) }
func (w *world) keeper() chain.Address  { return address(w.IntN(w.keepers)) }

func (w *world) receipt() chain.Receipt {
	r := chain.Receipt{Outcome: chain.Paid, Lane: chain.Validator(w.IntN(4))}
	r.Purchase = chain.Purchase{Payer: w.account(), Payee: w.account(), Amount: 100, Expiry: slot.Second() + 9, Salt: chain.Salt{0, byte(w.Uint32()), byte(w.Uint32())}}
	switch w.IntN(12) {
	case 0, 1:
		r.Purchase = must(r.WithSale(chain.Sale{Parts: []chain.Part{{Payee: address(w.accounts + w.IntN(2)), Amount: 1}}}))
	case 2:
		r.Payee, r.Amount = [...]chain.Address{w.keeper(), w.keeper(), {}}[w.IntN(3)], 0
		r.Purchase = must(r.SettingHome())
	case 3:
		r.Payer, r.Amount = w.keeper(), 0
		r.Purchase = must(r.RemovingFromHome())
	case 4:
		r.Reference = "order 17"
	}
	if w.IntN(4) == 0 {
		r.Signer = address(-1 - w.IntN(9))
	}
	if w.IntN(6) == 0 {
		r.Outcome, r.Reason = chain.Declined, chain.NotAdmitted
	}
	r.ID = r.Purchase.ID(chainID)
	return r
}

// next returns a partial block, all its slices, and the places that each must have.
func (w *world) next(payments int) (*chain.Frame, *slicing.Cut, map[slicing.ID][]uint32) {
	w.seq++
	f, want, before := &chain.Frame{Receipts: make([]chain.Receipt, payments)}, map[slicing.ID][]uint32{}, maps.Clone(w.homes)
	for i := range f.Receipts {
		r := w.receipt()
		parties := []chain.Address{r.Payer, r.Payee}
		for _, part := range r.Sale().Parts {
			parties = append(parties, part.Payee)
		}
		var ids []slicing.ID
		for _, home := range w.move(&r) {
			ids = append(ids, slicing.Home(home))
		}
		for _, party := range parties {
			if ids = append(ids, slicing.ByAddress(party)); before[party] != (chain.Address{}) {
				ids = append(ids, slicing.Home(before[party]))
			}
		}
		for _, id := range slicing.NewSet(ids...) {
			want[id] = append(want[id], uint32(i))
		}
		f.Receipts[i] = r
	}
	f.Header = chain.Header{Version: 5, Seq: w.seq, Part: 1, Slot: slot, Count: uint32(payments), Receipts: chain.ReceiptsRoot(f.Receipts)}
	earlier, growing := w.directory, w.directory.Begin()
	for executed := 0; executed < payments; executed += 400 {
		growing.Add(slices.Clone(f.Receipts[:executed]), inTurn)
	}
	f.Header.Extension, w.directory = growing.Finish(w.seq, f.Receipts, inTurn)
	f.Header.Sign(chainID, chain.NewKey([32]byte{}))
	cut, _, err := earlier.Cut(f, inTurn)
	return f, must(cut, err), want
}

// move returns the homes whose members a payment changes.
func (w *world) move(r *chain.Receipt) []chain.Address {
	var account, to chain.Address
	switch name := r.Kind().Name; {
	case r.Outcome == chain.Paid && name == "set_home" && w.homes[r.Payer] != r.Payee:
		account, to = r.Payer, r.Payee
	case r.Outcome == chain.Paid && name == "remove_from_home" && w.homes[r.Payee] == r.Payer:
		account = r.Payee
	default:
		return nil
	}
	changed := []chain.Address{w.homes[account], to}
	if w.homes[account] = to; to == (chain.Address{}) {
		delete(w.homes, account)
	}
	return slices.DeleteFunc(changed, func(home chain.Address) bool { return home == chain.Address{} })
}

// someSlices has homes with and without members, and slices by address.
func (w *world) someSlices() slicing.Set {
	ids := make([]slicing.ID, 1+w.IntN(6))
	for i := range ids {
		ids[i] = [...]slicing.ID{
			slicing.Home(w.keeper()), slicing.Home(w.keeper()), slicing.Home(address(-w.IntN(1000))), slicing.ByAddress(w.account()), {},
		}[w.IntN(5)]
	}
	return slicing.NewSet(ids...)
}

func (w *world) membersOf(set slicing.Set) map[chain.Address]chain.Address {
	members := maps.Clone(w.homes)
	maps.DeleteFunc(members, func(_, home chain.Address) bool { return !set.Has(slicing.Home(home)) })
	return members
}
