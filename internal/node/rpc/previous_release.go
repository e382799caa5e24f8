package rpc

import (
	"net/http"

	"kestrel/api/compact"
	"kestrel/chain"
	"kestrel/internal/node/stream"
)

// notePreviousGoClient knows that release's Go client by the subprotocols that it offers.
func (s *server) notePreviousGoClient(r *http.Request, subscriber *stream.Subscriber) {
	if r.Header.Get("Sec-WebSocket-Protocol") != compact.Subprotocol {
		return
	}
	subscriber.PreviousRelease = true
	subscriber.AfterSwitch = s.Replica.Network().Protocol.Rules().OneHistory
	subscriber.NewChain = s.Replica.Tips().Final.Block <= uint64(chain.MaxLifetime/chain.SlotDuration)
}
