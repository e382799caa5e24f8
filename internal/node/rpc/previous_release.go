package rpc

import (
	"net/http"
	"strings"

	"kestrel/api"
	"kestrel/api/compact"
	"kestrel/chain"
	"kestrel/internal/node/stream"
)

// notePreviousClient knows that release's clients by the subprotocols that they offer.
func (s *server) notePreviousClient(r *http.Request, subscriber *stream.Subscriber) {
	offered := r.Header.Get("Sec-WebSocket-Protocol")
	subscriber.KnowsRetries = strings.Contains(offered, api.GreetingSubprotocol) || strings.Contains(offered, compact.EventsSubprotocol)
	subscriber.AfterSwitch = s.Replica.Network().Protocol.Rules().OneHistory
	if offered != compact.Subprotocol {
		return
	}
	subscriber.PreviousRelease = true
	subscriber.NewChain = s.Replica.Tips().Final.Block <= uint64(chain.MaxLifetime/chain.SlotDuration)
}
