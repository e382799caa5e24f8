package chain

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"testing"
)

// A trieEntry's bits are those of its expiry, if the trie has them, and of its fingerprint.
type trieEntry struct {
	bits  string
	print Print
}

func entryOf(a Absence) trieEntry {
	if a.ForgottenAt != 0 {
		return trieEntry{fmt.Sprintf("%064b", a.Print), a.Print}
	}
	return trieEntry{fmt.Sprintf("%032b%064b", a.Expiry, a.Print), a.Print}
}

// descend returns the root of some entries whose first so many bits are equal, and the page and the path of one that they may lack.
func descend(entries []trieEntry, depth int, towards trieEntry) (root Hash, page Bytes, path []Hash) {
	if len(entries) <= PrintsPerPage && depth >= len(towards.bits)-PrintBits || len(entries) == 0 {
		var listed []Print
		for _, e := range entries {
			listed = append(listed, e.print)
		}
		page = AppendPrints(Bytes{}, slices.Sorted(slices.Values(listed)))
		return PrintsLeaf(page), page, []Hash{}
	}
	var halves [2][]trieEntry
	for _, e := range entries {
		halves[e.bits[depth]-'0'] = append(halves[e.bits[depth]-'0'], e)
	}
	var roots [2]Hash
	side := towards.bits[depth] - '0'
	roots[1-side], _, _ = descend(halves[1-side], depth+1, towards)
	roots[side], page, path = descend(halves[side], depth+1, towards)
	return PrintsBranch(roots[0], roots[1]), page, append(path, roots[1-side])
}

type absenceCase struct {
	Name     string       `json:"name"`
	ID       ID           `json:"id,omitzero"`
	Request  *Request     `json:"request,omitempty"`
	AfterEnd bool         `json:"after_end,omitzero"`
	Holds    bool         `json:"holds"`
	Proof    AbsenceProof `json:"proof"`
}

func (c *absenceCase) claim() Absence {
	if c.Request != nil {
		return must(c.Request.Absence())
	}
	return must(c.ID.Absence())
}

// An absenceScene has one second with 40 purchases and a request, one with a single purchase, and a paid link.
type absenceScene struct {
	*sample
	seconds, lasting []trieEntry
	successor        *Network
	cases            []absenceCase
}

const lastClosed Expiry = 1_800_000_020

func (s *absenceScene) purchase(expiry Expiry, amount Amount) absenceCase {
	return absenceCase{ID: (&Purchase{Amount: amount, Expiry: expiry}).ID(s.network.ID)}
}

func (s *absenceScene) request(since, expiry Expiry, amount Amount) absenceCase {
	return absenceCase{Request: &Request{
		ChainID: s.network.ID, Payee: s.accounts[0].Address, Amount: amount, Since: since, Expiry: expiry, Salt: Salt([]byte(RequestMark + "order")),
	}}
}

func (s *absenceScene) closed(through Expiry) Closed {
	c := Closed{From: lastClosed - 15, Through: through}
	c.Seconds, _, _ = descend(s.seconds, 0, s.seconds[0])
	c.Lasting, _, _ = descend(s.lasting, 0, s.lasting[0])
	return c
}

// add gives a case the path of another's claim, under a header of a slot. Without a slot it rests on the successor.
func (s *absenceScene) add(name string, holds bool, c, pathOf absenceCase, slot Slot) {
	c.Name, c.Holds, c.AfterEnd = name, holds, c.AfterEnd || slot == 0
	entries, p := s.seconds, &c.Proof
	if pathOf.claim().ForgottenAt != 0 {
		entries = s.lasting
	}
	_, p.Page, p.Path = descend(entries, 0, entryOf(pathOf.claim()))
	if p.Closed, p.Headers = s.successor.Parent.Closed, []Header{}; slot != 0 {
		p.Closed, p.State, p.AccountsRoot = s.closed(lastClosed), s.state, s.pages().Root()
		p.State.Closed = p.Closed.Hash()
		header := s.headers[2]
		header.Slot, header.StateRoot = slot, p.State.Root(p.AccountsRoot)
		header.Sign(s.network.ID, s.validators[header.Proposer()])
		p.Anchor = Anchor{Headers: []Header{header}, Certificate: s.certificate(header)}
	}
	s.cases = append(s.cases, c)
}

