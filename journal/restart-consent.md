# A restart needs its validators' consent

> Area: consensus. A restart by the operators' keys counts only once the validators that it keeps have stopped at its base.

## The problem

When a stolen key stalls the chain, the operators sign a restart: an act that names a partial block and begins an epoch after it. Signing with offline keys takes hours, and the act was valid for ever.

An independent review of commit 7961096 let the stall end meanwhile. The act was taken without a word, and every validator was then beyond its base, on an "abandoned branch". No second restart could be drafted.
At their next start the nodes took their checkpoints for damage and set their data aside, and the empty validators began a new chain. The same 100.00 was spent twice, both times final.
The review also suspected that an unused act could deceive new nodes and clients for ever. That was true: they took it as the proof of an epoch, and then refused the real one with that number.

## Options

We reasoned these through, and built only the last.

| option | why not |
|---|---|
| Roll back to the base | A late signature would then undo hours of final payments, reliably. |
| Check in `kestrel act submit` | Anyone who holds the act can call a node directly, and clients would still believe it. |
| A deadline in the act | No block can date it, and safety must not depend on clocks. |
| A node that is beyond the base refuses | A region that was given up for lost is beyond the base too, and must stop when it returns. It cannot tell the two cases apart. |
| The act names only a floor, and the new committee elects its base | A late restart would be harmless. But every verifier relies on the base being known when an epoch begins, and a thief could choose the branch. |
| Validators sign that they are at the base, and carry on | Whoever gathers the signatures during the stall can keep them, and the fault is back. |
| Validators sign that they are at the base, and stop | Chosen. |

## Why this one

A complete proof says something about the present: the validators that the restart keeps are waiting at the base. So it can work, however late it is delivered, and an act that was not used in time is no proof at all.
Nodes, clients and `verify` all get that from one check in `Network.Follow`.

The price is that an attempt which is interrupted leaves some validators stopped. The command therefore asks everybody first, which shrinks that window to one round trip. And there is always a way on:
if the chain runs, an ordinary act into the restart's epoch frees them, and if it stands still, a second restart can follow.

## Half was not enough

Our first version (70f1fb2) asked for half of the new committee, the number that [rejoining](first-start.md) needs. It passed the old reproductions. A second independent review broke it in three ways, with real processes.
A restart usually *removes* validators, and half of those who are left may be one. So a single laggard, or a validator caught booting from an archive, completed a stale restart and stopped a healthy majority.
The simulator missed it, because its restarts remove only machines that are gone for good.

Now every validator that keeps its key must consent. That costs little, since nearly all had to be up for the chain to resume anyway, and it refuses a restart that could not get going.
An act that keeps just one validator gains nothing from that rule. So a validator also runs for two seconds before it consents, and refuses while it hears a majority beyond the base, and the command refuses if any node that it reaches has moved on.
What is left is the case that the operators' order describes: everybody whom they keep is at the base, and cannot reach the rest.

The same review found these, all mended:

| fault | cure |
|---|---|
| The lost side executed a routine act, and reached the same epoch number as the restart. Neither noticed. | A restart skips seven numbers. An ordinary act may now skip too, to free validators that have stopped. |
| Validators that were added on the undone side were strangers, and were never told. | A caller that names an epoch which a restart has left out gets the proofs, whatever its key. That shows it the validators' addresses. |
| A restart within an epoch's last block lost that block's change of validators, though the act had "taken effect". | The draft repeats it. |
| `--epoch 4095` used up all epochs. | The commands skip at most 100. |

The simulator found one more: a validator that had stopped served no snapshots, so others that needed one never reached the base. It now goes on serving them.

## The act was still a bearer token

A third review (of 741f051) got round that too. A stranger who held the unused act gathered the consents during the stall, and kept them. One validator then lost its disk, and its promise with it, and the chain went on
with its help. The stranger delivered the proof, and the running chain was abandoned. Our way to cancel an act did not reach nodes with new disks either.

