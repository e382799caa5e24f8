package database

import (
	"context"
	"maps"
	"slices"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/access"
)

// An audience says which endpoints are told of each account's payments: its own, and those of the groups that it is in.
type audience struct {
	of    map[chain.Address][]*Endpoint
	db    *DB
	scope Scope
	// former has the endpoints of the groups that each account has left or is due to leave, once for each stay.
	former map[chain.Address][]formerEndpoint
	// edits have led to groups, and are nil once that is committed.
	edits map[string][]edit
	// version is that of the table of endpoints, and groups the reading of their files.
	version   uint64
	groups    *access.GroupSet
	endpoints int
	// lists are by the groups' names. expires, unless it is zero, is when the first of their absent members counts as removed.
	lists   map[string]*memberList
	expires time.Time
	// paused are the endpoints whose groups the index lacks or may know only in part. They hear of the members that it knows.
	// resumed are those that have yet to hear what they missed, and the first has heard it up to taken.
	paused, resumed []string
	taken           missedEnd
	// behind has the endpoints that are still owed payments of accounts in of.
	behind map[string]bool
	// rereading has what paused endpoints are still owed about their known members. It is not saved, since their backlogs must stay whole for the others.
	rereading map[string]backlog
	// met are the new backlogs, until the Writer has noted which holds expired during them.
	met []newBacklog
	// numbering is the Writer's.
	numbering *Numbering
}

type formerEndpoint struct {
	Endpoint
	left Moment
}

// listeners returns the endpoints to tell of the end of an account's hold or request.
type listeners func(chain.Address, *api.Receipt) []*Endpoint

// endAt stands for such an end. It has a time, but no place on the chain.
func endAt(time api.Timestamp) *api.Receipt { return &api.Receipt{Time: time} }

// caughtUp leaves out the endpoints that are behind. They must not hear of the end of a hold or a request before its payment.
func (a *audience) caughtUp(account chain.Address, end *api.Receipt) []*Endpoint {
	return slices.DeleteFunc(slices.Clone(a.at(account, end)), func(e *Endpoint) bool { return a.behind[e.ID] })
}

func withID(endpoints []*Endpoint, id string) []*Endpoint {
	return slices.DeleteFunc(slices.Clone(endpoints), func(e *Endpoint) bool { return e.ID != id })
}

// everOf returns the ids of all the endpoints that at may return for an account.
func (a *audience) everOf(account chain.Address) (ids []string) {
	for _, e := range a.of[account] {
		ids = append(ids, e.ID)
	}
	for i := range a.former[account] {
		ids = append(ids, a.former[account][i].ID)
	}
	return ids
}

// behindOn returns the endpoints that caughtUp may leave out.
func (a *audience) behindOn(account chain.Address) []string {
	return slices.DeleteFunc(a.everOf(account), func(id string) bool { return !a.behind[id] })
}

func (a *audience) isCurrent(version uint64, groups *access.GroupSet) bool {
	return a.of != nil && a.version == version && a.groups == groups && (a.expires.IsZero() || time.Now().Before(a.expires))
}

// next returns the audience of the payments that are not stored yet. What comes before is left to the backlogs.
func (a *audience) next(ctx context.Context, tx transaction, groups *access.GroupSet, edits map[string][]edit, version uint64, p *Progress, view *View) (next audience, err error) {
	head := p.Head.Seq
	next = audience{of: map[chain.Address][]*Endpoint{}, db: a.db, scope: a.scope, version: version, groups: groups, behind: map[string]bool{}, rereading: map[string]backlog{}}
	next.former, next.edits, next.numbering = map[chain.Address][]formerEndpoint{}, edits, &p.Numbering
	if next.met, err = meetEndpoints(ctx, tx, head, &p.Numbering); err != nil {
		return next, err
	}
	all, err := loadBacklogs(ctx, tx, "owed_to IS NOT NULL ORDER BY id")
	if next.endpoints = len(all); err == nil {
		err = next.followGroups(ctx, tx, a, all, p)
	}
	owed := map[string]arrears{}
	for name, list := range next.lists {
		if len(list.backdated) > 0 && err == nil {
			owed[name], err = arrearsOf(ctx, view, list.backdated)
		}
	}
	for i := 0; i < len(all) && err == nil; i++ {
		if late, found := owed[all[i].Group]; found {
			err = next.addArrears(ctx, tx, &all[i], late)
		}
		if err == nil {
			err = next.admit(ctx, tx, a, &all[i], head)
		}
	}
	return next, err
}

