# JS16: one PMU under two names of its host counts as two witnesses

**Now.** A label that two areas list is refused. A PMU with other labels is known by its noise and named, but is still two witnesses. To raise the hostile budget for it broke P6, and was undone. [Who is trusted](../trust.md#one-pmu-one-witness) has both attempts, and the design that is left. The tests are `tests/protocol/test_shared_pmus.py`, and `test_witnesses.py` in `tests/cluster` and `tests/known`. The rest of this file describes 0.8.0.

**Found by** the model that read the journal and the manual for flaws that the known issues left out.

**How it showed.** Two areas listed one false PMU under two names of its host. With f of 1, it raised a confirmed emergency.

**Cause.** `cluster/description.py` compares hosts as text, and no node compares stations across areas.

**Fix.** It is partly fixed. Where two areas give one port and IDCODE, `init` and `up` look the hosts up and compare their addresses. A device with two addresses, or with a name that this machine does not know, still counts twice.

**Test.** `test_js16_*` in `tests/nodes/test_shared_streams.py`. The one in `tests/known/test_damping.py` is expected to fail.

**Cost.** Two devices with one private address in separate networks need names that the operator's machine does not resolve alike.

**Weighed, and not built.** Areas could report their stations' names or a digest of their samples. Many PMUs keep the factory's name and IDCODE, and a liar that copies an honest area's could then take its vote away.
