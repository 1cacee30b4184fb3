# QF2: a study loses a renamed station

**Found by** a model that compared studies with single runs. b56f6088 has it too.

**How it showed.** A PMU was renamed within the second of three files of frames. With its first name in the area map, a study left out the third file's samples, and missed an emergency that one run raised. With no map, the PMU made two areas, and the first raised a false alert as it fell silent.

**Cause.** One run links the two names as it reads the files in turn. A study lists each file alone, and nothing linked them afterwards.

**Fix.** The catalogue gives such a station its first name in every file, and a map may use any of its names. If some file has a station of each name, the two stay apart.

**Test.** `test_qf2_*` in `tests/study/test_same_as_one_run.py`.
