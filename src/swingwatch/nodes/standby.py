"""A standby's process, which is an area's own. It goes by its role in the configuration."""

from swingwatch.nodes.area import run

__all__ = ["run"]
