# A stopping node closed connections on sends that it had not read

> Area: answers.

**Found by** `TestAStoppingValidatorAnswersThoseAtItsDoorOnTheRealClock`, which failed about once in 190 starved runs.

**How it showed.** A send ended with a closed connection, and no refusal. Its wallet could not know what had become of it.

**Cause.** There were two. The node said goodbye on each WebSocket as soon as its own answers were written, however many calls were still on their way or unread.
And the test decided to send, and then signed: a starved test could send after the validator had gone, which nobody can answer.

**Fix.** A stopping node first sends a ping. The pong cannot overtake the calls that the client had written by then, so all of those are read and refused before the goodbye.
The test signs before it decides.

**Cost.** A stop takes one more round trip, and at most 250 ms more for a client that does not read.

**Test.** `TestAStoppingNodeAnswersTheSendsThatItHasNotYetRead`, on the virtual clock.

[Two planted bugs](../virtual-time.md) nearby had gone unnoticed. `TestAStoppingValidatorRefusesWithoutHolding` now finds the door that is left open.
The other, a read deadline that is not cleared, changes nothing: `net/http` clears it too, once the body has been read.
