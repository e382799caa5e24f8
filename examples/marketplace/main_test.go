package main

import (
	"testing"

	"kestrel/internal/lab/exampletest"
)

func TestEachPayeeGetsAndRefundsItsOwnPart(t *testing.T) {
	exampletest.Expect(t, sell, `The seller got 44.00 of 50.00, and gave back 22.00.
The platform got 5.00 of 50.00, and gave back 2.50.
The processor keeps 1.00.
`)
}
