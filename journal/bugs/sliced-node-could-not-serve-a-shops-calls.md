# A sliced node refused two calls that a shop needs, and told a stranger its members

> Area: answers.

**Found** by an independent test of sliced nodes.

- `kestrel request` and payouts failed at sliced nodes alone, because they ask `kestrel_governance` for the smallest unit. That call now goes to a parent.
- An hour after a link was cancelled, the node said `pruned`: it took only the cancellation's receipt as proof. It now falls back on the ledger's record.
- An expired request without the mark got `expired` if its payee was a member, and `pruned` if not. Unless the caller's token covers the payee, such a request now always goes to a parent. The time that an answer takes can still tell the two apart.

A comparison of all answers with a full node's then found one more. For its first minute a new node said `behind` of an expired payment, because the proof of absence rested on a block before its history. It now takes such a proof.

**Cost.** A till without a token gets `pruned` for an expired request without the mark. The libraries make no such request in version 5.

`TestEachAnswerIsAFullNodesOrSaysThatItCannotKnow`, `TestTheGovernanceIsAParents`, `TestALinkStaysCancelledWhenTheParentLacksTheReceipt` and `TestAnExpiredRequestDoesNotTellAStrangerWhoIsAMember` failed before.
