//go:build ignore

// Command wallet pays again and again for 20 s through one client, and exits with 10 at the first failure.
package main

import (
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/state/keyfile"
)

func main() {
	key, err1 := keyfile.Load("alice.key")
	shop, err2 := keyfile.Load("shop2.key")
	c, err3 := client.Connect(context.Background(), client.Config{URLs: strings.Split(os.Args[1], ",")})
	if err1 != nil || err2 != nil || err3 != nil {
		fmt.Println(err1, err2, err3)
		os.Exit(2)
	}
	for began, paid := time.Now(), 0; time.Since(began) < 20*time.Second; paid++ {
		purchase, err := c.Prepare(client.Order{Payer: key.Public().Address(), Payee: shop.Public().Address(), Amount: 1000})
		if err == nil {
			ctx, cancel := context.WithTimeout(context.Background(), 8*time.Second)
			_, err = c.Pay(ctx, key, purchase, chain.Final)
			cancel()
		}
		if err != nil {
			fmt.Printf("after %d payments, at %.1f s: %v\n", paid, time.Since(began).Seconds(), err)
			os.Exit(10)
		}
	}
}
