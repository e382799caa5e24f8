package replica_test

import (
	"errors"
	"os"
	"testing"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/replica"
)

// newCountry returns a node whose ledger has 18 extents and some more sections, and one checkpoint.
func newCountry(t *testing.T) *vault {
	network, dir := chaintest.NewNetworkIn(chain.LatestProtocol, 3, 40, firstSlot), t.TempDir()
	network.Opening = network.Opening.WithSmallSections()
	node := network.NewNodeIn(dir, replica.Options{CheckpointEvery: 2, Origin: crowdedLedger(network, 19_000)})
	v := &vault{T: t, Node: node, network: network, dir: dir}
	v.Options.Origin = nil
	t.Cleanup(func() { _ = v.Store.Close() })
	grow(network, node, 3)
	return v
}

// payAround changes some balances in every extent, and saves one checkpoint.
func (v *vault) payAround() {
	purchases := v.network.Openings(1, 10)
	for i := range 100 {
		p := v.network.Purchase(1, 2, 1)
		p.Payee = laterAddress(190*i + int(v.Head().Header.Seq))
		purchases = append(purchases, p)
	}
	v.Finalize(purchases...)
	v.Finalize()
}

// expectSound has every checkpoint loaded, and the latest sent in reads that end inside its pieces. Each piece must then fit the certified root.
func (v *vault) expectSound() {
	v.Helper()
	other := v.network.NewNode(replica.Options{})
	offer, _ := v.Snapshots.OfferSnapshot(0, replica.SnapshotCursor{})
	for at := offer.From; at.Offset < offer.Left; at.Offset += 5000 {
		if err := other.Download().Add(at, v.Snapshots.ReadSnapshot(at, 5000)); err != nil {
			v.Fatal(err)
		}
	}
	if err := errors.Join(other.Restore(nil), other.CheckCheckpoints(), v.CheckCheckpoints()); err != nil {
		v.Fatal(err)
	}
}

func TestALargeLedgersCheckpointsWriteASmallPartOfItAndAllByTurns(t *testing.T) {
	v := newCountry(t)
	first, whole := v.segments(), 0
	for _, file := range first {
		whole = max(whole, 18*int(file.Size())) // Equal extents are one file.
	}
	for round := range 16 {
		if round == 2 {
			v.reopen()
		}
		before, written := v.segments(), 0
		v.payAround()
		for path, file := range v.segments() {
			if old := before[path]; old == nil || !os.SameFile(old, file) {
				written += int(file.Size())
			}
		}
		if written == 0 || written > whole/8 {
			t.Fatalf("checkpoint %d wrote %d of %d bytes again", round, written, whole)
		}
	}
	for path := range v.segments() {
		if first[path] != nil {
			t.Errorf("%s was never renewed, or is left over", path)
		}
	}
	v.expectSound()
}

func TestTheNextCheckpointRenewsDamagedExtents(t *testing.T) {
	v, damages := newCountry(t), 0
	v.payAround()
	damaged := v.segments()
	for path := range damaged {
		data, _ := os.ReadFile(path)
		data[len(data)/3]++
		if err := os.WriteFile(path, data[:len(data)*(damages%3)/2], 0o600); err != nil {
			t.Fatal(err)
		}
		damages++
	}
	v.payAround()
	v.payAround()
	for path := range v.segments() {
		if damaged[path] != nil {
			t.Errorf("%s is still in use", path)
		}
	}
	v.reopen()
	v.expectSound()
	if balance, _ := v.Balance(laterAddress(0), chain.Final); balance != 1000*chain.Unit {
		t.Errorf("an idle account has %v", balance)
	}
}
