package stream

import (
	"cmp"
	"crypto/sha256"
	"iter"
	"slices"

	"kestrel/chain"
	"kestrel/internal/node/parallel"
)

// An audience is the live subscriptions that have the same filter, and so get the same bytes.
type audience struct {
	*filter
	members map[*Subscription]struct{}
	// hits belong to the notice being published, and have a list for each account with receipts. Audiences share those lists,
	// or many filters with one busy account would multiply a partial block. served is Hub.published once they have been sent.
	hits   [][]match
	served uint64
}

type audiences map[*audience]struct{}

// A directory finds audiences by their filter, and by the receipts that they want.
type directory struct {
	byFilter  map[[sha256.Size]byte]*audience
	byAccount map[chain.Address]audiences
	scanning  audiences // those that byAccount cannot find
}

func newDirectory() directory {
	return directory{byFilter: map[[sha256.Size]byte]*audience{}, byAccount: map[chain.Address]audiences{}, scanning: audiences{}}
}

func (d *directory) enter(s *Subscription) {
	if s.audience = d.byFilter[s.key]; s.audience == nil {
		s.audience = d.gather(s.filter)
	}
	s.audience.members[s] = struct{}{}
}

func (d *directory) gather(f *filter) *audience {
	a := &audience{filter: f, members: map[*Subscription]struct{}{}}
	d.byFilter[f.key] = a
	if f.accounts == nil {
		d.scanning[a] = struct{}{}
	}
	for account := range f.accounts {
		if d.byAccount[account] == nil {
			d.byAccount[account] = audiences{}
		}
		d.byAccount[account][a] = struct{}{}
	}
	return a
}

func (d *directory) leave(s *Subscription) {
	a := s.audience
	if delete(a.members, s); len(a.members) > 0 {
		return
	}
	delete(d.byFilter, a.key)
	delete(d.scanning, a)
	for account := range a.accounts {
		if delete(d.byAccount[account], a); len(d.byAccount[account]) == 0 {
			delete(d.byAccount, account)
		}
	}
}

// match gives each audience its receipts, and returns those that got any.
func (d *directory) match(frames []*chain.Frame) (matched []*audience) {
	var busy []chain.Address // in the order of their first receipts
	lists := map[chain.Address][]match{}
	offer := func(account chain.Address, m match) {
		if d.byAccount[account] == nil {
			return
		}
		list := lists[account]
		if list == nil {
			busy = append(busy, account)
		}
		if list == nil || list[len(list)-1] != m { // A receipt may name an account several times.
			lists[account] = append(list, m)
		}
	}
	for _, frame := range frames {
		for i := 0; i < len(frame.Receipts) && len(d.byAccount) > 0; i++ {
			r := &frame.Receipts[i]
			if r.IsPlain() {
				offer(r.Payee, match{frame, i})
				offer(r.Payer, match{frame, i})
				continue
			}
			for leg := range r.Legs() {
				offer(leg.To, match{frame, i})
				offer(leg.From, match{frame, i})
			}
		}
	}
	for _, account := range busy {
		for a := range d.byAccount[account] {
			if a.hits = append(a.hits, lists[account]); len(a.hits) == 1 {
				matched = append(matched, a)
			}
		}
	}
	return append(matched, d.scan(frames)...)
}

// scan is match for the audiences that cannot be looked up.
func (d *directory) scan(frames []*chain.Frame) []*audience {
	var sharing []*audience
	for a := range d.scanning {
		if a.share.Of > 0 && len(frames) > 0 {
			sharing = append(sharing, a)
		}
	}
	if len(sharing) == 0 {
		return nil
	}
	all := payeesOf(frames)
	parallel.For(len(sharing), func(i int) {
		if matches := all.in(sharing[i].filter); len(matches) > 0 {
			sharing[i].hits = [][]match{matches}
		}
	})
	return slices.DeleteFunc(sharing, func(a *audience) bool { return a.hits == nil })
}

// waveSize is about how many receipts are encoded before any is sent. Until then their bytes count against no limit.
const waveSize = 8192

// inWaves cuts audiences into groups whose events are encoded side by side.
func inWaves(matched []*audience) iter.Seq[[]*audience] {
	return func(yield func([]*audience) bool) {
		for len(matched) > 0 {
			count := 0
			for receipts := 0; count < len(matched) && receipts < waveSize; count++ {
				for _, list := range matched[count].hits {
					receipts += len(list)
				}
			}
			if !yield(matched[:count]) {
				return
			}
			matched = matched[count:]
		}
	}
}

// hasRoom reports whether any member can take another event.
func (a *audience) hasRoom() bool {
	for member := range a.members {
		if !member.subscriber.socket.Full() {
			return true
		}
	}
	return false
}

func (a *audience) matches() []match { return merge(a.hits) }

// merge joins the lists of several accounts, in the chain's order.
func merge(hits [][]match) []match {
	if len(hits) == 1 {
		return hits[0]
	}
	all := slices.Concat(hits...)
	slices.SortFunc(all, func(x, y match) int {
		return cmp.Or(cmp.Compare(x.frame.Header.Seq, y.frame.Header.Seq), x.index-y.index)
	})
	return slices.Compact(all) // It may follow both payer and payee.
}
