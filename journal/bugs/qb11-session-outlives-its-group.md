# QB11: a session outlived its group's rights

**Found by** a model that ran the gateway against Glewlwyd.

**How it showed.** After a group was taken off `operators`, or the provider was removed, its old sessions could still shelve alarms.

**Cause.** A session keeps only its role, and nothing compared that with the settings.

**Fix.** A gateway notes the groups' rights, and ends all its sessions once one of those has gone. Keeping the groups with each session would end fewer, but earlier releases could not read that file. A person who is taken out of a group at the provider still keeps the role until the session ends, as the manual says.

**Test.** `test_sessions_end_when_a_group_or_the_provider_is_taken_away` in `tests/gateway/api/test_providers.py`.
