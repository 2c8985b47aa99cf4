# Run with "promtool test rules packaging/alerts_test.yml". A check without exp_alerts expects no alert.
rule_files: [alerts.yml]
tests:
  - name: lease margin needs no leader
    interval: 1m
    input_series:
      - {series: 'depotfs_renewal_lease_margin_ratio{instance="a"}', values: 0.7x30}
      - {series: 'depotfs_renewal_lease_margin_ratio{instance="b"}', values: 0.4x10 0.25x20}
    alert_rule_test:
      - {alertname: DepotfsLeaseMarginLow, eval_time: 10m}
      - alertname: DepotfsLeaseMarginLow
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Renewal is behind. A lease has 25% of its depot's maximum lease left.", action: "Find the depot with depotfs depots, and check its disk and the managers' logs."}

  - name: lapses during an outage of all managers fire, and replayed ones do not
    interval: 1m
    input_series:
      - {series: 'depotfs_cluster_lapsed_leases_total{instance="a"}', values: 5x100 _x200 9x100}
      - {series: 'depotfs_cluster_lapsed_leases_total{instance="b"}', values: 5x70 0x5 5x23}
    alert_rule_test:
      - {alertname: DepotfsLeasesLapsed, eval_time: 90m}
      - alertname: DepotfsLeasesLapsed
        eval_time: 305m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Replicas were lost to expired leases in the last hour.", action: "Run depotfs verify /, and find out why no manager reached the depot."}
      - {alertname: DepotfsLeasesLapsed, eval_time: 380m}

  - name: only the leader's lost extents count
    interval: 1m
    input_series:
      - {series: 'depotfs_raft_is_leader{instance="a"}', values: 1x300}
      - {series: 'depotfs_raft_is_leader{instance="b"}', values: 0x300}
      - {series: 'depotfs_cluster_lost_extents{instance="a"}', values: 0x10 3x10}
      - {series: 'depotfs_cluster_lost_extents{instance="b"}', values: 900x20}
    alert_rule_test:
      - {alertname: DepotfsExtentsLost, eval_time: 10m}
      - alertname: DepotfsExtentsLost
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "3 extents have no reachable replica. Run depotfs status.", action: "depotfs status --files names the files. Restart their depots before the leases end."}

  - name: under-replication is timed across a leader election
    interval: 1m
    input_series:
      - {series: 'depotfs_raft_is_leader{instance="a"}', values: 1x100 0x200}
      - {series: 'depotfs_raft_is_leader{instance="b"}', values: 0x102 1x200}
      - {series: 'depotfs_cluster_under_replicated_extents{instance="a"}', values: 7x250 0x50}
      - {series: 'depotfs_cluster_under_replicated_extents{instance="b"}', values: 7x250 0x50}
    alert_rule_test:
      - {alertname: DepotfsExtentsUnderReplicated, eval_time: 10m}
      - alertname: DepotfsExtentsUnderReplicated
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "7 extents are at fewer than k sites.", action: "Check that the repair backlog falls."}
      - {alertname: DepotfsRepairWindowExceeded, eval_time: 235m}
      - alertname: DepotfsRepairWindowExceeded
        eval_time: 245m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Extents have been at fewer than k sites for longer than the repair window.", action: "Add space or sites."}
      - {alertname: DepotfsRepairWindowExceeded, eval_time: 255m}

  - name: five voters fail one by one
    interval: 1m
    input_series:
      - {series: 'depotfs_raft_is_leader{instance="a"}', values: 1x40 0x10}
      - {series: 'depotfs_raft_voters{instance="a"}', values: 5x50}
      - {series: 'depotfs_raft_live_voters{instance="a"}', values: 4x20 3x19 2x10}
      - {series: 'up{job="depotfs", instance="a"}', values: 1x50 0x30}
    alert_rule_test:
      - {alertname: DepotfsQuorumAtRisk, eval_time: 20m}
      - alertname: DepotfsQuorumAtRisk
        eval_time: 35m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "The catalog loses its quorum if one more voter fails. Run depotfs manager list.", action: "Restart a voter, or add a manager."}
      - {alertname: DepotfsNoQuorum, eval_time: 41m}
      - alertname: DepotfsNoQuorum
        eval_time: 45m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No scraped manager is the leader. Without one, catalog requests fail and repair stops.", action: "Restart the managers, or recover the group (docs/recovery.md#recovering-from-a-lost-majority)."}
      - alertname: DepotfsNoQuorum
        eval_time: 70m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No scraped manager is the leader. Without one, catalog requests fail and repair stops.", action: "Restart the managers, or recover the group (docs/recovery.md#recovering-from-a-lost-majority)."}
      - {alertname: DepotfsManagerDown, eval_time: 55m}
      - alertname: DepotfsManagerDown
        eval_time: 70m
        exp_alerts:
          - exp_labels: {severity: warning, job: depotfs, instance: a}
            exp_annotations: {summary: "Manager a cannot be scraped.", action: "Restart the manager. If all fail, check Prometheus's certificate."}

  - name: a site fails and the other is nearly full
    interval: 1m
    input_series:
      - {series: 'depotfs_raft_is_leader{instance="a"}', values: 1x300}
      - {series: 'depotfs_raft_is_leader{instance="b"}', values: 0x300}
      - {series: 'depotfs_site_online_depots{instance="a", site="x"}', values: 2x60}
      - {series: 'depotfs_site_online_depots{instance="b", site="x"}', values: 0x60}
      - {series: 'depotfs_site_online_depots{instance="a", site="y"}', values: 2x20 0x40}
      - {series: 'depotfs_site_capacity_bytes{instance="a", site="x"}', values: 100x60}
      - {series: 'depotfs_site_capacity_bytes{instance="a", site="y"}', values: 100x20 0x40}
      - {series: 'depotfs_site_free_bytes{instance="a", site="x"}', values: 10x60}
      - {series: 'depotfs_site_free_bytes{instance="a", site="y"}', values: 90x20 0x40}
    alert_rule_test:
      - {alertname: DepotfsSiteDown, eval_time: 20m}
      - {alertname: DepotfsFreeSpaceLow, eval_time: 20m}
      - alertname: DepotfsSiteDown
        eval_time: 40m
        exp_alerts:
          - exp_labels: {severity: warning, site: 'y'}
            exp_annotations: {summary: "No depot is online at y.", action: "Contact the site. If it has left, depotfs drain SITE ends the alert."}
      - alertname: DepotfsFreeSpaceLow
        eval_time: 40m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Only 10% of the online capacity is free.", action: "Remove or trim files, or add depots."}

  - name: a restored catalog is not released
    interval: 1m
    input_series:
      - {series: 'depotfs_raft_is_leader{instance="a"}', values: 1x300}
      - {series: 'depotfs_cluster_catalog_held{instance="a"}', values: 1x90}
    alert_rule_test:
      - {alertname: DepotfsCatalogHeld, eval_time: 30m}
      - alertname: DepotfsCatalogHeld
        eval_time: 70m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "No space is freed until an admin runs depotfs catalog release.", action: "Release the hold (docs/recovery.md#the-hold)."}

  - name: a small manager disk fills, and a large one with the same ratio has room
    interval: 1m
    input_series:
      - {series: 'depotfs_manager_disk_size_bytes{instance="a"}', values: 10737418240x30}
      - {series: 'depotfs_manager_disk_free_bytes{instance="a"}', values: 5368709120x10 1073741824x20}
      - {series: 'depotfs_manager_disk_size_bytes{instance="b"}', values: 1073741824000x30}
      - {series: 'depotfs_manager_disk_free_bytes{instance="b"}', values: 107374182400x30}
    alert_rule_test:
      - {alertname: DepotfsManagerDiskSpaceLow, eval_time: 10m}
      - alertname: DepotfsManagerDiskSpaceLow
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "Manager a has 1GiB of disk space left.", action: "Free space before uploads are refused (docs/recovery.md#a-managers-disk), or lower the capacity of a depot on that disk."}

  - name: the leader and one other manager report new faults, of which only the leader's view of the cluster counts
    interval: 1m
    input_series:
      - {series: 'depotfs_raft_is_leader{instance="a"}', values: 1x30}
      - {series: 'depotfs_raft_is_leader{instance="b"}', values: 0x30}
      - {series: 'depotfs_manager_storage_fault{instance="b"}', values: 0x9 1x20}
      - {series: 'depotfs_manager_refusing_growth{instance="a"}', values: 0x9 1x20}
      - {series: 'depotfs_manager_blocked{instance="b"}', values: 0x9 1x20}
      - {series: 'depotfs_site_unusable_depots{instance="a", site="x"}', values: 0x9 2x20}
      - {series: 'depotfs_site_unusable_depots{instance="b", site="y"}', values: 1x30}
      - {series: 'depotfs_cluster_repair_room_shortage{instance="a"}', values: 0x9 1x20}
      - {series: 'depotfs_cluster_uploads_refused{instance="a"}', values: 0x9 1x20}
    alert_rule_test:
      - {alertname: DepotfsManagerStorageFault, eval_time: 9m}
      - alertname: DepotfsManagerStorageFault
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: critical, instance: b}
            exp_annotations: {summary: "Manager b only renews leases, because its disk is full or failing, or its catalog is damaged.", action: "Free space on its disk, or repair the disk."}
      - {alertname: DepotfsCatalogFull, eval_time: 9m}
      - alertname: DepotfsCatalogFull
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Uploads are refused, because managers are short of disk space. Run depotfs doctor.", action: "Free space there (docs/recovery.md#a-managers-disk)."}
      - {alertname: DepotfsManagerBlocked, eval_time: 9m}
      - alertname: DepotfsManagerBlocked
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning, instance: b}
            exp_annotations: {summary: "Manager b and a site's depots cannot connect in both directions. Run depotfs doctor.", action: "depotfs doctor names the site and the direction."}
      - {alertname: DepotfsDepotUnusable, eval_time: 9m}
      - alertname: DepotfsDepotUnusable
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning, site: x}
            exp_annotations: {summary: "2 running depots at x cannot take uploads. Run depotfs depots.", action: "depotfs depots says why."}
      - {alertname: DepotfsNoRoomForRepair, eval_time: 9m}
      - alertname: DepotfsNoRoomForRepair
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "The next loss of sites could not be repaired. Run depotfs status.", action: "Bring sites back, add depots, or remove files."}
      - {alertname: DepotfsUploadsRefused, eval_time: 9m}
      - alertname: DepotfsUploadsRefused
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Uploads are refused for lack of depot space or sites. Run depotfs status.", action: "Add depots, or remove files."}

  - name: an upgrade of the managers is left unfinished
    interval: 1m
    input_series:
      - {series: 'depotfs_manager_info{instance="a", version="v1.0.0"}', values: 1x1500}
      - {series: 'depotfs_manager_info{instance="b", version="v1.1.0"}', values: 1x1500}
    alert_rule_test:
      - {alertname: DepotfsManagerVersionsDiffer, eval_time: 9m}
      - alertname: DepotfsManagerVersionsDiffer
        eval_time: 25h
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "The managers run 2 different versions.", action: "Finish the upgrade."}
