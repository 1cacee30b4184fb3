# What a replay lacks, and what it rests on

A replay of 0.8.0 was either whole or failed, by the acknowledged ranges alone. So it said nothing of a gap inside a range (JS43), of nine minutes in ten that were never stored (GC7), or of frames that only one half of a pair vouched for (JS9). None of those is a loss, and failing on them would fail most replays of a real stream. They are now remarks, which `archive/remarks.py` works out from the stamps for the command, the API and the console alike.

## Which map

With two maps, the halves' frames took turns, and a reversed current looked like a swing of 600 MW (YS5). The options were reasoned out, and not measured.

| Option | Verdict |
|---|---|
| Always the first half's | A lying first half chooses the map. |
| Always that of the settings | Once a transformer is rewired and its map changed, all earlier samples are misread. An area also adds to its map what its samples show of lines and phases, and what it knows of renamed stations. That would be lost. |
| One that both halves stored, and otherwise the settings' | Chosen. Where a stored map scales every channel as the settings do, it is used, so the area's additions stay. |

What remains: if only one half has a minute's frames, they are read by today's settings, even where the map has truly changed since or a station was renamed. The replay says so, and `--half` gives the stored map. An area with no standby is read as it stored itself, since all of its samples rest on its word anyway.
