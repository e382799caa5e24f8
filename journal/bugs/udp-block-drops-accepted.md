# Blocking UDP on a running chain dropped accepted payments

> Area: halts.

**Found by** an independent test of the core (`history/udp-block-drops-accepted`).

**How it showed.** With TCP perfect, nothing was final for up to 1.9 s, and 65 to 190 accepted payments were dropped.

**Cause.** A path counted as working for a second after its last datagram, but a validator is a suspect after 300 ms of silence. So all lost each other before any turned to TCP.

**Fix.** A path is *quiet* after 160 ms without a packet, or 280 ms without an echo. Heartbeats and urgent messages then take TCP as well, and so do the sub-blocks that the peer asks for.

**Cost.** Heartbeats to a silent peer are written to TCP 840 ms earlier than before.

**Test.** `TestHeartbeatsTakeTCPBeforeABlockOfUDPMakesAPeerASuspect`.
