# NP7: one Dask worker without the archive spoilt a study

**Found by** a model that read the code against the manuals of the services that it uses. Sound files were listed as missing, and the command exited with 0.

**Cause.** A worker checked only that the folder exists, and an empty mount point does.

**Fix.** Before each task, a Dask worker checks those of its files that the command has seen. If one is missing, the study stops and can be resumed.

**Test.** `test_np7_*` in `tests/study/test_whole_answers.py`.
