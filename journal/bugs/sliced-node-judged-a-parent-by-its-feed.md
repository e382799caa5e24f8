# A sliced node judged a parent only by its feed

> Area: halts.

**Found** by independent tests of sliced nodes, and by a record of tills under faults.

| trigger | what tills saw |
|---|---|
| A firewall dropped the connection for questions, while the feed lived. | Every send and question hung, for good. |
| The parent that held a wait was cut off from the chain. | `unknown` after 5 s, for a payment that the node had as final. |
| Two hubs named each other beside a full node each. | After the full nodes' restarts, every call went round until `overloaded`. |
| The node lost all its parents. | No page, since the alert goes by a metric that only full read nodes had. |

**Cause.** A parent was left only if its feed fell silent, any answer counted as the answer, and nothing said where a call had been.

**Cure.**
- The connection for questions is probed when it is silent, and closed after 3 s without an answer. A parent that has failed so is asked last for 10 s.
- While another parent can be asked, a question has 2.5 s beyond its wait, and a stale answer or a missing path stands only if none does better. A wait also ends from the node's own slices.
- A hub says that it is one, and is asked after a full node. A connection to a hub states its calls' number of hops, and a fifth is refused.
- The node exports `kestrel_relay_links`, so rules that are already installed cover it.

A count of hops among a call's parameters would have been refused by the previous release. In the URL it is ignored.

**Cost.** One `kestrel_status` every 10 s on an idle connection, and up to four a second on one that only waits. A circle is still endless between two hubs of the previous release.

The tests are in `internal/node/sliced/parents_test.go`, and each failed before.
