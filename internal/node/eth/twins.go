package eth

import (
	"context"
	"errors"
	"time"

	"kestrel/chain"
)

// Two equal payments that a wallet prepares at once get one nonce, and so are the same bytes. Only one of those twins may succeed,
// although a retry must. What tells them apart is that twins have each asked for the nonce, and that both wait for their answers at once.

// twinQuotes is the longest time between twins' questions about the nonce, and twinWait is how long the first waits for the second.
const twinQuotes, twinWait = time.Second, 250 * time.Millisecond

var errTwin = errors.New("already known: another call is sending these very bytes, and they pay only once. If this is a second payment, sign it with the next nonce")

// A quote says when a turn was last given out as the pending nonce, and whether it had been just before.
type quote struct {
	at    time.Time
	twice bool
}

func (s *Service) noteQuote(t turn) {
	s.quoting.Lock()
	defer s.quoting.Unlock()
	last, _ := s.quoted.Peek(t)
	s.quoted.Add(t, quote{time.Now(), time.Since(last.at) < twinQuotes})
}

// sendUnlessTwin is send for any transfer but the second of two twins.
func (s *Service) sendUnlessTwin(ctx context.Context, payment *chain.Payment) error {
	if last, _ := s.quoted.Peek(turnOf(payment)); !last.twice {
		return s.send(ctx, payment)
	}
	waiting, cancel := context.WithTimeout(ctx, twinWait)
	defer cancel()
	hash := payment.Transfer.Hash
	if first, found := s.firstTwins.LoadOrStore(hash, waiting); !found {
		defer s.firstTwins.Delete(hash)
	} else if first.(context.Context).Err() == nil {
		return errTwin
	}
	err := s.send(ctx, payment)
	if err == nil {
		<-waiting.Done()
	}
	return err
}
