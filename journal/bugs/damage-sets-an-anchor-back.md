# Damage set an anchor back in silence, and a failed read passed for damage

> Area: finality.

**Found by** independent tests of anchors.

**How it showed.** With the 8 KiB of its newer slot zeroed, an anchor vouched for a disk that was one write old, and a locked payment was undone.
A volume that failed to read for 3 s made a sound anchor "damaged": its validator exited with 78, and the operator was told to delete the file.
A validator logged nothing while the volume hung at its start, and voted on after the file was deleted.

**Cause.** The reader took the latest page that it could decode, and passed over all others, whatever was wrong with them.

**Fix.** Each slot needs one whole copy. A torn write leaves that, since it breaks off in one page. Without one, a failed read is an ordinary failure, which the unit retries.
If the slot was read, nobody can know whether it was the newer. The anchor then keeps only its lock and what its note forbids, and is adopted anew.
Opening writes the latest slot again, since after a failed sync the kernel calls its pages clean. Each write checks that the file still has its name, and a wait of over a second is logged.

Moving a slot's copies apart would have survived this one extent, but not two bad pages, and would have changed the format.

**Cost.** Damage to the older half now costs the proof too, and so does a device that garbles both pages of a write in a power cut. Each write has one more `stat`.

**Test.** `TestADamagedSlotPutsTheAnchorOutOfForce`, `TestAFailedReadIsNeitherDamageNorAStepBack`, `TestOpeningWritesTheLatestSlotAgain` and `TestAnAnchorThatIsDeletedOrReplacedTakesNoWrite` in `internal/node/anchor`.
`TestAnAnchorWithADamagedHalfProvesNoDisk` and `TestAnAnchorThatHangsKeepsNoValidatorFromStopping` in `internal/node/validator`.
