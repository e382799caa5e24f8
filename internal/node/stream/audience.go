package stream

import (
	"crypto/sha256"

	"kestrel/chain"
)

// An audience is the live subscriptions that have the same filter, and so get the same bytes.
type audience struct {
	*filter
	members map[*Subscription]struct{}
	// matches belong to the notice being published. served is Hub.published once they have been sent.
	matches []match
	served  uint64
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
	offer := func(account chain.Address, m match) {
		for a := range d.byAccount[account] {
			if len(a.matches) == 0 {
				matched = append(matched, a)
			} else if a.matches[len(a.matches)-1] == m {
				continue // It follows both payer and payee.
			}
			a.matches = append(a.matches, m)
		}
	}
	for _, frame := range frames {
		for i := 0; i < len(frame.Receipts) && len(d.byAccount) > 0; i++ {
			offer(frame.Receipts[i].Payee, match{frame, i})
			offer(frame.Receipts[i].Payer, match{frame, i})
		}
	}
	for a := range d.scanning {
		if a.matches = a.scan(frames); len(a.matches) > 0 {
			matched = append(matched, a)
		}
	}
	return matched
}
