"""An open bug of tables that `replay` writes."""

from support.known import xfail_always
from support.namesakes import levels_hz, namesakes

from swingwatch.phasor.recording import open_recording


@xfail_always(reason="OP51: a table does not show that a silent stream has a station of its name")
async def test_op51_namesakes_with_two_idcodes_of_which_each_table_has_one(tmp_path):
    files = await namesakes(tmp_path, "csv", (7, 8), ("a", "b"))
    assert levels_hz(open_recording(files)) == [[60.01], [60.02]]
