# Keeping only some keys

> Area: state. The owner says which keys stay, since the ledger cannot tell a theft from a rotation. Why origins stay too.

## The problem

Version 4 records who added each key, so that a revocation takes a thief's keys with it. That took [several](bugs/key-outlives-the-key-that-added-it.md) [rounds](bugs/rotations-let-a-thiefs-keys-stay.md), and two cases stayed open, each with a test:
a rotation looks just like a theft, and a full record forgets. The ledger cannot know whose a key is. The owner can.

## The choice

One change names what stays, and removes the rest.

| question | choice | why |
|---|---|---|
| Does it name the keyring's version? | no | A thief could fend it off with a stream of changes. It gives no authority, so holding it back gains nothing. |
| How does it name a key? | by a hash of the key and its grant | By address alone, a thief could raise a till's key to an owner's between the reading and the change. With one hash over all grants, changing any would fend it off. 65 tags take 1,040 bytes. |
| Can it bring back a key or a guardian? | no | That gives authority, and so would need the version. |
| Does it end a guardian's stop? | only after the delay | The thief can sign it too. |

## Origins stay

We meant to stop recording origins in version 5, and did not. This change does not replace them:

- The manual of 01de7036 tells users to revoke a stolen key, and promises that its additions go too. A program that does so would silently leave the thief's keys in place.
- A limited manager can revoke with descendants, but cannot keep only some keys.
- The ledger's code must stay anyway, to verify old blocks, and the clients' to serve chains in version 4.

Stopping would have saved 97 bytes for a key that the root adds (calculated).

## The cost

A payment of money runs none of this code, so we measured none. The largest details of this kind are 1,065 bytes.
