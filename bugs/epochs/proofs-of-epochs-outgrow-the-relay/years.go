//go:build ignore

// Command years makes the acts of some years in a few minutes, with the public client.
//
//	years keys N                      prints N operators' keys
//	years URL N OPERATOR-ACTS EPOCHS  replaces one operator so often, and then begins so many epochs
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"kestrel/chain"
	"kestrel/client"
)

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func key(i int) chain.PrivateKey { return chain.NewKey([32]byte{1, byte(i), byte(i >> 8)}) }

func operators(first, n int) (keys []chain.PublicKey) {
	for i := range n {
		keys = append(keys, key(first+i).Public())
	}
	slices.SortFunc(keys, func(a, b chain.PublicKey) int { return slices.Compare(a[:], b[:]) })
	return keys
}

func main() {
	number := func(i int) int { return must(strconv.Atoi(os.Args[i])) }
	n, ctx := number(2), context.Background()
	if os.Args[1] == "keys" {
		fmt.Println(strings.Trim(strings.ReplaceAll(fmt.Sprintf("%#x", operators(0, n)), " ", ","), "[]"))
		return
	}
	c := must(client.Connect(ctx, client.Config{URLs: []string{os.Args[1]}}))
	first := len(must(c.Governance(ctx)).Governance.Succession)
	submit := func(change chain.Change) *chain.Act {
		act := must(c.Draft(ctx, change, time.Hour))
		for i := range 2*n/3 + 1 {
			act.Approve(key(first + i))
		}
		must(c.Submit(ctx, act))
		return act
	}
	for range number(3) {
		submit(&chain.SetOperators{Operators: operators(first+1, n)})
		first++
	}
	epoch, follows := c.Network().Epoch, c.Network().BegunBy()
	for range number(4) {
		epoch++
		move := chain.Edit{Kind: chain.MoveValidator, Address: fmt.Sprintf("10.77.0.2:%d", 7501+int(epoch)%2)}
		follows = submit(&chain.SetValidators{Follows: follows, AllowHalt: true, NewEpoch: chain.NewEpoch{Epoch: epoch, Protocol: 1, Edits: []chain.Edit{move}}}).Digest()
	}
}