func (a *audience) admit(ctx context.Context, tx transaction, before *audience, b *backlog, head uint64) error {
	e := &b.Endpoint
	if a.behind[e.ID] = b.From < b.To; e.Group == "" {
		a.of[e.Account] = append(a.of[e.Account], e)
		return nil
	}
	list := a.lists[e.Group]
	group, sound := a.groups.Find(e.Group)
	a.admitMembers(e, list, group != nil)
	if group == nil {
		a.behind[e.ID], a.paused = true, append(a.paused, e.ID)
		return openBacklog(ctx, tx, e.ID, head)
	}
	owed := b.Within(Span{To: PositionOf(head+1, 0)})
	if known, _ := before.groups.Find(e.Group); known != nil && !list.grew && slices.Contains(before.paused, e.ID) {
		owed = before.rereading[e.ID].Span
	}
	if a.behind[e.ID] = owed.From < owed.To; sound && len(list.absent) == 0 {
		return closeBacklog(ctx, tx, e.ID, owed)
	}
	if a.paused = append(a.paused, e.ID); a.behind[e.ID] {
		a.rereading[e.ID] = backlog{*e, owed}
	}
	return openBacklog(ctx, tx, e.ID, head)
}

// admitMembers adds a group's endpoint for each stay. Without a file, it leaves out those that have no end.
func (a *audience) admitMembers(e *Endpoint, list *memberList, hasFile bool) {
	byMoment := map[Moment]*Endpoint{}
	for account, stays := range list.stays {
		if !a.scope.Holds(account) { // Of another's payments the index has only some.
			continue
		}
		for _, s := range stays {
			if s.left != forever {
				a.former[account] = append(a.former[account], formerEndpoint{Endpoint{e.WebhookEndpoint, e.Added, s.joined, s.doubt != certain}, s.left})
			} else if hasFile {
				if byMoment[s.joined] == nil {
					byMoment[s.joined] = &Endpoint{e.WebhookEndpoint, e.Added, s.joined, false}
				}
				a.of[account] = append(a.of[account], byMoment[s.joined])
			}
		}
	}
}

// at returns an account's own endpoints, and those of the groups that it was in when something happened, each once. Nothing else decides that.
// A stay that is certain goes before one that is in doubt. The caller must not change the result.
func (a *audience) at(account chain.Address, r *api.Receipt) []*Endpoint {
	endpoints := a.of[account]
	if tooLate := func(e *Endpoint) bool { return e.joined != (Moment{}) && !e.joined.precedes(a.numbering, r) }; slices.ContainsFunc(endpoints, tooLate) {
		endpoints = slices.DeleteFunc(slices.Clone(endpoints), tooLate)
	}
	for i := range a.former[account] {
		e := &a.former[account][i]
		if !e.joined.precedes(a.numbering, r) || e.left.precedes(a.numbering, r) {
			continue
		}
		if same := slices.IndexFunc(endpoints, func(other *Endpoint) bool { return other.ID == e.ID }); same < 0 {
			endpoints = append(slices.Clip(endpoints), &e.Endpoint)
		} else if endpoints[same].doubtful { // It was appended above, to a copy.
			endpoints[same] = &e.Endpoint
		}
	}
	return endpoints
}

// endBacklogs is for the moment when only the paused endpoints still have one.
func (a *audience) endBacklogs(ctx context.Context, tx transaction) error {
	maps.DeleteFunc(a.behind, func(id string, _ bool) bool { return !slices.Contains(a.paused, id) })
	return a.loadResumed(ctx, tx)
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
