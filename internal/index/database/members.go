package database

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/access"
)

// A Label names all the groups that an account is in, in order and with commas between. An issuer counts as a group of one.
type Label string

// Names lists those groups.
func (l Label) Names() []string {
	return strings.FieldsFunc(string(l), func(r rune) bool { return r == ',' })
}

// longestStoredLabel keeps a key of the table flows well within what PostgreSQL can index.
const longestStoredLabel = 500

// stored is how the table flows names the label.
func (l Label) stored() Label {
	if len(l) <= longestStoredLabel {
		return l
	}
	return Label(fmt.Sprintf("#%x", sha256.Sum256([]byte(l))))
}

func issuerLabel(issuer chain.Address) Label {
	return Label(api.IssuerPrefix + strings.ToLower(issuer.String()))
}

// A roster stands for some groups' members. It has a word for each group: its name and its digest.
type roster string

func rosterOf(groups []*access.Group) roster {
	words := make([]string, len(groups))
	for i, g := range groups {
		words[i] = g.Name + "=" + g.Digest.String()
	}
	return roster(strings.Join(words, " "))
}

func (r roster) has(groups []*access.Group) bool {
	listed := map[string]bool{}
	for word := range strings.FieldsSeq(string(r)) {
		listed[word] = true
	}
	return !slices.ContainsFunc(strings.Fields(string(rosterOf(groups))), func(word string) bool { return !listed[word] })
}

// withIssuers appends a group for each issuer whose issues or redemptions have been counted.
func withIssuers(ctx context.Context, from querier, groups []*access.Group) ([]*access.Group, error) {
	names, err := collect(ctx, from, func(name *string) []any { return []any{name} },
		"SELECT DISTINCT CASE kind WHEN 'issue' THEN source ELSE target END FROM flows WHERE kind IN ('issue', 'redemption')")
	slices.Sort(names)
	for _, name := range names {
		var issuer chain.Address
		if err := issuer.UnmarshalText([]byte(strings.TrimPrefix(name, api.IssuerPrefix))); err != nil {
			return nil, err
		}
		groups = append(slices.Clip(groups), access.NewGroup(name, []chain.Address{issuer}))
	}
	return groups, err
}

// labels has the label of each account that is in a group.
type labels map[chain.Address]Label

// A membership is the table members. It never changes.
type membership struct {
	rosters [2]roster
	// former has the accounts that the last change concerned, with the labels that they had before it.
	present, former labels
	// long has the labels that are stored by their hashes.
	long map[Label]Label
}

// spellOut undoes Label.stored.
func (m *membership) spellOut(stored Label) Label { return cmp.Or(m.long[stored], stored) }

func (m *membership) labelOf(account chain.Address) Label { return m.present[account] }

func (m *membership) formerLabelOf(account chain.Address) Label {
	if label, changed := m.former[account]; changed {
		return label
	}
	return m.present[account]
}

func loadMembership(ctx context.Context, from querier, rosters [2]roster) (*membership, error) {
	type member struct {
		account chain.Address
		label   Label
		former  *Label
	}
	members, err := collect(ctx, from, func(m *member) []any { return []any{bytesInto(m.account[:]), &m.label, &m.former} }, "SELECT account, label, former FROM members")
	m := &membership{rosters, make(labels, len(members)), labels{}, map[Label]Label{}}
	for _, each := range members {
		if m.present[each.account] = each.label; each.former != nil {
			m.former[each.account] = *each.former
		}
		for _, label := range [...]Label{each.label, m.former[each.account]} {
			if len(label) > longestStoredLabel {
				m.long[label.stored()] = label
			}
		}
	}
	return m, err
}

// changesTo returns the account, new label and present label of each account that some groups would label otherwise.
func (m *membership) changesTo(groups []*access.Group) (changes [][]any) {
	wanted := make(labels, len(m.present))
	for account := range m.present {
		wanted[account] = ""
	}
	for _, g := range groups {
		for _, account := range g.Members {
			wanted[account] = Label(strings.TrimPrefix(string(wanted[account])+","+g.Name, ","))
		}
	}
	for account, label := range wanted {
		if label != m.present[account] {
			changes = append(changes, []any{account[:], string(label), string(m.present[account])})
		}
	}
	return changes
}

func (db *DB) saveMembers(ctx context.Context, tx transaction, changes [][]any) error {
	if err := execAll(ctx, tx, []any{"DELETE FROM members WHERE label = ''"}, []any{"UPDATE members SET former = NULL WHERE former IS NOT NULL"}); err != nil {
		return err
	}
	return db.execEach(ctx, tx, `INSERT INTO members (account, label, former) VALUES ($1, $2, $3)
		ON CONFLICT (account) DO UPDATE SET label = excluded.label, former = excluded.former`, changes)
}
