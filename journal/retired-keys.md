# Retired keys, removed validators, and changes that would halt the chain

> Area: consensus. A validator without a seat still hands over history, and a change that would halt the chain is refused.

**Decision.** A validator without a seat keeps running, and gives certified history to validators that are stuck, in the calls that already carried proofs of epochs.
Its old key is retired by a command that first checks that the disk has the new epoch's proof. A lane refuses a change of validators while no majority of the new committee is ready.
[The documentation](../internal/protocol/consensus/README.md#validators-without-a-seat) describes the result.

## The problem

Independent reviews found three halts, each with enough good disks for the chain to go on.

1. Four of seven validators finalized a new key for validator 5. It was killed, the other three went back to old disks, and its old key was retired with `mv`, as the runbook then said.
   It exited, because its disk did not know of the epoch in which its key had a seat. 25 final partial blocks were on no running validator.
2. Two of five were removed while two others were cut off, and the fifth lost its disk. The removed ones had the last block, were running, and answered nobody. The chain was still halted after five minutes.
3. An act gave three of five validators keys that none had loaded. It was drafted, signed and submitted without a warning.

The first two have one cause. History travelled only over links, and a link needs a seat, although a certificate is as good from anyone.

## Handing over history

These options were weighed on paper, and only the last was built.

| option | trouble |
|---|---|
| Let removed validators keep their links for a while. | Links and the core name a peer by its seat, and a replaced validator's seat is someone else's. It does nothing for a validator that lacks its key. |
| Fetch over the public API, as an archive does. | The chain holds peer addresses and no URLs, so an operator would have to step in. |
| A command that copies blocks from one folder to another. | The chain stays halted until someone has understood why. |
| Send history in the calls that carry proofs of epochs. | No snapshots, and up to a second's wait for the next call. |

Those calls needed no seat already. They moved from the transport into `node/epochsync`, and a node without a seat now runs an ordinary mesh that never links, which replaced a second listener.

The first design took history from anybody, since it certifies itself. That is wrong for a validator with an empty disk: a majority of any past committee's keys can certify a false past, and would have needed no present key to feed it one.
So history is taken only from the last two committees, or from a seat's address. It also sent only locked history at first. But a removed validator may have voted for the base and never locked it, so it sends up to any base that it holds, with the certificate from the proof.

In the tests with real sockets, the new committee of case 2 had the history about a second after it started. Before, it was still waiting when the test gave up after a minute.

## The case that cannot be mended

In case 1, the disk may hold the epoch's last block while no certificate for it is left anywhere. The old epoch must then be finished, and the others need validator 5 as a witness.

The tempting cure was to let the new key speak for the seat, on the strength of the operators' act in the log, or of a note signed by the old key. Take a second history, though: that block was revoked,
validator 5 went on voting with its old key and is now cut off, and a new machine runs a copy of its earlier disk with the new key. The others receive the same messages in both histories. Only three of the seven validators have old disks in the second,
so the promise applies, and going on there would undo final blocks. So they must wait in both.

What remains is to make the case unreachable. The status shows a new `key` only after a sync that covers the epoch's proof, and `kestrel key retire` goes by that.
If someone removes the key by hand, the validator hands over what is certified, and says to put the old key back.

Not built: handing over the uncertified tail too. With it, `kestrel disk trust` could end that wait without loss when no copy of the old key is left, where a restart by the operators now undoes that tail.
It would add a way into the Raft log that bypasses the leader, for a case that the command prevents.

## Refusing a change

Execution cannot know who is running, and a check in `kestrel act submit` is skipped by any other client. So the lane checks, as it does for a new version of the protocol.

- **Next keys.** The whole key in each status would cost 32 bytes, about 400 times a second, to each of 39 peers: 4 Mbit/s by arithmetic, for as long as the signing takes. Four bytes catch a mistake as well.
- **Newcomers.** The lane could call a newcomer's address. That shows a live process, but never one that has caught up, since a stranger gets no history. So newcomers do not count, which is etcd's rule too, from memory.
  The only step that this makes impossible is from one validator to two, and that is exempt, without any evidence of the newcomer.
- **The override** is a byte of the act, and not a flag of `submit`, so that those who sign decide it.

The simulator and the devnet set the override, because their changes are meant to meet late keys and dead validators. The audit and the runbook's test do not.
