# An old index stored new payments in part, and an old till was taken for an index

> Area: index.

A check across an upgrade found both, on real processes. A node stops a program of 0.1.0 before a payment that it would get wrong, and knows the programs only by how they subscribe.

- **The index** was stopped only at splits and holds. It stored paid links, tips and seizures without their terms. Once upgraded, it said for good that such a request had expired unpaid.
  It now stops at every receipt that has terms or a new act.
- **A till** that moved to another node resumed from a cursor, just as the index of one account does. So 9 of 116 waits ended with "too old", when their shop captured some hold.
  A till's cursors now carry a mark. That begins at the switch, since an old node would refuse it.
- **The first fix stopped every till in a chain's first minute,** where tills begin at seq 1 as indexes do. The two cannot be told apart there, and now count as tills.
  That hid an old index of one account for good, so one that began at seq 1 counts as an index again after that minute. It can still store that minute's new kinds in part.
- **An old till called a paid request expired,** if a new library had made the request and the payer had tried again after a decline. The node now ends such a stream with an error, in that request's last slot.
  Ending it at the payment was simpler, but then a stranger could stop all of a shop's old tills for a cent a minute. Its cursors carry that to the next node. An old program that matches receipts itself is still misled.
  So the changelog has shops upgrade those before whatever makes their requests.

| rejected | why |
|---|---|
| The migration deletes the rows since the switch, and fetches them again | The nodes may have pruned them. |
| The new index refuses a database that ran past the switch | Most of those are right. |
| Stopping at a new signer or reason too | Any passkey payer could then stop a shop's own verifying follower, which looks like an index. So an index that is upgraded late lacks those two fields. |

These rules have since given way to [refusing such programs outright](../refusing-old-programs.md).
