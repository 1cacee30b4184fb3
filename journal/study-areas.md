# A study decides its areas once

## The problem

A study keeps only the present moment's files open. It used to group their sensors into areas twice: each file alone when it was listed, and the open files together when they were read. A map of names tried to make those agree with one run of all the files.

Five bugs showed that they did not: [NU1](bugs/nu1-study-drops-unowned-power.md), [NU2](bugs/nu2-area-map-drops-files-of-power.md), [NU3](bugs/nu3-study-clears-an-unwatched-emergency.md), [NU8](bugs/nu8-study-forgets-a-replays-areas.md) and [NU10](bugs/nu10-late-file-renumbers-areas.md). The first three lost an emergency.

## The options

| Option | Outcome |
|---|---|
| Add the missing names to that map | Not built. It mends NU1 alone, and leaves two sets of rules. |
| Open every file at once, as one run does | Not possible for a month of files. |
| List each file's sensors, and group the list | Chosen. |

The listing keeps all that decides a sensor's area. The catalogue gives those entries to `group_into_areas`, the function that one run uses, once for each distinct layout. As a file is opened, its sensors get the areas that came out. The catalogue's own rules, and the reel's rule for namesakes, are gone.

This changes what a study stores about a file, so its format is now 2. A study of format 1 opens, and its waveforms are read by the areas that it had.

## What still differs from one run

- One run counts a sensor as unwatched before its first sample, and for ever after its last. A study does so only for the hour after it. Otherwise each new file would have all earlier hours done again.
- Two files that give one station different values at one time make two areas in one run. A study keeps both in the station's area, and warns.
- If an area map names only a station's first file, one run keeps the station in its later files too. A study leaves those files out, and names them.
- A dead line's voltage is forgotten at each hour (NU6).
