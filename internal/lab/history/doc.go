// Package history is the record of what clients sent and got back, which
// package check holds against the promises. It owns the file format, reads no
// clock, and touches only the reader or writer that it is given.
//
// A load generator writes one history for each host, in this order:
//
//  1. A [Run], first.
//  2. While the load runs, from any goroutine:
//     a [Send] for every kestrel_send, once, when its reply comes or is given up on;
//     a [Subscribed] for every subscription opened or resumed, before any of its events, and an [Unsubscribed] after them;
//     an [Event] for every event, heartbeats included, in each subscriber's own order;
//     an [Answer] for every kestrel_payment, and a [Balance] for every kestrel_balance, that got a result;
//     a [Tip] for any kestrel_status, and likewise a [Proven], an [Absence], a [Governance] and an [Evidence];
//     a [Fault] for every fault, once it is undone or the run is over.
//  3. When sending is over, it waits until every acceptance has its verdict.
//     Either a subscriber was shown the purchase's receipt and then a final
//     event that covers it, or kestrel_payment, asked with the acceptance's
//     last slot, answered final, dropped or expired. Then it stops the
//     subscribers, and records a [Tip] from every node that is up.
//  4. Last comes the chain: [Writer.WriteOpening], perhaps [Writer.WriteLater], then [Writer.WriteBlock] for
//     every block from 1, in order, up to a final block at or past every
//     position that any host recorded. Of several hosts one is enough.
//  5. [Writer.Close]. A history that was not closed counts as truncated.
//
// Nodes are named as in faults: "v3", "r17". Times are the host's own.
package history
