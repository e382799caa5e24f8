# A validator that restarts while it hears no majority cannot rejoin, even if the chain needs it

> Area: halts.

This is [a known issue](../../docs/known-issues.md#halts).

**Found by** an independent test of the core: `history/known-restart-beside-a-cut-link`.

**How it shows.** Two of five validators are down, and the link between two of the other three is cut. The chain runs, because the one in the middle hears both ends.
If one end restarts, nothing is final until the link heals or a fourth validator returns. It then resumes by itself. Its log names the validators that it waits for. A restart of the one in the middle halts nothing.

**Cause.** A validator that starts needs [witnesses](../../docs/consensus.md#rejoining) that are a majority with it: two peers, of five. This one hears one.

**Why it stays.** One witness is not enough, even for a disk with a fresh marker. Another machine may have had the seat meanwhile, and voted, with the three peers that are now out of reach as its witnesses.
Unless the one in the middle happened to hear that machine, it answers just as it does here. To accept that answer is to believe a disk that may be old.
The far end could be a witness if the middle passed on its statuses and receipts. That would be safe only if they were signed, and is a new part of the protocol. It has not been tried.

**Attempt.** We let a proven disk do with one witness fewer, if those that it hears have rejoined. That ended this halt. But `TestOneMovedDiskIsNoWitnessForAnother` and `TestAnEmptyDiskBelievesAWitnessThatAPeerHasMoved` then each locked two partial blocks at one seq.

**Also seen.** Killing two of five and cutting such a link at the same moment once gave verdicts of 1.6 s. Two more runs gave 1.4 and 1.0 s.

**Test.** `TestKnownIssueAValidatorThatRestartsBehindACutLinkCannotRejoin` in `internal/protocol/consensus`, which is expected to fail.

**Since then,** [anchors](../anchors.md#what-became-of-the-known-issues) have cured what was left open, and its test asserts the cure under another name.
