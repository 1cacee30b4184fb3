# JS16: one PMU under two names of its host counts as two witnesses

**Now.** It is fixed, as far as samples can show it. A label that two areas list is refused. A PMU with other labels is known by its noise, is named, and raises the hostile budget to cover it. [Who is trusted](../trust.md#one-pmu-one-witness) has both attempts, and the argument that no fix reaches a copy with other noise. The tests are `tests/cluster/test_witnesses.py` and `tests/protocol/test_shared_pmus.py`. The rest of this file describes 0.8.0.

**Found by** the model that read the journal and the manual for flaws that the known issues left out.

**How it showed.** Two areas listed one false PMU under two names of its host. With f of 1, it raised a confirmed emergency.

**Cause.** `cluster/description.py` compares hosts as text, and no node compares stations across areas.

**Fix.** It is partly fixed. Where two areas give one port and IDCODE, `init` and `up` look the hosts up and compare their addresses. A device with two addresses, or with a name that this machine does not know, still counts twice.

**Test.** `test_js16_*` in `tests/cluster/test_shared_streams.py`. The one in `tests/known/test_damping.py` is expected to fail.

**Cost.** Two devices with one private address in separate networks need names that the operator's machine does not resolve alike.

**Weighed, and not built.** Areas could report their stations' names or a digest of their samples. Many PMUs keep the factory's name and IDCODE, and a liar that copies an honest area's could then take its vote away.
