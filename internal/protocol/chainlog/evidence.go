package chainlog

import (
	"encoding/json"
	"fmt"
	"slices"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/state/store"
)

// Evidence holds proof that validators signed two things where they may sign one.
// One proof of each kind convicts a key, so no more is kept.
type Evidence []api.Evidence

// Accuse keeps two conflicting things that a validator has signed.
func (l *Log) Accuse(v chain.Validator, kind string, first, second []byte) {
	proof := api.Evidence{Validator: v, Kind: kind, First: first, Second: second}
	if slices.ContainsFunc(l.Evidence, func(e api.Evidence) bool { return e.Repeats(&proof, l.Network) }) {
		return
	}
	row, err := json.Marshal(proof)
	if err != nil {
		panic(err)
	}
	l.Store.Put(store.Evidence, uint64(len(l.Evidence)), row)
	l.Evidence, l.disk.dirty = append(l.Evidence, proof), true
	l.Logger.Error("a validator signed two conflicting things", "validator", v, "kind", kind)
}

func (e *Evidence) load(s *store.Store) error {
	for {
		row, err := s.Get(store.Evidence, uint64(len(*e)))
		if row == nil {
			return err
		}
		var proof api.Evidence
		if err := json.Unmarshal(row, &proof); err != nil {
			return fmt.Errorf("%w: evidence: %w", store.ErrCorrupt, err)
		}
		*e = append(*e, proof)
	}
}

// compareHeaders looks for a proposer who signed another partial block than ours, with the same seq in the same term.
func (l *Log) compareHeaders(verified ...*chain.Partial) {
	for _, theirs := range verified {
		if theirs == nil || theirs.Seq == 0 {
			continue
		}
		if ours := l.at(theirs.Seq); ours != nil && ours.Term == theirs.Term && ours.Hash != theirs.Hash {
			l.Accuse(ours.Proposer(), "header", ours.Header.Append(nil), theirs.Header.Append(nil))
		}
	}
}
