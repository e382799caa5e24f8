// A validator accepts a transfer just before all three are killed. The wallet sends it again through the same read node 57 s later,
// and is told "already known". They return 4 s after that.
// The control has the same answer, but brings them back before the first send is a minute old.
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
	c := newCluster(3, map[chain.Address]chain.Amount{{1}: chain.Unit, address: 100 * chain.Unit})
	c.startValidators()
	lane := c.validators[0]
	node := c.reader(c.validators[:1]).start().awaitReady(20 * time.Second)
	raw, _ := c.transfer(wallet, 0, chain.Address{1}, chain.Unit, nil)
	for s := lane.status(); s.Proposer != 1 || s.AsOf.Part > 2; s = lane.status() {
		time.Sleep(5 * time.Millisecond)
	}
	c.validators[1].pause()
	c.validators[2].pause()
	must(node.eth(nil, "eth_sendRawTransaction", raw))
	for _, v := range c.validators {
		v.kill()
	}
	halt := 57 * time.Second
	if control {
		halt = 20 * time.Second
	}
	time.Sleep(halt)
	again := node.eth(nil, "eth_sendRawTransaction", raw)
	if fmt.Println("the second send:", again); again != nil && again.Error() != "-32000 already known" {
		finish(0, "the wallet was told that the transfer is not on its way")
	}
	time.Sleep(4 * time.Second)
	c.startValidators()
	node.awaitReady(30 * time.Second)
	time.Sleep(10 * time.Second)
	var next hexutil.Uint64
	if must(node.eth(&next, "eth_getTransactionCount", common.Address(address), "pending")); next == 0 {
		finish(1, "the node said that the transfer was on its way, and forgot it 3 s later")
	}
	finish(0, "the transfer executed")
}
