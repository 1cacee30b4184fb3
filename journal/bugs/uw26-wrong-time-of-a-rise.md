# UW26: `watch` gave an alarm's last change as the time of its rise

**Found by** a model that made trials as a reliability engineer would.

**How it showed.** A `watch` that started during an emergency of 07:18:16 said that it was raised at 07:18:22.

**Cause and fix.** It printed `changed_at`, and now prints `raised_at` for a rise.

**Test.** `test_uw26_*` in `tests/cli/test_terminal.py`.
