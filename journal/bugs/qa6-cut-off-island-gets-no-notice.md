# QA6: an island that comes and goes during a cut gets no notice

**It is open.** It has the same cause as QA5, and [that page](qa5-qa6-late-islands-get-no-notice.md) tells of both.
