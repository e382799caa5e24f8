package relay

import (
	"sync"

	"kestrel/chain"
)

// A frameCache holds the latest partial blocks' messages, so that all followers share one encoding.
type frameCache [liveWindow]struct {
	sync.Mutex
	// The whole header is the key: the hash does not cover the signature, which a relay could spoil.
	header  chain.Header
	message []byte
}

// message returns the frame's message. It calls encode only if that is not yet known.
func (c *frameCache) message(header *chain.Header, encode func() []byte) []byte {
	slot := &c[header.Seq%liveWindow]
	slot.Lock()
	defer slot.Unlock()
	if slot.header != *header {
		slot.header, slot.message = *header, encode()
	}
	return slot.message
}
