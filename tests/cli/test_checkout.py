"""`bench` and `drill` are in the checkout, and not in the wheel."""

import pytest

from swingwatch.cli.main import dispatch
from swingwatch.errors import UserError


@pytest.mark.parametrize("command", ["bench", "drill"])
def test_an_installed_package_says_that_the_command_needs_the_checkout(
    command, tmp_path, monkeypatch
):
    monkeypatch.setattr("swingwatch.cli.checkout.CHECKOUT", tmp_path)
    with pytest.raises(UserError, match=f"needs the source checkout: run `./run {command}`"):
        dispatch([command])
