//go:build ignore

// Command relay asks one node for the restart that it holds back, and gives that to another. It has no key or token.
package main

import (
	"context"
	"log"
	"os"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
)

func call(url, method string, params any) (answer api.Epochs) {
	conn, err := client.DialWith(context.Background(), url, client.Config{})
	if err == nil {
		err = conn.Call(context.Background(), method, params, &answer)
	}
	if err != nil {
		log.Fatal(err)
	}
	return answer
}

func main() {
	answer := call(os.Args[1], api.MethodEpochs, api.EpochsParams{})
	proofs := chain.EpochProofs(append(answer.HeldBack, answer.Proofs...))
	call(os.Args[2], api.MethodRestart, api.RestartParams{Proofs: proofs.Append(nil)})
}
