# Prometheus alert rules for one cluster whose managers are scraped as job "depotfs". See docs/monitoring.md.
#
# Rules about the catalog and the depots use the leader's view, because a partitioned or recovering manager reports
# damage that does not exist. The lease margin uses every manager's view, because renewal needs no leader.
groups:
  - name: depotfs
    rules:
      - alert: DepotfsLeaseMarginLow
        expr: min(depotfs_renewal_lease_margin_ratio) < 0.3
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Renewal is behind. A lease has {{ $value | humanizePercentage }} of its depot's maximum lease left.

      - alert: DepotfsLeasesLapsed
        # Not increase(): a manager that replays the catalog onto an empty disk counts the old lapses again.
        expr: max(depotfs_cluster_lapsed_leases_total) > max(max_over_time(depotfs_cluster_lapsed_leases_total[4d] offset 1h))
        labels: {severity: warning}
        annotations:
          summary: Replicas were lost to expired leases in the last hour.

      - alert: DepotfsExtentsLost
        expr: max(depotfs_cluster_lost_extents and depotfs_raft_is_leader == 1) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} extents have no reachable replica. Run depotfs status."

      - alert: DepotfsExtentsUnderReplicated
        expr: max(depotfs_cluster_under_replicated_extents and depotfs_raft_is_leader == 1) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} extents are at fewer than k sites."

      - alert: DepotfsRepairWindowExceeded
        # The subquery keeps a leader election from restarting the four hours.
        expr: last_over_time(max(depotfs_cluster_under_replicated_extents and depotfs_raft_is_leader == 1)[10m:1m]) > 0
        for: 4h # the cluster's --repair-window
        labels: {severity: critical}
        annotations:
          summary: Extents have been at fewer than k sites for longer than the repair window.

      - alert: DepotfsNoQuorum
        expr: absent(depotfs_raft_is_leader == 1)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: No scraped manager is the leader. Without one, catalog requests fail and repair stops.

      - alert: DepotfsQuorumAtRisk
        expr: max(depotfs_raft_live_voters - 1 <= depotfs_raft_voters / 2 and depotfs_raft_is_leader == 1)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The catalog loses its quorum if one more voter fails. Run depotfs manager list.

      - alert: DepotfsManagerDown
        expr: up{job="depotfs"} == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Manager {{ $labels.instance }} cannot be scraped.

      - alert: DepotfsManagerDiskSpaceLow
        expr: depotfs_manager_disk_free_bytes < clamp_max(depotfs_manager_disk_size_bytes * 0.2, 20 * 2^30)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Manager {{ $labels.instance }} has {{ $value | humanize1024 }}B of disk space left.

      - alert: DepotfsManagerStorageFault
        expr: depotfs_manager_storage_fault == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Manager {{ $labels.instance }} only renews leases, because its disk is full or failing, or its catalog is damaged.

      - alert: DepotfsCatalogFull
        expr: max(depotfs_manager_refusing_growth) == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Uploads are refused, because managers are short of disk space. Run depotfs doctor.

      - alert: DepotfsManagerBlocked
        expr: depotfs_manager_blocked == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Manager {{ $labels.instance }} and a site's depots cannot connect in both directions. Run depotfs doctor.

      - alert: DepotfsManagerVersionsDiffer
        expr: count(count by (version) (depotfs_manager_info)) > 1
        for: 1d
        labels: {severity: warning}
        annotations:
          summary: The managers run {{ $value }} different versions.

      - alert: DepotfsDepotUnusable
        expr: max by (site) (depotfs_site_unusable_depots and on (instance) depotfs_raft_is_leader == 1) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} running depots at {{ $labels.site }} cannot take uploads. Run depotfs depots."

      - alert: DepotfsNoRoomForRepair
        expr: max(depotfs_cluster_repair_room_shortage and depotfs_raft_is_leader == 1) == 1
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: The next loss of sites could not be repaired. Run depotfs status.

      - alert: DepotfsUploadsRefused
        expr: max(depotfs_cluster_uploads_refused and depotfs_raft_is_leader == 1) == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Uploads are refused for lack of depot space or sites. Run depotfs status.

      - alert: DepotfsSiteDown
        expr: max by (site) (depotfs_site_online_depots and on (instance) depotfs_raft_is_leader == 1) == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: No depot is online at {{ $labels.site }}.

      - alert: DepotfsFreeSpaceLow
        expr: >-
          max(sum by (instance) (depotfs_site_free_bytes) / sum by (instance) (depotfs_site_capacity_bytes)
          and on (instance) depotfs_raft_is_leader == 1) < 0.2
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Only {{ $value | humanizePercentage }} of the online capacity is free.

      - alert: DepotfsCatalogHeld
        expr: max(depotfs_cluster_catalog_held and depotfs_raft_is_leader == 1) == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: No space is freed until an admin runs depotfs catalog release.
