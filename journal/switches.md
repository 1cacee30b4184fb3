# Switches that are off by default

Each such switch has a comment that says what it gains, why it is off and when to turn it on. Most name the entry that weighed
them. Those below have no entry of their own, because none is a trade between designs, and no gain was measured for them.

| Switch | Why it is off |
|---|---|
| `api = "network"`, `tls_certificate`, `tls_key` | A gateway exposes nothing until an operator asks for it and has tokens to hand out. |
| `[gateway.c37]`, `[gateway.dnp3]`, `[gateway.iec104]` and their `allow` | They have no authentication, so only the operator can say which network is trusted. |
| `[[gateway.modes]]`, `webhook_url`, `webhook_token_file` | Only the operator knows the grid's bands, and where alarms should go. |
| The role `retiring-store` | It is a step of a change, and not a way to run. |
| `init --renew`, `init --rekey` | Each makes every machine need a new bundle. |
| `status --wait` | A plain look should not wait. |
| `replay --quarantined` | Those frames have no true time, and would mislead among the others. |
| The console's Sound | A browser plays no sound until the page has been touched. |
| The Parquet extra | pyarrow is large, and few users have such files. |
| `bench rounds --sites` and `--quiet`, `bench accuracy --peers`, `bench adversary --edges`, `bench ledger_storm --for-good` | Each chooses another case than the one that the usual figures are for. |

Options that only choose what a command prints, such as `--json` or `--events`, switch nothing on, and have no such comment.
