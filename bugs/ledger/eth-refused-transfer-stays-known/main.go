// A read node accepts two transfers, of 1 and 80, which a crash drops. While it is frozen, the wallet uses the first one's nonce for 50, so
// the second can never be paid. The wallet sends that again every 20 s, as wallets do, and after 80 s tries to pay 1 with its pending nonce.
// The control does not send it again meanwhile.
package main

import (
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"kestrel/chain"
)

func main() {
	wallet, address := ethKey()
	shop := chain.Address{1}
	c := newCluster(3, map[chain.Address]chain.Amount{shop: chain.Unit, address: 100 * chain.Unit})
	c.startValidators()
	lane := c.validators[0]
	node := c.reader(c.validators[:1]).start().awaitReady(20 * time.Second)
	first, _ := c.transfer(wallet, 0, shop, chain.Unit, nil)
	second, _ := c.transfer(wallet, 1, shop, 80*chain.Unit, nil)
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
	for range 4 {
		if time.Sleep(20 * time.Second); !control {
			fmt.Println("sent again:", node.eth(nil, "eth_sendRawTransaction", second))
		}
	}
	fmt.Println("the lane says of it:", lane.eth(nil, "eth_sendRawTransaction", second))
	var next hexutil.Uint64
	must(node.eth(&next, "eth_getTransactionCount", common.Address(address), "pending"))
	small, _ := c.transfer(wallet, uint64(next), shop, chain.Unit, nil)
	if err := node.eth(nil, "eth_sendRawTransactionSync", small); err != nil {
		fmt.Println("the pending nonce is", uint64(next), "and a transfer with it gets:", err)
		finish(1, "the node calls a transfer that every lane refuses on its way, and the account cannot pay")
	}
	finish(0, "the account pays again")
}