func (s *sample) absenceScene() *absenceScene {
	const busy, day = lastClosed - 10, 86_400
	scene, slot := &absenceScene{sample: s}, lastClosed.LastSlot()+1
	paid, link := scene.request(0, busy, 1), scene.request(busy-day, busy, 1)
	scene.seconds = []trieEntry{entryOf(paid.claim()), entryOf(new(scene.purchase(busy+1, 1)).claim())}
	for amount := range Amount(40) {
		scene.seconds = append(scene.seconds, entryOf(new(scene.purchase(busy, amount)).claim()))
	}
	scene.lasting = []trieEntry{entryOf(link.claim())}
	terms := s.network.Genesis
	terms.Parent = &ParentChain{Chain: s.network.ID, Genesis: terms, Base: s.whole.Header, Ledger: Hash{2}, Closed: scene.closed(Never - 1), Nonce: Hash{3}}
	scene.successor = must(NewNetwork(terms))

	own := func(name string, holds bool, c absenceCase, slot Slot) { scene.add(name, holds, c, c, slot) }
	unsent, settled := scene.purchase(busy, 40), scene.purchase(busy, 7)
	own("a purchase in a busy second", true, unsent, slot)
	own("a purchase in an empty second", true, scene.purchase(busy+2, 1), slot)
	own("an unpaid request", true, scene.request(0, busy, 2), slot)
	own("an unpaid link", true, scene.request(busy-day, busy, 2), slot)
	own("a purchase that outlasts an ended chain", true, scene.purchase(lastClosed+9, 1), 0)
	own("a link that outlasts an ended chain", true, scene.request(busy, busy+day, 1), 0)
	own("a settled purchase", false, settled, slot)
	own("a paid request", false, paid, slot)
	own("a paid link", false, link, slot)
	own("a purchase that has not expired", false, scene.purchase(lastClosed+1, 1), slot)
	own("a link that has not expired", false, scene.request(busy, lastClosed+1, 1), slot)
	own("a purchase from before the first second", false, scene.purchase(busy-6, 1), slot)
	own("a link whose record may be gone", false, scene.request(busy-15*day, lastClosed-14*day, 1), slot)
	own("a link whose record may be gone from an ended chain", false, scene.request(busy-15*day, busy-13*day-10, 1), 0)
	own("a header from before the second closed", false, unsent, slot-2)
	unsent.AfterEnd = true
	own("a header of a chain that has a successor", false, unsent, slot)
	scene.add("another second's page", false, settled, scene.purchase(busy+1, 2), slot)
	for amount := Amount(40); len(scene.cases) == 17; amount++ {
		if other := scene.purchase(busy, amount); (PrintOf(other.ID)^PrintOf(settled.ID))>>63 == 1 {
			scene.add("another page of its second", false, settled, other, slot)
		}
	}
	return scene
}

func (s *absenceScene) verify(c *absenceCase) error {
	network := s.network
	if c.AfterEnd {
		network = network.SucceededBy(s.successor)
	}
	if c.Request != nil {
		return c.Proof.VerifyRequest(network, *c.Request)
	}
	return c.Proof.VerifyPurchase(network, c.ID)
}

func (s *sample) absenceVectors() object {
	scene := s.absenceScene()
	return object{"successor": scene.successor.Genesis, "successor_id": scene.successor.ID, "cases": scene.cases}
}

func TestAProofOfAbsenceHoldsOnlyForWhatIsAbsentForGood(t *testing.T) {
	scene := newSample().absenceScene()
	for _, c := range scene.cases {
		if err := scene.verify(&c); (err == nil) != c.Holds || err != nil && !errors.Is(err, ErrProof) {
			t.Errorf("%s: %v", c.Name, err)
		}
	}
	provisional, unknownEnd, foreign := scene.cases[0], scene.cases[4], scene.cases[2]
	provisional.Proof.Certificate, unknownEnd.AfterEnd, foreign.Request = nil, false, new(*foreign.Request)
	foreign.Request.ChainID[0]++
	for name, c := range map[string]absenceCase{"no certificate": provisional, "no known successor": unknownEnd, "another chain's request": foreign} {
		if scene.verify(&c) == nil {
			t.Errorf("it holds with %s", name)
		}
	}
}

func TestProofsBeginWithTheFirstExpiryThatIsWhollyRemembered(t *testing.T) {
	for _, c := range []struct {
		guardedFrom, after Slot
		want               Expiry
	}{{0, 0, 1}, {0, 200, 101}, {0, 201, 102}, {181, 200, 151}, {202, 201, 162}} {
		if got := (&Committee{GuardedFrom: c.guardedFrom}).FirstProven(c.after); got != c.want {
			t.Errorf("%+v gives %d", c, got)
		}
	}
}

func FuzzAbsenceProof(f *testing.F) {
	scene := newSample().absenceScene()
	for _, c := range scene.cases {
		f.Add(must(json.Marshal(c.Proof)))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		for _, c := range scene.cases[6:9] { // These have been settled.
			if c.Proof = (AbsenceProof{}); json.Unmarshal(text, &c.Proof) != nil {
				return
			}
			for _, c.AfterEnd = range []bool{false, true} {
				if scene.verify(&c) == nil {
					t.Fatalf("%s is proven absent", c.Name)
				}
			}
		}
	})
}
