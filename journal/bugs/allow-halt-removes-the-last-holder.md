# `--allow-halt` also gave up the history

> Area: storage.

**Found by** a review of what the check on removals leaves out: `operator/allow-halt-removes-the-last-holder`.

**How it showed.** The only validator that had block 1 was removed by an act that was drafted with `--allow-halt`.

**Cause.** One flag waived two checks. An operator who had to accept a halt could not keep the other.

**Fix.** The check on history has a waiver of its own, `--give-up-history`, which every signer is shown. There has to be one, or a validator that had died with the only copy could never be removed.
A validator can also no longer block its own removal by claiming to hold a block 0.

**Cost.** The act's last byte can now be 2 or 3. Nodes and Go clients of earlier builds cannot read such an act, so upgrade them before you use the flag. Other acts have the same bytes as before.

**Test.** `TestNoActRemovesTheLastHolderOfABlock` in `internal/node/validator`.
