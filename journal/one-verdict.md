# One verdict, and a no only on a proof

> Area: clients. One function says paid, no or undecided, and a no takes a proof.

## The problem

Six places in each library decided whether a payment had failed for good, and two kinds of poll stood in for the missing proof. Reviews and their scripts showed what that cost:

- One node of three passed a payment on and answered `key_unknown`. The SDK's wallet forgot the scan, although 30.00 were paid.
- A client's only node could invent an expiry, a lost purchase, or a paid row of a payout.
- The SDK's `relay` sent bytes of one purchase and waited for the id of another, which then expired.
- A store that re-encoded a reference made a second valid purchase.

Reading the code found two more. A node that answered `no_method` made a till replay events, and end as expired on that node's word alone.
And in a successor, a node that said `pruned` and misstated the slot of block 1 got a paid purchase called lost.

## The choice

`verdict.Decide` takes only checked facts, and gives paid, no or undecided. Both libraries play `internal/verdict/cases.txt`.
A denial and an unconfirmed expiry are inputs too, but lead only to *undecided* with a reason. Flows that the ledger guards, such as a capture or a payout's row, try again on the reason. Only the answer *no* lets a caller pay afresh.

| question | options | chosen |
|---|---|---|
| a denial | Wait for the proof of absence, which takes the purchase's lifetime: 10 s, or 50 s with a prompt. Or report it after a second at other nodes, as undecided. | The second. Most denials are true, and a shopper over budget must hear so at once. |
| an expiry in version 4 | One node's word, as before. Never an answer. Two nodes, and never one. | Two. A client with one node gets `ErrUnproven` at once, where it used to get an answer that could be false. |
| a late act | Two nodes. Or hash the governance state, and compare with the hash in any proof of absence. | The hash, since the commands have one node by default. A case's version is in a record, so it still takes two. |
| earlier rows of a payout | A receipt or a record for each, at 50 calls of a node's rate. Or send them again for a proven decline. | Proofs for up to 256 rows, and beyond that the ledger. Its declines show in the payees' histories, so it comes last. |
| a dry run, and the refusal of a payout | They send nothing, and a missing record has no proof. | They still compare nodes, and [mark what that leaves unproven](bugs/a-dry-run-stated-a-nodes-word-as-fact.md). |
| the id of a saved purchase in Go | An `UnmarshalJSON`, which would cost a struct that embeds a purchase its other fields. A field that `Prepare` sets, which refuses any edit in memory. A field that only `Save` sets. | The last. A restored purchase no longer equals its original under `==`. |
| an offline phone's second tap | Sign a spare attempt with a random number, which no other call could take up. Or let the gate make the purchase. | The gate, which has seen the decline. |
| live lanes | The signers of a certificate, which an idle client lacks. Or the nearest lane and the two proposers of a status. | The status, which the client fetches anyway for the time. |

A row that is sent again names a plan that has found no paid rows. So if the node lied about it, the ledger pays it only within the same list, and otherwise declines it as `payout_changed`.

## What failed

- Asking about the id after a denial first let that question's failure hide the denial. At a node with a short history the call then never ended. Only a receipt outweighs a denial now.
- Marking a denied row as undecided at once kept the run from noticing that a rival had paid it with the whole budget. It is marked after that check.
- The id that `JSON.stringify` adds to a request made nodes refuse that object as a parameter. They now skip the member.
- The first version of the SDK's test of a lying node took 135 s, nearly all in pauses between laps. It now asks 32 liars at once.

## What it costs

An expiry takes one call for its proof, in place of a second node and a block from each. The proof needs the root that follows the expiry's block, so a purchase that expires as the chain halts stays undecided until it goes on.
At `sealed`, an old expiry waits while sealing is paused, unless the node has kept a sealed root that covers it. The path of a payment that succeeds has no new call. No timing was measured.
