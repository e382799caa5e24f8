# A till whose nodes were all silent looked online

> Area: clients.

`Follow` told its loop only after every node had failed, and a dial to a silent node takes 3 s. A recorded run showed 3 to 4.3 s without a word.
On the virtual clock it was 4.6 s with one node, 6.1 s with two and 15 s with five, and up to 17.6 s for a quiet subscription. The SDK took 7.6 s with five.

Each library also had two timers for single waits: for a rate that is waited out, and for a large event. One rule has replaced them. Two seconds after the loop was done
with its last event, it gets a stale heartbeat, whatever the follower is waiting for. In Go an iterator must yield on the loop's goroutine, so dialling and pausing run beside that.

`TestFollowSaysStaleTwoSecondsAfterAllNodesFallSilent` and its twin in the SDK cover it.

The same record had events of 3.8 s without `stale`, after a process had stalled. Both libraries dated the node's head by when they read the subscription's answer.
They now date it by the question, as they do a status. With an answer that was 1.4 s late, events of 3.3 s had passed for current.
