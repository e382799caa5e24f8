# The SDK of 0.1.0 was served on a chain that began in version 4

**Found by** a review of [how old programs are refused](../refusing-old-programs.md). It was a known issue.

**How it showed.** Until the first change of validators, the old SDK's wallet and follower were given receipts that they misread or wait on for ever.

**Cause.** That SDK claims its version only when it asks for a later epoch. Its first two calls give it away, but a client that follows 0.2.0's manual may make the same.

**Fix.** Version 4 already stops the programs of 0.2.0. So there, a connection that opens in that way and names no version is refused as too old. Today's SDK leaves out the first call's empty parameters, as the Go client does, and so needs no subprotocol to get through. A chain in version 3 keeps the fault until it switches.

**Cost.** A client of somebody's own that opens in the same way must offer `kestrel.protocol.4`. The error says so.

**Test.** `TestVersion4RefusesAClientThatOpensAsTheOldSDKDoes`.
