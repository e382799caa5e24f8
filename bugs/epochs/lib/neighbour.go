//go:build ignore

// Command neighbour asks a node for the restart that it holds back, and sends that to every read node that links to it. It has no key or token.
package main

import (
	"context"
	"encoding/binary"
	"log"
	"net/http"
	"os"

	"github.com/coder/websocket"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
)

const kindEpochs = 15

func main() {
	var answer api.Epochs
	conn, err := client.DialWith(context.Background(), os.Args[1], client.Config{})
	if err == nil {
		err = conn.Call(context.Background(), api.MethodEpochs, api.EpochsParams{}, &answer)
	}
	if err != nil {
		log.Fatal(err)
	}
	message := chain.EpochProofs(answer.HeldBack).Append([]byte{kindEpochs})
	log.Fatal(http.ListenAndServe(os.Args[2], http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		socket, err := websocket.Accept(w, r, &websocket.AcceptOptions{Subprotocols: r.Header.Values("Sec-WebSocket-Protocol")})
		if err != nil {
			return
		}
		err = socket.Write(r.Context(), websocket.MessageBinary, append(binary.AppendUvarint(nil, uint64(len(message))), message...))
		for log.Println("sent", len(answer.HeldBack), "proofs"); err == nil; {
			_, _, err = socket.Read(r.Context())
		}
	})))
}
