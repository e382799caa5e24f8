# Removed validators ran on beside a kept one that had loaded a snapshot

> Area: finality.

**Found by** an independent test of [an earlier fix](shorter-side-runs-on-beside-a-restart-with-its-epoch.md), which was incomplete: `epochs/kept-validator-from-a-snapshot-stops-nobody`.

**How it showed.** A forced restart ran on an earlier build. One kept validator got a new disk, and loaded a snapshot. The removed side, which was the shorter and had an epoch of the same number, reached only that one, and made the same money final a second time.

**Cause.** A caller was believed about a lock only if its own vote was in the certificate. One that began from a snapshot shows a certificate that others made.

**Fix.** That demand is gone. The caller must still hold a key that both committees have, and have locked that seq since the restart, which a deceived validator has not.

**Cost.** The stolen key that can stop a validator which is behind, in version 1 of the protocol, need no longer be one that voted in the certificate.

**Test.** `TestAKeptValidatorStopsTheShorterSideWithTheVotesOfOthers` in `internal/node/epochsync`.
