# AL61: the proof of P6's confirmation has a gap from 0.75 to 0.78 Hz

Open. It was found by calculation, while the tolerance for fast swings was being widened. No run has shown a violation, and 0.6.0 has the same gap.

The proof takes a centre that lies half the tolerance below a group's lowest member, and needs that centre's own tolerance to reach the whole group.
At 0.75 Hz the tolerance turns from a fixed 0.03 Hz into 4% of the frequency. Just above that, the member's tolerance has grown and the centre's has not,
so the reach falls short by up to 0.0003 Hz.

No fix has been tried. Slower groups get a further centre if none has counted them whole, and the same could be done here.
