# One node could stretch what a client signed

> Area: clients.

**Found by** a review of the clients.

**How it showed.** A first node told a time that was a day ahead, and the client believed it. Expiries of purchases, keys, holds and logins all count from that time.

**Cause.** A status has no proof.

**Fix.** If a time is over 10 s ahead of the device's clock, and of the last proven time, the node must show a final block from the last 10 s. Otherwise the client asks the next node.
A time that is too early cannot be disproved so. It makes things expire early, which a node can also cause by refusing them.

**Cost.** A device whose clock is over 10 s behind the chain's needs one more round trip to connect.

**Test.** `TestANodeCannotStretchWhatIsSigned`, and its like in the SDK.
