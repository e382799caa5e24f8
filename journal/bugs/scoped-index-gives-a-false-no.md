# An index of some accounts said no about the others

> Area: index.

**Found by** an independent test of the clients.

**How it showed.** With `--accounts` or `--share`, others' final payments and open holds were `not_found`. A group's new member outside the index got webhooks only for sales to customers inside it, and nothing warned.

**Cause.** A look-up checked the index's period, but not its accounts. A group was compared with them only as its endpoint was added.

**Fix.** Such an index answers `not_held` for every id that it lacks. The clients already asked whether it holds their account before they believed a no, and now do so after `not_held` too. A member outside the index gets no webhooks at all, and is a `problem` in the status. Pausing the endpoint would have held up all other members for one line.

**Cost.** A refund of 0.2.0 fails at such an index while that lags, where it used to wait.

**Test.** `TestAnIndexOfSomeAccountsSaysNoOfNothingElse` and `TestAMemberOutsideTheIndexIsAProblemAndIsNotServedInPart`.
