# SM5: the recorder's read-back chases new samples

**Found** [on separate machines](../separate-machines.md#what-failed). After under 5 minutes of the scenario `fleet`, `drill record` read back for 10 minutes or more. The disks filled meanwhile, and `drill check` failed for gaps from long after the recording.

**Cause.** The recorder asks for each area's ranges when that area's turn comes, so the later ones have grown. It also reads each pair three times, in one process.

**Open.** No fix was tried. It could take all the ranges first, and replay in several processes. `bench tap replay` read 290 s of the fleet in 105 s that way.
