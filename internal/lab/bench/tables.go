package bench

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
)

// A role is a kind of node, whose names share an initial.
type role struct{ name, initial string }

var roles = []role{{"validators", "v"}, {"read nodes", "r"}}

func (r role) has(node string) bool { return strings.HasPrefix(node, r.initial) }

// rank returns the least of the values that a share of them do not exceed, or zero if there are none.
func rank[T cmp.Ordered](values []T, percent int) (least T) {
	if len(values) == 0 {
		return least
	}
	return slices.Sorted(slices.Values(values))[(len(values)*percent+99)/100-1]
}

func percent(share *float64) string {
	if share == nil {
		return "?"
	}
	return fmt.Sprintf("%.1f%%", *share)
}

// table aligns rows whose cells are divided by tabs. Without rows it is empty.
func table(heading string, rows []string) string {
	if len(rows) == 0 {
		return ""
	}
	var text strings.Builder
	columns := tabwriter.NewWriter(&text, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprint(columns, heading, "\t\n", strings.Join(rows, "\t\n"), "\t\n")
	_ = columns.Flush() // A strings.Builder takes everything.
	return text.String()
}

// roleTable says what the hosts of each role did with their processors. Each column has its own median and its own largest value.
func roleTable(hosts []HostTime) string {
	var rows []string
	add := func(name string, belongs func(HostTime) bool) {
		var columns [8][]float64
		for _, h := range hosts {
			for i, value := range []float64{h.Busy - h.Kernel, h.Kernel, h.Disk, max(100-h.Busy-h.Disk-h.Stolen, 0), h.Stolen, h.Sent, float64(h.Resent), float64(h.Timeouts)} {
				if belongs(h) {
					columns[i] = append(columns[i], value)
				}
			}
		}
		if row := fmt.Sprintf("%d of %s", len(columns[0]), name); len(columns[0]) > 0 {
			for _, values := range columns {
				row += fmt.Sprintf("\t%.0f; %.0f", rank(values, 50), rank(values, 100))
			}
			rows = append(rows, row)
		}
	}
	for _, role := range roles {
		add(role.name, func(h HostTime) bool { return slices.ContainsFunc(h.Nodes, role.has) })
	}
	add("load", func(h HostTime) bool { return h.Provisional != nil })
	return table("% of hosts' cores, as median; most\tcomputing\tkernel\tdisk\tidle\tstolen\tMbit/s sent\tTCP resent\ttimeouts", rows)
}

// loadTable lists the hosts of load, site by site.
func loadTable(hosts []HostTime) string {
	var rows []string
	for _, h := range slices.SortedStableFunc(slices.Values(hosts), func(a, b HostTime) int { return slices.Compare(a.Sites, b.Sites) }) {
		if h.Own != nil {
			rows = append(rows, fmt.Sprintf("%s\t%s\t%.1f%%\t%s\t%s\t%s\t%s",
				h.Host, strings.Join(h.Sites, ", "), h.Stolen, h.Provisional.P99, h.Own.Without.P99, h.Own.Sending.P99, h.Own.Reading.P99))
		}
	}
	return table("p99 at each host of load\tsite\tstolen\t'paid'\tless its delay\tsent late\tread late", rows)
}

// hostTable lists the hosts, those that lost most first.
func hostTable(hosts []HostTime) string {
	var text strings.Builder
	if len(hosts) > 0 {
		fmt.Fprintf(&text, "%8s%8s%8s%8s%14s  %s\n", "stolen", "busy", "kernel", "disk", "TCP timeouts", "host")
	}
	for _, h := range slices.SortedStableFunc(slices.Values(hosts), func(a, b HostTime) int { return cmp.Compare(b.Stolen, a.Stolen) }) {
		fmt.Fprintf(&text, "%7.1f%%%7.1f%%%7.1f%%%7.1f%%%14d  %s", h.Stolen, h.Busy, h.Kernel, h.Disk, h.Timeouts, h.Host)
		if h.Provisional != nil {
			fmt.Fprintf(&text, ", whose p99 of 'paid' is %s", h.Provisional.P99)
		}
		text.WriteByte('\n')
	}
	return text.String()
}
