"""Open bugs after a restore: of the folder of `init`, and of a backup with only held samples."""

from contextlib import closing
from pathlib import Path

import msgspec
from support.known import xfail_always

from swingwatch.gateway.history import survey
from tests.cluster.test_backup_of_flows import Flows

TRIAL = Path(__file__).parents[2] / "deploy" / "trial.toml"


@xfail_always(reason="ZT2: a flow from a backup is replaced by the mean of its held samples")
def test_zt2_a_flow_from_a_backup_outlasts_a_survey_of_fewer_samples():
    with closing(Flows()) as flows:
        row = 0, survey.FROM_A_BACKUP, b"", msgspec.msgpack.encode({"Tie": 700.0})
        survey.fill_in(flows.connection, [row])
        assert flows.survey(0, 1, Tie=900.0)[1] == {0: 700}
