# A second flag replaced the first

> Area: answers.

**Found by** a review of the commands.

**How it showed.** `kestrel pay --to A --to B --amount 5` paid only B, and a second `--amount` or `--limit` replaced the first.

**Cause.** The parser takes the last value.

**Fix.** Every command refuses a second value for a flag that takes one. The services are exempt, so that no node fails to start after an upgrade.

**Cost.** A script that overrides a flag by repeating it must be changed.

**Test.** `TestASecondValueDoesNotReplaceTheFirst`.
