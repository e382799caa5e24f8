package slicing

import (
	"cmp"
	"iter"
	"slices"

	"kestrel/chain"
)

// HistoryPartials is for how many partial blocks back a [Directory] knows the homes: ten minutes' worth.
// It forgets sooner if over historyMoves accounts have moved since.
const HistoryPartials, historyMoves = 6000, 1 << 20

// A Move is one account's change of home, which holds from the next partial block. A home that is zero is none.
type Move struct {
	Account, From, To chain.Address
	// Place is the index in the partial block of the payment that made it.
	Place uint32
}

// A Directory has every account's home after some partial block. It never changes, so any goroutine may use it.
type Directory struct {
	table *table
	homes *trie[household]
	// log has the moves after the partial block since, the oldest first.
	log   []logged
	since uint64
}

type logged struct {
	seq   uint64
	moves []Move
}

// NewDirectory returns the directory after a partial block, given the accounts that have a home then, and their homes.
func NewDirectory(seq uint64, homes iter.Seq2[chain.Address, chain.Address], each SideBySide) *Directory {
	var moves []Move
	for account, home := range homes {
		moves = append(moves, Move{Account: account, To: home})
	}
	return (&Directory{table: new(table), since: seq}).with(moves, each)
}

// HomeOf returns the keeper of an account's home, or zero.
func (d *Directory) HomeOf(account chain.Address) chain.Address { return d.table.homeOf(account) }

// after returns the directory after a partial block with these moves.
func (d *Directory) after(seq uint64, moves []Move, each SideBySide) *Directory {
	if len(moves) == 0 {
		return d
	}
	next, keep, count := d.with(moves, each), len(d.log), len(moves)
	for ; keep > 0; keep-- {
		if count += len(d.log[keep-1].moves); count > historyMoves || d.log[keep-1].seq+HistoryPartials < seq {
			next.since = d.log[keep-1].seq
			break
		}
	}
	next.log = append(slices.Clip(d.log[keep:]), logged{seq, moves})
	return next
}

// Before returns the directory as it was after an earlier partial block, or false if that is forgotten.
func (d *Directory) Before(seq uint64, each SideBySide) (_ *Directory, known bool) {
	if seq < d.since {
		return nil, false
	}
	var back []Move
	keep := len(d.log)
	for ; keep > 0 && d.log[keep-1].seq > seq; keep-- {
		for _, m := range slices.Backward(d.log[keep-1].moves) {
			back = append(back, Move{Account: m.Account, From: m.To, To: m.From})
		}
	}
	if len(back) == 0 {
		return d, true
	}
	earlier := d.with(back, each)
	earlier.log = d.log[:keep]
	return earlier, true
}

// Since returns the first seq that Before knows.
func (d *Directory) Since() uint64 { return d.since }

// with applies moves in order, and leaves the log to the caller.
func (d *Directory) with(moves []Move, each SideBySide) *Directory {
	var byHome [256][]step
	for i := range moves {
		for end, home := range [...]*chain.Address{&moves[i].From, &moves[i].To} {
			if *home != (chain.Address{}) {
				byHome[home[0]] = append(byHome[home[0]], step{*home, moves[i].Account, uint32(2*i + end)})
			}
		}
	}
	var households [len(byHome)][]edit[household]
	eachFilled(&byHome, each, func(i int) { households[i] = d.householdsAfter(byHome[i]) })
	return &Directory{table: d.table.with(moves, each), homes: d.homes.with(slices.Concat(households[:]...), 0), since: d.since}
}

// A step is half a move. Its turn is even if the account leaves the home, and odd if it enters.
type step struct {
	home, account chain.Address
	turn          uint32
}

func (d *Directory) householdsAfter(steps []step) (households []edit[household]) {
	slices.SortFunc(steps, func(a, b step) int {
		if a.home != b.home {
			return compare(&a.home, &b.home)
		}
		return cmp.Or(compare(&a.account, &b.account), cmp.Compare(a.turn, b.turn))
	})
	var edits []edit[member]
	for i, s := range steps {
		lastOfHome := i+1 == len(steps) || steps[i+1].home != s.home
		if lastOfHome || steps[i+1].account != s.account {
			edits = append(edits, edit[member]{member(s.account), s.turn%2 == 0})
		}
		if lastOfHome {
			members := d.membersOf(s.home).with(edits, 0)
			households, edits = append(households, edit[household]{household{s.home, members}, members == nil}), edits[:0]
		}
	}
	return households
}

func (d *Directory) membersOf(keeper chain.Address) *trie[member] {
	if rows, _ := d.homes.descend(keeper); len(rows) > 0 && rows[0].keeper == keeper {
		return rows[0].members
	}
	return nil
}

// Members counts the accounts that have one of a set's homes.
func (d *Directory) Members(set Set) (count int) {
	for _, id := range set {
		count += d.membersOf(chain.Address(id)).size()
	}
	return count
}
