# A cheaper load

> Area: testing. Cards and added keys sign without a curve, keys are derived before the start, and what still keeps the load above 12 µs.

**Problem.** The load cost 28 to 45 µs a payment, which is more than a validator. With cards it was 7 to 9 s late at 25,000 a second, and with millions of different payers it fell 30 s behind at 150,000. The aim was 12 µs.

**Method.** `bench` with one validator and one read node, for 5 s, all on four cores of a crowded Ice Lake. Figures are the load's processor time in µs a payment: what it spent on signing before the start, and then during the run.
Runs this short overstate the first, since they pay for the tables of nonces, about a second for each table. Only the plain row was repeated.

| traffic | before | after | p99 of the load's lag, in ms |
|---|---|---|---|
| plain, 50,000 a second | 11.6 + 14.4, 12.3 + 17.6 | 9.1 + 14.6, 11.6 + 13.8 | 16, 7 and then 6, 19 |
| retail, 40,000 | 23.1 + 29.1 | 14.5 + 18.6 | 101 and then 25 |
| all cards, 15,000 | 52.8 + 438.7 | 45.1 + 21.3 | 8,087 and then 5 |
| 300,000 payers drawn evenly, 40,000 | 34.5 + 21.0 | 12.5 + 17.7 | 5 and then 7 |

The figures after leave out the derivation of keys, which now comes before both.

| change | its own gain |
|---|---|
| A card signs with one of 65,536 nonces and one of 65,536 send keys. The client's signer had derived two keys, signed three times and verified twice. | About 470 µs in the runs above. A card's payment now takes 6.7 µs to sign, and a plain one 3.4 (`BenchmarkSigning`). |
| Added keys sign as first keys do. Each signature had derived its key. | Such a payment takes 3.9 µs to sign. Deriving a key alone takes 15. |
| Every public key that the schedule names is derived before the start. | It moves 15 µs for each account out of the run, and saves nothing. |
| A plain wallet asks at most once a millisecond whether its connections are backed up. | 15.6 and 16.8 became 14.6 and 13.8. The profile had 1.3. |

**The aim was missed.** A plain payment costs about 14 µs during the run. Beyond four million rows, signing adds its 3.4.
The profile before the last change, in µs: offering a row 4.2, the reply 4.2, the shop 2.4, writing to sockets 2.2, the scheduler 1.3, and the sweep 0.7. Across those, allocation takes 1.5, the clock 1.1 and the history 1.0.
No single part is large. The next step would be to take a whole message of replies, and a whole event, under one lock and one reading of the clock, with purchases that hold their first send inline.

**Not chosen.** Fewer nonces would shorten the start, but would repeat bytes that a real chain's disks and links cannot compress. A file of public keys beside the genesis would save their second derivation, but a load on another host has no such folder.
