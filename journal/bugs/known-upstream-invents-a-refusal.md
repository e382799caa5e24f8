# An upstream can invent a refusal

> Area: strangers.

**Still open.**

**Found by** a review of the threat model.

**How it shows.** A hostile upstream keeps a forwarded payment, and answers `bad_signature`. The read node tells its client that the send was refused, and the payment can still execute.

**Cause.** A lane's answer is not signed.

**What was tried.** A read node dropped `refused` from every forwarded error. That ends the false claim, but also the true ones: `TestASendIsRefusedOnlyIfItCannotTakeEffect` fails, and no client of a read node could learn that a send was refused. The upstream could still invent the code. So it was not kept.

Two other ways were only reasoned through. A node can check a signature itself, but the upstream would then name a reason that it cannot check, such as `overloaded`.
And a signed refusal would bind nobody: the upstream can get a true one during an overload, and send the same bytes later. Lanes would have to remember all that they refuse, on disk, just when they have no room.

So [the API](../../docs/api.md) says that a refusal does not mean "not paid".

**Test.** `TestKnownIssueAnUpstreamCanInventARefusal`.

**What was open at commit 55fcbc4c.** A hostile upstream can lose a forwarded payment, or invent its refusal. Shown by `TestKnownIssueAnUpstreamCanInventARefusal`.
