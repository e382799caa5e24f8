package httpapi

import (
	"context"
	"maps"
	"slices"
	"strings"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/access"
	"kestrel/internal/index/database"
)

func (q *queries) settlement(p *params) query { return q.settle(p.month()) }

func (q *queries) settlementBetween(p *params) query { return q.settle(p.closedPeriod()) }

func (q *queries) settle(from, to api.Timestamp) query {
	return func(ctx context.Context, s *snapshot) (any, error) {
		groups, err := q.groupsToSettle(ctx)
		if err != nil {
			return nil, err
		}
		period, span, err := s.cover(ctx, from, to)
		if err == nil {
			err = s.markFees(ctx, &period, span, func(a chain.Address) bool {
				return slices.ContainsFunc(groups, func(g *access.Group) bool { return g.Has(a) })
			})
		}
		if err != nil {
			return nil, err
		}
		flows, err := q.Books.AllFlows(ctx, s.View, groups, from, to)
		r := report{parties: map[string]*api.Party{}, withIssuers: grantOf(ctx).all && q.Scope.All()}
		for _, g := range groups {
			r.parties[g.Name] = &api.Party{Name: g.Name}
		}
		for i := range flows {
			r.add(&flows[i])
		}
		if q.Scope.All() { // An issue names only its recipient, so no other index has all that a member issued, or can tell whether it has.
			r.addPositions(flows, groups)
		}
		return api.Settlement{Period: period, Currency: s.health.Currency, Parties: r.list(), AsOf: s.asOf}, explainCounting(err)
	}
}

// groupsToSettle returns those that the token is for.
func (q *queries) groupsToSettle(ctx context.Context) ([]*access.Group, error) {
	g := grantOf(ctx)
	groups := slices.DeleteFunc(q.Groups.All(), func(group *access.Group) bool { return !g.coversGroup(group.Name) })
	switch {
	case g.all && q.Groups.HasUnknown(): // The gate has refused a token that names one.
		return nil, errUnknownGroup
	case len(groups) == 0 && !g.all:
		return nil, failure(api.IndexForbidden, "the token is for no group")
	case len(groups) == 0:
		return nil, failure(api.IndexNotHeld, "this index adds up no flows, since it has no groups")
	}
	for _, group := range groups {
		if _, err := q.findGroup(ctx, group.Name); err != nil {
			return nil, err
		}
	}
	return groups, nil
}

// A report adds up flows for the groups that its reader may see. The members of other groups count among everybody else.
type report struct {
	parties     map[string]*api.Party
	withIssuers bool
}

func isIssuer(name string) bool { return strings.HasPrefix(name, api.IssuerPrefix) }

// named returns the names in a label that the reader may see, and the parties among them.
func (r *report) named(label database.Label) (names []string, parties []*api.Party) {
	for _, name := range label.Names() {
		if r.parties[name] == nil && r.withIssuers && isIssuer(name) {
			r.parties[name] = &api.Party{Name: name}
		}
		if party := r.parties[name]; party != nil {
			names, parties = append(names, name), append(parties, party)
		} else if isIssuer(name) {
			names = append(names, name)
		}
	}
	return names, parties
}

func (r *report) add(f *database.Flow) {
	sources, payers := r.named(f.Source)
	targets, payees := r.named(f.Target)
	for _, party := range payers {
		switch f.Kind {
		case database.PartRefund:
			f.AddTo(&party.FeesRefunded)
		case api.EntryIssue:
			f.AddTo(&party.Issued)
		}
		if !slices.Contains(payees, party) {
			f.AddTo(&flowWith(party, targets).Out)
		}
	}
	for _, party := range payees {
		switch f.Kind {
		case api.EntryPart:
			f.AddTo(&party.Fees)
		case api.EntryRedemption:
			f.AddTo(&party.Redeemed)
		}
		if !slices.Contains(payers, party) {
			f.AddTo(&flowWith(party, sources).In)
		}
	}
}

func flowWith(party *api.Party, others []string) *api.Flow {
	at, found := slices.BinarySearchFunc(party.Flows, others, func(f api.Flow, others []string) int { return slices.Compare(f.With, others) })
	if !found {
		party.Flows = slices.Insert(party.Flows, at, api.Flow{With: others})
	}
	return &party.Flows[at]
}

func (r *report) list() (parties []api.Party) {
	for _, name := range slices.Sorted(maps.Keys(r.parties)) {
		party := r.parties[name]
		for i := range party.Flows {
			f := &party.Flows[i]
			f.Net.Sub(&f.In.Amount.Int, &f.Out.Amount.Int)
		}
		parties = append(parties, *party)
	}
	return parties
}

// addPositions must follow add, which finds the issuers.
func (r *report) addPositions(flows []database.Flow, groups []*access.Group) {
	for _, party := range r.parties {
		party.Position = new(api.Sum)
	}
	sides := map[database.Label][]*api.Party{}
	sidesOf := func(label database.Label) []*api.Party {
		if _, known := sides[label]; !known {
			sides[label] = r.sidesOf(label, groups)
		}
		return sides[label]
	}
	for i := range flows {
		var moved api.Total
		flows[i].AddTo(&moved)
		for _, party := range sidesOf(flows[i].Source) {
			party.Position.Sub(&party.Position.Int, &moved.Amount.Int)
		}
		for _, party := range sidesOf(flows[i].Target) {
			party.Position.Add(&party.Position.Int, &moved.Amount.Int)
		}
	}
}

// sidesOf returns the parties on whose side the accounts with a label are. A side is a group with all of its issuers.
func (r *report) sidesOf(label database.Label, groups []*access.Group) (parties []*api.Party) {
	names := label.Names()
	for name, party := range r.parties {
		onSide := func(other string) bool {
			return other == name || slices.ContainsFunc(groups, func(g *access.Group) bool { return isSideOf(g, name) && isSideOf(g, other) })
		}
		if slices.ContainsFunc(names, onSide) {
			parties = append(parties, party)
		}
	}
	return parties
}

func isSideOf(g *access.Group, name string) bool { return g.Name == name || hasIssuer(g, name) }

func hasIssuer(g *access.Group, name string) bool {
	var issuer chain.Address
	address, found := strings.CutPrefix(name, api.IssuerPrefix)
	return found && issuer.UnmarshalText([]byte(address)) == nil && g.Has(issuer)
}
