package main

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"kestrel/chain"
	"kestrel/client"
)

func init() { commands["rush"] = rush }

// rush makes n purchases at once under the token in till.token, and prints how many expired.
func rush() {
	key, token := get(client.LoadKey(*keyFile)), strings.TrimSpace(string(get(os.ReadFile("till.token"))))
	c := get(client.Connect(ctx, client.Config{URLs: urls(), Token: token}))
	var all sync.WaitGroup
	var expired atomic.Int64
	began := time.Now()
	for range *count {
		p := get(c.Prepare(client.Order{Payer: key.Public().Address(), Payee: payee(), Amount: 1}))
		all.Go(func() {
			if _, err := c.Pay(ctx, key, p, chain.Locked); errors.Is(err, client.ErrExpired) {
				expired.Add(1)
			} else {
				must(err)
			}
		})
	}
	all.Wait()
	fmt.Printf("%d expired of %d, in %.1f s\n", expired.Load(), *count, time.Since(began).Seconds())
}
