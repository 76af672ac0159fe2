# Alert rules for Prometheus: name this file under `rule_files`. They expect the job `freewheel` of docs/watching.md.
# Each scraped worker tells of the whole cluster, so every rule first takes their answers together.
groups:
  - name: freewheel
    rules:
      - record: freewheel:last_night
        # Put the names of your nightly models here. As it stands, any model that has a result must get one each day.
        expr: max by (model) (freewheel_last_certified_job{model=~".+"})

      - alert: FreewheelNightMissed
        expr: >-
          max_over_time(freewheel:last_night[26h]) <= max_over_time(freewheel:last_night[26h] offset 26h)
          and freewheel:last_night
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.model }} has had no new certified result for 26 hours. See `freewheel jobs`."
          runbook: "docs/runbook.md#a-job-does-not-finish"

      - alert: FreewheelCopiesMissing
        expr: max by (site) (freewheel_site_blobs_short_of_copies) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Some data at {{ $labels.site }} is on too few machines. See `freewheel doctor`."
          runbook: "docs/runbook.md#a-worker-is-down-or-slow"

      - alert: FreewheelCopiesNotLeavingTheirSite
        expr: min(freewheel_off_site_backlog_bytes) > 0
        for: 12h
        labels: { severity: warning }
        annotations:
          summary: "Results have waited 12 hours to be copied to another site. See `freewheel doctor`."
          runbook: "docs/runbook.md#results-stay-at-one-site"

      - alert: FreewheelDataOutOfReach
        expr: max(freewheel_losses) > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "A model or a result has blocks with no copy in reach. See `freewheel doctor`."
          runbook: "docs/runbook.md#blocks-are-missing"

      - alert: FreewheelSiteSilent
        # A site whose workers have all been forgotten is not missed.
        expr: max by (site) (freewheel_site_reachable) == 0 and on (site) freewheel_worker_alive
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "The coordinator does not hear site {{ $labels.site }}."
          runbook: "docs/runbook.md#a-site-is-gone"

      - alert: FreewheelClusterSilent
        # The other rules then have nothing to go by.
        expr: absent(freewheel_coordinator_reachable == 1 and freewheel_etcd_readable == 1)
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "No scraped worker reaches both a coordinator and etcd, or none answers."
          runbook: "docs/runbook.md#the-cluster-does-not-answer"

      - alert: FreewheelEtcdFilling
        expr: max(freewheel_etcd_used_bytes / freewheel_etcd_quota_bytes) > 0.3
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "etcd is {{ $value | humanizePercentage }} full, and work is refused near half. Delete old batches and jobs."
          runbook: "docs/runbook.md#etcd-is-filling"
