import pytest
from support import archives

import swingwatch


@pytest.fixture(scope="session")
def archive(tmp_path_factory):
    return archives.swinging(tmp_path_factory.mktemp("archive"))


@pytest.fixture(scope="session")
def study(archive, tmp_path_factory):
    """No test may change it."""
    return swingwatch.make_study(archive, tmp_path_factory.mktemp("study"), jobs=2)
