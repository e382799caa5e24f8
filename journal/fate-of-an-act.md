# Did this issue of money execute?

> Area: state. Each issue has a salt, and a node proves which act used a version.

**The problem.** An independent review signed two issues of 100.00 to one customer at the same time, as for two equal bank transfers. Both calls reported success, and the customer gained 100.00.
The two acts had the same version, deadline and terms, so they were one act. With different references, the loser was told that its version had been "used, by this act or another".
Once a later act had followed, the winner was told the same. An issuer that had crashed could not learn whether to sign again.

These options were weighed on paper, and only the chosen ones were built.

**Keeping two issues apart.**

| option | verdict |
|---|---|
| Require a reference, as the review suggested | Rejected. Two transfers with the reference "top-up" would still merge. |
| Let the ledger execute each reference only once | Rejected. Every node would hold every reference in memory for ever. |
| **A random salt in each draft** | Chosen. Purchases already work so, and the caller cannot forget it. |

So every draft is a new issue, and the way to retry is to submit the stored act.

**Learning its fate.** The state holds only the latest act on each subject.

| option | verdict |
|---|---|
| Ask the index whether the reference was issued, as the review suggested | Rejected. "Sign again" would rest on an empty answer without a proof, from a service that may be behind, or not be run at all. |
| Keep the last thousand digests in the state | Rejected. They would be hashed for every block, and a busy issuer would outrun them in ten minutes. |
| Make an issue a purchase, with an id and a life of a minute | Rejected. An issuer could no longer sign offline. |
| **Each node notes where each version was used, and serves that receipt** | Chosen. |

Exactly one act uses a version, so its receipt proves both "yours executed" and "yours never will". Neither rests on an absence. The note is one small row on disk, written with the frame,
so a node that fills a gap in its history gains it too. It is only a hint, which the receipt confirms, so revocations and pruning need not touch it.
A node that has pruned the block says so, and the client tries the others. Validators and archives keep everything by default.

**Two more wrong answers turned up in reading the code.** A lane refuses an act as too late by its own clock, while an earlier send may be about to execute in another lane. The runbook said to draft it again, which could have issued twice.
The clients now wait for a final block past the deadline, and then ask whether the version is still unused. That one answer is an absence, so, as for an expired purchase, they ask twice.
And a lane reported the used version of a declined act as `act_not_allowed`, which sounds as if the act could still execute.

**What remains.** An issuer's acts still execute one at a time. Of several that are signed at once, all but one must be signed again.
