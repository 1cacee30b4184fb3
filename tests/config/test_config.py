import pytest

from swingwatch.cluster.local import create_local
from swingwatch.config import CONFIG_FILE, load_config
from swingwatch.errors import UserError


def test_a_configuration_saved_with_a_byte_order_mark_is_read(tmp_path):
    config, path = create_local(tmp_path, 4, 8000), tmp_path / CONFIG_FILE
    path.write_text(path.read_text(), encoding="utf-8-sig")
    assert load_config(tmp_path) == config


@pytest.mark.parametrize(
    ("content", "message"),
    [
        (b'{"format": 2, "nodes": "of another shape"}', "format 2, which needs a newer"),
        (b'{"format": 1', "truncated"),
        ("{}".encode("utf-16"), "can't decode"),
    ],
)
def test_an_unreadable_configuration_is_named(tmp_path, content, message):
    (tmp_path / CONFIG_FILE).write_bytes(content)
    with pytest.raises(UserError, match=message):
        load_config(tmp_path)
