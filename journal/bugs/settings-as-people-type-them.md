# Three settings did not do what they said

> Area: halts.

**Found** by independent tests of ordinary set-ups.

| how it showed | cause | fix |
|---|---|---|
| With `peers = "a:7500, b:7500"` the validators looked up ` b`, and the chain halted. | Nothing trimmed a list's items. | Every flag that takes a list does. |
| `slices = [0, 1, 2]` was refused. | A file's numbers became text only for flags that take no text. | They do for all. |
| Any reserve of memory, however small, touched 192 MiB at the start. | The first filling included the least room for garbage. | It stops at the reserve's size. |

**Tests.** `TestListsMayHaveSpacesAndNumbers` and `TestASmallReserveTakesNoMoreThanItsSize`.
