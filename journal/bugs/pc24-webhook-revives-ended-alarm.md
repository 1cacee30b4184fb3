# PC24: the webhook shows an ended no_records as active

**Found by** the model that checked clients' requests.

**How it showed.** An operator acknowledged `no_records` just as it cleared. The webhook got `raised`, `cleared` and
`acknowledged`, whose alarm had no end, so the receiver showed it as active for good.

**Cause.** `no_records` is posted before it is logged. An acknowledgement could take the earlier place in the log, and `cleared`
was then logged with other content under an id that had been posted.

**Fix.** If an acknowledgement has overtaken it, the event is logged under a new id, and so is posted again, last. Otherwise it is
logged exactly as it was posted.

**Tried or considered.** To log waiting events before an acknowledgement would not do, as the other gateway can take the
acknowledgement.

**Test.** `tests/gateway/alarms/test_webhook.py`.

**Cost.** In that race the receiver gets `cleared` twice, and the first one's id is not in the log.