Each of our rules had made the consents harder to get, and none touched the cause: whoever had seen the act could act for the operators, for ever. So the act now names a key that is made with the draft, and that key signs both the request
and the finished proof. A proof exists only if the drafter completed it, and the command delivers it at once. Cancelling is deleting a file. The consents still guard against the drafter's own lateness, which was the original fault.

With that, a valid restart is always a real order, so a node may stop on one that it cannot follow. That ends the silent forks between two epochs with one number. The same review led to these:

- The command also wants the consent of a validator whose key is newer than the base. To the proof it looks like a newcomer, but it may have been voting.
- Operators who were appointed while the survivors were down can show their appointment, with `--appointments`.
- An abandoned node answers `kestrel_block`. We had called its folder the only record, and offered no way to read it.
- Idle calls from strangers no longer keep the present validators from calling an old disk.

A fourth review (of ec656a8) attacked what was left, and what we had just added:

| fault | what we did |
|---|---|
| `submit` failed in its last step, when one node had saved the proof and gone down. A second try said "nothing was changed", and the node's return undid the chain. | The command notes that it has sent the proof, and never again calls the restart refused. An act that skips to its epoch now overrules it for good. |
| The check for a rival restart verified every epoch again, under a lock that the consensus loop needs. A stranger's flood halted a change of epoch for 12 s. | It skips the epochs that it has, and strangers' calls cannot queue for it. |
| Ending the oldest stranger's call still shut the real validators out, at a round trip of 40 ms. | The call that is ended is from the host that has most. |
| A dry run could be replayed as a real request. | It is no longer signed. |

## A wrong guess: counting the keys that are kept

Two findings of that review were left. A kept validator with an empty disk rejoined the three of six that a restart had removed. And a proof that one node had saved came back, after the three of five that it removed had carried on.
We were about to add a rule for each, when we asked what they have in common: how many validators the restart leaves behind. Those that it keeps have stopped, so there are only three cases.

Fewer than half can do nothing. Exactly half need one kept validator that has forgotten, which was the first finding. A majority needs nobody, which was the second, and would be just as true if `submit` had worked.

| option for exactly half | verdict |
|---|---|
| Rejoining takes more than half as witnesses | Four validators would halt with one down and one rebooted. That is an everyday cost for a rare disaster. |
| Every kept validator gets a new key | It works only if the old key is gone before the consent, and if validators with new keys must all consent. That is three rules. |
| A setting, `min-epoch`, without which a validator does not consent | Chosen then (010fa04), and since deleted. Settings outlive an empty disk and an old one. It stops the validator by the code that a consent already uses. |

For a majority there is no cure: two groups with no member in common cannot agree while they are apart. We considered letting a restart bind only once its own committee has locked a block, and stopping every validator that hears of a consent.
Each narrows the window, and neither closes it. So we made that case an order of its own: the act had to say that it abandons a majority. The page on epochs got a table of the three cases, and called the first two safe.

## The consents are an election

A fifth review (of 010fa04) showed with real processes that both of those rows were false. Five scripts undid or doubled a final payment, and no act in them abandoned a majority:

| what happened | what the table had not counted |
|---|---|
| A validator with an empty or old disk fetched a stale chain, and consented as one of the "kept". `min-epoch` even made that easier. | who remembers |
| A kept validator had voted for a final block, and crashed before it saw the lock. The restart dropped that block in 4 of 4 runs, with no disk lost. | what they have voted for |
| Stopped validators were witnesses for one that had forgotten its consent, which then finalized with the removed ones. | rejoining |
| A validator consented to two restarts, each of which kept four of seven. | other restarts |
| Each half of four restarted without the other. | that halves do not overlap |

The review offered a cure for each. But this list is Raft's own: a majority of voters, who remember, whose logs are no longer than the candidate's, and who vote once. We had been building an election, one missing rule at a time.
So a restart now either is one, and can undo no lock, or says that it accepts a loss, and promises nothing. `min-epoch` is gone, since exactly half is simply forced.

Holding it against Raft and our own rejoining showed three more holes, which no review had found:

