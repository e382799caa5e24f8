package replica_test

import (
	"testing"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

// An indexCounter counts the reads of the index of purchases.
type indexCounter struct {
	store.Engine
	reads int
}

func (c *indexCounter) Get(key store.Key) ([]byte, error) {
	if key.Table == store.Purchases {
		c.reads++
	}
	return c.Engine.Get(key)
}

func TestLookUpsOfExpiredPurchasesShareTheirReadsOfTheIndex(t *testing.T) {
	network := chaintest.NewNetwork(1, 4, firstSlot)
	node := network.NewNode(replica.Options{})
	disk := &indexCounter{Engine: node.Disk}
	node.Store = store.New(disk)
	var err error
	if node.Writer, err = replica.Open(network.Genesis, node.Store, node.Options); err != nil {
		t.Fatal(err)
	}
	var paid, unpaid []chain.ID
	for range 2 {
		purchase := network.Purchase(0, 1, 1)
		paid, unpaid = append(paid, network.ID(purchase)), append(unpaid, network.ID(network.Purchase(0, 1, 1)))
		node.Finalize(purchase)
		network.Slot += 512 // So both seconds' rows have the same place in memory.
	}
	node.Finalize()
	node.Finalize()

	const rounds = 200
	disk.reads = 0
	for second := range paid {
		for range rounds {
			for id, want := range map[chain.ID]api.State{paid[second]: api.StateFinal, unpaid[second]: api.StateExpired} {
				if got, err := node.Payments.Payment(id, 0, false); err != nil || got.State != want {
					t.Fatalf("got %s and %v, want %s", got.State, err, want)
				}
			}
		}
	}
	// Each garbage collection may cost another read.
	if disk.reads == 0 || disk.reads > rounds {
		t.Errorf("%d look-ups read the index %d times", 4*rounds, disk.reads)
	}
}
