# The check of release 0.7.0

A model that wrote none of the code checked [each promise](../tests/drill/PROMISES.md) from outside. The runs on the final source are still to come.
