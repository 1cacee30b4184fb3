# JS2: a map's row stops applying, with no word

**Found by** a model that read the journal and the manual for flaws, and then tried them.

**How it showed.** A row reversed and doubled a current. The concentrator renamed the station, and a line of 300 MW then read -150 MW, while `status` called the cluster healthy. A misspelt station did the same.

**Cause.** Rows were matched by the station's present name. A row that matched nothing was named only if its station existed, since it might be another stream's.

**Fix.** `StreamMaps` remembers, on the area's disk, the name under which the map knew each IDCODE. If a new name only loses rows, the station keeps the former name's rows, and `status` says so. Rows that match nothing in any of the area's streams are a problem too. If other areas share the map, that holds only for stations that the area has had, and `init` names the rows of stations that no area lists.

No area sees all the streams of a shared map. So each sends the coordinators a checksum of each station or pattern whose rows it uses, and the leader names the rows that are left (`phasor/shared_maps.py`).

**Other options.** Naming every unmatched row in every area would call each cluster with a shared map unhealthy. Naming the row alone would leave the wrong MW in the records.

**Tests.** `test_js2_` in `tests/phasor/test_stream_maps.py`.

**Cost.** One small file in the folder of an area that has a map. A row for a station that has left the stream is a problem until it is removed. An area that has lost its disk no longer knows the former name. Each report of an area with a map is 4 bytes longer for each station that has rows. While an area of a shared map is down, or runs 0.7.0, a misspelt station is not named.
