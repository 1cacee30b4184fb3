"""Open bugs after a restore: of the folder of `init`, and of a backup with only held samples."""

from pathlib import Path

TRIAL = Path(__file__).parents[2] / "deploy" / "trial.toml"
