// A read node accepts two transfers, of 1 and 80, which a crash drops. The wallet uses the first one's nonce for 50, so the second lacks the money.
// It repeats the second until it is told "insufficient funds". Its owner tops the account up, and 3 s later pays the 80 anew with the pending nonce.
// The control starts the read node again first, which empties its outbox.
package main

import (
	"fmt"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"kestrel/chain"
)

func main() {
	wallet, address := ethKey()
	bank, bankAddress := ethKey()
	shop, seller := chain.Address{1}, chain.Address{2}
	c := newCluster(3, map[chain.Address]chain.Amount{shop: chain.Unit, seller: chain.Unit, bankAddress: 500 * chain.Unit, address: 100 * chain.Unit})
	c.startValidators()
	lane := c.validators[0]
	node := c.reader(c.validators[:1]).start().awaitReady(20 * time.Second)
	first, _ := c.transfer(wallet, 0, shop, chain.Unit, nil)
	second, _ := c.transfer(wallet, 1, seller, 80*chain.Unit, nil)
	rival, _ := c.transfer(wallet, 0, shop, 50*chain.Unit, nil)
	for s := lane.status(); s.Proposer != 1 || s.AsOf.Part > 2; s = lane.status() {
		time.Sleep(5 * time.Millisecond)
	}
	c.validators[1].pause()
	c.validators[2].pause()
	must(node.eth(nil, "eth_sendRawTransaction", first))
	must(node.eth(nil, "eth_sendRawTransaction", second))
	node.pause()
	for _, v := range c.validators {
		v.kill()
	}
	time.Sleep(3 * time.Second)
	c.startValidators()
	time.Sleep(2 * time.Second)
	must(lane.eth(nil, "eth_sendRawTransactionSync", rival))
	node.resume()
	node.awaitReady(30 * time.Second)
	time.Sleep(4 * time.Second)
	pending := func() (next hexutil.Uint64) {
		must(node.eth(&next, "eth_getTransactionCount", common.Address(address), "pending"))
		return next
	}
	refusal := node.eth(nil, "eth_sendRawTransaction", second)
	for began := time.Now(); strings.Contains(fmt.Sprint(refusal), "outcome unknown") && time.Since(began) < 70*time.Second; {
		time.Sleep(time.Second)
		refusal = node.eth(nil, "eth_sendRawTransaction", second)
	}
	fmt.Println("sent again:", refusal, "and the pending nonce is", uint64(pending()))
	if refusal == nil || !strings.Contains(refusal.Error(), "insufficient funds") {
		finish(2, "the repeat was not refused")
	}
	if control {
		node.stop()
		node.start().awaitReady(30 * time.Second)
	}
	topUp, _ := c.transfer(bank, 0, address, 200*chain.Unit, nil)
	must(lane.eth(nil, "eth_sendRawTransactionSync", topUp))
	time.Sleep(3 * time.Second)
	anew, _ := c.transfer(wallet, uint64(pending()), seller, 80*chain.Unit, nil)
	must(node.eth(nil, "eth_sendRawTransactionSync", anew))
	var balance hexutil.Big
	must(node.eth(&balance, "eth_getBalance", common.Address(seller), "pending"))
	if balance.ToInt().Cmp((81 * chain.Unit).Wei()) > 0 {
		finish(1, "the seller, who had 1, has %v wei: the node sent the transfer that it had refused, and whose nonce it had offered again", balance.ToInt())
	}
	finish(0, "the seller was paid once")
}
