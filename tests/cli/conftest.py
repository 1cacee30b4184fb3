from tests.gateway.conftest import rig  # noqa: F401
