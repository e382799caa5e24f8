// The index was down for longer than its read node's history. The archive has all that is missing, but has just lost its upstream.
package main

import (
	"context"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
)

func status(url string) api.Status {
	c := must1(client.Connect(bg, client.Config{URLs: []string{url}}))
	defer c.Close()
	return must1(c.Status(bg))
}

func main() {
	n, shop := newNet(3, 1), addrOf("shop0")
	n.StartReader(0, vURL(0), "--retain", "5s")
	upstream := newProxy(vURL(1)[7:])
	n.StartReader(1, "http://"+upstream.Addr, "--archive", "--trusted-networks", "10.0.0.0/8") // It dials only its seed.
	x := startIndex(0, "index.db", rURL(0), "--archive", rURL(1)).Ready()
	at := must1(x.Status(bg)).AsOf.Seq
	x.Stop()
	request, _ := n.Pay(n.Payers[0], shop, chain.Unit, "order-17")
	say("the index is stopped at seq %d; waiting until the read node has pruned that", at)
	need("the read node prunes", 150*time.Second, func() bool { sleep(0.5); return status(rURL(0)).Oldest > at+20 })
	sleep(3)
	if !control {
		upstream.Cut.Store(true)
		sleep(2)
	}
	reader, archive := status(rURL(0)), status(rURL(1))
	say("the read node is stale=%v, and has seq %d on; the archive is stale=%v, and has %d to %d as final", reader.AsOf.Stale, reader.Oldest, archive.AsOf.Stale, archive.Oldest, archive.Final.Seq)
	if archive.Oldest > at || archive.Final.Seq < reader.Oldest {
		verdict(2, "HARNESS: the two nodes do not cover the chain between them")
	}
	// The archive does serve that history, to a client that knows no other node.
	ctx, cancel := context.WithTimeout(bg, 5*time.Second)
	defer cancel()
	for event, err := range must1(client.Connect(bg, client.Config{URLs: []string{rURL(1)}})).Follow(ctx, api.SubscribeParams{FromSeq: 1}) {
		if must(err); event.Position.Seq >= reader.Oldest {
			break
		}
	}

	x.Start()
	if until(20*time.Second, func() bool {
		s, _ := x.RequestStatus(bg, request, chain.Final)
		return s.State == api.RequestPaid && isReady(x.URL)
	}) {
		verdict(0, "OK: the index read the archive, and caught up")
	}
	s := must1(x.Status(bg))
	say("the index is at seq %d, and says: %s", s.AsOf.Seq, s.Problem)
	verdict(1, "BUG: after 20 s the index has not caught up, although its two nodes have the whole chain between them")
}
