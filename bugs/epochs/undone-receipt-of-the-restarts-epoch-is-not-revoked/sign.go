//go:build ignore

// Command sign prints the parameters of a kestrel_send: sign CHAIN-ID KEY-FILE PAYEE LANE EXPIRY.
package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
)

func main() {
	var id chain.Hash
	var lane chain.Validator
	purchase := chain.Purchase{Amount: 1e6}
	key, err := client.LoadKey(os.Args[2])
	_, unread := fmt.Sscan(os.Args[4]+" "+os.Args[5], &lane, &purchase.Expiry)
	if err = errors.Join(err, unread, id.UnmarshalText([]byte(os.Args[1])), purchase.Payee.UnmarshalText([]byte(os.Args[3]))); err != nil {
		log.Fatal(err)
	}
	payment := purchase.Sign(id, lane, uint64(purchase.Expiry), key)
	_ = json.NewEncoder(os.Stdout).Encode(api.SendParams{Payment: payment.Append(nil), Wait: chain.Provisional})
}
