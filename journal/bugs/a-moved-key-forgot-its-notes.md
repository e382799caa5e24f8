# An operator's key that moved behind a link forgot what it had signed

> Area: finality.

**Found by** an independent test of [the operators' orders](../signing-the-order.md).

**How it showed.** A key's file was moved, and a link was left under its name. It then signed an order for an earlier epoch, which undid final payments on restored hosts.

**Cause.** Notes had just moved to the folder of the real file. Writing one looked beside the name too, but the check of an order did not.

**Fix.** Both read the same folders.

**What remains.** A key that is linked into a folder that does not last keeps its new notes there.

**Test.** `TestAKeyThatMovesBehindALinkKeepsItsNotes`.
