# Emulating distance

> Area: testing. Regions on one machine.

A devnet must delay and cut traffic between hundreds of processes on one machine, without privileges, and what a
killed node had sent must still arrive. Three designs were weighed; only the last was built, so there are no rival figures.

- A proxy process between the nodes doubles the system calls, on a machine where CPU is already the limit.
- A delay queue at the sender dies with the sender, which would make every kill lose more than a real one does.
- The sender stamps each write with when it is due, and the receiver sleeps until then. The data waits in the
  receiver's socket, so it outlives the sender, and needs no queue or goroutine.

A cut holds data back and says nothing, as it does to TCP, so the links' own detection of silence is what gets tested. That
detection counts beats instead of reading a clock; otherwise a node would drop all its links on waking from a pause.

Not emulated at first: loss, bandwidth, and the few questions that a read node asks its upstream through the public API.

## Thin and lossy links, added later

Bandwidth and loss are now emulated too, on the same plan. A throttled link is a number in the shared file: the time at which its queue
will be empty. Each sender adds its packet's cost to its own outgoing queue and to the receiver's incoming one, and stamps the packet
with the result. No lock is taken, since a node may be killed or paused at any instant.

A plain 100 ms limit would starve one kind of traffic. A waiting stream refills the queue the moment that it has room, so every datagram would find
it full. A full queue therefore still takes datagrams while they use less than half of the link.

Booking the receiver's queue for the moment of arrival was weighed, and not built. With one number for each queue, a packet from far away would
reserve a future time and leave the link idle until then. So both queues are booked at the moment of sending, and the packet waits for the longer.
This understates the delay, by at most half, where both ends are congested. Loss has no congestion window, so it flatters busy streams.