- **Votes count only within one round.** A validator may consent, lose its disk, and rejoin on the word of two others *before* those consent. It then finalizes with the removed ones, while its signature waits in the proof.
  A witness must pass the fence, which is above every round that was open before. So the request carries the highest round of the dry run, and a validator that is beyond it refuses.
  Requiring all consents to name one round would let verifiers check that too. But stopped validators stay in their round while the others open the next, so an interrupted attempt could seldom be finished.
- **A repeated consent is a vote too.** We meant to allow it always. But the same validator, put back on a copy of the disk that holds its consent, would sign again. After a new start it now takes `disk trust`.
- **The base may end its epoch.** The next committee may need none of the old majority, so no ordinary restart can name such a base.

The simulator had missed all five, because its restarts removed only machines that were gone, and it lost no disk while one was under way. It now does both, and asks in dry runs throughout whether a majority would consent to undoing a lock.
It finds a planted bug in the majority, in each of the three rules above, in the sure disk, the log, the single vote and the stopped witness. Most needed a fault of their own, in which only heartbeats reach the kept validators: those are then witnesses, and still at the base.
The end of an epoch went unfound in 3,000 seeds, until some of these runs let the network grow. The simulator has no forks, so that refusal has only an ordinary test.

What we gave up: an ordinary restart is refused whenever a kept validator holds a partial block that is not locked, which is common in a stall. The new epoch could adopt the longest log, as a Raft leader does. But every verifier relies on the base being certified and named in the act.
And where an ordinary restart is possible, a firewall and an ordinary change mostly are too, so the runbook sends operators there first.

The same review found these smaller faults:

| fault | what we did |
|---|---|
| A stranger with eight addresses still kept the later validators from a founder on an old disk, which then finalized a double spend. | No rule for whom to evict can tell them apart. The founder's wait now begins again with each caller that it turns away, and `kestrel status` fails if current nodes stay in different epochs. |
| A false restart with a base in epoch 0 had every proof verified again, and halted a change of epoch for 3 s. | Proofs after its base are left out, and none is verified under the mutex. That was not enough: 500 connections at each of two validators, with two cores each, left the third ready in 18 of 80 samples. With one such call read at a time it was 80 of 80. Calls queue, since refusing them would let strangers keep the operators out. |
| An act "into the restart's epoch" overruled nothing if that was the next number. | `--epoch` always skips. |
| A wallet that had met an overruled restart refused the running chain. | Both clients ask a node that lacks the restart for its epochs, and take those if they overrule it. |
| The note that a restart had been sent outlived its act. | Its name has the act's digest. |

Also open: nodes do not call validators that a restart has removed, so two sides with nothing in common meet only through their operators. And there is no way back to an abandoned branch that had changed its validators, whose proofs are forgotten.

## A later lock disproves an ordinary restart

A sixth review (of fefde36) could not break the election, and attacked what surrounds it. Two founders of five, restored from old backups, held a proper election in epoch 0, and the three intact validators obeyed it and undid three epochs.
And an interrupted restart left one validator of three stopped for good, so that a surviving majority had to force a restart, and lost a final payment.

Both come from treating the restart as an order, when it is a claim: nothing is locked beyond this base. Any later certificate refutes that. Whoever holds one now ignores the restart, and a validator that has stopped for it is free.
We first meant to add a message that shows a stopped validator such a certificate. Letting it fetch history needs no message and no new write: it is stopped for just as long as its lock is the base.

| the review's other findings | what we did |
|---|---|
| The forced draft did not warn of partial blocks that a node held and had not shown. | Readers now see the head. That also keeps a restart from reusing the number of an epoch that ends there. |
| Stopped validators looked like witnesses, so one that rebooted waited for nobody, and refused `disk trust`. | Statuses say who has stopped, and those count as absent. |
| Half of the new committee could begin a restart that then lacked a majority. | It takes a majority. Two stolen keys of four now cost a restart and an ordinary change. An ordinary restart also leaves a majority at its addresses. |
| The only copy of the chain, on a new disk, consented only if its old key was deleted. | It consents with any new key. |
| Any node that was named could raise the round, and so switch that rule off. | Validators sign their rounds, and the submitter the highest. Counting only the kept ones would not do, since a node can claim any number. |

