package bench

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"kestrel/internal/lab/load"
	"kestrel/internal/wait"
)

// A HostTime says what became of a host's processor time during the load, over all its processors.
type HostTime struct {
	Host string `json:"host"`
	// Stolen is what the hypervisor gave to other tenants while this host had work. Busy is what the host used.
	Stolen float64 `json:"stolen_percent"`
	Busy   float64 `json:"busy_percent"`
	// Kernel is the part of Busy in system calls and interrupts, which is mostly sending and receiving. Disk is idle time while something waited for a disk.
	Kernel float64 `json:"kernel_percent"`
	Disk   float64 `json:"disk_percent"`
	// Provisional is the wait for 'paid' of the purchases that this host made, in a run on separate hosts. A shop on a slow host sees them late.
	Provisional *load.Percentiles `json:"provisional_ms,omitempty"`
}

// MeterHost measures this host during a span of time. It returns nil where the system does not say, which is everywhere but on Linux.
func MeterHost(ctx context.Context, name string, start time.Time, duration time.Duration) *HostTime {
	read := func(at time.Time) string {
		wait.Until(ctx, at)
		return field("/proc/stat", `^cpu +(.+)`)
	}
	before := read(start)
	return hostTimeBetween(name, before, read(start.Add(duration)))
}

// hostTimeBetween takes two readings of the first line of /proc/stat.
func hostTimeBetween(name, before, after string) *HostTime {
	const system, idle, waitingForDisk, hardware, software, stolen, columns = 2, 3, 4, 5, 6, 7, 8 // The later columns are counted in the first two as well.
	first, last := strings.Fields(before), strings.Fields(after)
	if min(len(first), len(last)) < columns {
		return nil
	}
	var ticks [columns]float64
	var all float64
	for i := range ticks {
		from, _ := strconv.ParseFloat(first[i], 64) // The kernel writes only numbers there.
		until, _ := strconv.ParseFloat(last[i], 64)
		ticks[i] = until - from
		all += ticks[i]
	}
	if all <= 0 {
		return nil
	}
	percent := func(part float64) float64 { return math.Round(1000*part/all) / 10 }
	return &HostTime{
		Host: name, Stolen: percent(ticks[stolen]), Busy: percent(all - ticks[idle] - ticks[waitingForDisk] - ticks[stolen]),
		Kernel: percent(ticks[system] + ticks[hardware] + ticks[software]), Disk: percent(ticks[waitingForDisk]),
	}
}

// hostTable lists the hosts, those that lost most first.
func hostTable(hosts []HostTime) string {
	var text strings.Builder
	fmt.Fprintf(&text, "%8s%8s%8s%8s  %s\n", "stolen", "busy", "kernel", "disk", "host")
	for _, h := range slices.SortedStableFunc(slices.Values(hosts), func(a, b HostTime) int { return cmp.Compare(b.Stolen, a.Stolen) }) {
		fmt.Fprintf(&text, "%7.1f%%%7.1f%%%7.1f%%%7.1f%%  %s", h.Stolen, h.Busy, h.Kernel, h.Disk, h.Host)
		if h.Provisional != nil {
			fmt.Fprintf(&text, ", whose p99 of 'paid' is %s", h.Provisional.P99)
		}
		text.WriteByte('\n')
	}
	return text.String()
}
