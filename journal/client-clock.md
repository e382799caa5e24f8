# Which clock sets a purchase's expiry

> Area: clients. Expiries follow the chain's time, whatever the device's clocks do.

A purchase expires ten seconds after it is prepared, by the chain's time. The first clients used the device's wall clock, and measured
its error once, when they connected. An independent review changed the clock afterwards. Set back 30 s, every payment expired. Set
forward 90 s, `pay` stalled for 42 s and then charged. The chain's time can also be minutes from every wall clock, so there is nothing to fall back on.

Clients now take the time from the `slot` in a current node's status, and count on with the monotonic clock. That leaves one hard case:
the monotonic clock stops while a device sleeps. On waking, the device sees that its wall clock has moved and its monotonic clock has
not, which is exactly what it sees when someone sets the clock forward. Only a node can tell the two apart.

| option | why not, or where |
|---|---|
| Believe the wall clock after a jump | If it was set forward, the purchase becomes valid later and charges long after the customer gave up. The other mistake only makes a purchase that has already expired, which is safe. |
| Let `pay` give an expired purchase a new expiry | That is a new purchase with a new id. A wallet that saved the old one and crashed would be told "expired" after it had been charged. |
| Ask a node in `Prepare` | Chosen for Go, and for the devnet's till. Go skips the question if a node answered in the last two seconds by both clocks, so a busy wallet asks once in two seconds and an occasional one pays a round trip. |
| Ask in the background | Chosen for TypeScript, whose `prepare` is synchronous and has callers that rely on it. It asks every ten seconds, and within 250 ms of a jump of the wall clock. |
| Use a clock that counts through sleep | Node has one, the system's uptime, and the SDK uses it. Browsers have none. |

What remains is a browser that prepares a purchase in the first moment after waking. The purchase has then expired, and `pay` says so. A wallet
avoids that with `await client.time()` before `prepare`. A paused virtual machine stops all its clocks, and can lose one purchase in the same way; a lane's
refusal makes the client ask for the time again. The tests replace the device's clocks. None of them puts a real machine to sleep.

A client that has never heard from a current node now refuses to prepare a purchase. Before, it guessed from its wall clock.

**When chain time jumps.** A cold start can move chain time by hours. An independent review moved it three hours ahead, and about 7 s of each
TypeScript client's purchases expired. Asking for the time after a refusal cannot mend that alone: the expiries came from a shop's requests, and a shop
sends nothing, so it is never refused. The TypeScript client now also asks in the background whenever it sets an expiry by a time that is over two seconds old.
Requests made before that answer arrives still get the old time. Both clients also ask after a refusal as too far off, as they already did after one as expired.