What is left: a node that knows nothing beyond the base follows such a fork if it meets that first. And a vote is no certificate, so it frees nobody.

## Details that we first got wrong

- **Validators behind the base.** Letting them consent seemed harmless. But one that is catching up on an empty or old disk is behind every base, also a year-old one. They now consent only if they have stopped anyway.
- **Two epochs with one number.** A validator may have voted for the end of its epoch without having counted the votes. If a restart took the next number, there would be two proofs of it. `restart_epoch` now skips it.
- **A checkpoint was not the only "damage".** A node whose undone blocks changed the validators cannot execute them again either, because their committee is forgotten. It now refuses to start, and leaves its folder alone.

`--after-block` is gone. It could name an older block, but no validator can go back to one, so it only ever produced the fault above.

## A consent must answer this request

A sixth review (of 9096719) confirmed the fifth's mends, and undid a final payment once more. A submission was interrupted after one validator had consented. That validator lost its disk, rejoined, and helped the chain on.
At the second attempt a lying node repeated its old answers. The rule about rounds bound each request, but nothing tied a consent to one. A validator now also signs the request that it answers, and the submitter checks that.
The proof is unchanged, since only the submitter can complete one. The review also stranded an ordinary restart with one wrong key and one wrong address, so a majority must now keep both.

Two more of its findings were mended later. A linked peer in an older epoch was not listed as absent, so `disk trust` had no effect beside it. Now everyone who is no witness is absent.

And it suspected that a client which only follows a stream keeps no lock with which to disprove a restart. That was true in Go and TypeScript alike, because events have no proofs.
We could have taken the stream's word for what is final, but one lying node could then turn a client against a true restart for good. So a follower now verifies the latest final block at its first event, and then once a minute.
That leaves only a restart whose base is newer than the last such check, and signing one takes longer than a minute.

Each of six reviews has found something in the design of the moment, so we do not take the latest mends for the end. Nobody has attacked them yet.

## An interrupted restart must cost only time

An independent review of 6bfce03 attacked first starts, restarts and changes of epoch with real processes, and ran 2,400 new seeds of the simulator. It found no way to undo a lock with an ordinary restart, or to reset a chain, within the promises' premises.

Requests that were altered, replayed, late or delivered to only some validators were all refused or harmless. At 105 payments a second, all 14,880 locked receipts became final at the same place.
The real validators, a read node, the index and both clients ignored a restart by founders on backups. A second restart back to an abandoned branch worked, and no first start could be tricked.
It did not try wrong clocks, loss of power, more than five validators, heavy load or webhooks. It found the following.

**A second restart could not keep a later lock.** A validator had stopped for a forced restart at partial block 45. It held 47, whose certificate only a read node had. It would not lock that, so `submit` found nobody with the base, and a locked payment was lost.

The obvious cure is to let it lock, and that is wrong. The first restart may be complete, and anyone can show the certificate in a dry run. That restart would then abandon all its own validators.
But nothing needed the lock: whoever holds the base locks it on entering the epoch. So `has_base` now means that it is held. The simulator had ignored `has_base`. Its judge now fails the old code on seeds 8, 97 and 195 of `storm-restarts`, and the obvious cure on 8 and 97.

**A limit that we had documented broke promise 1.** One validator of three stops for a restart that is interrupted. The others finalize a block, and the one that saw the lock loses its disk. A majority survives, but only a forced restart could follow, and it dropped that block.

| option | verdict |
|---|---|
| A kept validator that has voted beyond the base frees the others | Its entry may be revoked, and it may then consent. And the only surviving voter may be one that the restart removes. |
| Any other rule among the validators | They cannot tell whether a lost disk had consented, which completes the restart, or had voted, which finalizes the block. |
| The submitter withdraws the restart | Chosen. Only it can complete the proof, and we already trust it to follow the steps. It also serves forced restarts. |

