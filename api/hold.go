package api

import (
	"fmt"
	"time"

	"kestrel/chain"
)

// The states of a hold.
const (
	HoldOpen     = "open"     // its payee can still capture what is held
	HoldCaptured = "captured" // a capture has closed it, and released any rest
	HoldReleased = "released" // its payee has given up the rest
	HoldExpired  = "expired"  // a final block has passed its deadline, which released the rest
)

// The types of webhook about a hold, which its payer and its payee both get. A capture is announced as a payment.
const (
	WebhookHoldPlaced   = "hold.placed"
	WebhookHoldReleased = "hold.released"
	WebhookHoldExpired  = "hold.expired"
)

// A HoldStatus says what has become of a hold. Held, Captured and Released add up to its Amount.
type HoldStatus struct {
	State    string       `json:"state"`
	Until    chain.Expiry `json:"until"`
	Amount   chain.Amount `json:"amount"`
	Held     chain.Amount `json:"held"`
	Captured chain.Amount `json:"captured"`
	Released chain.Amount `json:"released"`
	// Parts are what others get of the whole Amount. Each capture pays them in proportion.
	Parts []chain.Part `json:"parts,omitempty"`
}

func (s *HoldStatus) String() string {
	if s.State == HoldOpen {
		return fmt.Sprintf("open until %s: of %v, %v is captured and %v held", s.Until.Time().UTC().Format(time.RFC3339), s.Amount, s.Captured, s.Held)
	}
	return fmt.Sprintf("%s: of %v, %v was captured and %v released", s.State, s.Amount, s.Captured, s.Released)
}

// A HoldAnswer is an index's account of one hold.
type HoldAnswer struct {
	// Payment placed the hold, and its member Hold has the status.
	Payment IndexedPayment `json:"payment"`
	// Steps are the paid captures and any release, the oldest first.
	Steps []IndexedPayment `json:"steps"`
	AsOf  IndexAsOf        `json:"as_of"`
}
