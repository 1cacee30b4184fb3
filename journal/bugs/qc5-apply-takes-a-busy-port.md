# QC5: `up --apply` took a C37.118 port that was busy

**Found by** a model that installed the release and followed the manual.

**How it showed.** It exited with 0, and the next start of `up` failed altogether.

**Cause.** Only a start checked the port.

**Fix.** `--apply` checks it too, whenever the port changes or is opened to other machines.

**Test.** `test_apply_refuses_a_port_that_would_stop_the_next_start` in `tests/cli/test_one_servers_settings.py`.
