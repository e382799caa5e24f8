package replica

import (
	"errors"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/state/prints"
)

// A ClosedSecond has all that the proofs of absence for one expiry share, and has been checked against their root.
// It is safe for concurrent use.
type ClosedSecond struct {
	*checkedSecond
	root api.Absence
}

// Prove returns the proof for a fingerprint, from memory. The caller must not change its anchor.
func (s *ClosedSecond) Prove(print chain.Print) (api.Absence, error) {
	page, below, absent := s.set.Prove(print)
	if !absent {
		return api.Absence{}, errPresent
	}
	answer := s.root
	answer.Proof.Page, answer.Proof.Path = page, append(below, s.above...)
	return answer, nil
}

// A checkedSecond is one expiry's fingerprints, and the path that leads from them to a root.
type checkedSecond struct {
	expiry chain.Expiry
	closed chain.Closed
	set    *prints.Set
	above  []chain.Hash
}

// check says why the second's proofs would not convince a client. One path will do, since all pages are under the set's root.
func (s *checkedSecond) check() error {
	for claim := (chain.Absence{Expiry: s.expiry}); ; claim.Print++ {
		page, below, _ := s.set.Prove(claim.Print)
		path := chain.AbsencePath{Closed: s.closed, Page: page, Path: append(below, s.above...)}
		if err := checkAbsence(&path, claim, s.closed.Through); !errors.Is(err, errPresent) {
			return err
		}
	}
}

// keptPrints bounds the seconds that are kept for further proofs, beside the latest. Each fingerprint takes about 16 bytes.
const keptPrints = 1 << 21
