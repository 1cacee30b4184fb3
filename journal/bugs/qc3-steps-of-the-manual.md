# QC3, QC4, QC6, QC7: three steps of the manual and one message were wrong

**Found by** a model that installed the release and followed the manual.

**How it showed.** The steps for a restore moved away the spools of machines that have only areas (QC3). Those for `--separate-areas` started the areas before their folders were moved (QC4). One server was told to get a certificate, which `up` refuses (QC6). A replay of a gap gave a span of acknowledged samples that included it (QC7).

**Cause.** The steps had not been run as written. The message gave the first range's start and the last one's end.

**Fix.** The steps are rewritten. The areas may now run through a restore, since [NO7](no7-restore-beside-running-areas.md) is fixed. The message says that there are gaps.

**Test.** `test_a_gap_is_not_called_acknowledged` in `tests/cli/test_one_servers_settings.py`. The steps have none.
