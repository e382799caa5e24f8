package chain

import "time"

// The chain's rhythm.
const (
	SlotDuration     = 500 * time.Millisecond
	PartialsPerBlock = 5
	PartialInterval  = SlotDuration / PartialsPerBlock
)

// How long a purchase stays valid. Every node remembers it for that long.
const (
	DefaultLifetime = 10 * time.Second
	MaxLifetime     = 60 * time.Second
)

// A Slot counts half-seconds since 1970. It is the only time that execution knows.
type Slot uint64

// SlotAt returns the slot that contains t.
func SlotAt(t time.Time) Slot { return Slot(t.UnixMilli() / SlotDuration.Milliseconds()) }

// Start returns the slot's first instant.
func (s Slot) Start() time.Time { return time.UnixMilli(int64(s) * SlotDuration.Milliseconds()) }

// An Expiry is the second, counted since 1970, at which a purchase stops being valid.
type Expiry uint32

// ExpiryAt rounds t up to a whole second.
func ExpiryAt(t time.Time) Expiry { return Expiry(t.Add(time.Second - 1).Unix()) }

// Time returns the first instant at which the purchase is not valid.
func (e Expiry) Time() time.Time { return time.Unix(int64(e), 0) }

// LastSlot returns the last slot in which the purchase can execute.
func (e Expiry) LastSlot() Slot { return max(Slot(e)*Slot(time.Second/SlotDuration), 1) - 1 }

// FirstSlot returns the first slot in which the purchase can execute.
func (e Expiry) FirstSlot() Slot {
	return e.LastSlot() - min(e.LastSlot(), Slot(MaxLifetime/SlotDuration))
}

// Allows reports whether a purchase with this expiry can execute in the slot:
// it has not expired, and it would not have to be remembered for too long.
func (e Expiry) Allows(slot Slot) bool {
	return e.FirstSlot() <= slot && slot <= e.LastSlot()
}

// Due returns when a partial block is meant to be cut.
func (h *Header) Due() time.Time {
	return h.Slot.Start().Add(time.Duration(h.Part) * PartialInterval)
}

// Second returns the second in which the slot lies.
func (s Slot) Second() Expiry { return Expiry(s / 2) }
