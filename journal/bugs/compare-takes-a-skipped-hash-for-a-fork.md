# `compare` took a skipped hash for a fork

> Area: finality.

**Found by** an independent test of the fixes to seals.

**How it showed.** Most disks were lost, without a fork. A validator that had been down for two minutes was left, and a read node that had joined by snapshot meanwhile. `compare` said that the validator's side must be kept, and that export dropped 220 final blocks.
The export from the read node had passed before, but [was now refused](snapshot-hides-a-noted-rival.md), and pointed to `compare`.

**Cause.** A side counted as lacking a pledged block whenever its first node could not prove that it had it.

**Fix.** A side lacks a block only if it is shorter, or one of its nodes proves another hash. If none can tell, `compare` says so. It advises the longer side unless a fork is known, and an export without the other's nodes.

**Cost.** The export from the read node is still refused while it names those nodes. Nothing that is left can tell this case from a fork, so that is for the operators to say.

**Test.** `TestCompareKeepsOnlyASideThatIsShownToHaveEveryPledgedBlock` in `internal/cli`. This fix could lose a sealed payment, and [one rule has replaced it](../choosing-a-side.md).
