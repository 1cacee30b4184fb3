# YZ2 and YZ3: a range from before a restart is acknowledged without its frames

**Found by** the model that tested the last fixes of the third batch.

**How they showed.** An acknowledged range lacked 48 s if the prompt stream stayed down after the restart (YZ2). It lacked 82 s if the machine returned on a disk that was copied during the stop (YZ3). `replay` exited with 0.

**Cause.** A fix of YS1 handed the times that waited for a slow stream to the next process, which could not vouch for them.

**Fix.** It is undone, since a false acknowledgement is worse than none.

The first case was run again later, once with 45 s and twice with 135 s of samples before the stop. No acknowledged range lacked a frame, since none passed the slow stream: they ended 100 and 130 s before the stop.
Release 0.7.0 fails that case for another reason, which is [JS44](js44-range-without-a-very-late-stream.md): it waits for no stream that is over 60 s late, and so fails the control with no restart too.

A process that has heard only one stream still waits for no other. With only the slow one, it doubts the times before its start, so that does no harm. With only the prompt one, it is what remains of [YS3](ys3-range-passes-a-silent-late-stream.md).

**Cost.** [YS1](ys1-restart-bars-a-slow-streams-lag.md) is open.

**Test.** `test_a_restart_acknowledges_nothing_that_lacks_a_slow_stream` in `tests/archive/test_late_streams.py`. Both of its cases fail if that fix is put back, with its wait for the other streams set to nothing.
