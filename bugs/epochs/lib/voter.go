//go:build ignore

// Command voter is a stranger without a key or a token.
//
//	voter copy URL          saves the restart that a node holds back
//	voter give URL [OTHER]  gives it to a node, with the first two votes for the other's latest lock as its beginning
package main

import (
	"context"
	"log"
	"os"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
)

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func call(url, method string, params any) (answer api.Epochs) {
	conn, err := client.DialWith(context.Background(), url, client.Config{})
	check(err)
	check(conn.Call(context.Background(), method, params, &answer))
	return answer
}

func main() {
	if os.Args[1] == "copy" {
		heldBack := chain.EpochProofs(call(os.Args[2], api.MethodEpochs, api.EpochsParams{After: chain.MaxEpoch}).HeldBack)
		check(os.WriteFile("held-back", heldBack.Append(nil), 0o644))
		return
	}
	proofs, err := os.ReadFile("held-back")
	check(err)
	params := api.RestartParams{Proofs: proofs}
	if len(os.Args) > 3 {
		lock := call(os.Args[3], api.MethodEpochs, api.EpochsParams{After: chain.MaxEpoch}).Lock.Certificate
		lock.Votes = lock.Votes[:2]
		params.Beginning = lock.Append(nil)
	}
	call(os.Args[2], api.MethodRestart, params)
}
