# OP20: replayed files lose their areas, so --without names single sensors

**Found by** the model that tested the operator's tools.

**How it shows.** On replayed files, `analyze --without` leaves out single sensors, and not areas, unless it has an `--area-map`.

**Cause.** A replay's file carries no area id, so each station becomes an area.

**Fix.** `replay` writes the area into a hidden file beside its output (`phasor/area_notes.py`). With no map, files that all have one, of several areas, are read as those areas. The manual gives the map for files from the API.

**Rejected.** A header frame in every `.c37` file. Programs may rely on its having only configurations and data, and tables have no such place.

**Test.** `test_replays_of_several_areas_are_read_as_those_areas` in `tests/archive/test_export.py`.

**Cost.** `analyze` on new replays of several areas no longer makes each station an area. A file that is copied without its hidden file loses its area.
