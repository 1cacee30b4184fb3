# ES12: after a fault, an old forced swing was published as a healthy mode

**Found by** the tester of the estimates, a model.

**How it showed.** A tone between two modes swelled and faded every 30 to 60 s. After a fault, five windows published it as a natural mode of 5 to 6%.

**Cause.** There were two. A disturbance kept a tone only if its very last reading was level or growing. And a tone that was kept was taken to have stopped
as soon as it faded to 0.4 of its size, as such a tone does in every period.

**Fix.** `tones.with_suspicion` keeps every swing of unknown origin that had over 4 mHz in the last minute. A tone whose size was changing is marked as one that
`wanders`. It has stopped only if a ringdown began well above it. So that repeated faults cannot keep it for ever, the next disturbance drops a tone that had faded away.

**Tried.** Keeping the fading tone without the second change left 6 of 40 recordings wrong. Going only by a track's last readings lost a tone that was in its trough at the fault. Asking every tone for the larger ringdown withheld the mode that rings on when a steady tone stops.

**Test.** `tests/estimator/detection/test_tone_history.py`.

**Cost.** A mode within 0.05 Hz of such a swing is withheld after the next disturbance. Tracks and tones in the solve's memory have one more field each, which 0.5.0 ignores.
