package rpc

import (
	"bytes"
	"sync"

	"github.com/klauspost/compress/flate"

	"kestrel/api"
	"kestrel/api/compact"
	"kestrel/chain"
)

// The standard library's writer takes longer to reset than this one takes over a proof.
var deflaters = sync.Pool{New: func() any {
	w, _ := flate.NewWriter(nil, flate.BestSpeed) // The level is valid.
	return w
}}

// isWorthDeflating reports whether an answer is large, and not what a shopper is waiting for.
func isWorthDeflating(answer *api.Payment) bool {
	return answer.Proof != nil && answer.State.Level() >= chain.Locked
}

// takesDeflated reports whether the client takes this response compressed.
func (s *session) takesDeflated(response []byte) bool {
	return s != nil && s.deflates && len(response) > 0 && len(response) <= compact.MostDeflated
}

func (s *session) sendDeflated(response []byte) {
	message := bytes.NewBuffer(append(make([]byte, 0, len(response)/2), compact.Deflated))
	w := deflaters.Get().(*flate.Writer)
	defer deflaters.Put(w)
	w.Reset(message)
	_, _ = w.Write(response) // A buffer takes everything.
	_ = w.Close()
	s.socket.SendBinary(nil, message.Bytes())
}
