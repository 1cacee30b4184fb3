# YZ2 and YZ3: a range from before a restart is acknowledged without its frames

**Found by** the model that tested the last fixes of the third batch.

**How they showed.** An acknowledged range lacked 48 s if the prompt stream stayed down after the restart (YZ2). It lacked 82 s if the machine returned on a disk that was copied during the stop (YZ3). `replay` exited with 0.

**Cause.** A fix of YS1 handed the times that waited for a slow stream to the next process, which could not vouch for them.

**Fix.** It is undone, since a false acknowledgement is worse than none.

**Cost.** YS1 is open.

**Test.** There is none, as the file that caused both is gone.
