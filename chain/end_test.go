package chain

import (
	"bytes"
	"encoding/json"
	"errors"
	"slices"
	"testing"
)

func (c *council) end(succession []*Act, keys ...PrivateKey) *EndProof {
	return &EndProof{Act: c.act(0, &End{Nonce: Hash{1}}, keys...), Succession: succession}
}

// appoint returns a succession in which the genesis's operators give way to one other key.
func (c *council) appoint(key PrivateKey) []*Act {
	return []*Act{c.act(0, &SetOperators{Operators: []PublicKey{key.Public()}}, c.operators...)}
}

func (c *council) successor(signers ...PrivateKey) Genesis {
	base := Header{Seq: 7, Block: 2, Part: 2, Term: Round(1).Term(0)}
	base.Sign(c.network.ID, NewKey(seed(0xff)))
	g := c.network.Genesis
	g.Parent = &ParentChain{Chain: c.network.ID, Genesis: g, Base: base, Ledger: Hash{2}, Nonce: Hash{3}, End: c.end(nil, c.operators...)}
	g.Parent.Act = must(NewNetwork(g)).SuccessorAct()
	for _, key := range signers {
		g.Parent.Act.Approve(key)
	}
	return g
}

func TestOnlyTheOperatorsInOfficeEndAChain(t *testing.T) {
	c, left, right := newCouncil(t, 4), NewKey(seed(0xa0)), NewKey(seed(0xa1))
	onLeft, onRight := c.appoint(left), c.appoint(right)
	forged, repeated := c.end(nil, c.operators[:3]...), c.end(nil, c.operators[0])
	forged.Act.Approvals[1].Signature[0]++
	repeated.Act.Approvals = slices.Repeat(repeated.Act.Approvals, 3)
	for name, test := range map[string]struct {
		end      *EndProof
		executed []*Act
		want     error
	}{
		"three of four":                       {c.end(nil, c.operators[:3]...), nil, nil},
		"two of four, and strangers":          {c.end(nil, c.operators[0], c.operators[1], left, right), nil, ErrUnauthorized},
		"one key three times":                 {repeated, nil, ErrUnauthorized},
		"a false signature":                   {forged, nil, ErrSignature},
		"retired operators":                   {c.end(nil, c.operators...), onLeft, ErrUnauthorized},
		"those whom retired ones appointed":   {c.end(onRight, right), onLeft, ErrUnauthorized},
		"a verifier that is behind":           {c.end(onLeft, left), nil, nil},
		"both sides of a fork, seen on one":   {c.end(onLeft, left, right), onLeft, nil},
		"both sides of a fork, on the other":  {c.end(onLeft, left, right), onRight, nil},
		"another chain":                       {newCouncil(t, 5).end(nil, c.operators...), nil, ErrUnauthorized},
		"another kind of act":                 {&EndProof{Act: c.act(0, &SetReserve{}, c.operators...)}, nil, ErrProof},
		"nothing":                             {new(EndProof), nil, ErrProof},
		"a succession that nobody has signed": {c.end([]*Act{c.act(0, onLeft[0].Change, left)}, left), nil, ErrUnauthorized},
	} {
		if err := c.network.VerifyEnd(test.end, test.executed); !errors.Is(err, test.want) {
			t.Errorf("%s: got %v, want %v", name, err, test.want)
		}
	}
}

func TestNoBlockEndsAChainOrNamesItsSuccessor(t *testing.T) {
	c := newCouncil(t, 1)
	c.expect(c.end(nil, c.operators...).Act, Declined, ErrActDeclined)
	c.expect(c.act(0, new(Succeed), c.operators...), Declined, ErrActDeclined)
}

func TestTheOperatorsSignAllOfASuccessor(t *testing.T) {
	c := newCouncil(t, 4)
	verify := func(g Genesis) error {
		var sent Genesis
		if err := json.Unmarshal(must(json.Marshal(g)), &sent); err != nil {
			return err
		}
		successor, err := NewNetwork(sent)
		if err != nil {
			return err
		}
		return successor.VerifyParent()
	}
	if err := verify(c.successor(c.operators[:3]...)); err != nil {
		t.Fatal(err)
	}
	for name, spoil := range map[string]func(*Genesis){
		"too few signatures": func(g *Genesis) { g.Parent.Act.Approvals = g.Parent.Act.Approvals[:2] },
		"no act":             func(g *Genesis) { g.Parent.Act = nil },
		"no end":             func(g *Genesis) { g.Parent.End = nil },
		"another ledger":     func(g *Genesis) { g.Parent.Ledger[0]++ },
		"another nonce":      func(g *Genesis) { g.Parent.Nonce[0]++ },
		"other ancestors":    func(g *Genesis) { g.Parent.Base.Ancestors[0]++ },
		"another base":       func(g *Genesis) { g.Parent.Base = c.network.Origin().Header },
		"another parent":     func(g *Genesis) { g.Parent.Genesis.Name = "other" },
		"other validators":   func(g *Genesis) { g.Validators = []PublicKey{c.issuer.Public()} },
		"another supply":     func(g *Genesis) { g.Supply++ },
	} {
		g := c.successor(c.operators...)
		if spoil(&g); verify(g) == nil {
			t.Errorf("a successor with %s verifies", name)
		}
	}
	successor := must(NewNetwork(c.successor(c.operators...)))
	if err := c.network.VerifySuccessor(successor, c.appoint(c.issuer)); !errors.Is(err, ErrUnauthorized) {
		t.Errorf("a successor by retired operators gives %v", err)
	}
}

func TestASuccessorLocksItsBaseAndNothingElse(t *testing.T) {
	c := newCouncil(t, 1)
	successor := must(NewNetwork(c.successor(c.operators...)))
	base, ended := UnlockedBase(successor.Parent.Base), c.network.SucceededBy(successor)
	if level, err := base.Verify(ended); level != Locked {
		t.Errorf("the base is %v: %v", level, err)
	}
	if _, err := base.Verify(c.network); err == nil {
		t.Error("the base is locked without a successor")
	}
	if base.Certificate.Seq++; ended.VerifyCertificate(base.Certificate) == nil {
		t.Error("another partial block is locked without votes")
	}
}

func FuzzEndProof(f *testing.F) {
	c := newCouncil(nil, 1)
	f.Add(c.end(c.appoint(c.issuer), c.issuer).Append(nil))
	f.Add((&EndProof{Act: c.successor(c.operators...).Parent.Act}).Append(nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if end, err := Decode[EndProof](encoded); err == nil {
			if _ = c.network.VerifyEnd(end, nil); !bytes.Equal(end.Append(nil), encoded) {
				t.Fatal("it encodes to other bytes")
			}
		}
	})
}
