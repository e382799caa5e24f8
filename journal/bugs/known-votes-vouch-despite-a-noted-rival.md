# A validator's votes vouch for a new host, although it has noted a rival

> Area: finality.

**Found by** reading the rules of the note, while fixing [another bug](note-vouches-for-any-key.md). It has been shown only in a staged test.

**How it showed.** Of four validators, a liar and two honest ones seal one side of a fork. Both honest ones lose their disks and join the other side, and one has lost its note too. That one signs there, with the liar and the fourth. The manual said that both had to lose their notes.

**Cause.** A validator without a note signs once every other has voted for its chain. A note forbids pledges, but not votes.

**Attempt.** We let votes vouch for nobody, so that such a validator waits for a supermajority's pledges. But once a third have lost their notes there is none, and sealing stops for good, without any fork.
Two of the 24 seeds of `storm-seals` in `TestSealsHoldInStormsAndForks` then failed, so that was not kept.

**Not fixed.** A better cure is possible, and was not built. Each peer would have to say that its note allows the chain. That is a new message, which a validator of 0.2.0 never sends.
A validator could withhold its votes instead, but after a snapshot it [cannot tell a rival from its own chain](snapshot-hides-a-noted-rival.md), so finality would wait for old hashes.

**Test.** `TestKnownIssueVotesVouchForAHostAlthoughTheirValidatorHasNotedARival` in `internal/protocol/seal`.

**Since then,** [anchors](../anchors.md#what-became-of-the-known-issues) have cured what was left open, and its test asserts the cure under another name.
