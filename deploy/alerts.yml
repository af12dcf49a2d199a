# Prometheus's alert rules for kinmul. They expect every coordinator to be scraped by a job named "kinmul".
groups:
  - name: kinmul
    rules:
      - alert: KinmulDown
        expr: absent(up{job="kinmul"} == 1)
        for: 2m
        labels: { severity: critical }
        annotations: { summary: "No coordinator answers. Run kinmul doctor." }
      - alert: KinmulCoordinatorDown
        expr: up{job="kinmul"} == 0
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "The coordinator at {{ $labels.instance }} does not answer. Restart it." }
      - alert: KinmulDataAtRisk
        expr: max(kinmul_durability_warnings) > 0
        for: 10m
        labels: { severity: critical }
        annotations: { summary: "Confirmed data could be lost. kinmul doctor says how." }
      - alert: KinmulStoreLostData
        expr: sum(increase(kinmul_chunk_checks_total{outcome!="intact"}[1h])) > 0
        labels: { severity: critical }
        annotations: { summary: "A stored tile or cohort was damaged. Run kinmul doctor, and check the store's disks." }
      - alert: KinmulBackupOld
        expr: min(kinmul_backup_age_seconds) > 2 * 86400
        for: 1h
        labels: { severity: warning }
        annotations: { summary: "No whole backup was made in the last two days. Run kinmul backup." }
      - alert: KinmulStoreNearlyFull # large jobs wait once less than a tenth would be left
        expr: min(kinmul_store_free_bytes / kinmul_store_capacity_bytes) < 0.2 or min(kinmul_store_free_bytes) <= 0
        for: 15m
        labels: { severity: warning }
        annotations: { summary: "The store is nearly full. Add room, or ask users to delete tables." }
      - alert: KinmulArchiveBehind
        expr: max(kinmul_longest_unarchived_seconds) > 1800
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "A table has lain only on workers for half an hour. Check the store." }
      - alert: KinmulJobQueuedLong
        expr: max(kinmul_longest_queued_seconds) > 3600
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "A job has been queued for an hour. kinmul status says what it waits for." }
      - alert: KinmulReadsSlow
        expr: histogram_quantile(0.95, sum by (le) (rate(kinmul_wait_seconds_bucket{stage="read"}[15m]))) > 10
        for: 15m
        labels: { severity: warning }
        annotations: { summary: "Over one read in twenty waits for more than 10 s. Check the store." }
      - alert: KinmulJobsFailing
        expr: max(increase(kinmul_job_endings_total{state="failed"}[1h])) > 3
        labels: { severity: warning }
        annotations: { summary: "Several jobs failed in the last hour. See kinmul jobs --everyone." }
      - alert: KinmulWorkerQuarantined
        expr: max(kinmul_workers{state="quarantined"}) > 0
        labels: { severity: warning }
        annotations: { summary: "A worker gave wrong answers. Test its machine, then run kinmul workers release." }
      - alert: KinmulWorkersDown
        expr: sum(kinmul_workers{state=~"down|incompatible"}) / sum(kinmul_workers) > 0.1
        for: 15m
        labels: { severity: warning }
        annotations: { summary: "Over a tenth of the workers are down or of another version. See kinmul workers." }
