# Emulating distance

A devnet must delay and cut traffic between hundreds of processes on one machine, without privileges, and what a
killed node had sent must still arrive. Three designs were weighed; only the last was built, so there are no rival figures.

- A proxy process between the nodes doubles the system calls, on a machine where CPU is already the limit.
- A delay queue at the sender dies with the sender, which would make every kill lose more than a real one does.
- The sender stamps each write with when it is due, and the receiver sleeps until then. The data waits in the
  receiver's socket, so it outlives the sender, and needs no queue or goroutine.

A cut holds data back and says nothing, as it does to TCP, so the links' own detection of silence is what gets tested. That
detection counts beats instead of reading a clock; otherwise a node would drop all its links on waking from a pause.

Not emulated: loss, bandwidth, and the few questions that a read node asks its upstream through the public API.
