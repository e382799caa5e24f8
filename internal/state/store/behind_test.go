package store

import (
	"errors"
	"testing"
	"testing/synctest"
)

// A heldDisk applies a batch only when it is given the outcome.
type heldDisk struct {
	Memory
	outcomes chan error
}

func (d *heldDisk) Apply(batch []Change) error {
	if err := <-d.outcomes; err != nil {
		return err
	}
	return d.Memory.Apply(batch)
}

// started runs a call beside the test, and returns where its result will be.
func started(call func() error) chan error {
	result := make(chan error, 1)
	go func() { result <- call() }()
	synctest.Wait()
	return result
}

func TestAStalledDiskHoldsUpSyncButNotTheWriter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := &heldDisk{outcomes: make(chan error)}
		s := New(newWriteBehind(disk))
		for n, text := range []string{"a", "b", "c", "d"} {
			s.Put(Receipts, uint64(n), []byte(text))
		}
		s.Commit()
		s.DeleteBelow(Receipts, 2)
		s.Put(Receipts, 1, []byte("B"))
		s.Delete(Receipts, 3)
		s.Commit()
		synced := started(s.Sync)
		for range 2 {
			expectRows(t, s, "-", "B", "c", "-")
			if synctest.Wait(); len(synced) > 0 {
				t.Fatal("Sync did not wait for an earlier batch")
			}
			disk.outcomes <- nil
		}
		check(t, <-synced)
		disk.Crash(0)
		expectRows(t, s, "-", "B", "c", "-")
	})
}

func TestAWriterThatIsFarAheadWaitsAndNothingFollowsAFailedBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := &heldDisk{outcomes: make(chan error)}
		s := New(newWriteBehind(disk))
		for n, size := range []int{1, maxBehind} {
			s.Put(Receipts, uint64(n), make([]byte, size))
			s.Commit()
		}
		s.Put(Receipts, 2, nil)
		committed := started(func() error { s.Commit(); return s.Err() })
		if len(committed) > 0 {
			t.Fatal("the queue has no limit")
		}
		broken := errors.New("broken")
		disk.outcomes <- broken
		close(disk.outcomes)
		if err := <-committed; !errors.Is(err, broken) {
			t.Errorf("the writer was told %v", err)
		}
		synctest.Wait()
		expectRows(t, New(&disk.Memory), "-", "-", "-")
	})
}

func TestNamedRowsAreToldApartWhileTheyWait(t *testing.T) {
	disk := &heldDisk{outcomes: make(chan error)}
	defer close(disk.outcomes)
	s := New(newWriteBehind(disk))
	s.PutNamed(Transfers, []byte("a"), []byte("A"))
	s.PutNamed(Transfers, []byte("b"), []byte("B"))
	s.Commit()
	for name, want := range map[string]string{"a": "A", "b": "B", "c": ""} {
		if row, err := s.GetNamed(Transfers, []byte(name)); string(row) != want || err != nil {
			t.Errorf("row %s is %q, %v", name, row, err)
		}
	}
}
