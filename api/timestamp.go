package api

import (
	"time"

	"kestrel/chain"
)

// A Timestamp is an instant of the chain's time, in milliseconds since 1970.
type Timestamp int64

// TimeOf returns the time of the block in a slot.
func TimeOf(slot chain.Slot) Timestamp { return Timestamp(slot.Start().UnixMilli()) }

// Time returns the instant, in UTC.
func (t Timestamp) Time() time.Time { return time.UnixMilli(int64(t)).UTC() }

// Slot returns the slot that contains the instant.
func (t Timestamp) Slot() chain.Slot { return chain.SlotAt(t.Time()) }
