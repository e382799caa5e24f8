package rpc

import (
	"cmp"
	"fmt"
	"reflect"
	"time"
)

// Limits bound what clients can cost the node. A zero field takes its default.
// The defaults allow for a processor's gateway that carries 100,000 sends a
// second on one connection. A source is an IPv4 address or an IPv6 /64.
//
// The tags describe the nodes' flags.
type Limits struct {
	Connections             int           `help:"Open connections (40,000, or fewer if the limit on open files needs it)."`
	SourceConnections       int           `help:"Open connections from one source (three quarters of all)."`
	Subscriptions           int           `help:"Subscriptions over the whole node (50,000)."`
	Accounts                int           `help:"Accounts that all subscriptions filter by (1,000,000)."`
	ConnectionSubscriptions int           `help:"Subscriptions on one connection (256)."`
	Waits                   int           `help:"Calls that wait for a payment, over the whole node (400,000)."`
	ConnectionCalls         int           `help:"Calls in flight on one connection (200,000)."`
	RequestBytes            int           `help:"The size of a request (1 MiB)."`
	BatchCalls              int           `help:"Calls in a batch (1,000)."`
	SourceRate              int           `help:"Calls a second from one source; costly ones count as several (500,000)."`
	BadSignatureRate        int           `help:"Bad signatures a second from one source, beyond which all its payments are checked singly (500)."`
	BacklogBytes            int           `help:"How far one WebSocket client may fall behind (16 MiB)."`
	TotalBacklogBytes       int           `help:"How far all of them together may (512 MiB)."`
	ReadPatience            time.Duration `help:"How long a client may take to send a request (10s)."`
	WritePatience           time.Duration `help:"How long a client may take to take in one write (1m)."`
}

// Check refuses a negative limit.
func (l Limits) Check() error {
	for field, value := range reflect.ValueOf(l).Fields() {
		if value.Int() < 0 {
			return fmt.Errorf("the limit on %s is negative", field.Name)
		}
	}
	return nil
}

// reservedFiles is what a node may have open besides its clients' connections: the store's
// files, links to validators and followers, handshakes on the peer port, and connections that are being refused.
const reservedFiles = 2500

// WithinFiles lowers the limit on connections to what a process with so many open files can spare, and reports whether it had to.
// A node that runs out of files cannot write its disk, and stops.
func (l Limits) WithinFiles(files uint64) (_ Limits, lowered bool) {
	spare := max(files-min(reservedFiles, files/4*3), 1)
	if lowered = spare < uint64(l.withDefaults().Connections); lowered {
		l.Connections = int(spare)
	}
	return l, lowered
}

func (l Limits) withDefaults() Limits {
	l.Connections = cmp.Or(l.Connections, 40_000)
	l.SourceConnections = cmp.Or(l.SourceConnections, l.Connections-l.Connections/4)
	l.Subscriptions = cmp.Or(l.Subscriptions, 50_000)
	l.Accounts = cmp.Or(l.Accounts, 1_000_000)
	l.ConnectionSubscriptions = cmp.Or(l.ConnectionSubscriptions, 256)
	l.Waits = cmp.Or(l.Waits, 400_000)
	l.ConnectionCalls = cmp.Or(l.ConnectionCalls, 200_000)
	l.RequestBytes = cmp.Or(l.RequestBytes, 1<<20)
	l.BatchCalls = cmp.Or(l.BatchCalls, 1_000)
	l.SourceRate = cmp.Or(l.SourceRate, 500_000)
	l.BadSignatureRate = cmp.Or(l.BadSignatureRate, 500)
	l.BacklogBytes = cmp.Or(l.BacklogBytes, 16<<20)
	l.TotalBacklogBytes = cmp.Or(l.TotalBacklogBytes, 512<<20)
	l.ReadPatience = cmp.Or(l.ReadPatience, 10*time.Second)
	l.WritePatience = cmp.Or(l.WritePatience, time.Minute)
	return l
}
