# The Java till took a node's time unchecked

> Area: clients.

**Found by** an independent record of what clients get from a node that lies.

**How it showed.** A node put the chain's time 200 s ahead. The till made a request and a tap that expired that much later. Lanes refused the tap as `bad_stamp`, and it stayed undecided until its expiry.

**Cause.** The till lacked the rule of the other libraries.

**Fix.** A time that is over 10 s ahead of the device's needs a final block. One proof lasts, so a device with a slow clock pays one more round trip, when it connects.

**Test.** `PaymentTest.testATimeAheadOfTheDevicesNeedsAFinalBlock`.
