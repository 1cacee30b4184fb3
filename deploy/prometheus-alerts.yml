# Example rules for a job named swingwatch that scrapes /metrics on every gateway. Grid alarms are
# judged by the gateways; these forward them, and watch the monitor itself.
groups:
  - name: swingwatch-grid
    rules:
      - alert: SwingwatchEmergency
        expr: max by (kind) (swingwatch_alarms{level="emergency"}) > 0
        labels: {severity: critical}
        annotations: {summary: "Oscillation emergency: {{ $labels.kind }}. See the console."}
      - alert: SwingwatchAlert
        expr: max by (kind) (swingwatch_alarms{level="alert"}) > 0
        labels: {severity: warning}
        annotations: {summary: "Alarm: {{ $labels.kind }}. See the console."}

  - name: swingwatch-monitor
    rules:
      - alert: SwingwatchNoGateway
        expr: absent(swingwatch_overdue == 0)
        for: 15s
        labels: {severity: critical}
        annotations: {summary: No gateway is serving current records.}
      - alert: SwingwatchGatewayDown
        expr: up{job="swingwatch"} == 0 or swingwatch_overdue == 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is down, or has no current records."}
      - alert: SwingwatchBlind
        expr: min(swingwatch_blind) == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: The monitor cannot see the grid.}
      - alert: SwingwatchSlow
        expr: quantile_over_time(0.5, swingwatch_delay_seconds[5m]) > 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Records take over a second to reach {{ $labels.instance }}."}
      - alert: SwingwatchNoSpareCoordinator
        expr: max(swingwatch_coordinators) < 2
        for: 2m
        labels: {severity: warning}
        annotations: {summary: No coordinator is standing by.}
      - alert: SwingwatchLedgerDegraded
        expr: max(swingwatch_ledger_members) < 3 or min(swingwatch_ledger_members_silent) > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: A ledger member is down. Losing another may stop all records.}
      - alert: SwingwatchSamplesNotKept
        expr: max(swingwatch_archive_acknowledging) == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: No raw samples are being acknowledged.}
      - alert: SwingwatchStoreProblem
        expr: min(swingwatch_archive_problems) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: A raw-sample store needs attention. See /v1/cluster.}
      - alert: SwingwatchManySilentAreas
        expr: max(swingwatch_areas{state="silent"}) > max(swingwatch_hostile_budget)
        for: 5m
        labels: {severity: warning}
        annotations: {summary: So many areas are silent that modes may be withheld.}
      - alert: SwingwatchStreamLosesFrames
        expr: max by (area, stream) (swingwatch_stream_good_ratio) < 0.9
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Over a tenth of the frames of {{ $labels.stream }} are missing or bad."}
      - alert: SwingwatchSamplesWaiting
        expr: max by (area) (swingwatch_samples_waiting_seconds) > 60
        labels: {severity: warning}
        annotations: {summary: "The samples of area {{ $labels.area }} are not reaching the stores."}
      - alert: SwingwatchSamplesDropped
        # The total starts again with its area, which `increase` allows for.
        expr: max by (area) (increase(swingwatch_samples_dropped_seconds[10m])) > 0
        labels: {severity: critical}
        annotations: {summary: "Area {{ $labels.area }} has dropped samples for good."}
      - alert: SwingwatchStreamLate
        expr: min by (area, stream) (swingwatch_stream_latency_seconds) > 1.8
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The frames of {{ $labels.stream }} come too late for first estimates."}
      - alert: SwingwatchCertificateExpires
        expr: min(swingwatch_certificate_expiry_seconds) - time() < 60 * 86400
        labels: {severity: warning}
        annotations: {summary: A certificate expires within 60 days. Run `init --renew`.}
      - alert: SwingwatchWebhookBehind
        expr: max(swingwatch_webhook_backlog) > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: Alarms are not reaching the webhook or a route.}
