# `resume` went on from less than a running read node held

> Area: finality.

**Found by** an independent test of recovery.

**How it showed.** All founders were rebuilt, and `resume --first` began a second chain beside a read node that had the first. Hosts that were restored from images resumed in the same way.

**Cause.** A cold start asked only the validators.

**Fix.** A read node sends a certificate to an upstream that stands still behind it: its latest, or the last of the upstream's epoch. The validator reports that as it does its own record, so no validator takes an order, and it consents to no restart from less.

**Cost.** One certificate for each link and halt. A read node of 0.2.0 sends none.

**Test.** `TestNoOrderGoesOnFromLessThanAReadNodeProves` and `TestAReaderProvesItsLockToAValidatorThatStandsBehindIt`.
