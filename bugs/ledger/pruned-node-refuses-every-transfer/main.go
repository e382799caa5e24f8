// A read node joins a running chain, as read nodes do, and so lacks its earliest history. A gateway then sends it
// new Ethereum transfers with kestrel_send. The control sends them to a validator, which has all history.
package main

import (
	"fmt"
	"time"

	"kestrel/chain"
)

func main() {
	key, payer := ethKey()
	c := newCluster(3, map[chain.Address]chain.Amount{payer: 100 * chain.Unit, {1}: chain.Unit})
	c.startValidators()
	time.Sleep(5 * time.Second)
	reader := c.reader(c.validators, "--retain", "1m").start().awaitReady(20 * time.Second)
	for end := time.Now().Add(150 * time.Second); reader.status().Oldest <= 1; time.Sleep(time.Second) {
		if time.Now().After(end) {
			finish(2, "the read node still has all history")
		}
	}
	fmt.Println("the read node's history begins at", reader.status().Oldest)
	door := reader
	if control {
		door = c.validators[0]
	}
	const tries = 10
	var paid uint64
	for range tries {
		raw, _ := c.transfer(key, paid, chain.Address{1}, chain.Unit, nil)
		p, err := chain.NewTransfer(c.id, door.status().Lane, raw)
		must(err)
		answer, err := door.send(p, 0)
		if fmt.Println("kestrel_send:", answer.State, err); err == nil {
			paid++
		}
		time.Sleep(500 * time.Millisecond)
	}
	if paid < tries {
		finish(1, "a current node accepted %d of %d new, valid transfers", paid, tries)
	}
	finish(0, "all transfers were accepted")
}
