# An index whose first nodes are silent announces undone payments as it starts

**Still open.** It is what [a fix](started-index-announces-before-it-asks.md) left. Before that, the webhooks went out at once.

**Found by** an independent test of that fix: `index/silent-nodes-outlast-the-webhooks-wait`.

**How it shows.** Four hosts of seven are lost, and a restart is forced. The index starts with those four first in its list, and sends five final webhooks for undone payments. It finds the conflict 2 s later.

**Cause.** Each silent node costs about 3 s, and the webhooks are held for only 10 s.

**What to try.** Count the 10 s from the end of one round of the list.

**Test.** The script, which is expected to fail.
