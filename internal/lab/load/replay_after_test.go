package load

import (
	"encoding/binary"
	"fmt"
	"os"
	"runtime/debug"
	"strings"
	"time"

	"kestrel/chain"
	"kestrel/internal/node/parallel"
	"kestrel/internal/state/ledger"
	"kestrel/internal/state/replica"
)

// withIdleAccounts returns the ledger of block 0 with so many more accounts, which no payment uses.
func (rec *recording) withIdleAccounts(count int) *ledger.Ledger {
	l := rec.network.Genesis.NewLedger()
	if l.Spread(parallel.For); count > 0 {
		addresses := make([]chain.Address, count)
		for i := range addresses {
			binary.BigEndian.PutUint64(addresses[i][:], uint64(i+1)*0x9e3779b97f4a7c15)
		}
		l.OpenAccounts(rec.Opening[0].Address, addresses, 0)
	}
	debug.FreeOSMemory()
	l.AccountsRoot()
	_ = os.WriteFile("/proc/self/clear_refs", []byte("5"), 0) // Linux then forgets the peak so far.
	return l
}

// peakMemory returns the most bytes that the process has had resident since withIdleAccounts, without the recording. It needs Linux.
func (rec *recording) peakMemory() (size int64) {
	status, _ := os.ReadFile("/proc/self/status")
	_, peak, _ := strings.Cut(string(status), "VmHWM:")
	if _, err := fmt.Sscan(peak, &size); err != nil {
		return 0
	}
	size <<= 10
	for _, sub := range rec.Subs {
		size -= int64(len(sub.Encoded))
	}
	return size
}

// paymentsAfter counts those that the validator has locked after a partial block.
func (r *replay) paymentsAfter(seq uint64) (count int) {
	for seq++; seq <= r.Locked().Header.Seq; seq++ {
		header, _ := r.Header(seq)
		count += int(header.Count)
	}
	return count
}

// restart opens the validator's folder again, and returns how many payments a second that replayed. The time includes loading the checkpoint.
func (r *replay) restart() float64 {
	began := time.Now()
	again, err := replica.Open(r.network.Genesis, r.Store, replica.Options{SideBySide: parallel.For, CheckpointEvery: never})
	took := time.Since(began)
	if err != nil || again.Locked().Header != r.Locked().Header {
		r.t.Fatalf("the restart did not get to the lock: %v", err)
	}
	return float64(r.paymentsAfter(r.savedBlock()*chain.PartialsPerBlock)) / took.Seconds()
}

// catchUp has a new validator take the whole chain as receipts, with every state root, and returns the payments a second. One goroutine decodes ahead, as a link's does.
func (r *replay) catchUp() float64 {
	n := r.network.NewNodeIn(r.t.TempDir(), replica.Options{SideBySide: parallel.For, CheckpointEvery: never})
	defer n.Store.Close()
	worker, _, stop := startChores(r.t.Context())
	defer stop()
	began, frames := time.Now(), make(chan replica.Decoded, 2)
	go func() {
		defer close(frames)
		for seq := uint64(1); seq <= r.Locked().Header.Seq; seq++ {
			header, _ := r.Header(seq)
			receipts, _ := r.StoredReceipts(header)
			if frame, err := n.DecodeReceipts(header, receipts); err == nil {
				frames <- frame
			}
		}
	}()
	for frame := range frames {
		executed, err := n.VerifyDecoded(n.Head(), frame)
		if err != nil {
			r.t.Fatal(err)
		}
		n.Adopt(executed)
		n.Lock(r.network.Certify(&executed.Header))
		n.MergeOld()
		worker.Assign(n.Chore())
		n.Store.Commit()
	}
	took := time.Since(began)
	if n.Head().Header != r.Locked().Header {
		r.t.Fatalf("it has caught up only to partial block %d", n.Head().Header.Seq)
	}
	return float64(r.paymentsAfter(0)) / took.Seconds()
}
