# Beside other estimators, at release 0.7.0

The manual needed one comparison with other methods. The earlier ones were of older releases, and the estimator has changed since. So both were run again at commit 5893f497, once each, on new seeds and one core.

## Ringdowns

`./run setup peers`, and then `./run bench accuracy core --areas 20 --grids 22 --seed 9140000 --attack mixed --peers`. The other estimators run on only some of the windows, which hold 59 of the 236 answerable modes.
Each cell gives the share answered, and the share of published modes that mislead.

| Attack | swingwatch | Textbook ADMM | Pooled Prony | BOPDMD |
|---|---|---|---|---|
| none | 91.5%, 0.0% | 89.8%, 3.9% | 72.9%, 40.9% | 83.1%, 20.4% |
| `mixed` | 91.5%, 0.0% | 91.5%, 1.4% | 55.9%, 62.9% | 88.1%, 38.4% |

- BOPDMD answers nearly as many modes. The difference is in what else it publishes: it has no rule for withholding, beyond the benchmark's cut of weak and heavily damped poles.
- Two of the others answer more under attack than without. With 59 modes, that shows the size of chance.
- Textbook ADMM uses our areas' fits, so it differs only in the solver and the checks. The two liars of each grid moved it by 1.23 points at most.
- LAPACK refused some inputs during the run. A central estimator that fails in this way counts as giving no modes.

## Lies in the rounds

`./run bench attacks --areas 40 --grids 6 --trials 10 --seed 9141` has 14 windows, in which the loudest tenth of the areas lie. These are shifts of a damping, in points.

| Attack | Textbook ADMM, median | Ours, median | Ours, most |
|---|---|---|---|
| none | 0.23 | 0.03 | 0.58 |
| `arbitrary_replies` | 94.99 | 0.00 | 0.22 |
| `slow_poisoning` | 6.60 | 0.00 | 0.22 |
| `equivocation` | 3.88 | 0.00 | 0.46 |
| `adaptive` | 0.50 | 0.09 | 0.30 |
| A search for the largest shift | | 0.09 | 0.50 |

## Open ends

Both runs are small. No whole product, such as a commercial monitor or a historian, was measured, so nothing here compares cost or delay.
