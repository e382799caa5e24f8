# Bugs

One file for each bug that has been fixed or attempted: who found it, how it showed, its cause, the fix, what that cost, and its test. Decisions of design are [one folder up](../README.md).
Names such as `index/replay-stalls-index` are those of scripts, which are in `bugs/` at commit 248c536e. So are the tests of features that have since been deleted.

An entry is marked **open** while one of the [known issues](../../docs/known-issues.md) links to it. The others are closed: the bug is fixed, or its feature is gone. An entry's name and text are those of the day on which it was written.
A new entry begins with its title, an empty line, and a line such as `> Area: storage.`

<!-- The rest is generated by: go test ./internal -run Journal -update -->

## Finality

- **Open:** [Two procedures of the manual ended sealing for good](procedures-end-sealing.md).
- **Open:** [A second successor could be signed](two-successors-double-the-money.md).
- [An operator's key that moved behind a link forgot what it had signed](a-moved-key-forgot-its-notes.md).
- [An abandoned archive took its branch back from its bucket](abandoned-archive-refills-its-branch.md).
- [After a restart, subscribers and the index were told that undone payments were final](abandoned-rows-become-final.md).
- [An abandoned node could not be read if the chosen side had an epoch with its number](abandoned-side-with-the-same-epoch-number-cannot-be-read.md).
- [Announcing a successor again renewed its first start](announcing-again-renews-a-first-start.md).
- [Archives in place of most disks resumed the chain past a read node](archive-copy-resumes-chain-past-a-read-node.md).
- [An export from an archive's backup left out what its bucket held](archives-backup-hides-its-buckets-later-blocks.md).
- [A backup from a start that only waited passed for the disk](backup-from-a-wait-passes-for-the-disk.md).
- [Backups resumed the chain without an order while a read node was down](backups-resume-while-a-read-node-is-down.md).
- [Backups on rebuilt hosts carried on an old epoch](backups-without-records-carry-on-old-epoch.md).
- [Clients that had verified a restart went on following the side that it ended](clients-follow-the-side-they-know-is-undone.md).
- [`compare` took a skipped hash for a fork](compare-takes-a-skipped-hash-for-a-fork.md).
- [A read node crashed during its hand-back, and backups resumed the chain without the rest](copies-forget-a-proven-read-node.md).
- [A known copy and a moved disk resumed the chain past a read node](copy-and-moved-disk-resume-past-a-read-node.md).
- [A backup that was restored to another path kept the permission for a first start](copy-in-another-folder-keeps-the-permission.md).
- [Damage set an anchor back in silence, and a failed read passed for damage](damage-sets-an-anchor-back.md).
- ["Most disks are lost" gave up blocks that a read node held, and ended in a fork](disk-trust-then-fork-halt.md).
- [A disk that had been found old still counted as its own proven witness](distrusted-disk-is-its-own-witness.md).
- [A restart was drafted without a slow node that held the last payments](draft-leaves-out-a-slow-node.md).
- [After a restart was held back, the next draft passed over the lock that had held it back](draft-passes-over-the-lock-that-held-a-restart-back.md).
- [The draft of a restart asked the wrong committee what it holds](draft-takes-a-rekeyed-validator-for-silent.md).
- [An emptied validator said that a restart had come too late, long after it had begun](emptied-validator-calls-a-begun-restart-late.md).
- [A lost disk made an old settlement cover a new fork](emptied-validators-date-a-settlement-anew.md).
- [After a fork was settled, an emptied validator followed the losing side for good](empty-disk-follows-settled-forks-loser.md).
- [`evidence collect` convicted nobody if the sides had not met](evidence-misses-sides-that-never-met.md).
- [An expired marker gave a backup a record, and revived an epoch that had ended](expired-marker-revives-an-ended-epoch.md).
- [`export` counted validators that had lost their disks](export-counts-emptied-validators.md).
- [Any node could report for a validator in an export](export-counts-unsigned-reports.md).
- [An export switched the version of the protocol](export-switched-the-version.md).
- [A validator that got its seat back from a stand-in relied on its old disk, and kept a dead lane](failback-trusts-old-disk.md).
- [One piece of evidence that failed hid the rest from a read node](false-evidence-hides-the-rest.md).
- [`resume` went on from less than a running read node held](first-begins-a-second-chain.md).
- [A record that was left on a validator's first host revived the removed half](first-hosts-record-rejoins-the-removed.md).
- [`resume --first` began a chain again, however old it was](first-start-never-expires.md).
- [Any change of validators kept one side of a fork from halting](fork-halts-only-the-side-that-did-not-change.md).
- [A fork halted nobody if both sides had changed their validators](fork-unnoticed-after-changes-on-both-sides.md).
- [Nobody reported a fork whose shorter side had been removed on the other](fork-unnoticed-if-the-shorter-side-was-removed.md).
- [A fork halted only the side that had been restarted](fork-with-a-restart-halts-only-one-side.md).
- [A former key that was loaded later sealed a second side](former-key-loaded-later-seals-a-second-side.md).
- [A record that could not be written made a backup pass for the current disk](full-record-volume-hides-a-copy.md).
- [A half-upgraded chain resumed from less than was locked](half-upgraded-chain-resumes-from-less-than-was-locked.md).
- [`act submit` gave a restart to read nodes, which can neither begin it nor hold it back](held-back-restart-captures-the-named-read-node.md).
- [The holder of a half-sent restart called blocks final that the chain then replaced](held-back-restart-tells-subscribers-final.md).
- [Removed validators ran on beside a kept one that had loaded a snapshot](kept-validator-from-a-snapshot-stops-nobody.md).
- [Chain time stepped back after a cold start](known-clock-steps-back-after-a-cold-start.md).
- [A new fork below the settled seq halted nobody](known-fork-below-settled-seq.md).
- [A fork went unnoticed on the side that had changed its validators](known-fork-unnoticed-after-change.md).
- [Founders who were all prepared again ran a second chain](known-founders-prepared-again.md).
- [A restart that had reached one node undid the running chain when that node returned](known-half-sent-restart.md).
- [A witness that has restarted believes a late status of an ended process](known-late-status-after-a-witness-restarts.md).
- [Snapshots of running validators resumed the chain past a read node](known-live-snapshots-resume-chain-past-a-read-node.md).
- [A move to another host and back within 15 s proved an old disk](known-moved-and-back.md).
- [A mistaken restart could not be taken back if the abandoned branch had changed its validators](known-no-way-back.md).
- [Two lost disks of seven let the founders carry on an old epoch](known-old-disks-grown-network.md).
- [The evidence of a settled fork halted a new read node](known-old-evidence-halts.md).
- [A new read node stayed on the losing side of a settled fork](known-read-node-follows-settled-loser.md).
- [After a restart, a kept validator with an empty disk carried on the old chain with the removed ones](known-restart-rejoins-removed.md).
- [The validators that a restart had removed ran on, and the two sides never met](known-restart-sides-never-meet.md).
- [A second chain's payment executed in the first](known-second-chains-payment-executes.md).
- [Two sides of a fork that had removed each other both ran on](known-sides-that-removed-each-other.md).
- [A validator's votes vouch for a new host, although it has noted a rival](known-votes-vouch-despite-a-noted-rival.md).
- [A validator with a folder from before a settled fork took the losing side from a read node](laggard-takes-the-losing-side-from-a-read-node.md).
- [An order that was heard late made a key count as new](late-order-makes-a-key-new.md).
- [A late restart from an unlocked base undid the running chain](late-restart-from-unlocked-base-undoes-final.md).
- [A restart that was held back abandoned the running chain's read nodes](late-restart-strands-read-nodes.md).
- [A late restart that gave its holder a new key stopped the healthy majority](late-restart-with-new-key-stops-the-chain.md).
- [Backups of a settled fork's losing side resumed the chain past a read node of the chosen side](losing-backups-outvote-the-chosen-read-node.md).
- [A hand-back took the losing side of a settled fork, and gave up the chosen side's read node](losing-read-node-outruns-the-chosen-in-a-handback.md).
- [The losing side's proof of an epoch stopped a settled chain](losing-side-proof-halts-settled-chain.md).
- [A validator that had reported for a successor sealed again after it lost its disk](lost-disk-seals-after-the-end.md).
- [A bit in a young folder's manifest made paid purchases expired again](manifest-bit-makes-paid-purchases-expired-again.md).
- [A witness that lost its disk forgot that a validator had moved](moved-and-back-past-an-emptied-witness.md).
- [A disk that had moved and come back was a witness for other old disks](moved-disk-is-a-witness.md).
- [A validator that moved, needed `disk trust` and moved back proved an old disk](moved-trusted-and-back.md).
- [New keys freed a validator to seal a second side](new-keys-vouch-for-a-second-sealed-side.md).
- [No evidence was kept against a seat's next key](no-evidence-against-a-seats-next-key.md).
- [A read node could not hand its blocks back across two changes of validators](no-handback-across-two-changes.md).
- [Below the seq of a settled fork, `disk trust` gave up what a linked read node held](no-handback-below-the-settled-seq.md).
- [After a change of validators, nothing was handed back if all disks were lost](no-handback-if-all-disks-are-lost-after-a-change.md).
- [A validator's note vouched for any key that it was started with](note-vouches-for-any-key.md).
- [The `resume` of 0.2.0 needed no `--at-least` at a new validator](old-resume-skips-at-least.md).
- [One lost disk let both sides of a fork be sealed](one-lost-disk-seals-both-sides.md).
- [After an order, an ordinary restart undid what the order had to keep](order-lets-an-ordinary-restart-undo-final.md).
- [One order let copies that took none undo the final blocks of a validator](order-lets-copies-pass-over-a-flapping-validator.md).
- [One validator's order let the others undo the final blocks of one that was in touch](order-lets-others-pass-over-a-validator.md).
- [An order on a known copy went on without an absent validator that nobody had named](order-on-a-copy-passes-over-an-absent-validator.md).
- [An order undid the final blocks of a validator that was in touch](order-passes-over-a-validator-in-touch.md).
- [Orders on copies, with nobody absent, undid the final blocks of a validator that was in touch](orders-at-once-pass-over-a-validator-in-touch.md).
- [A restart that the chain had outrun leaked over a link, and stopped that chain](outrun-restart-leaks-over-a-link.md).
- [Overruling did nothing if the restart had named the next epoch](overrule-without-skip-halts-chain.md).
- [A restart that had been overruled still began when a validator lost its disk](overruled-restart-captures-empty-disk.md).
- [A sub-block of an overruled restart entered the chain that had overruled it](overruled-restarts-sub-block-enters-the-chain.md).
- [A late restart began because its only validator was frozen while it waited for calls](paused-holder-begins-a-late-restart.md).
- [The draft of a waiver counted only the first node's votes](read-node-drafts-a-waiver-of-no-votes.md).
- [The validators halted on a fork, and their read nodes did not](read-nodes-do-not-halt-if-both-sides-changed.md).
- [A record on a read-only volume vouched for a backup of an ended epoch](read-only-record-vouches-for-a-backup.md).
- [A key that was added again sealed a second side](readded-key-seals-a-second-side.md).
- [A `record-dir` inside `data` protected nothing](record-dir-inside-data-loses-final-payments.md).
- [A consent began a restart for the second time](rekeyed-consenter-restarts-again.md).
- [Submitting a late restart again stopped the healthy majority](repeated-submit-of-a-late-restart-stops-the-chain.md).
- [A restart undid final payments that the validators it kept had voted for](restart-after-power-loss-undoes-final.md).
- [A restart counted as begun before it had locked anything](restart-with-an-unlocked-first-block-calls-its-base-final.md).
- [A chain that had been restarted could not tell what its successor kept](restarted-chain-cannot-tell-what-is-kept.md).
- [A halted validator that had been started again no longer halted its read nodes](restarted-validators-do-not-halt-their-read-nodes.md).
- [Restoring a backup erased a validator's note of its pledges](restored-backups-seal-a-second-side.md).
- [After a restart, `resume` went on without the only validator that had the final payments](resume-after-a-restart-skips-the-new-keys.md).
- [`resume` undid a payment of the last second before an outage](resume-forgets-the-last-second.md).
- [`resume` came before the read node's proof](resume-outruns-the-read-nodes-proof.md).
- [A validator that returned from a cut gave its read node no time](returning-validator-gives-its-read-node-no-time.md).
- [Going back to 0.1.0 and to backups lost final payments](roll-back-with-backups-loses-final-payments.md).
- [Any routine act could be replayed to the removed validators, who then ignored the restart](routine-act-overrules-restart.md).
- [Votes of the running chain passed for the beginning of a restart that was held back](running-chains-votes-begin-a-held-back-restart.md).
- [`forks-settled-through` made abandoned validators run their chain again](setting-revives-an-abandoned-side.md).
- [With the setting, two sides that had both changed their validators ran on for ever](settled-loser-runs-on-if-both-sides-changed.md).
- [With the setting, both sides of a fork ran on if just one had changed its validators](settled-loser-runs-on-if-one-side-changed.md).
- [Removed validators ran on beside a restart that had begun under an earlier build](shorter-side-runs-on-beside-a-restart-with-its-epoch.md).
- [After a fork, the side that had heard of the other's change of validators could not be chosen](side-that-heard-the-others-change-cannot-be-chosen.md).
- [After both sides of a fork had changed their validators, the shorter side ran on](side-that-is-behind-runs-on-after-a-fork.md).
- [A signed report did not cover its validator's epochs](signed-report-omits-its-epochs.md).
- [The wait for read nodes ran out while a copy of the disk loaded](slow-start-resumes-a-copy-past-a-read-node.md).
- [A snapshot hid the rival that a validator had noted](snapshot-hides-a-noted-rival.md).
- [Snapshots that the records proved old resumed the chain past a read node](snapshots-of-an-earlier-epoch-resume-past-a-read-node.md).
- [A refused restart was reported as sent](stale-sent-file.md).
- [A standby host hid a lost majority](standby-host-hides-a-lost-majority.md).
- [A standby host sealed a second side](standby-host-seals-a-second-side.md).
- [A successor set chain time back, which revived expired keys and undid a recovery](successor-sets-chain-time-back.md).
- [`disk trust` was obeyed before a running read node had linked again](trust-before-a-read-node-has-linked.md).
- [`disk trust` on another validator cut a read node's handback short](trust-during-handback-loses-payments.md).
- [`disk trust` made empty disks proven if the survivor was silent just then](trust-ignores-silent-survivor.md).
- [`disk trust` gave up what the read node of a running validator held](trust-ignores-the-read-node-of-a-running-validator.md).
- [An order to trust a disk outlived the restart that should end it](trust-outlives-restart.md).
- [Two slips in a restart could undo final blocks](two-slips-in-a-restart-undo-final-blocks.md).
- [In a committee of two, an old disk was its own witness](two-validators-old-disk-votes-early.md).
- [After a restart had settled a fork, the losing side's proofs still verified](undone-proof-below-the-base-verifies.md).
- [A record that could not be written revived the removed half](unwritten-record-rejoins-the-removed.md).
- [A record that could not be written vouched for a backup of an ended epoch](unwritten-record-vouches-for-a-backup.md).
- [A rule that spared a wait for newcomers let two chains run](watcher-carries-on-old-epoch.md).
- [A wrong epoch in `resume` begins a second chain](wrong-epoch-begins-a-second-chain.md).

## Halts

- **Open:** [Long routes keep a new validator out for a minute](known-long-routes-keep-a-newcomer-out.md).
- **Open:** [An old disk's guess cost a sound validator its proof, and the chain waited](old-disks-guess-costs-a-proof.md).
- **Open:** [The proofs of epochs outgrew the relay's message, and no new read node could follow](proofs-of-epochs-outgrow-the-relay.md).
- **Open:** [Sealing ends for good if a dead validator is removed while another is on a new host](removing-a-dead-validator-ends-sealing.md).
- [Restoring a backup cost a validator its note, and could end sealing](a-backup-cost-the-note.md).
- [A full partial block was too large for its readers](a-full-partial-block-outgrew-its-readers.md).
- [A sliced node chose the wrong parent, and counted one that refused it](a-sliced-node-chose-the-wrong-parent.md).
- [One typo kept every node down after a power cut](a-typo-kept-every-node-down.md).
- [A proposer whose own link was full kept its turn, and dropped the other lanes' payments](choked-proposer-names-itself.md).
- [One late pulse from a choked proposer slowed the next failovers](choked-proposer-stalls-chain.md).
- [A cold start without one validator could keep beginning its wait again](cold-start-without-one-keeps-waiting.md).
- [One validator that kept crashing stopped a cold start](crash-looping-validator-stops-a-cold-start.md).
- [One crash stranded a restart that had begun with emptied disks](crash-strands-a-restart-that-had-begun.md).
- [The chain needed an order if its processes crashed just as the members changed](crashes-as-members-change-need-an-order.md).
- [Half of the validators cannot take back one with an empty disk](even-committee-waits-for-empty-disk.md).
- [A read node 300 ms from its upstream answered nothing](far-read-node-never-current.md).
- [A read node 800 ms from its only seed never linked to it](far-read-node-never-links.md).
- [Validators that were far apart deposed most new proposers](far-validators-depose-each-successor.md).
- [One flapping link kept sound disks empty for as long as it flapped](flapping-link-keeps-sound-disks-empty.md).
- [A former key's records spoil a new key's anchor](former-keys-records-spoil-a-new-anchor.md).
- [A start on a full volume removed a sound record](full-volume-loses-sound-records.md).
- [A lock that the operators had given up halted the chain at the next reboot](given-up-lock-halts-the-next-reboot.md).
- [A client's dead connection kept its token out for a quarter of an hour](half-open-connection-locks-token-out.md).
- [After a forced restart, the alert for a halt paged for a healthy chain](halt-alert-fires-after-forced-restart.md).
- [Losing most datagrams stopped the chain, although TCP was perfect](heavy-udp-loss-halts-chain.md).
- [A node on a hung data volume logged nothing, and did not stop](hung-data-volume-says-nothing.md).
- [A validator whose disk hung counted as ready for a change](hung-disk-counts-as-ready.md).
- [A hung disk hung the metrics, so its alert could not fire](hung-disk-hides-metrics.md).
- [A hung disk cost every scrape a second for each gauge](hung-disk-slows-every-scrape.md).
- [`KestrelDiskHung` could not fire for a read node or an archive](hung-read-node-alert-silent.md).
- [One hung disk and one reboot halted the chain, with a false diagnosis](hung-witness-blocks-trust.md).
- [The image's documented mounts left no place for the record](image-mounts-leave-no-record.md).
- [`key retire` destroyed a key that a handover still needed](key-is-retired-before-its-handover.md).
- [A key that is lost during a restart ends the chain](key-lost-in-a-restart-ends-the-chain.md).
- [A kill during a start's first sync made a current disk unproven](kill-in-first-sync-loses-proof.md).
- [After a long halt, validators with slow clocks and the survivor waited for each other](known-clocks-behind-after-halt.md).
- [A container with a boot id of its own voids the permission for the first start](known-containers-own-boot-id-voids-the-permission.md).
- [A key that was changed during a short stop halted the chain](known-key-changed-during-a-stop.md).
- [A majority with sound disks waits after a reboot or a long stop](known-majority-waits-after-stop.md).
- [Newcomers that had never voted counted as lost disks](known-newcomers-and-two-lost-disks.md).
- [Six validators wait although only one is down](known-one-down-and-one-empty-of-six.md).
- [A removed founder refills the emptied others with a second chain](known-removed-founder-refills-the-others.md).
- [A validator that restarts while it hears no majority cannot rejoin, even if the chain needs it](known-restart-beside-a-cut-link.md).
- [One lost disk stranded a restart](known-restart-loses-its-base.md).
- [After a loss of power, a laggard waited for a lock whose block the others held](laggard-waits-for-a-lock-that-two-logs-hold.md).
- [A laggard waited up to 30 s for an answer that was not on its way](laggard-waits-for-an-answer-that-never-comes.md).
- [A laggard waited for a source whose TCP alone was blocked](laggard-waits-for-blocked-source.md).
- [A founder did not say that its permission had lapsed](lapsed-permission-is-not-explained.md).
- [A validator that returned as sealing paused got the last seal late](last-seal-comes-late.md).
- [A late key still halted the chain if the validator was restarted for it](late-key-and-restart-halts.md).
- [A key that came a moment late cost a validator its proof, and one crash then halted the chain](late-key-then-crash-halts.md).
- [A late status from an ended process made a sound disk count as an old copy](late-status-supersedes-a-sound-disk.md).
- [What a host had left behind blocked the ways back and forward](leftovers-on-a-host.md).
- [A read node of the losing side kept a settled chain from resuming](losing-read-node-stops-a-settled-chain.md).
- [A majority stood still while its laggard waited for an answer that had been lost](lost-answer-halts-catching-up.md).
- [A majority that ran across a cut link never resumed after a restart](majority-across-a-cut-link-never-resumes.md).
- [The alert for a majority at risk counted validators that could not vote](majority-at-risk-silent.md).
- [A mistyped key passed the check against a halt](mistyped-key-passes-readiness.md).
- [An MTU black hole for both TCP and UDP stalled the chain](mtu-black-hole-for-both-drops-accepted.md).
- [A faulty path left UDP for a TCP connection that was worse](mtu-black-hole-now-halts-a-quiet-chain.md).
- [A narrow path without UDP halted the chain](narrow-path-without-udp-halts.md).
- [A newcomer that had waited on a backup did not seal](newcomer-on-a-backup-stops-sealing.md).
- [Newcomers that were started after the act counted as lost disks](newcomers-that-start-late-count-as-lost-disks.md).
- [After a slow snapshot a read node changed seed, and was sent another](next-seed-sends-another-snapshot.md).
- [On slow disks, a validator that was cut off from the proposer alone never rejoined](no-rejoin-behind-a-proposer-that-stays.md).
- [A proposer whose sub-blocks reached nobody halted the others, again and again](one-bad-uplink-halts-chain.md).
- [One cut link stopped all sealing](one-cut-link-stops-seals.md).
- [After their orders, a majority waited for a log that could not be elected](order-waits-for-a-tail-that-cannot-be-elected.md).
- [A choked proposer that named itself won the failover against it](passing-over-leaves-a-choked-proposer-its-turn.md).
- [Validators served a partial block that no read node could decode](past-frame-names-an-unborn-account.md).
- [A loss of power in a network's first blocks halted it](power-loss-in-the-first-blocks.md).
- [A lane took a newcomer for ready on its predecessor's last status](predecessors-status-makes-a-newcomer-ready.md).
- [A limit on the rate of UDP stopped the chain, although TCP was perfect](rationed-udp-still-halts-chain.md).
- [A read node that needed a snapshot stayed with a stalled upstream](read-node-far-behind-stays-with-a-stalled-upstream.md).
- [A read node stayed with a stale validator that kept up](read-node-stays-with-stale-validator.md).
- [One start without its record made a sound disk empty for good](record-put-back-leaves-disk-empty.md).
- [A lock that a read node had shown kept a forced restart from beginning](remembered-offer-holds-up-a-forced-restart.md).
- [A validator that missed its own removal could not hand the sealing over](removed-validator-cannot-hand-over.md).
- [A removed validator on an old disk never handed over](removed-validator-on-a-backup-cannot-hand-over.md).
- [A removed validator's handovers got stuck after many epochs](removed-validator-stalls-after-many-epochs.md).
- [Replacing all disks in turn lost old handovers](replacing-disks-in-turn-loses-handovers.md).
- [The default reserve overlooked ordinary limits on a unit's memory](reserve-overlooked-limits-on-memory.md).
- [The submitter's key was deleted before a restart was safe](restart-key-is-deleted-too-soon.md).
- [A peer's restart made a healthy proposer take itself for choked](restart-marks-proposer-choked.md).
- [After a crash under load, the chain waited for a replay of half a minute](restart-replayed-half-a-minute.md).
- [A restart waited for a new key that never ran](restart-waits-for-every-new-key.md).
- [A newcomer that restarted before its first vote did not seal](restarted-newcomer-stops-sealing.md).
- [A validator that returned while sealing was paused never got the last seal](returning-validator-never-gets-the-last-seal.md).
- [0.1.0 took sound disks for old copies after a rollback](roll-back-calls-sound-disks-old-copies.md).
- [Validators cannot be upgraded one at a time from an earlier build](rolling-upgrade-never-links.md).
- [The first start failed on a host that was prepared as the runbook says](runbook-user-cannot-prepare-the-folder.md).
- [A second validator that never ran ended the chain](second-validator-that-never-runs-ends-the-chain.md).
- [A node's token and the database's password were read only at a start](secrets-were-read-only-at-a-start.md).
- [A read node gave up its seed for an hour, if one dial led to itself](seed-that-led-to-itself.md).
- [Three settings did not do what they said](settings-as-people-type-them.md).
- [A sliced node judged a parent only by its feed](sliced-node-judged-a-parent-by-its-feed.md).
- [A sliced node stayed stale beside a hub that had come back](sliced-node-never-crossed-a-gap.md).
- [A sliced node without a parent could not be shown the chain's end](sliced-node-without-parents-refused-the-end.md).
- [A slow snapshot kept a read node from its honest seed](slow-snapshot-keeps-node-from-honest-seed.md).
- [A read node on a thin link began its snapshot afresh for ever](slow-snapshot-never-ends.md).
- [A read node kept interrupting the only snapshot that could help it](small-gap-interrupts-snapshot.md).
- [A path that dropped large datagrams halted the chain](small-mtu-now-halts-chain.md).
- [After a stall of the disks, candidates took the stall for their usual sync time](stall-remembered-delays-election.md).
- [The manual's cure for chain time that is ahead changed nothing](stop-does-not-mend-time-that-is-ahead.md).
- [A read node striped against its own congestion, and fell behind for good](striping-chokes-a-thin-link.md).
- [A successor refused the epoch that the manual prescribed](successor-refuses-the-documented-epoch.md).
- [When all syncs suddenly slowed down, healthy proposers were deposed](sudden-slow-syncs-depose-proposers.md).
- [Two honest validators were shunned, and one was left out of a cold start](three-seeds-in-a-sweep.md).
- [After two losses of power, sound disks waited for a lock that their logs held](two-losses-of-power-make-sound-disks-wait.md).
- [Blocking UDP on a running chain dropped accepted payments](udp-block-drops-accepted.md).
- [An unsigned act halted a half-upgraded chain](unsigned-act-halts-a-half-upgraded-chain.md).
- [An upgrade with a stop of over 15 s counts every disk as empty](upgrade-counts-every-disk-as-empty.md).
- [An upgrade calls sound disks copies, if an earlier build has waited on them](upgrade-during-a-wait-calls-sound-disks-copies.md).

## Storage

- **Open:** [A chain that resumes from an archive lacks the signed payments of its last moments](known-archive-lacks-its-last-round-trip.md).
- **Open:** [History that a node had set aside never came back](set-aside-history-never-comes-back.md).
- **Open:** [Damage that nobody read went unseen, and the last sound holder could be removed](unread-damage-goes-unseen.md).
- [A sliced node's folder passed for a ledger](a-sliced-folder-passed-for-a-ledger.md).
- [The output of `act sign` or `act combine` could overwrite a key](act-out-overwrites-a-key.md).
- [`--allow-halt` also gave up the history](allow-halt-removes-the-last-holder.md).
- [An ended archive said that it missed nothing](an-ended-archive-missed-nothing.md).
- [An archive that had fetched nothing reported no missing blocks](archive-complete-while-empty.md).
- [A node on another's folder lacked signed payments for good, and reported none missing](archive-copy-lacks-bodies.md).
- [One start of an archive without its setting deleted the history](archive-flag-slip-deletes-history.md).
- [A restarted archive reported lost payments as missing for good](archive-forgets-what-is-lost.md).
- [An archive always lacked its last second's signed payments](archive-lacks-its-last-second.md).
- [During a halt an archive never got its last signed payments](archive-never-gets-last-minute.md).
- [The chain could not be resumed from an archive node's folder](archive-node-cannot-resume-chain.md).
- [A validator called an archive node's sound folder damaged](archive-node-copy-called-damaged.md).
- [After a short absence, an archive on a modest link fell ever further behind](archive-on-a-thin-link-never-catches-up.md).
- [An archive on its backup never got back what its bucket held](archive-on-its-backup-never-gets-its-buckets-history.md).
- [An archive followed the chain on without the signed payments](archive-outlives-its-seeds.md).
- [An archive vouched for blocks that were only in its memory](archive-vouches-for-unsynced-blocks.md).
- [An archive with a bad sector in its database let validators prune](archive-with-a-bad-sector-lets-validators-prune.md).
- [Sub-blocks just under a hole in the history were never fetched](backfill-never-fetches-what-lies-under-a-hole.md).
- [The blocks under one that nobody had could not be fetched](blocks-under-a-lost-one.md).
- [A validator that was never idle never read its history back](busy-validator-never-checks-its-history.md).
- [A copy of a bucket refilled a folder from an earlier save](copied-bucket-refills-from-an-earlier-save.md).
- [A copied folder was used before it was on the disk](copied-folder-is-lost-at-power-loss.md).
- [One damaged signed payment kept a laggard out, and so halted a majority](damaged-body-keeps-a-laggard-out.md).
- [A node served its damaged checkpoint again and again](damaged-checkpoint-halts-pruning-chain.md).
- [A damaged row of the index blocked a gap for good](damaged-index-row-blocks-its-gap.md).
- [A damaged segment made an archive exit at every start](damaged-segment-makes-an-archive-crash-for-ever.md).
- [One damaged table cost the only archive final blocks](damaged-table-costs-the-only-archive-blocks.md).
- [A node exited after it had set a damaged table aside](damaged-table-fails-start.md).
- [Deleting the increments could stop a running node](deleting-increments-stopped-a-node.md).
- [A validator that was down could be removed although it alone kept the old blocks](down-validator-retained-more.md).
- [A backup without any block verified](empty-backup-verifies.md).
- [An ended chain's archive said for ever that a block was missing](ended-archive-misses-a-block-for-ever.md).
- [Damage in old history stopped a node at every read, for ever](flipped-bit-crash-loop.md).
- [A flipped bit in an archive's manifest spoilt every later save](flipped-bit-in-the-manifest-spoils-every-save.md).
- [A flipped bit on an archive's disk replaced the bucket's good copy](flipped-bit-on-the-disk-replaces-the-buckets-good-copy.md).
- [The folder gained rows, and its format stayed 8](format-stayed-8.md).
- [A frozen seed stalled an archive's fetching for 30 s](frozen-seed-stalls-an-archive.md).
- [A start on a full btrfs volume removed a sound record](full-btrfs-volume-loses-records.md).
- [Copying the same genesis over the installed one crashed a node](genesis-recopy-crash.md).
- [A validator counted as the holder of blocks that it was about to prune](holder-counts-what-it-is-about-to-prune.md).
- [An archive that hung made a new disk fetch one answer every 30 s](hung-archive-slows-a-new-disk.md).
- [A hung store held up recent history](hung-store-holds-up-recent-history.md).
- [A start from increments served a checkpoint whose head was damaged](increments-hid-a-damaged-checkpoint.md).
- [An archive that was killed lost blocks which it had called final](killed-archive-loses-final-blocks.md).
- [A bad sector in the database stops a node again and again](known-bad-sector-in-a-table.md).
- [A removal relied on a holder whose damage had not been read yet](known-new-damage-counts-as-held.md).
- [A node said nothing when its log had been cut after a clean stop](log-cut-after-a-clean-stop.md).
- [Look-ups slowed the mending of a lost object](look-ups-slow-the-mending-of-a-lost-object.md).
- [A validator that lost its `archives` setting pruned what no archive held](lost-archives-setting-prunes-the-only-copy.md).
- [An object that the bucket had lost counted as held for weeks](lost-object-counts-as-held.md).
- [A lost object was never mended from the other archive](lost-object-is-never-mended-from-the-other-archive.md).
- [A lost copy of the ledger counted as missing for good](lost-object-with-a-ledger-counts-as-missing-for-good.md).
- [Lost rows delayed the mending of a newer one, and with it all pruning](lost-rows-delay-a-row-that-can-be-mended.md).
- [Damaged rows that nobody had held up the mending of all others](lost-rows-hold-up-all-mending.md).
- [A maintenance page was taken for an empty bucket](maintenance-page-is-taken-for-an-empty-bucket.md).
- [A damaged manifest or a lost log made a node call final payments expired](manifest-bit-false-expired.md).
- [After 64 snapshots, an archive no longer served its oldest history](many-jumps-hide-the-oldest-history.md).
- [An archive kept asking the seed that lacked a damaged row](mend-never-asks-a-second-node.md).
- [A mended bad sector stopped all saves and backups](mended-bad-sector-stops-all-saves-and-backups.md).
- [A folder that had been mended was set aside at the next start](mended-folder-is-set-aside.md).
- [After resuming from an archive, `kestrel_missing_blocks` never returned to 0](missing-blocks-for-good-after-an-archive.md).
- [A mistyped bucket left the volumes in two places](mistyped-bucket-splits-the-volumes.md).
- [Old damage in an archive stopped all pruning for good](much-old-damage-stops-all-pruning.md).
- [A new disk counted as missing what nobody awaited](new-disk-misses-what-nobody-awaits.md).
- [Replacing disks lost the blocks that validators kept for their archive](new-disks-lose-what-awaits-the-archive.md).
- [A new data folder's own name was not synced](new-folders-name-is-not-synced.md).
- [No alert said that an archive had given up signed payments](no-alert-for-lost-signed-payments.md).
- [No validator could be removed after the chain had resumed from an archive](no-removal-after-resuming-from-an-archive.md).
- [A validator without a vote could call blocks lost before all had reported](non-voter-gives-up-holes-early.md).
- [The old verify called a sound chain false](old-verify-calls-a-sound-chain-false.md).
- [An archive without a bucket kept a damaged checkpoint](older-checkpoint-stays-damaged.md).
- [A gap that nobody could fill held up every older one](older-gap-waits-for-a-newer.md).
- [One damaged row made a subscription skip all the history after it](one-damaged-row-skips-all-later-payments.md).
- [An act that skipped epochs removed the last holder of the history unchecked](overruling-act-skips-history-check.md).
- [A node with part of the history did not find its oldest minute's payments by id](partial-archive-lacks-a-payment-by-id.md).
- [A passing read error was taken for damage, and cost sound rows](passing-read-error-taken-for-damage.md).
- [A proxy's page with status 202 passed for an empty bucket](proxys-202-crashes-an-archive.md).
- [A proxy's 404 was taken for lost history](proxys-404-is-taken-for-lost-history.md).
- [A pruning validator with a new disk did not find its oldest minute's payments by id](pruning-node-lacks-its-oldest-minute-by-id.md).
- [Validators pruned blocks that their archive had never got](pruning-outruns-the-archive.md).
- [One failed read at a start set sound data aside](read-error-taken-for-damage.md).
- [A read node that is no archive never mended a damaged row](read-node-never-mends.md).
- [A transfer that was fetched again could vanish from the index](refetched-transfer-is-swept.md).
- [0.2.0 called an ended folder damaged, and set its history aside](released-node-calls-an-ended-folder-damaged.md).
- [A removal in a chain's first second was refused as losing history](removal-refused-in-first-second.md).
- [Replacing the validators by the runbook lost the old final blocks](removed-validators-take-history.md).
- [A restart's draft took an archive on a fork's shorter side for a holder](restart-counts-a-losing-archive-as-holder.md).
- [A restart's draft took an archive that was behind for the holder of everything](restart-counts-a-stale-archive-as-holder.md).
- [A restart's draft took an archive on an undone branch for a holder](restart-counts-an-undone-archive-as-holder.md).
- [The draft of a restart counted missing payments as held](restart-draft-counts-missing-payments-as-held.md).
- [A restart removed the last holder of the history without a word](restart-removes-the-last-holder.md).
- [An archive let validators prune what it had not read back](restarted-archive-vouches-unread.md).
- [`retain = 720.0` meant 720 nanoseconds](retain-decimal-is-nanoseconds.md).
- [A saved row that was damaged after its move to a volume was lost](row-damaged-after-its-move-was-lost.md).
- [A save held every segment open](save-holds-every-segment-open.md).
- [The search for damage could chase a busy chain for ever](scrub-chases-a-busy-chain.md).
- [The scrub could wait at a bad sector for ever](scrub-never-reports-a-bad-sector.md).
- [The scrub stopped a node at a bad sector in the database](scrub-stops-the-node-at-a-bad-sector.md).
- [Subscribers waited only for a node's first damaged row](second-damaged-row-is-not-waited-for.md).
- [Settling a fork by the runbook left the old history on no node](settling-a-fork-empties-the-archive.md).
- [A shared bucket refilled an archive without what it had vouched for](shared-bucket-refills-an-archive-without-what-it-vouched-for.md).
- [A new key, or a restart without a silent validator, removed the last holder of the history](silent-or-rekeyed-holder-is-removed.md).
- [A silent seed held up the backfill](silent-seed-holds-up-the-backfill.md).
- [A validator reported nothing missing while it lacked the hashes of skipped blocks](skipped-hashes-are-not-missing.md).
- [A sliced node blamed its parents for its own disk](sliced-node-blamed-parents-for-its-disk.md).
- [Archives that were slow to sync stopped all pruning](slow-archives-stop-all-pruning.md).
- [An archive with two slow seeds never got its history](slow-seeds-never-fill-an-archive.md).
- [A validator that loaded a snapshot pruned what no archive held](snapshot-lets-pruning-outrun-the-archive.md).
- [A kill during pruning made a sound folder look damaged later](stale-volume-row-sets-a-folder-aside.md).
- [A start deleted files from a damaged folder before it set that aside](start-deletes-before-setting-aside.md).
- [A call that the store had given up could pass for a success, or outlive the database](store-gives-up-a-call-unsafely.md).
- [`act submit` gave up while the validators were still reading their history back](submit-gave-up-while-validators-read-on.md).
- [Two URLs of one bucket counted as two copies](two-urls-of-one-bucket-were-two-copies.md).
- [An upgrade or a rollback called sound folders damaged](upgrade-calls-sound-folders-damaged.md).
- [A second upgrade called sound folders damaged](upgrade-over-dc8755e-calls-folders-damaged.md).
- [A validator could not fetch history that only an archive node had](validators-never-ask-an-archive.md).
- [A node could ask the wrong source for one partial block for ever](validators-never-fetch-one-body-from-their-archive.md).
- [`verify` called a sound folder damaged after its retention was raised](verify-calls-pruned-damaged.md).
- [`verify` called the losing side's sound folder false](verify-calls-the-losing-side-false.md).
- [`verify` counted holds as issued money](verify-counts-holds-as-issued-money.md).
- [`verify` failed on a sound archive that had begun on a validator's folder](verify-fails-on-an-archive-that-began-as-a-validator.md).
- [`verify --from` passed a folder whose index was damaged](verify-from-skips-the-index.md).
- [`verify --node` gave up at a node with the shipped rate limit](verify-gives-up-at-the-shipped-rate-limit.md).
- [`verify` passed a bucket that had lost a volume which the disk still had](verify-misses-a-lost-object-that-is-still-local.md).
- [`verify --node` vouched for signed payments that the node did not hold](verify-node-passes-without-bodies.md).
- [`verify --node` timed out on a busy chain](verify-node-times-out.md).
- [`verify` passed a bucket that could not refill a disk](verify-passes-a-bucket-that-cannot-refill-a-disk.md).
- [`verify` passed an ended archive that lacked kept blocks](verify-passes-an-ended-archive-that-lacks-kept-blocks.md).
- [`verify` passed a damaged archive](verify-passes-damaged-archive.md).
- [`verify` could not open a read-only snapshot](verify-read-only-snapshot.md).
- [`verify` left out the last minute in silence](verify-skips-last-minute.md).
- [A wait for an archive gave a false reason, or none](wait-for-an-archive-gives-a-false-reason.md).

## Ledger

- [A request is paid twice across the switch to version 3](a-request-is-paid-twice-across-the-switch.md).
- [A revocation made an earlier authorization good](authorization-for-a-version-to-come.md).
- [A held-up authorization undid a revocation](held-up-authorization-undoes-a-revocation.md).
- [A removal that was held up took the next guardian](held-up-removal-takes-the-next-guardian.md).
- [A hold was placed that could not be captured](hold-for-a-frozen-part-is-placed.md).
- [A hold with a late deadline wrote no fence](holds-late-deadline-writes-no-fence.md).
- [A key outlived the stolen key that had added it](key-outlives-the-key-that-added-it.md).
- [A key that could only refund paid anybody any amount](known-refund-key-pays-anybody.md).
- [A refund built by hand exceeded its payment](known-refunds-exceed-the-payment.md).
- [A late time paid a link after its safe decline](late-time-pays-a-declined-link.md).
- [The ledger paid a part that a node had invented](ledger-pays-an-invented-part.md).
- [A small mandate tied up a whole balance](mandate-ties-up-the-whole-balance.md).
- [One key's mandates shared their nonces](mandates-share-their-nonces.md).
- [Seven currencies got no smallest unit](new-currencies-had-no-unit.md).
- [Records tied up money beyond a freeze, or a key's rights](records-tie-up-money-beyond-a-freeze-or-a-key.md).
- [A guardian's recovery fell due in a halt](recovery-falls-due-in-a-halt.md).
- [Repeating a guardian's removal put it off](repeat-puts-off-a-guardians-removal.md).
- [A revoked key's guardian took the account](revoked-keys-guardian-takes-the-account.md).
- [After 64 rotations of the owner key, no manager could add a key](rotations-disable-every-manager-key.md).
- [A thief's rotations pushed the stolen key out of an origin](rotations-let-a-thiefs-keys-stay.md).
- [A stopped account's key changed homes](stopped-accounts-key-changes-homes.md).
- [A refund key gave a sale from before version 5 back twice](uncounted-sale-goes-back-twice.md).
- [A seizure that named no payment let it go back twice](unnamed-seizure-lets-a-payment-go-back-twice.md).
- [A stolen key that had revoked itself left the thief a key and a guardian](vanished-key-leaves-grandchildren.md).

## Answers

- **Open:** [A held-up transfer could follow its refusal](a-held-up-transfer-followed-its-refusal.md).
- **Open:** [Two equal Ethereum payments both succeeded, and one was made](equal-transfers-merge.md).
- **Open:** [ethers failed a transfer that executed, and waited on for one that was dropped](ethers-fails-a-transfer-that-executes.md).
- **Open:** [An ended node tells a revoked or expired key to retry](known-ended-node-says-behind-to-a-dead-key.md).
- **Open:** [An Ethereum library times out, and its transfer then executes](known-library-times-out-before-its-transfer.md).
- **Open:** [A sliced node can miss a cancellation from before a request could be paid](known-sliced-node-misses-an-early-cancellation.md).
- **Open:** [One parent could make a sliced node deny an account or a record](one-parent-could-deny-an-account.md).
- **Open:** [An undone receipt was not called revoked if its side had reached the restart's epoch](undone-receipt-of-the-restarts-epoch-is-not-revoked.md).
- [A lagging node denied a new key for good](a-lagging-node-denied-a-new-key.md).
- [A node with a short history hid a decline](a-new-node-hid-a-decline.md).
- [A devnet could pick a port that browsers and Node refuse](a-port-that-fetch-refuses.md).
- [A receipt from before a snapshot was never sealed](a-receipt-before-a-snapshot-was-never-sealed.md).
- [A sealed request of an ended chain was only final](a-sealed-request-of-an-ended-chain-was-only-final.md).
- [A second flag replaced the first](a-second-flag-replaced-the-first.md).
- [A slow stream was never marked stale](a-slow-stream-was-never-stale.md).
- [A stale heartbeat's cursor lost the subscription's start](a-stale-heartbeats-cursor-lost-the-start.md).
- [`kestrel_act` denied an executed issue if the address had its checksum](act-not-found-for-checksummed-issuer.md).
- [An act could not be saved on a medium without hard links](act-sign-fails-on-a-usb-stick.md).
- [`act submit` exited with 1 after its act had taken effect](act-submit-fails-with-its-output.md).
- [An act that took effect was called still valid](act-that-took-effect-is-called-still-valid.md).
- [An act was called too late, and then took effect](act-too-late-then-takes-effect.md).
- [Two alerts fired without cause](alerts-that-fire-without-cause.md).
- [After a cold start, a change that had taken effect was called refused](applied-change-is-called-refused-after-a-cold-start.md).
- [The changelog promised that any network of 4e16650 could be kept](changelog-promises-to-keep-every-old-network.md).
- [The checkers accepted zeroed marks anywhere, and any `unsettled` for an act](checkers-accepted-too-much.md).
- [`act combine` could not drop a wrong signature](combine-cannot-drop-a-wrong-signature.md).
- [At a modest rate a costly call was refused for ever](costly-calls-always-rate-limited.md).
- [A node whose `data` was a file was restarted for ever](data-that-is-a-file-restarts-for-ever.md).
- [A restart's draft was refused while the nodes were reading their history back](draft-refused-while-history-is-read-back.md).
- [A change of validators was drafted for an epoch that had ended](draft-takes-the-epoch-of-an-emptied-node.md).
- [A WebSocket that opened before its token was listed stayed a stranger's](early-socket-stays-a-strangers.md).
- [An ended node's answer never said `revoked`](ended-node-omits-revoked.md).
- [An ended successor called its parent's payment expired](ended-successor-calls-its-parents-payment-expired.md).
- [An error repeated a PIN](error-repeats-a-pin.md).
- [An estimate passed transfers that were sure to be declined](estimate-passes-doomed-transfers.md).
- [`eth_estimateGas` refused null fields](estimate-refuses-null.md).
- [A transfer was called "already known", and forgotten seconds later](eth-already-known-then-forgotten.md).
- [Transfers that were sent at once went one round trip at a time](eth-burst-one-round-trip-each.md).
- [A node returned the hash of a transfer, and then forgot the transfer](eth-hash-for-forgotten-transfer.md).
- [`newHeads` skipped blocks in silence](eth-newheads-silent-gap.md).
- [A node that had just caught up answered `null` for final transfers and blocks](eth-null-after-catching-up.md).
- [A hash with four bytes changed got a real transfer's receipt](eth-receipt-for-false-hash.md).
- [A node sent again a transfer that it had refused](eth-refused-transfer-executes-after-a-top-up.md).
- [A transfer that no lane would take stayed "already known"](eth-refused-transfer-stays-known.md).
- [A node refused a transfer that it had passed on itself](eth-repeat-refused-while-an-unanswered-send-executes.md).
- [A refused repeat made the node give up an accepted transfer](eth-repeat-that-hangs-up-loses-the-transfer.md).
- [The zero address had a balance at old blocks](eth-zero-address-balance.md).
- [An Ethereum transfer executed in a retired version](ethereum-transfer-executes-in-a-retired-version.md).
- [At a rate of 500 or less, ethers could never send](ethers-can-never-send-at-a-modest-rate.md).
- [`eth_sendRawTransactionSync` said "try again" of a transfer that had executed](executed-transfer-answered-as-busy.md).
- [An expired certificate replaced a good one](expired-certificate-replaces-a-good-one.md).
- [An expired login hid deposits](expired-login-hides-deposits.md).
- [A group's fresh file leaked earlier webhooks, and withheld Ethereum's blocks](fresh-group-file-counts-as-half-written.md).
- [With a full table of sends, a node again refused bytes that it had passed on](full-table-forgets-a-send.md).
- [A failed step gave a network that could never be changed](genesis-without-operators.md).
- [The holder of a half-sent restart gave Ethereum receipts that the chain then replaced](held-back-restart-gives-ethereum-receipts.md).
- [A retry of one Ethereum transfer was refused as a second payment](honest-retry-is-taken-for-a-twin.md).
- [An X25519 key in an HSM got an address](hsm-x25519-key-gets-an-address.md).
- [A read node whose loop was stuck answered no send](hung-read-node-never-answers-sends.md).
- [A start from an increment left sliced nodes with a gap](increments-forgot-the-homes.md).
- [An index with a malformed setting exited with 1](index-settings-exit-with-1.md).
- [A test of separate hosts failed now and then, although the node was right](isolated-validator-said-behind.md).
- [An ended node had no receipt for a kept act in its last, open block](kept-act-in-open-block-has-no-receipt.md).
- [A successor called a kept change of operators lost](kept-act-is-called-lost.md).
- [`key list` hung in a halt](key-list-hangs-in-a-halt.md).
- [A dead node keeps a command from asking the index](known-dead-node-hides-the-index.md).
- [Bytes that one node refuses can execute through another](known-repeat-is-refused-by-a-node-that-cannot-know.md).
- [A node that has just loaded a snapshot calls a final transfer unknown](known-transfer-outside-the-history-is-null.md).
- [Two submissions of one act both claimed to have made it take effect](known-two-submits-both-took-effect.md).
- [A node that lagged denied a key that had just been added](lag-denied-a-new-key.md).
- [A stream that ran 20 s behind its node was not marked stale](lagging-stream-called-current.md).
- [Six smaller faults in what a node answers, found by reading](leads-in-the-api.md).
- [Logins went by a replaced certificate](logins-go-by-the-replaced-certificate.md).
- [A look-up failed while its payment was being stored](look-up-fails-during-a-copy.md).
- [An empty flag lifted a limit](mandate-with-empty-payee-pays-anybody.md).
- [The manual overwrote a running node's access file](manual-overwrites-the-access-file.md).
- [A missing group hid deposits](missing-group-hides-deposits.md).
- [A lane said "never" because of a partial block that was then revoked](never-retry-on-provisional-state.md).
- [New evidence did not page for a day after a disk was replaced](new-evidence-does-not-page.md).
- [A new key was forbidden despite `not_before`](new-key-is-forbidden-despite-not-before.md).
- [`key revoke` printed no list when it found no such key](no-such-key-printed-no-list.md).
- [A revocation answered "no such key", yet removed a till and the guardian](no-such-key-removes-tills-and-guardian.md).
- [A node with frozen streams said that it was ready](node-with-frozen-streams-is-ready.md).
- [A read node passed an old or revoked block off as current](old-block-says-current.md).
- [An ended chain's node of 0.2.0 had a kept act called lost](old-node-has-a-kept-act-called-lost.md).
- [One parent could make a sliced node skip payments, or keep it in the past](one-parent-decided-a-sliced-nodes-gap.md).
- [In an overload, a repeat of a paid purchase was refused](overload-refuses-a-paid-purchase.md).
- [An act that took effect was called expired](paid-act-is-called-expired.md).
- [A paid purchase was denied after a snapshot](paid-purchase-is-denied-after-a-snapshot.md).
- [A node that lacked the history refused a paid purchase as expired](paid-purchase-refused-as-expired.md).
- [A wallet without a login never saw that its transfer was replaced](private-wallet-never-sees-its-replacement.md).
- [A proposer denied a key whose grant was locked](proposer-denied-a-locked-key.md).
- [A node without the whole history refused every transfer that came by `kestrel_send`](pruned-node-refuses-every-transfer.md).
- [`kestrel receipt` called an Ethereum hash undecided](receipt-of-an-ethereum-hash.md).
- [A node refused bytes that it had passed on, once eight slots had gone by](repeat-is-refused-after-eight-slots.md).
- [A node refused bytes that it had itself passed on](repeat-is-refused-while-in-flight.md).
- [A repeated capture exited as a decline](repeated-capture-says-declined.md).
- [`act submit` called a new draft safe after the issue's replacement had taken effect](replaced-issue-is-issued-twice.md).
- [A paid purchase that was sent again was refused instead of getting its receipt](resent-paid-purchase-is-refused.md).
- [The runbook set `join` twice](runbook-sets-join-twice.md).
- [A sliced node ended a login's stream, and understated a revocation](sliced-logins-and-revocations.md).
- [A sliced node kept asking a parent that only called itself current](sliced-node-believed-a-parent-that-trailed.md).
- [A sliced node called a send refused, and it executed](sliced-node-calls-a-send-refused.md).
- [A sliced node refused two calls that a shop needs, and told a stranger its members](sliced-node-could-not-serve-a-shops-calls.md).
- [A sliced node went on after a fork, and let a parent overrule the chain's end](sliced-node-ignored-a-fork-and-an-end.md).
- [A sliced node kept a dropped payment's verdict from a waiting till](sliced-wait-hid-a-drop.md).
- [A wait that began while both parents were stale stayed with the wrong one](sliced-wait-stayed-with-a-stale-parent.md).
- [A call that waited over a snapshot passed a revoked position off as current](snapshot-hides-a-revocation-from-a-waiting-call.md).
- [A node that had missed the switch to version 5 called good payments malformed](stale-node-called-a-good-payment-malformed.md).
- [A stale node called a final transfer pending](stale-node-calls-a-transfer-pending.md).
- [A starting node hid a halt](starting-node-hides-a-halt.md).
- [Validators that had only been starved refused as `cut_off`](starved-validators-say-cut-off.md).
- [`status` passed nodes of different chains](status-passes-different-chains.md).
- [A stopping node closed connections on sends that it had not read](stopping-node-drops-unread-sends.md).
- [A validator whose loop was stuck answered no send](stuck-loop-holds-sends-for-ever.md).
- [The runbook's steps reported the previous act's success](submit-reports-previous-act.md).
- [A successor called its parent's final transfer pending](successor-calls-a-kept-transfer-pending.md).
- [The switch to version 3 could page that sealing had paused](switch-pages-that-sealing-has-paused.md).
- [At a read node, viem's synchronous send still timed out without a hash](sync-send-at-a-read-node-times-out.md).
- [A synchronous send waited before its deadline began](sync-send-waits-before-its-deadline.md).
- [A token was held to its address's connections](token-is-held-to-its-addresses-connections.md).
- [A transfer over its key's budget hung the wallet](transfer-over-budget-hangs-the-wallet.md).
- [A client that offered its subprotocols on two lines was refused as too old](two-header-lines-count-as-an-old-client.md).
- [`verify` judged a later version by its own rules](verify-judged-a-later-version.md).
- [In a halt, viem's synchronous send timed out without a hash](viems-sync-send-times-out-without-a-hash.md).
- [A wait at a stale node slept through its lock](wait-misses-lock-on-stale-node.md).
- [A watcher without credentials missed its deposits](watcher-without-credentials-misses-deposits.md).
- [A node that woke from a pause told new subscribers that its old head was current](woken-node-says-current.md).

## Clients

- **Open:** [A clock said whether a decline was new](a-clock-dated-a-decline.md).
- **Open:** [A detour made an old decline news](a-detour-made-an-old-decline-news.md).
- **Open:** [One attempt's end was called safe to pay afresh](an-attempts-end-was-called-safe.md).
- **Open:** [A name's frozen first address won every race](frozen-address-wins-every-race.md).
- **Open:** [A denial that a node holds takes seconds to reach the caller](known-held-denials-set-off-hedges.md).
- **Open:** [A node that keeps saying `pending` holds a payer](known-pending-holds-a-payer.md).
- **Open:** [A fence that the till cannot read overtakes a card](known-private-fence-overtakes-a-card.md).
- **Open:** [A payout paid again under another form of its id](payout-id-from-another-machine-pays-again.md).
- [A backlog's age left out a halt](a-backlogs-age-left-out-a-halt.md).
- [A broken answer failed the whole call](a-broken-answer-failed-the-whole-call.md).
- [A browser stayed offline after an outage](a-browser-stayed-offline-after-an-outage.md).
- [A burst into a frozen node outran the hedges](a-burst-outran-the-hedges.md).
- [A changed payout proved every earlier row](a-changed-payout-proved-every-row.md).
- [A decline left an earlier attempt alive](a-decline-left-an-earlier-attempt-alive.md).
- [A denial hid an expiry](a-denial-hid-an-expiry.md).
- [A denial read like a no, and a denied use of a code could not be called off](a-denial-misled-and-could-not-be-called-off.md).
- [A dry run miscounted its witnesses](a-dry-run-miscounted-its-witnesses.md).
- [A dry run stated a node's word as fact](a-dry-run-stated-a-nodes-word-as-fact.md).
- [A false position stopped a subscription for good](a-false-position-ended-a-subscription.md).
- [A gate took one attempt's fate for the request's](a-gate-took-an-attempt-for-its-request.md).
- [A link's decline takes 23 s, and its prompt had only 20](a-links-decline-took-23-seconds.md).
- [A lock's cursor hid an omitted event](a-lock-hid-an-omitted-event.md).
- [A node can hide a freeze beside a proven balance](a-node-can-hide-a-freeze.md).
- [A node chose the rules that a client went by](a-node-chose-the-clients-rules.md).
- [A node's answer switched one of the SDK's checks off](a-nodes-answer-switched-a-check-off.md).
- [A page could not read the index's time](a-page-could-not-read-the-indexs-time.md).
- [A payout overlooked the reserve that its account already keeps](a-payout-overlooked-the-reserve-that-its-account-keeps.md).
- [The README's wallet paid a printed code twice](a-printed-code-was-paid-again.md).
- [A provisional release allowed a new request](a-provisional-release-allowed-a-new-request.md).
- [A quick pending kept a till from its second node](a-quick-pending-kept-a-till-from-its-second-node.md).
- [A refund left no time for a prompt](a-refund-left-no-time-for-a-prompt.md).
- [A released gate refused a new phone](a-released-gate-refused-a-new-phone.md).
- [A restarted till repeated a decline](a-restarted-till-repeated-a-decline.md).
- [A sale that was still on its way was called not refundable](a-revoked-sale-was-called-not-refundable.md).
- [Rows that another run had paid were called unpaid](a-rivals-rows-were-called-unpaid.md).
- [A row's receipt without a seq spoiled later reads](a-row-without-a-seq-spoiled-later-reads.md).
- [A saved attempt's mark reached its request](a-saved-attempts-mark-reached-its-request.md).
- [A saved use of a code missed its private fence](a-saved-use-of-a-code-missed-its-private-fence.md).
- [A script paid a mistyped address](a-script-paid-a-mistyped-address.md).
- [A till whose nodes were all silent looked online](a-silent-stream-looked-online.md).
- [A slow card left its tap no time](a-slow-card-left-its-tap-no-time.md).
- [A request that was stored with nulls was called unpaid](a-stored-request-with-nulls.md).
- [A till asked only one node about a pruned link](a-till-asked-only-one-node-for-a-pruned-link.md).
- [A use of a code was sent before it was saved](a-use-was-sent-before-it-was-saved.md).
- [The README's wallet kept a declined link](a-wallet-kept-a-declined-link.md).
- [A wallet went by the protocol that one node named](a-wallet-went-by-the-protocol-that-one-node-named.md).
- [An abandoned node made a paid request "expired"](abandoned-node-makes-a-paid-request-expired.md).
- [One attempt's fate was taken for its request's](an-attempt-was-taken-for-its-request.md).
- [An expiry rested on one node's word](an-expiry-rested-on-one-node.md).
- [An offline attempt expired with its link](an-offline-attempt-expired-with-its-link.md).
- [An old decline passed for a request's no](an-old-decline-passed-for-a-requests-no.md).
- [An old program paid a saved split again](an-old-program-paid-a-saved-split-again.md).
- [An unproven hold refused a capture that was made](an-unproven-hold-refused-a-made-capture.md).
- [After a forced restart, an archive could not prove its earlier receipts](archive-receipts-unprovable-after-a-forced-restart.md).
- [An archive that could not get the first blocks never made its tiles](archive-without-the-genesis-proves-nothing-after-a-forced-restart.md).
- [After a forced restart, running clients got no balance until the chain was as long as before](balances-fail-after-a-forced-restart.md).
- [The clients returned an undone block as final](block-by-number-comes-from-the-abandoned-branch.md).
- [A client waited at a node that limited it, beside an idle one](busy-token-delays-the-move-to-an-idle-node.md).
- [A capture kept a verdict from before its probe](capture-kept-a-verdict-from-before-its-probe.md).
- [A capture built on a step that was then revoked](capture-of-all-takes-less-after-a-revocation.md).
- [A capture with other parts passed for a repeat](capture-with-other-parts-passed-for-a-repeat.md).
- [Clients returned to a node too soon, or too late](clients-returned-too-soon-or-too-late.md).
- [Clients stayed on an undone side while it was shorter than the restart's base](clients-stay-on-a-shorter-undone-side.md).
- [Clients stayed on the side of a restart that they knew to be overruled](clients-stay-on-an-overruled-restart.md).
- [A slow payout hung for minutes after a failure](closed-client-goes-on-with-a-slow-payout.md).
- [The devnet's till went on showing "Paid" after a revocation](devnets-till-shows-a-revoked-payment.md).
- [A change of validators was drafted from the epoch of the first node to answer](draft-from-the-first-node-to-answer.md).
- [A payout's dry run passed an odd amount](dry-run-passes-odd-amounts.md).
- [Each tap signed every earlier decline again](each-tap-signs-every-earlier-decline.md).
- [A repeat was refused while the node's last resend executed](eth-repeat-refused-as-its-minute-ends.md).
- [The manual's advice for ethers 6 could end the app's process](ethers-nonce-manager-ends-the-process.md).
- [The example shops owed refunds that could not be made](example-shops-owe-what-cannot-be-refunded.md).
- [The example shops and the tutorial overlooked a part of a split](examples-overlook-a-part-of-a-split.md).
- [A false stamp outlived its refusal](false-stamp-outlives-its-refusal.md).
- [One large event stopped a subscriber for good](follow-hops-for-ever-at-a-large-event.md).
- [Go's hedges cancelled their own connection to the only live node](go-hedges-cancel-their-own-dials.md).
- [Go's Pay charged a customer who had cancelled](go-pay-sends-after-its-context-ended.md).
- [A frozen node held every new purchase for 1.5 s](go-taps-wait-for-a-frozen-node.md).
- [A restart that never began stopped wallets](half-sent-restart-stops-wallets-that-list-its-holder.md).
- [The SDK's limit for a hedge grew without end](hedge-limit-grows-without-end.md).
- [A hogged token hid a restart](hogged-token-hides-a-restart.md).
- [An `Index` with two keys read only the first one's holds](index-with-two-keys-reads-only-the-firsts-holds.md).
- [The Java till gave up too soon](java-till-gives-up-too-soon.md).
- [The Java till missed the end of its chain](java-till-misses-the-end-of-its-chain.md).
- [The Java till took a node's time unchecked](java-till-took-a-nodes-time.md).
- [After `disk trust` from backups, running clients get no balance until the chain is as long as before](known-balances-fail-after-disk-trust.md).
- [A new client believed removed validators](known-new-client-believes-removed-validators.md).
- [The old paysRequest denied a second attempt](known-old-paysrequest-denies-a-second-attempt.md).
- [A sum in the old SDK misses a split's other parts](known-old-sdk-sum-misses-parts.md).
- [An old till was stopped by chance after the switch](known-old-till-too-old-across-the-switch.md).
- [An old till was stopped by another till's request](known-old-till-too-old-for-an-expired-request.md).
- [An id that was shown paid came back with another amount](known-refund-id-changes-its-amount.md).
- [A wallet took its own decline at a link for an earlier call's](links-own-decline-is-retried.md).
- [A till's repeated capture was called denied at a private index](listed-keys-repeat-is-called-denied.md).
- [Look-ups overruled the system's resolver](look-ups-overruled-the-system.md).
- [A validator on a fork's losing side vouched for its chain while it held the restart](losing-validator-hides-a-restart-and-vouches.md).
- [One node that lied could stop a client with a restart that was held back](lying-node-gives-a-client-a-held-back-restart.md).
- [At a modest rate a purchase never got its verdict](modest-rate-never-gets-a-verdict.md).
- [A new client ignored an older node's restart, and believed the removed validators](new-client-ignores-an-old-nodes-restart.md).
- [An unpaid purchase stayed undecided beside a node with a short history](no-verdict-beside-a-pruned-node.md).
- [An old answer took a proven balance back](old-answer-takes-a-proven-balance-back.md).
- [A silent node hid another's conflict from the Go client](old-read-node-hides-what-disk-trust-undid.md).
- [An old statement booked splits wrongly after a reconnect](old-statement-misbooks-after-a-reconnect.md).
- [An old till called a paid request expired after a halt](old-till-calls-a-paid-request-expired-after-a-halt.md).
- [In version 2, an earlier client believed validators that a restart had removed](old-wallet-believes-removed-validators-in-version-2.md).
- [An old wallet called its paid request declined](old-wallet-calls-its-paid-request-declined.md).
- [An old wallet never learned of a new decline](old-wallet-never-learns-of-a-new-decline.md).
- [One call's timeout ended another that shared its prompt](one-aborted-call-ends-another-that-shares-its-prompt.md).
- [One false seq ended all of a client's reads](one-false-seq-ended-all-reads.md).
- [One hold stopped an old shop for good](one-hold-stops-an-old-shop-for-good.md).
- [One lying node made an issuer issue twice](one-liar-makes-an-issuer-issue-twice.md).
- [One node called a changed row already paid](one-node-calls-a-changed-row-already-paid.md).
- [One node's time closed a payout](one-node-closes-a-payout.md).
- [One node diverted a capture](one-node-diverts-a-capture.md).
- [One dead node stopped captures in steps](one-node-down-stops-captures-in-steps.md).
- [One node hid paid rows from a dry run](one-node-hides-paid-rows-from-a-dry-run.md).
- [One node could invent the id of a payout's paid row](one-node-invents-a-rows-id.md).
- [One node made a payout call paid rows declined](one-node-misstates-a-payouts-rows.md).
- [Another payment passed for a capture](one-node-passes-another-payment-as-the-capture.md).
- [One node had a capture refused that had been made](one-node-refuses-a-capture-that-was-made.md).
- [One node could say that an act took effect](one-node-says-an-act-took-effect.md).
- [One node spoiled or held up what a card signs](one-node-spoils-what-a-card-signs.md).
- [With the index down, one node called an open hold closed](one-node-still-calls-an-open-hold-closed.md).
- [One node could stretch what a client signed](one-node-stretched-the-time.md).
- [One node's "never" ended a question](one-nodes-never-ended-a-question.md).
- [One node's "never" ended a tap](one-nodes-never-ends-a-tap.md).
- [One stray point divided a payroll by a thousand](one-stray-point-divides-a-payroll.md).
- [One stray point multiplied a payout by a thousand](one-stray-point-multiplies-a-payout.md).
- [A padded id with an accent paid again](padded-id-with-an-accent-pays-again.md).
- [After a restart, the devnet's page called no node current](page-dials-while-the-devnet-is-down.md).
- [The pages called holds, releases and changes of keys "paid"](pages-call-paid-what-paid-nobody.md).
- [The pages were hard to read and tap on a phone](pages-hard-to-use-on-a-phone.md).
- [The pages did not show a split from each payee's side](pages-show-a-split-as-one-sum.md).
- [A passkey had only ten seconds at a link](passkey-has-only-ten-seconds-at-a-link.md).
- [A passkey that could never pay got an address](passkey-that-can-never-pay-gets-an-address.md).
- [The example wallet could never pay again](passkey-wallet-can-never-pay-again.md).
- [The example wallet finished a payment twice](passkey-wallet-finishes-a-payment-twice.md).
- [A patient subscriber starved beside a silent node](patient-subscriber-starves-beside-a-silent-node.md).
- [`kestrel pay` took a saved attempt's expiry for its request's](pay-command-took-a-saved-attempt-for-its-request.md).
- [kestrel pay died of a closed pipe after paying](pay-dies-of-a-closed-pipe.md).
- [A payout believed a node that withheld every proof](payout-believes-a-node-that-withholds-the-proof.md).
- [A payout called a paid row unpaid](payout-calls-a-paid-row-unpaid.md).
- [A payout ignored its column of currencies](payout-ignores-its-currency-column.md).
- [A payout read 1.250 € as 1.25](payout-reads-1.250-as-1.25.md).
- [A payout left out the rows between two quotation marks](payout-skips-rows-between-quotes.md).
- [A payout took its own rows' ids on trust](payout-takes-its-own-ids-on-trust.md).
- [The proofs of a crowd's expiries kept the chain overloaded](proofs-of-expiry-prolong-an-overload.md).
- [A purchase's file could be seen half made](purchase-file-is-seen-half-made.md).
- [A read node that had missed a forced restart could prove none of its earlier receipts](read-node-receipts-unprovable-after-a-forced-restart.md).
- [The README's wallet was stuck after one scan](readme-wallet-is-stuck-after-one-scan.md).
- [A login at an index went by the device's clock](refund-at-a-private-index-needs-the-devices-clock.md).
- [A refund said "Refunded" and moved nothing, if its reference was not UTF-8](refund-with-non-utf8-reference-moves-nothing.md).
- [The SDK's relay hid a kept purchase in a successor](relay-in-a-successor-hid-a-kept-purchase.md).
- [A wallet of 0.2.0 went on paying after the switch](released-wallet-pays-on-after-the-switch.md).
- [A repeated capture was called expired, although it had been made](repeated-capture-is-called-expired.md).
- [A capture with `keepOpen: null` could not be repeated](repeated-capture-is-refused-if-keep-open-is-null.md).
- [A repeated refund or capture at `sealed` stayed undecided](repeated-sealed-refund-stays-undecided.md).
- [One node held a payer with a provisional receipt](replayed-receipt-holds-a-payer.md).
- [A refund blamed an index that lacked nothing](replayed-refund-blames-the-index.md).
- [After a halt, a paid request was called pruned at a node that held its minute](request-wait-overshoots-after-a-halt.md).
- [After a forced restart, a subscriber keeps leaving an idle node for a busy one](reserve-lures-a-subscriber-to-a-busy-node.md).
- [A subscription skipped payments that a node in reach still had](reset-though-a-node-has-the-history.md).
- [Validators that had restarted drew every purchase in a tight loop](restarted-minority-draws-a-retry-storm.md).
- [A restarted till hid a revocation](restarted-till-hides-a-revocation.md).
- [A restarted till revoked a locked payment](restarted-till-revokes-a-lock.md).
- [After one revoked tap, a till ignored another payer's final payment](revoked-payer-blinds-a-request-wait.md).
- [A saved hold passed for a plain payment](saved-hold-passed-for-a-payment.md).
- [The SDK's unread events exhausted its heap](sdk-backlog-exhausts-the-heap.md).
- [The SDK read an account only with its last key](sdk-kept-one-key-of-an-account.md).
- [Clients went on signing for dead or removed lanes](sdk-misses-new-validators.md).
- [The SDK printed the token of a mistyped URL](sdk-prints-the-token-of-a-mistyped-url.md).
- [More mistyped URLs showed their token](sdk-prints-the-token-of-a-url-with-one-slash.md).
- [A refund went on after its client was closed](sdk-refund-outlives-close.md).
- [The SDK's refund never returned if its reference was too long](sdk-refund-with-long-reference-hangs.md).
- [Nodes refused this build's SDK as too old, after a forced restart](sdk-refused-as-too-old-after-a-forced-restart.md).
- [A capture at `sealed` gave an unsealed no](sealed-capture-gives-an-unsealed-no.md).
- [Each retry of a seizure's refund paid again](seizure-is-refunded-again-and-again.md).
- [Among stale nodes, a subscriber stayed with the one that was furthest behind](shop-stays-with-the-stalest-node.md).
- [The example shops noted a refund of 0.00](shops-owe-a-refund-of-nothing.md).
- [The example shops exited if their nodes were out of reach](shops-under-faults.md).
- [A fork's shorter side was a mere gap at a node that began from a snapshot](shorter-side-is-a-mere-gap-at-a-node-from-a-snapshot.md).
- [A fork's losing side was a mere gap unless a restart had begun](shorter-side-is-a-mere-gap-without-a-restart.md).
- [A silent node stalled a corrected payout](silent-node-stalls-a-corrected-payout.md).
- [A slow receipt had a capture refused](slow-receipt-refuses-a-capture.md).
- [A slow signer could not finish a payout](slow-signer-cannot-finish-a-payout.md).
- [A spent token hid a restart](spent-token-hides-a-restart.md).
- [Each retry of a split's refund paid again](split-is-refunded-again-and-again.md).
- [A stale first node decided where a wait or a new subscription began](stale-first-node-sets-the-start.md).
- [One refusal left a purchase undecided](stale-node-ends-a-payment-with-no-such-lane.md).
- [A subscriber kept moving to a sliced node that refuses it](subscriber-kept-moving-to-a-node-that-refuses-it.md).
- [A subscriber stayed with a slow node whose events came in bursts](subscriber-stays-behind-a-bursty-way.md).
- [A subscriber stayed with a node whose link was too slow](subscriber-stays-behind-a-congested-node.md).
- [A subscriber stayed with a node whose events were all a little late](subscriber-stays-behind-a-mildly-congested-node.md).
- [`kestrel tap` misreported and dropped taps](tap-command-misreports-its-taps.md).
- [Of two sliced nodes that differed, the last one won a poll](the-last-of-two-sliced-nodes-won-a-poll.md).
- [The README's wallet forgot a scan that could pay, and kept one that could never be settled](the-readmes-wallet-forgot-or-kept-the-wrong-scan.md).
- [The devnet's till used an order number twice](till-repeats-order-numbers.md).
- [A till's store lost taps and their news](tills-store-loses-taps.md).
- [Tills that resumed together were told of a fork that never was](tills-that-resume-together-get-a-false-conflict.md).
- [Track showed a revoked payment as paid for as long as its signer took](track-is-deaf-while-it-resends.md).
- [`Track` never took back a locked receipt of a fork's shorter side](track-keeps-a-receipt-of-a-forks-shorter-side.md).
- [A till showed a removed validator's receipt until the expiry](track-keeps-a-removed-validators-receipt.md).
- [`Track` revoked a receipt that a restart had kept](track-revokes-before-the-upstream-answers.md).
- [`Track` took silence for the loss of a receipt](track-takes-silence-for-a-loss.md).
- [True proofs of a new epoch were refused](true-proofs-of-a-new-epoch-were-refused.md).
- [The tutorial's shop handed an order over after its payment was revoked](tutorial-shop-books-a-revoked-payment.md).
- [The tutorial's shop lost an order if one save failed](tutorial-shop-never-hands-over.md).
- [The tutorial's shop took an order without a name](tutorial-took-an-order-without-a-name.md).
- [Two nodes could call a seizure late that had taken effect](two-nodes-called-a-made-seizure-late.md).
- [A receipt that a forced restart had undone was not called revoked](undone-receipt-is-not-revoked.md).
- [A wait for an Ethereum transfer failed at once at a node that had pruned](wait-for-a-transfer-gives-up-at-a-read-node.md).
- [A client that only paid or waited stayed with removed validators](waiting-client-ignores-a-restart.md).
- [After a silent break, waits for requests still took the connection that they needed](waits-take-the-connection-after-a-reboot.md).
- [Waits for requests took all a token's connections, and then lacked one for their proofs](waits-take-the-connection-that-they-need.md).

## Index

- **Open:** [An index that skipped the past could not refund some sales that it held](a-new-index-could-not-refund-its-sales.md).
- **Open:** [A postponed move kept its first date](a-postponed-move-kept-its-first-date.md).
- **Open:** [After a drop, sums of refunds were too low](drop-changes-later-refund-totals.md).
- **Open:** [An index 440 ms from its node called itself stale](known-far-index-is-stale.md).
- **Open:** [A halt holds all webhooks, also retries that are due](known-halt-holds-webhooks.md).
- **Open:** [After a silence and a gap, one dead node held the pending webhooks](known-silence-and-gap-hold-webhooks.md).
- [A book of refunds looked younger than the index](a-book-looked-younger-than-the-index.md).
- [A mere claim counted as a refund, and a refunded fee as earned, where an index lacked the sale](a-claim-counted-as-a-refund-where-the-sale-was-missing.md).
- [An index that started with a faulty group denied that group's payments](a-faulty-group-made-the-index-deny-a-payment.md).
- [After a failover from a hung PostgreSQL primary, the index stood still for over a minute](a-hung-primary-stopped-the-index.md).
- [A member that was back after a stop was told of its time away](a-member-back-after-a-stop-was-told-its-absence.md).
- [Once a shop's token was replaced, its waiting webhooks could never be delivered](a-new-token-could-not-resume-webhooks.md).
- [A shop was asked to recheck before the index had caught up](a-recheck-came-before-the-index-had-caught-up.md).
- [A member that came back just after a restart brought its group all its sales from while it was away](a-restart-revived-a-leaver.md).
- [Some restores asked nobody to recheck](a-restore-asked-nobody-to-recheck.md).
- [An edit that the index saw overruled its date](a-seen-edit-overruled-its-date.md).
- [Commands passed on a stale index's "no such thing"](a-stale-indexs-no-was-passed-on.md).
- [One account in many groups stopped the books of all](account-in-many-groups-stops-the-books.md).
- [A sealed history failed while sealing was paused](all-history-fails-while-sealing-is-paused.md).
- [An edit of a group that the index saw before any node had answered lost and leaked webhooks](an-edit-before-the-first-answer-was-misdated.md).
- [An index went on calling payments final after a fork's other side was sealed](an-index-ignored-a-seal-of-the-other-side.md).
- [An index of some accounts left issues out of a bank's position](an-index-of-some-accounts-left-issues-out-of-a-position.md).
- [An undated edit of a group stopped the whole index, and some messages went by the present members](an-undated-edit-stopped-the-index.md).
- [After an upgrade from 0.4.0, a group was told of sales that a leaver made after it left](an-upgrade-told-a-group-of-a-leavers-sales.md).
- [A backup from before an upgrade stopped the index](backup-from-before-an-upgrade-stops-the-index.md).
- [A backup from before the upgrade resumed a withdrawn token's endpoint](backup-from-before-the-upgrade-resumes-an-endpoint.md).
- [Old events from a buffer confirmed rows that had been undone](buffered-events-confirm-undone-rows.md).
- [A busy token held up final webhooks](busy-token-holds-webhooks.md).
- [An importer could not read camt.053 statements](camt-importer-cannot-read-statements.md).
- [A conflict that was found while the database was down was never saved](conflict-from-an-outage-is-never-saved.md).
- [An index whose nodes were all cut off announced undone payments](cut-off-reader-lets-undone-webhooks-out.md).
- [An index answered while `pg_restore --data-only` was loading its rows](data-only-restore-goes-unnoticed.md).
- [Any outage of the index's database was called a lost schema](database-outage-is-called-a-lost-schema.md).
- [A date without hyphens selected every payment, or none](date-without-hyphens-filters-nothing.md).
- [Dead endpoints stalled the index, and other shops' webhooks](dead-endpoints-stall-index.md).
- [One shop's dead server held up all webhooks, if PostgreSQL was far away](dead-shop-stalls-webhooks-at-a-distant-database.md).
- [The documented restore often deadlocked with the running index](documented-restore-deadlocks-with-the-index.md).
- [A drop forgot the hold of a kept capture](drop-forgets-the-hold-of-a-kept-capture.md).
- [An endpoint that named no token outlived its shop's token](endpoint-outlives-its-token.md).
- [The explorer called a closed hold "held"](explorer-calls-a-closed-hold-held.md).
- [The explorer vouched for payments that had been undone](explorer-calls-a-conflict-behind.md).
- [The explorer showed no account in a zone that the index lacks](explorer-fails-in-a-zone-the-index-lacks.md).
- [The explorer showed no account in a time zone without a name](explorer-fails-in-an-unknown-time-zone.md).
- [Opened during an outage, the explorer told a shop "Not yours to see"](explorer-forbids-a-shop-after-an-outage.md).
- [The explorer hid what an index does not hold](explorer-hides-not-held.md).
- [The explorer kept an unfinished list for a final block](explorer-keeps-an-unfinished-list-for-a-final-block.md).
- [The explorer called a revoked login an outage](explorer-misdescribes-access.md).
- [The explorer's link to a request failed](explorer-request-link-fails.md).
- [The explorer's search hid some references](explorer-search-hides-references.md).
- [After an outage of its server, a shop's webhooks never resumed](failed-webhooks-are-never-recorded.md).
- [A far index went over its documented rate, and so went stale](far-index-exceeds-its-documented-rate.md).
- [An index 200 ms from its node called itself stale](far-index-hides-provisional-payments.md).
- [An index that had never heard a current node counted no silence](first-silence-is-not-counted.md).
- [A gap in the history hid an earlier request](gap-hides-an-earlier-request.md).
- [An edit of a group paused the operator's endpoint](group-edit-pauses-the-operators-endpoint.md).
- [Webhooks went wrong around a group's file that was mended, or written slowly](group-files-that-are-mended-or-slow.md).
- [An index answered from a database that was half restored](half-restored-database-calls-a-paid-request-expired.md).
- [A history of one month denied a reference of another](history-by-month-denies-a-reference.md).
- [In a backlog, `hold.expired` got a lower sequence than `hold.placed`](hold-expired-comes-before-hold-placed.md).
- [After an adoption, `hold.expired` came again with its old id and other figures](hold-expired-keeps-its-id-with-other-figures.md).
- [A hung disk kept a conflict out of a healthy database](hung-folder-keeps-a-conflict-from-the-database.md).
- [After the chain was resumed from backups, the index announced payments that were undone](index-announces-what-disk-trust-undid.md).
- [An index went on saying 'paid' after its nodes had halted on a fork](index-answered-beside-a-halted-node.md).
- [`index-drop` changed a database of another version](index-drop-ignores-the-schema.md).
- [An index that ended while its database was down forgot its conflict](index-forgets-a-conflict-that-its-database-refused.md).
- [An index forgot its conflict at a start](index-forgets-its-conflict-at-a-start.md).
- [An index went on with the abandoned side, although it polled a node that had the restart](index-ignores-a-restart-that-its-second-node-reports.md).
- [An index learnt of no restart from an abandoned node of an older build](index-ignores-an-older-abandoned-node.md).
- [An index that caught up during a pause never got the last seal](index-misses-the-last-seal-before-a-pause.md).
- [An index never saw another seal](index-never-sees-another-seal.md).
- [An index of one part's payee summed too few of a split's refunds](index-of-one-part-sums-too-few-refunds.md).
- [An index overstated a payment that claimed to be a refund](index-overstates-a-payment-that-claims-to-refund.md).
- [The index panicked while a dump was being restored under it](index-panics-during-a-restore.md).
- [An index ran on with a malformed URL](index-runs-on-with-a-malformed-url.md).
- [After a short halt, an index used up its own token and stayed stale](index-starves-itself-after-a-short-halt.md).
- [An index took a missing answer for a fork, for good](index-takes-no-answer-for-a-conflict.md).
- [An index vouched for undone payments beside a node that had the restart, but not its beginning](index-vouches-beside-a-node-abandoned-before-the-beginning.md).
- [An index beside an abandoned node vouched for undone payments](index-vouches-beside-its-abandoned-node.md).
- [An index on the shorter side of a settled fork listed undone payments](index-vouches-for-a-settled-forks-shorter-side.md).
- [A keeper's token could not adopt a successor](keepers-token-cannot-adopt-a-successor.md).
- [An index's false conflict stayed if its list named a dead node](known-false-conflict-stays-beside-a-dead-node.md).
- [The index showed a revoked payment as current for a second](known-index-shows-a-revoked-payment.md).
- [An index that was upgraded late lacked signers and reasons](known-late-index-lacks-signers-and-reasons.md).
- [An old index called a paid tip expired](known-old-index-calls-a-paid-tip-expired.md).
- [A repeated refund was the index's word, and a balance could leave it out](known-repeated-refund-is-not-checked.md).
- [The payee of a lost split's part was told `not_found`](lost-split-is-not-found-for-its-part.md).
- [The index's migration dropped an operator's own tables](migration-drops-tables-that-it-did-not-make.md).
- [After a forced restart, a new endpoint got no webhooks](new-endpoint-deaf-after-a-forced-restart.md).
- [A new endpoint was told of earlier payments](new-endpoint-hears-earlier-payments.md).
- [A new index refused for good to watch a request](new-index-refuses-to-watch-a-request.md).
- [A merchant's first sale got no webhook if it came just after the merchant joined its group](new-members-first-sale-is-never-announced.md).
- [No share listed a spread account's declined capture as outgoing](no-share-listed-a-spread-shops-declined-capture.md).
- [An old index stored new payments in part, and an old till was taken for an index](old-programs-at-the-switch.md).
- [An older backup of the endpoints could not be loaded](older-backup-of-endpoints-cannot-be-loaded.md).
- [A database that 0.2.0 had filled denied acts that took effect](older-database-denies-an-act.md).
- [After one refused poll, an index gave only five balances at once](one-refused-poll-rations-bursts-for-an-hour.md).
- [A paid request was announced as expired after a drop, or with `--skip-past`](paid-request-is-announced-expired-after-a-drop.md).
- [Overlapping queries made SQLite's log grow until the disk was full](queries-fill-the-disk.md).
- [An endpoint that was added again with a token went on after the token's withdrawal](readded-endpoint-still-leaks-after-withdrawal.md).
- [A rebuilt index resumed an endpoint whose token was withdrawn](rebuilt-index-resumes-a-withdrawn-endpoint.md).
- [A refund was refused for good where the index merely could not know](refund-refused-behind-two-indexes.md).
- [Refunded transfers blocked a purchase's refund, and a new index cannot refund some sales](refunded-transfers-blocked-a-purchases-refund.md).
- [A trickle of refunds made an index fall behind for good](refunds-stall-an-index-with-a-distant-database.md).
- [One shop's replay stalled the index](replay-stalls-index.md).
- [In a successor, `request.paid` gave a wrong block and seq](request-paid-has-a-wrong-block-in-a-successor.md).
- [A restart forgot 410 and `Retry-After`](restart-forgets-an-endpoints-pause.md).
- [An index that restarted while cut off forgot when a group was edited](restart-in-a-cut-forgets-a-groups-edit.md).
- [A group's edit counted from where the index had got](restart-tells-a-group-a-newcomers-past.md).
- [After a restore, a revoked payment stayed announced](restore-loses-a-revocation.md).
- [After a restore, webhooks that were never sent were marked delivered](restore-marks-unsent-delivered.md).
- [A restore under another name lost a revocation](restore-under-another-name-loses-a-revocation.md).
- [A database restored under a running index announced an undone payment](restored-database-announces-undone-payments.md).
- [A restored endpoint missed a successor's first payments](restored-endpoint-misses-a-successors-payments.md).
- [Endpoints that were restored from a backup never got a webhook](restored-endpoints-get-nothing.md).
- [The messages of an endpoint's backlog waited for a minute](restored-endpoints-wait-a-minute.md).
- [An index of some accounts said no about the others](scoped-index-gives-a-false-no.md).
- [An index of some accounts refused every final balance](scoped-index-refuses-balances.md).
- [An index of some accounts gave wrong hashes for blocks](scoped-index-wrong-block-hash.md).
- [Sealed totals counted unsealed payments, and a backlog missed dropped segments](segments-at-a-seal-and-at-a-drop.md).
- [Silent connections to PostgreSQL stopped the index for minutes](silent-connections-stop-index.md).
- [An index whose nodes were silent announced undone payments](silent-nodes-outlast-the-webhooks-wait.md).
- [An index with `--skip-past` said that earlier payments do not exist](skipped-past-gives-a-false-no.md).
- [An index that could write only to its own folder gave no large totals](sqlite-sorts-need-a-temporary-folder.md).
- [The index never read a stale archive that had its history](stale-archive-never-read.md).
- [A stale index called an ended hold held](stale-index-calls-an-ended-hold-held.md).
- [An index that started announced an undone payment](started-index-announces-before-it-asks.md).
- [A starting index said that its database had been restored](starting-index-blames-a-restore.md).
- [A statement left out final payments, and exited with 0](statement-silently-short.md).
- [An index that was stopped just after it found a conflict forgot it](stop-forgets-a-new-conflict.md).
- [A guardian's stops could hold up the webhook about its recovery](stops-bury-a-recoverys-webhook.md).
- [Adopting a successor cancelled true `request.paid` and `request.expired` messages for good](successor-cancels-the-end-of-a-request.md).
- [In a successor, a statement from a node lacked the ended chain](successors-statement-leaves-out-the-past.md).
- [The pages called a cancelled request expired, and misnamed other things](the-pages-misnamed-cancellations-and-more.md).
- [Two issuers of one bank had wrong positions](two-issuers-of-one-bank-had-wrong-positions.md).
- [An upgraded index vouched for payments that a restart had undone](upgraded-index-forgets-its-conflict.md).
- [A query that had waited called a stale index current](waiting-query-calls-the-index-current.md).
- [A watched link of an ended chain got no `request.expired` for up to 90 days](watched-request-outlives-its-chain.md).
- [The webhook routes ignored unknown parameters, and acted](webhook-routes-ignore-parameters.md).
- [A list of pauses in the file of settings counted nanoseconds](webhooks-backoff-in-the-file-counts-nanoseconds.md).
- [An index that knew of a fork still called undone payments paid](webhooks-for-undone-payments.md).

## Strangers

- **Open:** [An expired key read an ended chain for ever](expired-key-reads-an-ended-chain.md).
- **Open:** [Many addresses with a few connections each fill a node](known-many-addresses-fill-a-node.md).
- **Open:** [The start of a feed confirms a guess of another home's members](known-roster-confirms-a-neighbours-members.md).
- **Open:** [Many addresses crowd out a proxy that has no token](known-strangers-crowd-out-a-proxy.md).
- **Open:** [An upstream can invent a refusal](known-upstream-invents-a-refusal.md).
- **Open:** [One seed could take every split of a gap, and hide the blocks under a hole](one-seed-takes-every-split.md).
- [A shared token starved a follower](a-shared-token-starved-a-follower.md).
- [During a halt, requests to add webhooks blocked all queries with the same token](adding-webhooks-blocks-queries.md).
- [A stranger's backlogs starved a shop that resumed](backlogs-starve-a-resuming-shop.md).
- [A source's batches of payments waited behind its batches of blocks](block-batches-starve-payment-batches.md).
- [A few subscriptions made a node hold gigabytes](catch-up-subscriptions-ignore-backlog-limits.md).
- [The clients printed a token that was given in a URL](clients-print-the-token-in-a-url.md).
- [A closed node told strangers its role and its head](closed-node-tells-strangers-its-head.md).
- [One client with thousands of connections stopped all payments through a node](costliest-client.md).
- [A stranger's waits and declines delayed other tills](declines-wake-a-strangers-waits.md).
- [An empty variable opened a closed node](empty-variable-opens-a-closed-node.md).
- [An endpoint's URL could put terminal commands before the operator](endpoint-url-hides-from-list.md).
- [One shop's webhook server filled the index's memory](endpoints-headers-fill-the-index.md).
- [Calls for one Ethereum block took memory without bound](eth-block-calls-exhaust-memory.md).
- [One transfer with a huge fee made its block unreadable to stock clients](eth-huge-fee-poisons-block.md).
- [A false signer made honest read nodes ban each other](false-signer-makes-honest-nodes-ban-each-other.md).
- [The time of forged sends revealed a key's budget](forged-sends-reveal-a-keys-budget.md).
- [Four addresses denied everybody a page of the index](four-addresses-deny-every-page.md).
- [A restart that never began could stop the chain once that had reached its epoch](held-back-restart-stops-a-chain-that-reached-its-epoch.md).
- [One caller who kept hanging up filled both hubs' room for waits](hung-up-waits-filled-both-hubs.md).
- [A stranger's idle calls kept empty disks from fetching](idle-callers-keep-empty-disks-from-fetching.md).
- [Idle connections made validators exit for want of files](idle-connections-kill-node-by-file-limit.md).
- [A full node closes a WebSocket in use, and keeps idle connections](idled-flag-evicts-a-live-websocket.md).
- [Eight addresses stopped everybody's large requests](known-eight-addresses-stop-large-requests.md).
- [A stranger behind a proxy was sent a read node's token](known-stranger-gets-a-read-nodes-token.md).
- [Two addresses that read nothing stopped everybody's batches](known-two-addresses-fill-the-answer-budget.md).
- [Two addresses held every connection](known-two-addresses-hold-every-connection.md).
- [A request of 1 MiB cost one call](large-requests-cost-one-call.md).
- [A refusal stated a private balance](listed-payee-key-reads-private-balance.md).
- [Long refunds passed the limit on bytes](long-refunds-pass-the-limit-on-bytes.md).
- [Any neighbour could stop a read node with a restart that was held back](lying-neighbour-gives-a-read-node-a-held-back-restart.md).
- [A nested genesis cost a node 350 MiB](nested-genesis-costs-350-mib.md).
- [After one burst over its rate, a source's batches hung for minutes](one-burst-freezes-a-token-for-minutes.md).
- [One caller could crowd a sliced node's tills out](one-caller-crowded-a-sliced-node-out.md).
- [One caller took all of an index's balances](one-caller-takes-every-balance.md).
- [One caller took a sliced node beyond the size in the manual](one-caller-took-a-sliced-node-beyond-its-size.md).
- [One client kept the index from answering anybody, and filled its memory](one-client-stops-the-index-answering.md).
- [One client took all the accounts that a node would follow](one-client-takes-all-followed-accounts.md).
- [One shop's token could stop the index for all](one-shop-stops-the-index.md).
- [One shop's replays made an index stale for all](one-shops-replays-keep-the-index-stale.md).
- [A server on a public address showed every account by default](open-to-all-by-default.md).
- [One parent could give a sliced node operators who never took office](parent-gave-a-sliced-node-false-operators.md).
- [One connection made every wait at a node hang](proof-waiters-freeze-all-waits.md).
- [Proofs of absence escaped the share of a flood](proofs-escaped-the-floods-share.md).
- [A stranger's questions held up an archive's answers to everybody](questions-hold-up-an-archive.md).
- [Calls that were refused cost their sender nothing](refused-calls-are-free-for-the-sender.md).
- [One address's refused connections closed everybody's](refused-connections-close-others.md).
- [A repeated account exhausted a node's memory](repeated-account-exhausts-memory.md).
- [One call with retired keys halted a healthy chain](retired-keys-halt-a-healthy-chain.md).
- [A revoked key read a later balance by asking with `not_before`](revoked-key-read-through-not-before.md).
- [Waits for seals shut out tills](seal-waits-shut-out-tills.md).
- [Sends at a source's rate shut out all its questions](sends-starve-questions.md).
- [A file of settings that named another was accepted, and the other ignored](settings-file-names-another.md).
- [A sliced node passed strangers' calls up unchecked, under its own token](sliced-node-passed-calls-up-unchecked.md).
- [Two addresses could keep an index from answering anybody](slow-queries-silence-an-index.md).
- [One caller's slow scans held up every query](slow-scans-hold-up-every-query.md).
- [Many small strangers still shut out a proxy that had a token](small-strangers-still-shut-out-a-proxy.md).
- [A token for two connections held them all](small-token-holds-every-connection.md).
- [A stale node let a stranger sign in another's name](stale-node-lets-a-stranger-sign-for-a-victim.md).
- [A payer's text became a formula in a statement](statement-formula-after-a-semicolon.md).
- [One stranger kept tills from hearing of their gap](stranger-hides-a-gap.md).
- [Anyone could stop a running chain with a restart that was held back](stranger-replays-a-held-back-restart.md).
- [A stranger silenced all subscriptions of a node](stranger-silences-all-subscriptions.md).
- [A stranger at the archive stopped every validator's pruning](stranger-stops-all-pruning.md).
- [Idle strangers behind a proxy kept the holders of tokens out](strangers-behind-a-proxy-shut-out-tokens.md).
- [Strangers shut out a proxy that had a token](strangers-shut-out-a-proxy-with-a-token.md).
- [A subnet of small callers held a private proxy to 33 connections](subnet-holds-a-proxy-to-33.md).
- [The manual brought a withdrawn token back](the-manual-brought-a-token-back.md).
- [A token in a node's URL was printed by the commands and in a read node's log](token-in-url-is-printed.md).
- [Two addresses closed everybody's TLS handshakes](two-addresses-evict-every-handshake.md).
- [Two sources could keep a third from a far upstream's sub-blocks](two-sources-take-all-sub-blocks.md).
- [One address that read nothing stopped everybody's batches of payments](unread-answers-stop-others-batches.md).
- [Eight connections that did not read blocked the metrics](unread-metrics-block-scrapes.md).
- [An unsigned act from anybody made the validators ban each other](unsigned-act-halts-chain.md).
- [Two addresses kept refilling the budget for unread answers](waiting-batches-refill-the-answer-budget.md).
- [The webhooks' guard told shops internal addresses, and missed reserved networks](webhook-guard-tells-internal-addresses.md).
- [The key of zeros could be an operator's, and anybody could sign for it](zero-key-is-everybodys.md).

## Load

- **Open:** [After a cut, a validator that the majority needed waited twice for nothing](known-flapping-one-way-cuts.md).
- **Open:** [Verdicts are late when all uplinks shrink to 0.4 Mbit/s](known-full-links-late-verdicts.md).
- **Open:** [Lanes went on accepting while the majority needed validators that were far behind](known-laggards-needed.md).
- **Open:** [The first refusals of an overload wait half a second](known-refusals-wait-half-a-second.md).
- **Open:** [Verdicts are late while a validator rejoins on slow disks](known-slow-disks-late-verdicts.md).
- **Open:** [Links that shrink still drop accepted payments](known-thin-links.md).
- [A busy lane kept accepted payments past their last slot](a-busy-lane-kept-what-it-had-accepted.md).
- [A busy neighbour starved the only checker of signatures](a-busy-neighbour-starved-the-only-checker.md).
- [One far validator held the chain at 1,000 payments a second](a-far-validator-slowed-the-chain.md).
- [An overloaded chain skipped a slot, and dropped all that was due in it](a-late-chain-skipped-a-slot.md).
- [A validator fetched nothing for three seconds after its link had recovered](a-late-source-stays-failed.md).
- [A pause left a validator's links with small packets](a-pause-left-links-with-small-packets.md).
- [A proposer dropped a sub-block that all the others held](a-proposer-went-by-an-owners-old-status.md).
- [A validator that fell behind as the successor never caught up](a-stale-successor-floods-its-own-link.md).
- [A starved checker of signatures stopped its whole validator](a-starved-checker-stopped-its-validator.md).
- [Admission let two fifths fall behind, so sealing stopped](admission-left-two-fifths-behind.md).
- [A validator that was 30 s behind showed no backlog](backlog-metric-hid-a-laggard.md).
- [A burst of payments was accepted, and then dropped](burst-accepted-and-dropped.md).
- [A busy proposer dropped sub-blocks that it already had](busy-proposer-drops-what-it-is-checking.md).
- [A validator that was cut off answered `overloaded`](cut-off-lane-says-overloaded.md).
- [A read node that was far behind took sends](far-behind-read-node-took-sends.md).
- [Validators that were far apart kept their lanes closed](far-validators-closed-their-lanes.md).
- [Uplinks that flap in turn stalled the healthy two of three validators](flapping-uplinks-in-turn-stall-three.md).
- [A burst that was sent through another validator ended as `outcome_unknown`](forwarded-burst-ends-as-outcome-unknown.md).
- [A link that had just filled was taken for a longer route, and accepted payments were lost](full-link-taken-for-longer-route.md).
- [Losing half of the datagrams was worse than losing all](half-lost-datagrams-refuse-payments.md).
- [Sends that were held for lag took a read node's cores](held-junk-took-a-read-nodes-cores.md).
- [A hot lane ran its own link so full that it dropped payments](hot-lane-fills-its-own-link.md).
- [Jitter made lanes refuse payments on idle links](jitter-refused-as-overloaded.md).
- [A very busy lane refuses although its link has room](known-hot-lane-refuses.md).
- [Lanes refuse with room to spare when all delays grow by 100 ms](known-longer-route-refuses.md).
- [A slow minority made the healthy majority refuse payments](known-slow-minority.md).
- [Payments are dropped when links begin to lose packets of over 1,000 bytes](known-small-mtu-drops-accepted.md).
- [A lane refused a burst while its window was still opening](known-sudden-load-is-refused.md).
- [A lane that the proposer did not hear accepted every payment, and all were dropped](lane-unheard-by-proposer-drops-all.md).
- [One validator's longer freeze dropped accepted payments](late-freeze-drops-accepted-payments.md).
- [Lanes accepted more bytes of refunds than partial blocks carry](long-refunds-outgrow-the-partial-blocks.md).
- [A longer route made lanes refuse even a light load](longer-route-refuses-a-light-load.md).
- [A node that was new, or catching up, replayed half a minute at its start](new-node-replayed-all.md).
- [One link that loses large packets makes two sound validators stale, and closes their lanes](one-link-losing-large-packets-closes-lanes.md).
- [One payment that had waited too long got all the others refused](one-long-wait-refused-all.md).
- [One burst made a lane refuse half of its payments for good](overdue-lane-refuses-for-ever.md).
- [Overloaded validators admitted more while the chain was most of a second behind](overloaded-chain-falls-behind.md).
- [Questions with proofs used up a token's rate, and its purchases expired unsent](proofs-starve-sends.md).
- [A read node behind a link that had just filled dropped its only way out](read-node-dropped-its-only-way-out.md).
- [Sends that took no place filled the window, and the lane refused its shoppers](refused-sends-fill-the-window.md).
- [After one large burst, a lane refused ordinary bursts for as long as they came](refusing-lane-never-takes-bursts-again.md).
- [On slow disks, a validator that started deposed the proposer](restart-deposes-a-proposer-that-stays.md).
- [A crowd of shops stayed behind after their read node's restart](shops-stay-behind-after-a-read-nodes-restart.md).
- [A path whose MTU shrinks can hold sub-blocks until they are dropped](shrinking-mtu-drops-accepted.md).
- [With syncs of 160 ms, a quiet chain refused a quarter of its payments](slow-syncs-close-the-lanes.md).
- [With slow syncs, healthy proposers were deposed without end](slow-syncs-depose-proposers.md).
- [A slow validator left good sources, and then fetched nothing](slow-validator-blames-its-sources.md).
- [Statuses and probes flood links that have just shrunk](statuses-flood-thin-links.md).

## Tests

- [A load in several parts signed with keys that were never added](a-load-in-parts-signed-with-keys-never-added.md).
- [The audit called a true refusal wrong](audit-calls-a-true-refusal-wrong.md).
- [The audit signed changes of keys for a version that it had guessed](audit-guesses-a-keyrings-version.md).
- [The checker blamed the chain for a wait that keeps the first promise](checker-blames-the-wait-for-witnesses.md).
- [The checker took a stale node's refusal of an expired purchase for a violation](checker-calls-expired-purchase-valid.md).
- [The checker passed waits in silence that the first promise does not allow for](checker-hides-known-waits.md).
- [The checkers passed runs that had broken the promises of time](checkers-excused-too-much.md).
- [Several checks could not fail](checks-that-could-not-fail.md).
- [A devnet with later accounts never started](devnet-with-later-accounts-never-starts.md).
- [A test of a draft's warning failed on a starved machine](draft-test-on-the-real-clock.md).
- [The checker of histories misread where a subscription starts](history-checker-misread-where-a-subscription-starts.md).
- [Hosts had a fixed time to get ready](hosts-had-a-fixed-time-to-start.md).
- [On separate hosts a fault was not applied if its partial block was late](hosts-miss-their-cue.md).
- [A run on separate hosts passed although its fault was never whole](lab-passes-a-fault-whose-shares-never-overlap.md).
- [On separate hosts a run passed although its fault came after the load](late-fault-passes.md).
- [The simulator found a planted bug only by luck](planted-bug-found-only-by-luck.md).
- [Reading a three-minute history back took longer than `act submit` waits](reading-back-outlasts-submit.md).
- [The audit's recorder was slow to give up a dead connection](recorder-waits-for-a-second-ping.md).
- [The simulator avoided the cases in which final payments had been lost](simulator-avoided-hard-cases.md).
- [The simulator took a restored permission for a double signature](simulator-restores-the-first-start-permission.md).
- [A test stopped two validators whose reports its export needed](test-of-twins-stopped-two-reporters.md).
- [Tests that could fail by chance](tests-that-failed-by-chance.md).
- [The ledger's property test judged a partial block's refunds by two pasts](the-model-judged-refunds-by-two-pasts.md).
