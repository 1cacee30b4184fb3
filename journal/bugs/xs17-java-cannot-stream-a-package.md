# XS17: Java's `ZipInputStream` cannot read a package

**Found by** the model that read the code against the protocols and libraries that it uses.

**How it showed.** `ZipInputStream` could read no member of a package.

**Cause.** `_write` in `gateway/report/package.py` stores the areas' files uncompressed into a pipe, so their sizes follow their bytes. Java accepts that only for deflated members.

**Fix.** The areas' files are deflated at level 0, which does not compress them.

**Test.** `test_xs17_*` in `tests/archive/test_package_forms.py`.
