# A till's store lost taps and their news

> Area: clients.

**Found by** an independent test of cards and tills.

**How it showed.** A second card of the account erased a good tap of the same purchase. One file that gave EIO kept the Go and Java tills shut. Where a rename replaces nothing, as on Windows, the Java till never reported a denial.

**Cause.** The store had one card for each id, was read as a whole, and a denial that could not be saved was dropped for good.

**Fix.** The saved form has the earlier cards' taps too. The latest is sent first, and the shop hears of a refusal only once none is left and that is saved. Until then the till goes on sending. An unreadable file is reported alone. Java's folder moves the old file aside if it must, and puts it back after a crash.

**Cost.** A good card that is followed by a denied one waits a second or two for that denial.

**Test.** `client/testdata/taps.txt`, `TestASecondCardOfTheAccountLeavesTheFirstToBePaid`, `TestATapThatCannotBeReadKeepsNoTillShut`, and Java's `TapsTest`.
