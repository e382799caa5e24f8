package main

import (
	"testing"

	"kestrel/internal/lab/exampletest"
)

func TestThePumpTakesWhatTheFuelCostOnce(t *testing.T) {
	exampletest.Expect(t, refuel, `80.00 is held, and the station has received 0.00. Pumping.
The nozzle is back: the receipt says 62.10, and the station has 62.10.
The pump restarts, and captures again: the receipt says 62.10, and the station has 62.10.
The driver has 37.90 available, and 0.00 held.
`)
}
