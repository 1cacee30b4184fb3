# CK3: a power cut soon after a bundle was copied left the machine unable to start

**Found by** the promise rig's rule `unhealed`, in [the check of continuity](../check-of-continuity.md). No release had it.

**How it showed.** After a power cut, `node` kept the settings in force, and then exited on a truncated `simulation/plan.json`. In `storm`, five machines stayed down, and the ledger with them.

**Cause.** `node` used to sync the disk as it started. That was dropped when a machine got its own durable copy of the bundle, but the copy does not hold every file that nodes read.
The rig's kernel keeps unwritten pages for ten minutes. By default it is half a minute. A test that only kills processes cannot see this.

**Fix.** `node` syncs at its start again, and syncs the files outside its copy whenever they change. `storm` then healed.
