# The SDK's unread events exhausted its heap

> Area: clients.

**Found by** an independent test of the clients: `leads-clients/sdk-backlog-exhausts-the-heap`.

**How it showed.** A subscriber to all receipts stalled while it caught up, and died in a heap of 128 MB.

**Cause.** Unread events were bounded by their number alone.

**Fix.** They are also bounded to about 8 MB of text. The connection is then dropped, and the cursor resumes at the same node once they have been read.

**Cost.** A slow loop reconnects more often.

**Test.** "a loop that stalls holds only a few megabytes of events".
