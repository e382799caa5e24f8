package database

import (
	"context"

	"kestrel/chain"
	"kestrel/internal/access"
)

// An audience says which endpoints are told of each account's payments: its own, and those of the groups that it is in.
type audience struct {
	of map[chain.Address][]*Endpoint
	// version is that of the table of endpoints, and regrouped is closed once any group has changed since.
	version   uint64
	regrouped <-chan struct{}
	endpoints int
	// paused are the endpoints whose groups the index lacks, and resumed those that have yet to hear what they missed meanwhile.
	paused, resumed []string
	// met are the new backlogs, until the Writer has noted which holds expired during them.
	met []newBacklog
}

// listeners returns the endpoints to tell about an account.
type listeners func(chain.Address) []*Endpoint

func (a *audience) all(account chain.Address) []*Endpoint { return a.of[account] }

func (a *audience) isCurrent(version uint64) bool {
	select {
	case <-a.regrouped:
		return false
	default:
		return a.of != nil && a.version == version
	}
}

// loadAudience returns the audience of the payments after a seq. What comes before is left to the backlogs.
func loadAudience(ctx context.Context, tx transaction, groups *access.Groups, version, head uint64) (audience, error) {
	a := audience{of: map[chain.Address][]*Endpoint{}, version: version, regrouped: groups.Changed()}
	var err error
	if a.met, err = meetEndpoints(ctx, tx, head); err != nil {
		return a, err
	}
	all, err := loadEndpoints(ctx, tx, "WHERE owed_to IS NOT NULL")
	a.endpoints = len(all)
	for i := 0; i < len(all) && err == nil; i++ {
		switch e, group := &all[i], groups.Find(all[i].Group); {
		case e.Group == "":
			a.of[e.Account] = append(a.of[e.Account], e)
		case group == nil:
			a.paused, err = append(a.paused, e.ID), openBacklog(ctx, tx, e.ID, head)
		default:
			for _, member := range group.Members {
				a.of[member] = append(a.of[member], e)
			}
			err = closeBacklog(ctx, tx, e.ID, head)
		}
	}
	if err == nil {
		a.resumed, err = loadResumed(ctx, tx)
	}
	return a, err
}

// A recipient is whom a message is for. member is zero unless the endpoint is a group's.
type recipient struct {
	endpoint string
	member   chain.Address
}

func (e *Endpoint) recipient(account chain.Address) recipient {
	if e.Group == "" {
		return recipient{endpoint: e.ID}
	}
	return recipient{e.ID, account}
}

func (r recipient) memberColumn() any {
	if r.member == (chain.Address{}) {
		return nil
	}
	return r.member[:]
}
