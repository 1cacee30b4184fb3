# NM32: two examples could never give an ambient figure

**Found by** a model that compared the promises with those of earlier releases.

**How it showed.** `deploy/example.toml` and `deploy/fleet.toml` had six and four areas, with a hostile budget of 1.

**Cause.** An ambient figure has come to need more than six votes for each area that may lie.

**Fix.** Both have seven areas. `init` and `up --streams` warn of any description that has too few.

**Test.** `test_init_warns_of_too_few_areas_for_an_ambient_figure_and_no_example_has` in `tests/cli/test_init.py`.
