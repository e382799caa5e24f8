# Comparing a sliced node with a full one

> Area: testing. A seeded test asks both every question, through revocations, moves, gaps, a fork and an end. It found two bugs.

**The problem.** Over 30 bugs involved sliced nodes, and most were one kind: ignorance passed for an answer. Each got a staged test, which finds no relative.

## The test

`TestEachAnswerIsAFullNodesOrSaysThatItCannotKnow` runs a node below two full nodes, below a hub, and below one of each. It draws the order of eight scenes, and for each a trouble:
a stale parent, two, false cuts, or a parent that stands still and calls itself current. Then the chain may fork, and ends at some parents. `KESTREL_TEST_SEED` tells another story.

Each call goes to the node and to a full one at once, and to that again afterwards. The node must repeat one of the two answers. It may say that it cannot know only without an honest and current parent, and a wait may end about 2 s later.
Subscriptions begin at drawn cursors, also on revoked branches, and both subscribers must end with the same books.

**Our first judge was too strict.** A stale `dropped` or `cancelled` is true, although the full node has gone on to `expired`. And a wait that a revocation ends can show any of the steps that follow.

## What it found

[A parent that trailed was asked first](bugs/sliced-node-believed-a-parent-that-trailed.md), and [a node never crossed a gap](bugs/sliced-node-never-crossed-a-gap.md). Neither gave a wrong answer.

## Bugs put back

We put 16 mistakes into the code, one at a time, and ran up to five seeds. Most undo a fix of this round.

| result | mistakes |
|---|---|
| 12 are caught | A wait hides a drop. A lost receipt is `pending`. A revocation omits receipts. A parent overrules the end, or calls a lost payment kept. Coverage ignores a move, or a gap. A subscription ignores a move. A revoked move stays in force. A wait stays with a stale parent. A stale parent's answer stands. A trailing parent is believed. |
| 3 are caught only by staged tests | A halted node goes on. A gap is announced needlessly, which counts as "cannot know". An answer from before the node's final block is called current. |
| 1 is not caught | No commit after a jump. |

The first version also missed the hidden drop and the short revocation: no wait began while the doomed receipt was shown, and no cursor had seen the head.

It does not ask about sends, logins or private networks, and no parent in it forges an answer. Staged tests do that.
