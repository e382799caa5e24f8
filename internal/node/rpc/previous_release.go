package rpc

import (
	"net/http"

	"kestrel/api/compact"
)

// isPreviousGoClient knows that release's Go client by the subprotocols that it offers.
func isPreviousGoClient(r *http.Request) bool {
	return r.Header.Get("Sec-WebSocket-Protocol") == compact.Subprotocol
}
