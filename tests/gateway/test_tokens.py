"""Tokens that are added and revoked."""

import errno
import multiprocessing
import os

from swingwatch.gateway import tokens
from swingwatch.gateway.tokens import add_token, holder_of, revoke_token


def test_gw14_one_failed_read_of_the_tokens_does_not_lock_everyone_out(tmp_path, monkeypatch):
    token = add_token(tmp_path, "day", "operator")

    def out_of_descriptors(*_):
        raise OSError(errno.EMFILE, "Too many open files")

    with monkeypatch.context() as briefly:
        briefly.setattr(tokens, "load_holders", out_of_descriptors)
        holder_of(tmp_path, token)
    assert holder_of(tmp_path, token) is not None


def test_bk5_a_revoked_token_stays_so_when_its_file_returns_with_its_inode_and_date(tmp_path):
    token = add_token(tmp_path, "day", "operator")
    os.link(path := tmp_path / tokens.TOKENS_FILE, tmp_path / "aside")
    assert holder_of(tmp_path, token)
    revoke_token(tmp_path, "day")
    (tmp_path / "aside").replace(path)
    assert holder_of(tmp_path, token) is None


def test_wa9_damaged_sessions_stop_no_revocation(tmp_path):
    token = add_token(tmp_path, "day", "operator")
    (sessions := tmp_path / "data/gateway-0").mkdir(parents=True)
    (sessions / tokens.TOKENS_FILE).write_text("{")
    revoke_token(tmp_path, "day")
    assert holder_of(tmp_path, token) is None


def _revoke_with_the_others(root, name, start):
    start.wait()
    revoke_token(root, name)


def test_gw14_tokens_that_are_revoked_at_the_same_time_are_all_revoked(tmp_path):
    given = {name: add_token(tmp_path, name, "operator") for name in "abcdefgh"}
    forks = multiprocessing.get_context("fork")
    start = forks.Barrier(len(given))
    commands = [
        forks.Process(target=_revoke_with_the_others, args=(tmp_path, name, start), daemon=True)
        for name in given
    ]
    for command in commands:
        command.start()
    for command in commands:
        command.join(30)
    assert [command.exitcode for command in commands] == [0] * len(given)
    assert [name for name, token in given.items() if holder_of(tmp_path, token)] == []
