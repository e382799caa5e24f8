# Deleting restarts

> Area: consensus. With anchors a majority simply runs, so restarts went. A consent in an old folder still binds.

**Problem.** A restart changed the validators while no block could be made. It needed more than half of them, with their disks. With [anchors](anchors.md) those simply run, and make an ordinary change.
What was left was its cost: three known ways to strand the chain for good, a way to undo payments beside an image, and a fork that halts neither side.

| option | gains | costs |
|---|---|---|
| Keep them, and mend the three halts | A network without anchors survives a key that is lost in a power cut. | More [rules about witnesses](limits-of-recovery.md), for a procedure that anchors make needless. Not tried. |
| Delete them, and ignore old consents | The least code | Somebody may hold the complete proof. A validator that votes again can make final what that undoes. |
| Delete them, and refuse a folder with a consent | Little code | A consent that a later lock has voided stays in its row, and the validator's history would be out of reach. |
| **Delete them, and keep reading consents** | No promise is forgotten. The validator rejoins if the chain runs. | One row's reader stays. Only 0.3.0 can cancel such a restart. |

A network without anchors loses its way out: a cold start needs every key, so a lost one takes a successor.

**Version 5** refuses a restart whose base is of that version, in nodes and in both libraries. A restart from an earlier base is on another branch for anyone who knows of the switch.

**The openers went too.** A cold start in a restart's epoch could do without its new keys. That rule had itself [lost payments](bugs/resume-after-a-restart-skips-the-new-keys.md), and now every order needs every validator.

**The simulator** no longer makes restarts. The stalls and starved majorities of `storm-restarts` were not about restarts, and are now `storm-stalls`, in the same share of the seeds.
One timer fewer draws from the dice, so every seed with a change of validators tells another story.
No simulation now follows a past restart: only staged tests do.

**A change right after another** was refused with `it would end sealing` if the handover was still on its way. A lane now answers `overloaded` for the first 20 seconds of a pause in sealing, which every client retries.
The price is that a true refusal takes that long, unless a third of the validators are out of touch.
