package replica

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/state/store"
)

func actKey(subject string, version uint64) uint64 {
	sum := sha256.Sum256(be.AppendUint64([]byte(subject), version))
	return be.Uint64(sum[:])
}

// actRows notes where a frame used up versions. The frame may yet be revoked or pruned, so a row is only a hint.
func actRows(f *chain.Frame, put func(store.Table, uint64, []byte)) {
	for i := range f.Receipts {
		if r := &f.Receipts[i]; r.Act != nil && r.Outcome.Settles() {
			put(store.Acts, actKey(r.Act.Change.Subject(), r.Act.Version), placeOf(f.Header.Seq, uint32(i)).append(nil))
		}
	}
}

// Act returns the final receipt of the act that used a version of a subject, with its proof. It fails with
// ErrNotFound if no final block has used that version, and with ErrPruned if the history lacks the one that did.
func (ps *Payments) Act(subject string, version uint64) (api.Payment, error) {
	next := ps.blocks.published.Load().tip(chain.Final).Governance().For(subject, ps.finalRecord).Version(subject)
	v := ps.blocks.published.Load()
	final := v.tip(chain.Final)
	if next <= version {
		return api.Payment{}, fmt.Errorf("a final act on version %d of %q: %w", version, subject, ErrNotFound)
	}
	missing := fmt.Errorf("version %d of %q was used %w", version, subject, ErrPruned)
	row, err := ps.store.Get(store.Acts, actKey(subject, version))
	if err != nil {
		return api.Payment{}, err
	}
	if len(row) != placeSize || readPlace(row).seq() > final.Header.Seq {
		return api.Payment{}, missing
	}
	at := readPlace(row)
	frame, err := ps.blocks.frame(v, at.seq())
	if errors.Is(err, ErrPruned) || err == nil && !usesVersion(frame, at.index(), subject, version) {
		return api.Payment{}, missing
	} else if err != nil {
		return api.Payment{}, err
	}
	return ps.provenAt(v, at)
}

func (ps *Payments) provenAt(v *view, at place) (api.Payment, error) {
	receipt, err := ps.receiptAt(v, at)
	if err != nil {
		return api.Payment{}, err
	}
	proof, err := ps.proveReceipt(v, receipt)
	return api.Payment{ID: receipt.ID, State: api.StateAt(v.level(at.seq())), Receipt: receipt, Proof: proof, AsOf: api.AsOf{Position: v.tip(chain.Final).Header.Position()}}, err
}

// Act is as in Payments, up to the base, which need not close a block.
func (k *Kept) Act(subject string, version uint64) (api.Payment, error) {
	ps := k.replica.Payments
	v := ps.blocks.published.Load()
	for seq := v.final + 1; seq <= k.base.Seq; seq++ {
		frame, err := ps.blocks.frame(v, seq)
		if err != nil {
			return api.Payment{}, err
		}
		for i := range frame.Receipts {
			if usesVersion(frame, i, subject, version) {
				return ps.provenAt(v, placeOf(seq, uint32(i)))
			}
		}
	}
	answer, err := ps.Act(subject, version)
	if err == nil && !k.Has(answer.Receipt) {
		return api.Payment{}, fmt.Errorf("a kept act on version %d of %q: %w", version, subject, ErrNotFound)
	}
	return answer, err
}

func usesVersion(f *chain.Frame, index int, subject string, version uint64) bool {
	if index >= len(f.Receipts) {
		return false
	}
	r := &f.Receipts[index]
	return r.Act != nil && r.Outcome.Settles() && r.Act.Version == version && r.Act.Change.Subject() == subject
}

// RecordsAt returns the look-up that [chain.Governance.For] takes.
func (r *Reader) RecordsAt(level chain.Level) func(chain.RecordKey) (chain.Record, bool) {
	return func(key chain.RecordKey) (chain.Record, bool) {
		record, exists, _ := r.Record(key, level)
		return record, exists
	}
}
