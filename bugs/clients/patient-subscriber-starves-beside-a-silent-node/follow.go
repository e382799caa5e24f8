// Follows for 25 s with a patience of 12 s, and prints how many partial blocks it was told of.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"kestrel/api"
	"kestrel/client"
)

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), 25*time.Second)
	defer cancel()
	kestrel, err := client.Connect(ctx, client.Config{URLs: strings.Split(os.Args[1], ","), Patience: 12 * time.Second})
	if err != nil {
		log.Fatal(err)
	}
	partials := 0
	for event := range kestrel.Follow(ctx, api.SubscribeParams{}) {
		if event.Type == api.EventPartial {
			partials++
		}
	}
	fmt.Println(partials)
}
