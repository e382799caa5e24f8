package reference

import (
	"encoding/binary"
	"slices"

	"kestrel/chain"
)

const originsTable chain.Table = 10

func (g guardian) name() string { return string(binary.BigEndian.AppendUint32(g.Account[:], g.Delay)) }

// names has what follows the account in the key of each origin.
func (r *keyring) names() []string {
	names := []string{r.Guardian.name(), r.Next.name()}
	for _, address := range r.listed {
		names = append(names, string(address[:]))
	}
	return slices.Compact(names)
}

func (r *keyring) originKey(name string) chain.RecordKey {
	return originsTable.Key(r.account[:], []byte(name))
}

func (r *keyring) origin(name string) (rank uint64, sponsors []chain.Address) {
	if record, found := r.ledger.records.byKey[r.originKey(name)]; found && slices.Contains(r.names(), name) {
		sponsors = unpack(record.Value, &rank)
	}
	return rank, sponsors
}

// changeOrigins follows a change that is otherwise allowed, and reports false if it has too many sponsors.
func (r *keyring) changeOrigins(before *keyring, c *keyChange, rules chain.Rules, e *Effect) bool {
	allowed := true
	switch {
	case c.kind == "authorize_key":
		allowed = before.putOrigin(string(c.address[:]), c.signer, e)
	case c.kind == "set_guardian" && c.guardian != guardian{}:
		allowed = before.putOrigin(c.guardian.name(), c.signer, e)
	case c.kind == "revoke_key" && c.address != c.signer:
		signer := before.key(c.signer)
		for _, a := range slices.Clone(r.listed) {
			if before.goes(string(a[:]), c) && signer.covers(before.key(a)) {
				r.changeKey(&keyChange{kind: "revoke_key", address: a}, signer, rules, e)
			}
		}
		if signer.isOwner() && r.NextDue == 0 && before.goes(r.Guardian.name(), c) {
			r.changeGuard(&keyChange{kind: "set_guardian"}, rules)
		}
	}
	for _, name := range r.named {
		if _, found := r.ledger.records.byKey[r.originKey(name)]; found && !slices.Contains(r.names(), name) {
			e.Delete(r.originKey(name))
		}
	}
	return allowed
}

func (r *keyring) putOrigin(name string, signer chain.Address, e *Effect) bool {
	var highest uint64
	for _, other := range r.names() {
		rank, _ := r.origin(other)
		highest = max(highest, rank)
	}
	var sponsors []chain.Address
	_, inherited := r.origin(string(signer[:]))
	for _, a := range inherited {
		if a != signer || !slices.Contains(sponsors, a) {
			sponsors = append(sponsors, a)
		}
	}
	if len(sponsors) == 65 && r.key(signer).isOwner() {
		out := slices.Index(sponsors, signer)
		for i, a := range sponsors {
			if r.key(a) == nil || slices.Index(sponsors, a) < i {
				out = i
			}
		}
		sponsors = slices.Delete(sponsors, out, out+1)
	}
	e.Put(chain.Record{Key: r.originKey(name), Owner: r.account, Value: pack(highest+1, append(sponsors, signer))})
	return len(sponsors) < 97
}

// goes reports whether a key or a guardian goes with a revoked key.
func (r *keyring) goes(name string, c *keyChange) bool {
	ownRank, own := r.origin(string(c.signer[:]))
	suspect := func(name string) bool {
		rank, sponsors := r.origin(name)
		return slices.Contains(sponsors, c.address) && (rank > ownRank || !slices.Contains(own, c.address))
	}
	_, sponsors := r.origin(name)
	for _, a := range slices.Backward(sponsors) {
		if a == c.address {
			return suspect(name)
		}
		if slices.Contains(r.listed, a) && !suspect(string(a[:])) {
			break
		}
	}
	return false
}
