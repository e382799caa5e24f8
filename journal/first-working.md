# The first working version

> Area: speed. The first working version, against which later ones are measured.

Commit `4fdb37cbcf7c694fbaa3f8cda99aa90ec4c8bd47`, tagged `first-working`, is the first in which a payment sent through any of 40 validators shows as paid at a
read node, becomes final, and passes the check. Lanes cut 20 ms after their first payment, and it has no Ethereum transfers, web page or SDK.

With 40 validators and 3 million accounts on one 32-core virtual machine:

| load | paid p99 | final p99 | refused | a validator |
|---|---|---|---|---|
| 5,000/s, `--regions`, 20 read nodes, 15 s: its first such run, minutes before the commit, on a shared Xeon | 342 | 651 | 0 | 100 µs a payment, 237 MiB |
| the same for 10 s, on a quiet EPYC | 210 / 209 | 601 / 594 | 0 | 103 µs, 231 MiB |
| 12,000/s, no delay, 5 read nodes, 12 s, on that EPYC | 314 / never / 313 | 648 / never / 618 | 137 / 1,526 / 0 | 55 µs, 293 MiB |

Waits are in milliseconds. [Performance](performance-before-0.2.md#against-the-first-working-version) sets a later commit beside it.
