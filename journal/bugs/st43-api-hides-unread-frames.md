# ST43: the API's replay left out frames that had no configuration, and did not say so

**Found by** the model that tested the second set of fixes to the samples. It is what the fix of CL18 left.

**How it showed.** One of an area's two PMUs changed its layout and gave no configuration. `/v1/areas/0/samples` answered 200 with the other PMU's frames alone. Only the `replay` command warned, or could give the rest.

**Cause.** The API's check before a download did not look for such frames.

**Fix.** The header `Swingwatch-Unread-Streams` names their streams, and `quarantined=1` gives the frames.

**Rejected.** An answer of 503. One bad device would then make all its area's samples unreadable, even where its configuration came a little later and nothing is left out.

**Test.** `tests/gateway/api/test_unread_samples.py`, and `test_frames_with_no_configuration_*` in `tests/gateway/api/test_unread_samples.py`.

**Cost.** One header and one parameter. A client must read the header to know.
