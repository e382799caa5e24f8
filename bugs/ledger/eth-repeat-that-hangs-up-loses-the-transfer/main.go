// Two read nodes each accept one of a wallet's transfers, and a crash drops both. The node with the first is frozen for some seconds.
// The wallet repeats the second at its node, and hangs up after a second without an answer, so it never hears a refusal.
// The control does not repeat it.
package main

import (
	"fmt"
	"time"

	"kestrel/chain"
)

func main() {
	wallet, address := ethKey()
	shop := chain.Address{1}
	c := newCluster(3, map[chain.Address]chain.Amount{shop: chain.Unit, address: 100 * chain.Unit})
	c.startValidators()
	v := c.validators
	a, b := c.reader(v[:1]).start().awaitReady(20*time.Second), c.reader(v[:1]).start().awaitReady(20*time.Second)
	executed := func(hash any) bool {
		var receipt map[string]any
		return v[1].eth(&receipt, "eth_getTransactionReceipt", hash) == nil && receipt != nil
	}
	first, firstHash := c.transfer(wallet, 0, shop, chain.Unit, nil)
	second, secondHash := c.transfer(wallet, 1, shop, chain.Unit, nil)
	// The second waits 2 s at its node for the first, and is then offered to the lane, which has just taken the first.
	accepted := make(chan error)
	go func() { accepted <- b.eth(nil, "eth_sendRawTransaction", second) }()
	time.Sleep(1950 * time.Millisecond)
	v[1].pause()
	v[2].pause()
	must(a.eth(nil, "eth_sendRawTransaction", first))
	must(<-accepted)
	a.pause()
	for _, n := range v {
		n.kill()
	}
	v[1].start()
	v[2].start()
	v[1].awaitReady(30 * time.Second)
	time.Sleep(2 * time.Second)
	v[0].start().awaitReady(30 * time.Second)
	b.awaitReady(30 * time.Second)
	time.Sleep(3 * time.Second)
	if executed(firstHash) {
		finish(2, "the crash dropped nothing")
	}
	if !control {
		web.Timeout = time.Second
		fmt.Println("sent again:", b.eth(nil, "eth_sendRawTransaction", second))
		web.Timeout = 40 * time.Second
	}
	time.Sleep(time.Second)
	a.resume()
	time.Sleep(15 * time.Second)
	switch {
	case !executed(firstHash):
		finish(2, "the first transfer did not execute")
	case !executed(secondHash):
		finish(1, "an accepted transfer was given up after seconds, and nobody was told")
	}
	finish(0, "both transfers executed")
}
