# Bytes that one node refuses can execute through another

> Area: answers.

This has [since been mended](../cannot-know-is-not-no.md).

**Found by** a comparison of the documents with the earlier promise that a refused send never takes effect.

**How it shows.** A payment is accepted by one node. The same bytes go to a second, which is cut off and says so, with the scope `send`. The payment becomes final.

**Who can meet it.** A caller of the plain API, or an Ethereum wallet, whose bytes are sent twice, perhaps by a proxy. The Go and TypeScript libraries and the commands, by our reading, cannot:
no refusal or drop ends their pursuit of a purchase. They say no only for a final decline, or for an expiry that two answers and a certificate show, and are otherwise undecided. The script checks that for `kestrel pay`.

**Why no node can mend it.** The second node has received the same messages whether or not the first send was made. So it would have to give no refusal a scope, or make its refusal bind the other copies.
The first takes the promise from all who send once. The second needs the word of the lane, which it cannot reach, and for a transfer that of every lane. It would also end `later`, which invites the same bytes again.
`dropped` is no different, since anyone who has seen the bytes can send them until they expire. The no that binds every copy exists already, and has the scope `purchase`.

**What was mended.** [A node's own earlier sends](repeat-is-refused-while-in-flight.md). It still forgets those at a start, and does not look for them in a call that it turns away unread, which must stay cheap.
Nodes that only relay a send, and the lane's door, could know of some more repeats. That was not tried, and would leave the case above as it is.

**Test.** The script, which is expected to fail.
