// A read node passes a transfer on, and then hears nothing more from its validator. The wallet is told "outcome unknown",
// and sends the same transfer again, as that answer asks. The first send has executed, so the repeat must not be refused.
// The control leaves the link alone.
package main

import (
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"time"

	"kestrel/chain"
)

// oneWayCut is a proxy for a node. While deaf is set, nothing comes back through it.
func oneWayCut(to *node, deaf *atomic.Bool) *node {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	carry := func(near net.Conn) {
		defer near.Close()
		far, err := net.Dial("tcp", strings.TrimPrefix(to.url, "http://"))
		if err != nil {
			return
		}
		go func() { io.Copy(far, near); far.Close() }()
		for buffer := make([]byte, 1<<16); ; {
			n, err := far.Read(buffer)
			if err != nil {
				return
			}
			if !deaf.Load() {
				near.Write(buffer[:n])
			}
		}
	}
	go func() {
		for {
			near, err := listener.Accept()
			must(err)
			go carry(near)
		}
	}()
	return &node{url: "http://" + listener.Addr().String()}
}

func main() {
	wallet, address := ethKey()
	shop := chain.Address{1}
	c := newCluster(3, map[chain.Address]chain.Amount{shop: chain.Unit, address: 100 * chain.Unit})
	c.startValidators()
	var deaf atomic.Bool
	reader := c.reader([]*node{oneWayCut(c.validators[0], &deaf)}).start().awaitReady(20 * time.Second)
	time.Sleep(time.Second)

	raw, hash := c.transfer(wallet, 0, shop, chain.Unit, nil)
	deaf.Store(!control)
	first := reader.eth(nil, "eth_sendRawTransaction", raw)
	fmt.Println("sent:", first)
	var receipt map[string]any
	for range 50 {
		if must(c.validators[1].eth(&receipt, "eth_getTransactionReceipt", hash)); receipt != nil {
			break
		}
		time.Sleep(100 * time.Millisecond)
	}
	switch {
	case receipt == nil:
		finish(2, "the transfer did not execute")
	case control && first == nil:
		finish(0, "the transfer was accepted, and executed")
	case first == nil || !strings.Contains(first.Error(), "outcome unknown"):
		finish(2, "the cut did not hide the acceptance")
	}
	for range 3 {
		again := reader.eth(nil, "eth_sendRawTransaction", raw)
		if fmt.Println("sent again:", again); again != nil && !strings.Contains(again.Error(), "outcome unknown") {
			finish(1, "a node refused a transfer that it had sent itself, and that had executed")
		}
	}
	finish(0, "the node never called its own send refused")
}
