# Two addresses kept refilling the budget for unread answers

> Area: strangers.

**Found by** an independent test of the clients: `clients/waiting-batches-refill-the-answer-budget`.

**How it showed.** They kept 15,000 small batches open, each with one waiting call. Half of a third address's large batches were refused.

**Cause.** A source over its share may still hold 64 KiB on a connection, but those bytes were charged to the budget of all.

**Fix.** As in a socket, a connection's first 64 KiB are not charged. Over its share, a batch's large answers must leave room in them for its small ones.

**Cost.** Up to 64 KiB more for each connection lie outside the budget: 1 GiB at 16,000 connections.

**Test.** `TestAnswersThatCannotBeRefusedAreNotChargedToOthers`.
