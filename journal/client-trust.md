# What a client takes on trust

> Area: clients. What a client proves, and what it takes on trust.

Receipts and balances have proofs. The first Go client still had two places where a single node's word,
or a natural way to write a shop, could cost money. Both clients now handle them alike.

## "Expired"

An expiry tells a wallet that it may pay afresh, so a false one makes it pay twice. The first client believed any node.

- **Prove the absence.** Receipts are in the order of execution, so the proof would be every receipt of the purchase's lifetime:
  ten seconds at 25,000 a second. The state root's replay commitment is not a searchable tree, and making it one would put a
  random write on every payment's path. Rejected.
- **Require two nodes, always.** A wallet with two URLs and one dead node would never learn of an expiry. Rejected.
- **Prove the time, and ask the next node.** Chosen. A certified final block past the expiry shows that the purchase cannot execute
  any more, which defeats "expired" said too early. The next node that answers must agree, and its proven receipt wins. It adds
  three calls, on the rare path only.

What remains is a client whose every reachable node lies. `docs/goods.md` says so.

## A reset

When a node's history no longer reaches a cursor, it says `reset` and goes on from a later block. It cannot know whether the
subscriber's unlocked receipts survived. A shop that hands over "everything up to the position" at the next `locked` event
would then give goods for a payment that may have been revoked.

The first idea was to make up a revocation before the reset. But a loop that has just resumed from a cursor does not know its last
lock, so it would have to revoke locked receipts too; and it would call payments revoked that had survived and would never come again.
So a reset is an error instead, which lists the receipts in doubt. A loop that does not think about gaps now stops at one.

## Events

Verifying a filtered stream would need a Merkle path for every receipt in every event, on the read node's busiest path. A shop
asks for the one proof that it needs when it hands over the goods, and the examples do that.
