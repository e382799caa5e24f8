package devnet

import (
	"context"
	"fmt"
	"time"

	"kestrel/api"
	"kestrel/internal/node/heap"
)

// reserveFrom is the rate from which the nodes reserve memory. They share a machine, so a node's own default would take too much.
const reserveFrom = 50_000

// reserveFor is docs/install.md's rule for a node's reserve-memory, in bytes.
func (c *Config) reserveFor(role api.Role) uint64 {
	perPayment := 16_000.0
	if role == api.RoleReader {
		perPayment = 10_000
	}
	return uint64(perPayment*c.PeakRate) + 60*uint64(c.Accounts+c.LaterAccounts)
}

// memorySettings returns the environment that gives a node its reserve, unless this machine's nodes would take over half of its memory.
func (c *Config) memorySettings(role api.Role) []string {
	validators, readers := c.Validators, c.Readers
	if c.Share != nil {
		validators, readers = c.Share.count()
	}
	available, _ := heap.Available()
	if c.PeakRate < reserveFrom || uint64(validators)*c.reserveFor(api.RoleValidator)+uint64(readers)*c.reserveFor(api.RoleReader) > available/2 {
		return []string{"KESTREL_RESERVE_MEMORY=0"}
	}
	return []string{fmt.Sprint("KESTREL_RESERVE_MEMORY=", c.reserveFor(role)/heap.MiB)}
}

// ReserveForLoad does the same for this process, which sends a share of the load for so long. Its page faults would count as the chain's waits.
// It returns when the memory is ready.
func (c *Config) ReserveForLoad(ctx context.Context, share float64, duration time.Duration) {
	const base, perSignedRow, longestSigned, perPayment = 512 * heap.MiB, 400, 30 * time.Second, 20_000
	size := base + uint64(share*c.PeakRate*(perPayment+perSignedRow*min(duration, longestSigned).Seconds()))
	if available, _ := heap.Available(); c.PeakRate >= reserveFrom && share > 0 && size < available/2 {
		<-heap.Reserve(ctx, size)
	}
}
