"""The alarm rules: a pure function of the records, the settings and what operators have done."""
