// A stranger asks a read node, within the default rate, for the receipt of one transfer in a large block. Meanwhile a wallet pays
// with eth_sendRawTransactionSync, on a chain that carries a few hundred other payments a second. The control leaves the stranger out.
package main

import (
	"bytes"
	"crypto/ecdsa"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"kestrel/chain"
)

type call = map[string]any

func request(method string, params any) call {
	return call{"jsonrpc": "2.0", "id": 1, "method": method, "params": params}
}

func post(n *node, calls []call) {
	body, _ := json.Marshal(calls)
	if r, err := web.Post(n.url, "application/json", bytes.NewReader(body)); err == nil {
		io.Copy(io.Discard, r.Body)
		r.Body.Close()
	}
}

func main() {
	const payers, each = 32, 250
	wallet, address := ethKey()
	other, otherAddress := ethKey()
	accounts, keys := map[chain.Address]chain.Amount{{1}: chain.Unit, address: 100 * chain.Unit, otherAddress: 0}, []*ecdsa.PrivateKey{}
	for range payers {
		key, address := ethKey()
		accounts[address], keys = 0, append(keys, key)
	}
	c := newCluster(3, accounts)
	c.startValidators()
	victim := c.reader(c.validators).start().awaitReady(20 * time.Second)
	free := func(key *ecdsa.PrivateKey, lane, from, count int) (calls []call) {
		for nonce := from; nonce < from+count; nonce++ {
			raw, _ := c.transfer(key, uint64(nonce), chain.Address{1}, 0, nil)
			p, err := chain.NewTransfer(c.id, chain.Validator(lane), raw)
			must(err)
			calls = append(calls, request("kestrel_send", call{"payment": hexutil.Bytes(p.Append(nil))}))
		}
		return calls
	}
	var batches [][]call
	for i, key := range keys {
		batches = append(batches, free(key, i%3, 0, each))
	}
	first := victim.status().Locked.Seq
	var all sync.WaitGroup
	for i := range batches {
		all.Go(func() { post(c.validators[i%3], batches[i]) })
	}
	all.Wait()
	time.Sleep(3 * time.Second)
	var fullest []common.Hash
	for seq, last := first, victim.status().Locked.Seq; seq <= last; seq++ {
		var block struct{ Transactions []common.Hash }
		if must(victim.eth(&block, "eth_getBlockByNumber", hexutil.Uint64(seq), false)); len(block.Transactions) > len(fullest) {
			fullest = block.Transactions
		}
	}
	if fmt.Println("the largest block has", len(fullest), "transfers"); len(fullest) < 300 {
		finish(2, "no block is full enough")
	}
	time.Sleep(65 * time.Second) // until the block is only on the disk

	var flood []call
	for range 90 {
		flood = append(flood, request("eth_getTransactionReceipt", []any{fullest[len(fullest)-1]}))
	}
	end := time.Now().Add(20 * time.Second)
	go func() {
		for nonce := 0; time.Now().Before(end); nonce += 25 {
			post(c.validators[0], free(other, 0, nonce, 25))
			time.Sleep(30 * time.Millisecond)
		}
	}()
	go func() {
		for ; !control && time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
			go post(victim, flood)
		}
	}()
	for nonce := uint64(0); time.Now().Before(end); nonce++ {
		raw, _ := c.transfer(wallet, nonce, chain.Address{1}, chain.Unit, nil)
		began := time.Now()
		err := victim.eth(nil, "eth_sendRawTransactionSync", raw)
		fmt.Printf("transfer %d: %v after %.2f s\n", nonce, err, time.Since(began).Seconds())
		time.Sleep(time.Second)
		var next hexutil.Uint64
		must(c.validators[0].eth(&next, "eth_getTransactionCount", common.Address(address), "latest"))
		if uint64(next) == nonce {
			nonce--
		} else if refusal, ok := errors.AsType[*rpcError](err); ok && refusal.Code == -32005 {
			finish(1, "the send was answered with %q, and yet the transfer had executed", err)
		}
	}
	finish(0, "no transfer that executed was called refused")
}
