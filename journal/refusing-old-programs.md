# Refusing the programs of 0.1.0

> Area: releases. Why version 3 refuses the programs of 0.1.0, and which it cannot recognize.

## The problem

0.2.0 promised that wallets and tills of 0.1.0 keep working in version 3. They know nothing of splits, holds, second attempts or new reasons. So a node guessed from each subscription whether
it was a till, a statement or an index, and stopped it only before what that program would misread. It rewrote receipts, and hid a till's state in its cursors.

An independent test of upgrades then showed twelve faults on real processes. In six, the guess was wrong or its state was lost: a statement that reconnected, a till after a halt, an index in a chain's first minute.
In the rest nothing guessed at all: wallets, plain followers, `verify`. [The first attempt](bugs/old-programs-at-the-switch.md) had already needed four corrections.

## The options

| option | result |
|---|---|
| Mend each guess: mark a statement's cursors, guard a till for longer, look up later attempts for an old wallet | Not built. A node cannot learn which request an old till waits for, so one fault has no such cure. The others add about eight special cases. |
| Have every client name its version, and refuse those that do not | Not built. It would be complete, but 0.2.0's programs and plain `curl` name none, and must keep working. |
| Only raise `OldestClient` to 3 | Kept, as the main rule. Both old libraries claim version 2 in `kestrel_epochs` as they connect, so this is no guess. It is not enough alone: a stream never makes that call, and neither does any client in a chain's first epoch. |
| Refuse every call of a connection that offers only `kestrel.compact.1` | Kept. 0.2.0's manual already says that this marks the old Go client. |
| At the switch, close every connection that called `kestrel_network` without a greeting | Tried. It also cut off the plain client in `TestANodesAnswersMatchItsDescription`, which follows the manual. |
| Close only those that open with the old SDK's very two calls, ids included | Kept. Such a client connects again, and must then claim its version. A mistake costs a later program one connection. |
| Refuse those outright, or report a false epoch to make them ask | The manual has any client open with those two calls, and trust that epoch. We built the refusal for version 4, and undid it: it also shut out the audit's recorder, which is written from the manual. |
| Have the index refuse lists with splits unless the caller says that it reads `postings` | Not built: see below. |

## The rule

In version 3 a node refuses a program of 0.1.0, whatever it is for. Before the switch it serves them all as before. A stream is checked before each event with receipts,
so an old index stores no receipt of version 3, and misses nothing once it is upgraded. About 200 lines have left package `stream`, and 80 are new in `rpc`.

## What it costs

- Every wallet and till must be upgraded before the switch. One that is not stops, even if it only ever made plain payments. What it had under way is undecided until it is upgraded.
- A client of somebody's own that opens exactly as the old SDK does is disconnected once, at the switch. It is also refused an old till's subscription, for which the manual asks for `kestrel.greeting`.
- The cache of decoded partial blocks for old tills is gone. Before the switch, a node again decodes [their whole replay](looking-requests-up.md), as one of 0.1.0 does. That was not measured.
- Each call on a WebSocket tests three fields of its connection.

## What cannot be recognized

- **The old SDK at an index.** Both releases' `Index.history` were run against a bare TCP listener, and their requests were equal byte for byte: the same path, `accept: */*` and `user-agent: node`.
  So whatever an index refuses to one, it refuses to 0.2.0's SDK too, and `amount` cannot change its meaning for the same reason. An old sum of `amount` still misses a split's other parts,
  and the old `paysRequest` denies a second attempt that it finds in a list. `TestKnownIssueAnIndexListsASplitToAnOldSDK` shows the cause.
- **The old Go client at an index** looks like any Go program that calls `http.Get`. It is still refused only lists with splits or holds, as 0.2.0's manual says. Its `PaidBy` denies a second attempt in other lists.
  `RequestStatus` gives an error for one, in both old libraries.
- **A command that fails on a file before it calls a node.** Given a new devnet's genesis, the old `verify` exits with 1, and blames `accounts.bin`.
- **A file that an old program reads or rewrites.** No node takes part, and what is already saved cannot be marked. An old `act sign` also drops `protocol` from a new chain's genesis.
  What is left is a valid genesis of version 1 with the same id, so the next signer is warned of a switch that the act does not make.
- **A receiver of webhooks** sends nothing but its status code.
- **The old SDK on a chain that began in version 3,** until the first change of validators. It has no epoch to ask about, and its other calls are those of the manual. Only its till is refused.
  `TestKnownIssueAnOldSDKFollowsAChainThatBeganInVersion3` shows that. The same holds, until it is restarted, for an old SDK that a node of 0.2.0 has already led into version 3.

Nodes of 0.2.0 still serve old programs, and nothing repairs the rows that an old index has stored from them. Such an index needs a new database.

[Version 5](room-in-version-5.md#old-programs) deleted the guesses at 0.1.0, and the tests that are named here.