That is `kestrel act cancel`. One note beside the key, written once, was to keep a restart from being both sent and withdrawn, and [has since moved into the key's file](#a-review-of-the-withdrawal). A validator now keeps every consent that still binds it, or withdrawing a second restart would free it from the first.
The price is that the key must be kept until then: if it is lost too, the old limit is back. The simulator does not withdraw restarts yet, so this has only ordinary tests.

**An index that knew that its chain was undone still said "Paid (final)".** Its answer was marked stale, but 'paid' from an index that is merely stale is true, so callers rightly ignored that. It now refuses every route that is not listed as harmless,
holds its webhooks back, and remembers the conflict in its database. It had also passed on a fork's balance, and now gives one only as of a partial block that it holds itself.
And it learned of the conflict only once the new chain was as long as the old. A node that follows a restart now tells such a subscriber at once.

We changed nothing for the review's two suspicions:

- **A consent carries no nonce,** so a recorded answer passes in a second submission with the same round. But to the protocol that is the same request, delivered late. A validator that has forgotten its consent can rejoin only by taking a kept one past that round,
  which then never answers it. So a full set of answers to one round, recorded or live, still shows that nobody has gone on. `TestAConsentThatWasForgottenCannotBeCompleted` stages that.
- **`FollowFrom` compares a lock only with a restart.** If validators on backups begin their fork with an ordinary change, a node with a later lock takes the proof and stops as abandoned, which now has a test. A client does follow them.
  But it would see exactly the same if the change were real, and retired keys had forged its lock. Refusing would let such keys keep a client from the real chain for good, so the operators' signatures still win.

Left as they are: `disk init` accepts the folder of a read node that was killed a second after it had caught up, and `submit` advises overruling a restart that a later one has already replaced.

## A review of the withdrawal

Another independent review attacked those cures, with real processes and with random stories in the tests' cluster. It did not try heavy load, more than five real validators, the index, or a real loss of power.

Much held. A cancel during the last step of `submit` was refused, and a `submit` that was still running never sent after a cancel. Cancelling twice, or with a node paused, did no harm.
In 600 stories of partial consents, withdrawals, replays, late proofs, crashes, cuts and a wiped disk, no validator was stranded, and no lock was lost unless a forced restart was sent. 300 with a base that was held and not locked passed too.
It found [a fault in chain time](chain-time.md#a-clock-cannot-vouch-for-the-blocks-that-it-was-set-by), and the following.

**A cancelled restart could halt the chain.** The requests for consent were delayed, `submit` was killed, and `cancel` succeeded. Then the requests arrived, and every validator stopped. A withdrawal had only removed a consent.
Now it is saved in the consent's place, whichever comes first. A validator that was never asked must be shown the signed act, or any stranger could fill its disk with withdrawals.

**A sent restart could be cancelled by renaming its key.** The note that it had been sent was named after the key's path. The review freed two validators that way while the third held the proof, and its return undid a final payment with no disk lost.

| option | verdict |
|---|---|
| Name the note after the act alone | The key can still move to another folder without it. |
| Replace the key with the finished proof before sending | Submitting again would then deliver the proof without asking whether the chain has moved on. |
| Cancel only if every kept validator answers | The withdrawal is most needed when one of them is lost. |
| Add the mark to the key's own file, in place | Chosen. Links, new names and later copies all have it, and the second file is gone. |

That settled a suspicion too, that a note could be read before it was synced: the file is locked, and whoever reads the mark writes and syncs it again first. No test cuts the power there.
Another suspicion was true. The runbook deleted the key even after a `submit` that had failed, and now does so only on success.

What is left is a copy of the key from before `submit` ran. No file can speak for that, so `cancel` can only ask the nodes in reach, and the runbook says to make no copy.

**A mend had weakened the simulator.** Commit 0a0af1f rightly changed the simulated operators for seed 205434, but also let them vouch for disks before anything was proposed.
With a planted bug that takes any round for a chain, 17 of 300 seeds of `storm-first-start` had failed before, and none after. The condition is back: 17 fail again, none does without the bug, and seed 205434 still passes.
