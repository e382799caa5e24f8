# An order on a known copy went on without an absent validator that nobody had named

> Area: finality.

**Found by** an independent test of the epochs: `epochs/order-on-a-copy-passes-over-an-absent-validator`.

**How it showed.** Two of three validators were on backups, and the third was down with its disk. Both took `disk trust` without `--without`, although they said that they counted as empty. The same money became final at two shops.

**Cause.** Only the driver [knows a copy](backups-resume-while-a-read-node-is-down.md). The core took the order for the operator's word that the disk had forgotten nothing, which was known to be false.

**Fix.** Until it has voted, a disk that is known to be a copy, or to lack a lock that a read node has proven, takes the order only if every absent validator is named. An earlier order, given while all were in touch, does not change that.

**Cost.** Such an order needs `--without`. The scripts that fork a chain on purpose now give it.

**Test.** `TestAnOrderOnAKnownCopyMustNameTheAbsentValidators` in `internal/node/validator`.
