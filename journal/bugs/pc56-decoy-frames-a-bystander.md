# PC56: a liar's decoy beside a real swing got an honest bystander named as its source

**Found by** the model that fixed PC37, in two runs of the promise rig. The model that tested the holds traced it. Release 0.5.0 matches flows in the same way.

**How it showed.** An unconfirmed notice, whose one witness was a liar, named honest area 27 as its source, once as corroborated. The confirmed notice named the true source, and no alarm named area 27.

**Cause.** A source is sought among the flows within 0.03 Hz of the notice. The decoy lay so that this edge ran through the areas' readings of the real swing. The true source was outside, and passed for an area that sees nothing.

**Fix.** An unconfirmed notice gets no source of its own if some readings of a swing match its frequency and others do not.

**Tried.** Counting the areas outside as unheard still named a bystander in 26 of 660 records, where 41 did without it. The fix names none in the seven windows that had them. These draws were used in the work.

**Test.** `test_pc56_*` in `tests/estimator/certify/test_sources.py`.

**Cost.** A swing that few areas report has no source while other areas report another one within about 0.03 Hz of their readings. A liar can arrange that, as it could already hide a source.
