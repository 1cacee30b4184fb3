# PS1: the pooled fit can give a weak mode the wrong shape

**Found by** setting ANDES's eigenvalues of Kundur's two-area case beside its own ringdown: [the trial](../sharing-results.md#a-models-eigenvalues).

**How it shows.** The pooled fit has the local mode at 1.108 Hz with the right frequency and damping. But its shape has all four generators within 37 degrees, at about 20 mHz each. In the model, two of them swing against each other, and the others hardly move. `--compare` then does not pair it.

**Likely cause.** `fit_shapes` explains the generators' common motion only by a polynomial of low degree. What that leaves is taken up by the poles that die fastest. Starting the fit 1 and 2 s later raised the inter-area mode's likeness from 0.95 to 0.99 and 1.00, but the local mode was still unpaired, and then too faint.

**Open.** No fix has been tried. Certified shapes do not come from this fit.
