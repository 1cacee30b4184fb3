# CL24: a .c37 replay merges PMUs of one IDCODE

**Found by** the model that tested the clients and connectors.

**How it shows.** A `.c37` replay merges two PMUs that have the same IDCODE and configuration.

**Cause.** `FrameCopy` tells streams apart by IDCODE alone, and the file has no trace of the address.

**Fix.** At each change between two such streams, the file has a header frame that says whose frames follow, and the configuration again (`phasor/twins.py`). `analyze` keeps them apart by it. [ST35](st35-twins-change-places.md) extends that to all streams that share an IDCODE.

**Rejected.** A file for each stream, which the API could not serve.

**Test.** `test_pmus_with_one_idcode_and_configuration_stay_apart` in `tests/archive/test_export.py`.

**Cost.** Another program must heed those header frames to tell the two apart.
