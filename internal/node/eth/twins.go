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

// A quote says when a turn was last given out as the pending nonce, and as the latest, which web3.js signs with.
// twice is when it was last given out in the same way as just before.
type quote struct{ pending, latest, twice time.Time }

func (s *Service) noteQuote(t turn, level chain.Level) {
	s.quoting.Lock()
	defer s.quoting.Unlock()
	q, _ := s.quoted.Peek(t)
	last, now := &q.latest, time.Now()
	if level == chain.Provisional {
		last = &q.pending
	}
	if now.Sub(*last) < twinQuotes {
		q.twice = now
	}
	*last = now
	s.quoted.Add(t, q)
}

// sendUnlessTwin is send for any transfer but the second of two twins.
func (s *Service) sendUnlessTwin(ctx context.Context, payment *chain.Payment) error {
	if last, _ := s.quoted.Peek(turnOf(payment)); time.Since(last.twice) > LongestCall {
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
