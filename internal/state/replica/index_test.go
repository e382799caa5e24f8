package replica_test

import (
	"io"
	"testing"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

// An indexCounter counts the bytes that are read of the index of purchases.
type indexCounter struct {
	store.Engine
	row   io.ReaderAt
	bytes int
}

func (c *indexCounter) Get(key store.Key) ([]byte, error) {
	row, err := c.Engine.Get(key)
	if key.Table == store.Purchases {
		c.bytes += len(row)
	}
	return row, err
}

func (c *indexCounter) Browse(key store.Key, read func(*io.SectionReader)) error {
	return c.Engine.Browse(key, func(row *io.SectionReader) {
		c.row = row
		read(io.NewSectionReader(c, 0, row.Size()))
	})
}

func (c *indexCounter) ReadAt(p []byte, offset int64) (int, error) {
	c.bytes += len(p)
	return c.row.ReadAt(p, offset)
}

func TestLookingUpAnExpiredPurchaseReadsAFewKilobytes(t *testing.T) {
	network := chaintest.NewNetwork(1, 4, firstSlot)
	node := network.NewNode(replica.Options{})
	disk := &indexCounter{Engine: node.Disk}
	node.Store = store.New(disk)
	var err error
	if node.Writer, err = replica.Open(network.Genesis, node.Store, node.Options); err != nil {
		t.Fatal(err)
	}
	purchases := make([]chain.Purchase, 5000)
	for i := range purchases {
		purchases[i] = network.Purchase(0, 1, 1)
	}
	unpaid := network.ID(network.Purchase(0, 1, 1))
	node.Finalize(purchases...)
	network.Slot += 512
	node.Finalize()
	node.Finalize()

	wanted := map[chain.ID]api.State{unpaid: api.StateExpired}
	for i := 0; i < len(purchases); i += 50 {
		wanted[network.ID(purchases[i])] = api.StateFinal
	}
	for id, want := range wanted {
		disk.bytes = 0
		if got, err := node.Payments.Payment(id, 0, false); err != nil || got.State != want {
			t.Fatalf("got %s and %v, want %s", got.State, err, want)
		}
		if disk.bytes == 0 || disk.bytes > 16<<10 {
			t.Fatalf("a look-up read %d bytes of the index", disk.bytes)
		}
	}
}
