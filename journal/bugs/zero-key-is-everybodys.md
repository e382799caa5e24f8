# The key of zeros could be an operator's, and anybody could sign for it

> Area: strangers.

**Found by** a test that followed the leads in the core: `leads-core/zero-key-is-everybodys`.

**How it showed.** The operators appointed that key. A stranger then made itself an issuer with a signature of zeros.

**Cause.** Under ZIP-215 a key of small order verifies one constant signature for every message. Operators' keys were checked only for repeats, and validators' only against zeros.

**Fix.** A key that is no point, or has small order, is refused in the genesis, in a list of operators and in a seat.

**Cost.** Protocol: a genesis or an act with such a key is no longer valid.

**Test.** `TestAKeyThatAnybodyOrNobodyCanSignForHoldsNoOffice` in `chain`.
