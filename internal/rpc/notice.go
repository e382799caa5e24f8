package rpc

import (
	"bytes"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/replica"
)

// A notice is one event on its way to subscribers. All of it but the receipts is
// encoded once, and those who get no receipts share the very same bytes.
type notice struct {
	event api.Event // as for a subscriber who wants signatures, without receipts
	// frames hold the receipts that the event shows or takes back.
	frames         []*chain.Frame
	signed, simple []byte
}

// noticeEnd closes the event, the notification's parameters, and the notification.
const noticeEnd = "}}}"

func noticeOf(step *replica.Step, stale bool) *notice {
	n := &notice{frames: step.Revoked, event: api.Event{
		Type: step.Type, Position: step.Position, Cursor: api.Cursor(step.Cursor.String()),
		Stale: stale, Incomplete: step.Incomplete, Certificate: step.Certificate,
	}}
	if step.Type == api.EventPartial {
		n.frames, n.event.Header = []*chain.Frame{step.Frame}, &step.Frame.Header
	}
	return n
}

// body returns what follows a subscription's head in its notification.
func (n *notice) body(signed bool, matches []match) []byte {
	bare := n.bare(signed)
	if len(matches) == 0 {
		return bare
	}
	b := make([]byte, 0, len(bare)+len(matches)*receiptSize+16)
	b = append(append(b, bytes.TrimSuffix(bare, []byte(noticeEnd))...), `,"receipts":[`...)
	for _, m := range matches {
		b = append(appendReceipt(b, m.frame, m.index), ',')
	}
	return append(b[:len(b)-1], "]"+noticeEnd...)
}

func (n *notice) bare(signed bool) []byte {
	cache := &n.simple
	if signed {
		cache = &n.signed
	}
	if *cache == nil {
		event := n.event
		if !signed {
			event.Header, event.Certificate = nil, nil
		}
		*cache = append(appendJSON(nil, &event), noticeEnd[len("}"):]...)
	}
	return *cache
}
