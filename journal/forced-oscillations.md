# Forced or natural

## The problem

One window shows only that a root's damping is near zero. The first design gave each kind its own range
of damping, with a dead zone between, so that liars could not flip the kind: forced from −0.15 to 0.35
point, natural two standard errors beyond. It failed on exactly the modes that matter most.

| On the outside traps, seeds 1 and 2 | First design |
|---|---|
| A natural mode at 0.1 to 0.7%: windows unanswered, and called forced | 315, 107 |
| A plain ringdown after a tone stops: windows unanswered | 122 |
| A tone that starts, published as a growing mode | 45 |
| A tone that swells and fades, published as natural | 105 |

The accuracy benchmark had skipped that range of damping, so it showed none of this.

## The evidence

Readings of swings that began at a known moment, on tuning grids of 40 areas:

| | Natural, −0.2 to 1% | A tone that switches on |
|---|---|---|
| Areas that see a disturbance | all | a third to all |
| Damping over its standard error | often under 1 | under 1, or growing ever more slowly |
| Quadrature | 0.01 to 0.09; 0.12 on the traps | 0.08 to 0.56 |
| Another mode rings at a quarter its size | 8 of 8 | 2 of 8 |

- **Onset alone does not do it.** That was the first guess. But a tone that switches on is a disturbance
  too: in 8 of the 14 outside forced cases most areas saw one. Between two modes it rings them as a
  fault would.
- **Damping alone cannot.** At 0.2 Hz and 25 mHz the error is 0.2 to 0.5 point, so any dead zone
  swallows the range.
- **Phases alone cannot.** A tone on a mode takes the mode's shape. On 2,564 certified tones the
  quadrature's 10th percentile was 0.081, and on 995 modes its 90th was 0.059. Three other measures of
  the distance from a line overlapped more.
- **A source whose phasor stands alone** was 0.07 to 0.7 of the amplitude for modes, and 0.1 to 2.2 for
  tones. One liar could also fake it.

So [the rule](../docs/method.md#forced-or-natural) uses them together, over a track. The price is that
the kinds no longer own separate ranges, and liars can tip a marginal case. The figures and the alarm do
not depend on the kind, so that is cheap.

With the same local fit, the four rows above became 46 and 0, 71, 0 and 25. Most of what stayed
unanswered was other, faint modes. The areas' model check took the last row to 0.

## A tone on a ringing mode

When a disturbance rings the mode that a tone drives, every area fits one root with a small error. A
tone of amplitude `b` under a ringdown of `A` biases the decay rate by up to `4b/A` of itself, either
way, so even a tenth matters. All areas agree, so the witness rule passes it. This was once half of all
misleading modes, and a companion pole in the local fit cured little.

| Memory of a tone | Result |
|---|---|
| None | 0.65% misleading. |
| 50 s after it was last heard, while the mode starts above 0.7 of it | 0.13%, but it withheld every ringdown for 50 s after a tone stopped. It also took a mode at 0.7% for its own earlier tone. |
| **Only if it was sounding at the disturbance, until the ringdown ends below 0.3 of it** | The traps' ringdowns after a stop are published from about 12 s on. |

0.3, and not 0.5, because a ringdown out of phase cancels the tone for a moment and then reads as too
well damped. A tone that stops within a few seconds of the fault still costs the first windows.

## What failed

- **Taking any rate that holds for 20 s as natural.** Further traps, written after the rule, broke it: a
  tone that fades in a straight line, or swells over 2 minutes, holds its apparent rate that long. It
  gave 32 wrong modes, 20 of them too safe. A swing that was once forced now stays in doubt until the
  next disturbance, and so does a lone one whose decay has doubled. That left 12, none too safe.
- **Counting a new track as rung.** With an empty memory, a recording's first window made an old tone
  "rung" by the mode that load noise happened to excite, and it was later published as natural. Counting only a
  disturbance that the areas saw was no better: recordings that open on a ringdown then gave 44 false
  tones. With no disturbance seen, the other mode must be twice as clear.
- **One limit for the model check.** At 20% of the witnesses it withheld a sixth of the traps' loud
  controls; at 60% a modulated tone passed, with 16 to 47% failing. The strict one now applies only
  to what does not look like a ringdown.
- **Refusing every standing tone,** even a clean sine at 0.00%. A test of `analyze` caught that.
- **Naming the source from the shape.** The loudest area was the source in 9% of 191 windows, and the
  most isolated phasor in 76%, but on outside cases that was wrong 5 times and right twice. Energy flow
  replaced it.
- **A limit cycle** grows, levels off and is fed by one machine, just like a tone that builds up on a
  mode. Nothing here parts them, and it is called forced.

The rule has since been simplified, and no longer uses harmonics: [swing-history.md](swing-history.md).
