# One chain id, one history

> Area: consensus. Why a loss ends the chain id, and the holes that attacking that design found.

## The problem

There were three ways to give up final blocks under one chain id: `disk trust`, a forced restart, and the setting `forks-settled-through`.
After any of them two histories had true certificates under the same id, and every node, client and index had to guess which one counted.
We ran the scripts of the known losses, and all 14 showed their bug. Five came from that guessing: a settled loser's proof still verified, clients believed removed validators,
a losing side looked like a gap, an undone receipt was not revoked, and an index gave no balances. By keyword, about 130 of the 537 entries in `bugs/` involve the three.
Clients also asked every node about restarts before they called anything locked, which added 1 to 4 s to a payment.

## The options

| option | for | against |
|---|---|---|
| Keep patching | No client changes. | Each of the five needs knowledge that the verifier cannot have. |
| Keep only the forced restart | It is signed, and the id stays. | It keeps late restarts, overruling and the clients' polling, and a proof checked offline still cannot tell the sides apart. |
| End the chain, and sign a successor | Every signature covers the id, so the histories cannot be confused. | Every client must adopt it, and the old history lives at other nodes. |

We built the third. The first two were judged by reading, and not built.

## What attacking the design changed

The first sketch was: sign an end, export balances and issuers into a new genesis, and sign that. Each row is a hole in it.

| attack | cure |
|---|---|
| Retired operators sign an end, or appoint their own heirs who do. | Only the operators in office count: a claimed succession must extend all that the verifier has seen executed. |
| They show that end to each new node before it has caught up. | An ended node goes on fetching certified history, and the end lapses if that replaces its signers. |
| The sides of a fork have appointed different operators. | The act names no succession, and other keys' signatures are passed over. One act can satisfy both sides. |
| Signatures on a draft that was given up count years later. | Each draft has a nonce. |
| A list of balances drops Ethereum nonces, and any table that is added later. | The genesis names the root of the ledger's own image, in the form of a snapshot. |
| Seqs begin again, so accounts that had outgrown the reserve would need it again. | The ledger counts its parents' partial blocks too. |
| The survivor voted for a block, and only lost nodes saw it locked. | The base is the end of a validator's log, and not its last lock. |
| No majority has checked that tail, so it may hold a forged payment. | The export checks every signature in it, and stops at the first false one. A read node's tail has no signatures, and is dropped. |
| The operators export a stale folder. | `export` asks the other nodes, and refuses if one has locked or voted for more, or has not ended. |
| A wallet asks the successor about an open purchase, hears `expired`, and pays again. | A successor answers `pruned` for any id whose lifetime had begun at its base. |
| An ended node has locked more than the base, and calls that final. | It answers only callers who know of the end, and only up to the base. |
| An old wallet that pins no id ignores the genesis's parent. | `kestrel_network` refuses it. |
| At an ended node, the previous release's wallet only waited for a current one. | So it does there. |
| Lost validators come back after all ended nodes have moved to the successor, and run on. | Nodes of a successor answer a caller from its ancestors with the signed genesis. |
| The losing side has begun an epoch, and the kept side has heard of it. By those validators, the kept votes and receipts are false. | The export checks by the folder's own epochs, and clients by those of the node that answers, up to the base. Nodes set aside epochs that contradict the base, or they could never fetch it. |
| An ended validator is rolled back to the previous release. | The end is saved with a row that makes that release stop. |

## What did not go

We meant to delete all comparing of sides. Without it, `TestOfTwoSidesThatHaveMetAtMostOneRunsOn` has nothing to stop two sides that have both changed their validators.
A first, smaller replacement failed that test and two others: it halted neither the shorter side nor validators that had met only their own.
So `replica/rival.go` keeps that one comparison.
We also thought that read nodes could do without it, and only go stale. On real processes, those of both sides then gave final receipts for the two halves of a double spend. So they ask a halted neighbour for its proof again.

The proof that a forced restart has begun stayed too. No later lock disproves such a restart, so one that was sent and never began could otherwise stop the chain that went on.

The simulator reaches fewer restarts now, since most had been forced. In `storm-restarts-in-changes`, 4 of 150 seeds cut a change short, and 12 with a fault aimed at that.
Its test runs 500 seeds to reach the same 30.

## What remains

A new id labels a loss, and does not prevent it: a majority that runs on out of reach misleads its clients until they see the end.
Operators can sign two successors. A light client learns of new operators only with an epoch, so retired ones can stop it, though it adopts nothing unless it is told to.
