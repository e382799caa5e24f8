package validator

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/daemon"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

func TestABusyValidatorSavesAnIncrementAndStartsFromIt(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newNetwork(t, 1)
		time.Sleep((checkpointEvery + 5) * chain.SlotDuration)
		var sends sync.WaitGroup
		for i := range daemon.IncrementEvery {
			p := n.purchase()
			p.Amount, p.Reference = 1, fmt.Sprint(i)
			payment := n.sign(p, 0)
			sends.Go(func() {
				if _, err := n.send(0, payment); err != nil {
					t.Error(err)
				}
			})
			if i%100 == 0 {
				time.Sleep(chain.PartialInterval)
			}
		}
		sends.Wait()
		time.Sleep(2 * time.Second)
		n.stop(0)
		dir := n.members[0].dir
		if files, _ := os.ReadDir(filepath.Join(dir, "checkpoints", "increments")); len(files) != 1 {
			t.Errorf("it has saved %d increments", len(files))
		}
		s := must(store.OpenReadOnly(dir, n.Genesis.Network.ID))
		r := must(replica.Open(n.Genesis, s, replica.Options{IncrementEvery: daemon.IncrementEvery}))
		if err := r.Snapshots.UnusableIncrements(); err != nil || s.Close() != nil {
			t.Error(err)
		}
		n.start(0)
		n.keepOrdering()
		n.pay(0, 0)
	})
}
