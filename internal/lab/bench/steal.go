package bench

import (
	"context"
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
	// Nodes are those that ran there, and Sites those of its load, in a run on separate hosts.
	Nodes []string `json:"nodes,omitempty"`
	Sites []string `json:"sites,omitempty"`
	// Stolen is what the hypervisor gave to other tenants while this host had work. Busy is what the host used.
	Stolen float64 `json:"stolen_percent"`
	Busy   float64 `json:"busy_percent"`
	// Kernel is the part of Busy in system calls and interrupts, which is mostly sending and receiving. Disk is idle time while something waited for a disk.
	Kernel float64 `json:"kernel_percent"`
	Disk   float64 `json:"disk_percent"`
	// Sent is the traffic that left by its busiest interface, other than loopback.
	Sent float64 `json:"sent_mbit_per_s"`
	// Resent counts the TCP segments that it sent again, and Timeouts how often it waited for a retransmission timeout, of 200 ms or more.
	Resent   int `json:"tcp_resent"`
	Timeouts int `json:"tcp_timeouts"`
	// Provisional is the wait for 'paid' of the purchases that this host made, in a run on separate hosts. A shop on a slow host sees them late.
	Provisional *load.Percentiles `json:"provisional_ms,omitempty"`
	// Own says how much of that wait was spent inside its load.
	Own *load.OwnSummary `json:"own_delay_ms,omitempty"`
}

// MeterHost measures this host during a span of time. It returns nil where the system does not say, which is everywhere but on Linux.
func MeterHost(ctx context.Context, name string, start time.Time, duration time.Duration) *HostTime {
	read := func(at time.Time) (times, traffic string) {
		wait.Until(ctx, at)
		return field("/proc/stat", `^cpu +(.+)`), field("/proc/net/dev", `(?s)(.+)`)
	}
	timesBefore, trafficBefore := read(start)
	resent, timeouts := tcpTroubles()
	measured := min(duration, time.Until(start.Add(duration))) // A host that has lost power begins late.
	times, traffic := read(start.Add(duration))
	host := hostTimeBetween(name, timesBefore, times)
	if host != nil && measured > 0 {
		host.Sent = math.Round(8 * mostSentBetween(trafficBefore, traffic) / 1e6 / measured.Seconds())
		host.Resent, host.Timeouts = tcpTroubles()
		host.Resent, host.Timeouts = host.Resent-resent, host.Timeouts-timeouts
	}
	return host
}

func tcpTroubles() (resent, timeouts int) {
	return counter(field("/proc/net/snmp", `(?s)(.+)`), "RetransSegs"), counter(field("/proc/net/netstat", `(?s)(.+)`), "TCPTimeouts")
}

// counter reads a file in which each line of names is followed by a line of numbers. It returns 0 if the name is not there.
func counter(reading, name string) (count int) {
	for pair := range slices.Chunk(strings.Split(reading, "\n"), 2) {
		if i, numbers := slices.Index(strings.Fields(pair[0]), name), strings.Fields(pair[len(pair)-1]); i >= 0 && i < len(numbers) {
			count, _ = strconv.Atoi(numbers[i]) // The kernel writes only numbers there.
		}
	}
	return count
}

// mostSentBetween takes two readings of /proc/net/dev. It does not add the interfaces up, since a tunnel's bytes pass through two.
func mostSentBetween(before, after string) (most float64) {
	first := bytesSent(before)
	for name, sent := range bytesSent(after) {
		most = max(most, sent-first[name])
	}
	return most
}

func bytesSent(reading string) map[string]float64 {
	const column = 8
	sent := map[string]float64{}
	for line := range strings.Lines(reading) {
		name, counts, _ := strings.Cut(strings.TrimSpace(line), ":")
		if columns := strings.Fields(counts); len(columns) > column && name != "lo" {
			sent[name], _ = strconv.ParseFloat(columns[column], 64) // The kernel writes only numbers there.
		}
	}
	return sent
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
