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
          action: "Find the depot with depotfs depots, and check its disk and the managers' logs."

      - alert: DepotfsLeasesLapsed
        # Not increase(): a manager that replays the catalog onto an empty disk counts the old lapses again.
        expr: max(depotfs_cluster_lapsed_leases_total) > max(max_over_time(depotfs_cluster_lapsed_leases_total[4d] offset 1h))
        labels: {severity: warning}
        annotations:
          summary: Replicas were lost to expired leases in the last hour.
          action: "Run depotfs verify /, and find out why no manager reached the depot."

      - alert: DepotfsExtentsLost
        expr: max(depotfs_cluster_lost_extents and depotfs_raft_is_leader == 1) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} extents have no reachable replica. Run depotfs status."
          action: "depotfs status --files names the files. Restart their depots before the leases end."

      - alert: DepotfsExtentsUnderReplicated
        expr: max(depotfs_cluster_under_replicated_extents and depotfs_raft_is_leader == 1) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} extents are at fewer than k sites."
          action: "Check that the repair backlog falls."

      - alert: DepotfsRepairWindowExceeded
        # The subquery keeps a leader election from restarting the four hours.
        expr: last_over_time(max(depotfs_cluster_under_replicated_extents and depotfs_raft_is_leader == 1)[10m:1m]) > 0
        for: 4h # the cluster's --repair-window
        labels: {severity: critical}
        annotations:
          summary: Extents have been at fewer than k sites for longer than the repair window.
          action: "Add space or sites."

      - alert: DepotfsNoQuorum
        expr: absent(depotfs_raft_is_leader == 1)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: No scraped manager is the leader. Without one, catalog requests fail and repair stops.
          action: "Restart the managers, or recover the group (docs/recovery.md#recovering-from-a-lost-majority)."

      - alert: DepotfsQuorumAtRisk
        expr: max(depotfs_raft_live_voters - 1 <= depotfs_raft_voters / 2 and depotfs_raft_is_leader == 1)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The catalog loses its quorum if one more voter fails. Run depotfs manager list.
          action: "Restart a voter, or add a manager."

      - alert: DepotfsManagerDown
        expr: up{job="depotfs"} == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Manager {{ $labels.instance }} cannot be scraped.
          action: "Restart the manager. If all fail, check Prometheus's certificate."

      - alert: DepotfsManagerDiskSpaceLow
        expr: depotfs_manager_disk_free_bytes < clamp_max(depotfs_manager_disk_size_bytes * 0.2, 20 * 2^30)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Manager {{ $labels.instance }} has {{ $value | humanize1024 }}B of disk space left.
          action: "Free space before uploads are refused (docs/recovery.md#a-managers-disk), or lower the capacity of a depot on that disk."

      - alert: DepotfsManagerStorageFault
        expr: depotfs_manager_storage_fault == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Manager {{ $labels.instance }} only renews leases, because its disk is full or failing, or its catalog is damaged.
          action: "Free space on its disk, or repair the disk."

      - alert: DepotfsCatalogFull
        expr: max(depotfs_manager_refusing_growth) == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Uploads are refused, because managers are short of disk space. Run depotfs doctor.
          action: "Free space there (docs/recovery.md#a-managers-disk)."

      - alert: DepotfsManagerBlocked
        expr: depotfs_manager_blocked == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Manager {{ $labels.instance }} and a site's depots cannot connect in both directions. Run depotfs doctor.
          action: "depotfs doctor names the site and the direction."

      - alert: DepotfsManagerVersionsDiffer
        expr: count(count by (version) (depotfs_manager_info)) > 1
        for: 1d
        labels: {severity: warning}
        annotations:
          summary: The managers run {{ $value }} different versions.
          action: "Finish the upgrade."

      - alert: DepotfsDepotUnusable
        expr: max by (site) (depotfs_site_unusable_depots and on (instance) depotfs_raft_is_leader == 1) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} running depots at {{ $labels.site }} cannot take uploads. Run depotfs depots."
          action: "depotfs depots says why."

      - alert: DepotfsNoRoomForRepair
        expr: max(depotfs_cluster_repair_room_shortage and depotfs_raft_is_leader == 1) == 1
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: The next loss of sites could not be repaired. Run depotfs status.
          action: "Bring sites back, add depots, or remove files."

      - alert: DepotfsUploadsRefused
        expr: max(depotfs_cluster_uploads_refused and depotfs_raft_is_leader == 1) == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Uploads are refused for lack of depot space or sites. Run depotfs status.
          action: "Add depots, or remove files."

      - alert: DepotfsSiteDown
        expr: max by (site) (depotfs_site_online_depots and on (instance) depotfs_raft_is_leader == 1) == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: No depot is online at {{ $labels.site }}.
          action: "Contact the site. If it has left, depotfs drain SITE ends the alert."

      - alert: DepotfsFreeSpaceLow
        expr: >-
          max(sum by (instance) (depotfs_site_free_bytes) / sum by (instance) (depotfs_site_capacity_bytes)
          and on (instance) depotfs_raft_is_leader == 1) < 0.2
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Only {{ $value | humanizePercentage }} of the online capacity is free.
          action: "Remove or trim files, or add depots."

      - alert: DepotfsCatalogHeld
        expr: max(depotfs_cluster_catalog_held and depotfs_raft_is_leader == 1) == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: No space is freed until an admin runs depotfs catalog release.
          action: "Release the hold (docs/recovery.md#the-hold)."
