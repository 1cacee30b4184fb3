# CT14: repeated or reversed IP fragments are not joined

**Found by** the tester of streams and recordings, a model.

**How it showed.** A capture whose IP fragments come twice, or last first, can be refused as having no configuration.

**Cause.** Fragments are joined in their order of capture.

**Fix.** It is open. They could be joined by their offsets.

**Tests.** `test_ct14_` in `tests/known/test_inputs.py`.
