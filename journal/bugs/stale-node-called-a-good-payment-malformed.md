# A node that had missed the switch to version 5 called good payments malformed

> Area: answers.

**Found** by an independent record of clients under faults. A node that was cut off across the switch refused taps, refunds and changes of homes as `malformed`, with `retry: never`. Current nodes took them.

**Cause.** A stale node doubted its own refusals for an expiry, an amount, a lane or a key, but not for its version.

**Cure.** It says `behind` of a payment that a later version allows, as it already did for a forwarded one. That costs nothing.

`TestAStaleNodeMayHaveMissedTheVersionThatAPaymentNeeds` failed before.
