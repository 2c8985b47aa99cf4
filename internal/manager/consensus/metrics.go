package consensus

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

func (n *Node) registerMetrics() {
	addGauge := func(name, help string, getValue func(Status) float64) {
		options := prometheus.GaugeOpts{Namespace: "depotfs", Subsystem: "raft", Name: name, Help: help}
		promauto.With(n.config.Registerer).NewGaugeFunc(options, func() float64 { return getValue(n.Status()) })
	}
	indicator := map[bool]float64{true: 1}
	addGauge("has_leader", "1 if this manager knows a leader.", func(s Status) float64 { return indicator[s.Leader != ""] })
	addGauge("is_leader", "1 if this manager is the leader.", func(Status) float64 { return indicator[n.IsLeader()] })
	addGauge("recovering", "1 until this manager has caught up after its start.", func(s Status) float64 {
		return indicator[s.Recovering || s.IsCatchingUp]
	})
	addGauge("term", "Current Raft term.", func(s Status) float64 { return float64(s.Term) })
	addGauge("commit_index", "Highest log index known to be committed.", func(s Status) float64 { return float64(s.CommitIndex) })
	addGauge("applied_index", "Highest log index applied to the catalog.", func(s Status) float64 { return float64(s.AppliedIndex) })
	addGauge("voters", "Number of voters.", func(s Status) float64 {
		live, silent := s.listVoters()
		return float64(len(live) + len(silent))
	})
	addGauge("live_voters", "Number of voters that this manager hears from.", func(s Status) float64 {
		live, _ := s.listVoters()
		return float64(len(live))
	})
	promauto.With(n.config.Registerer).NewCounterFunc(prometheus.CounterOpts{
		Name: "depotfs_raft_snapshot_received_bytes_total", Help: "Bytes of snapshots that this manager has received.",
	}, func() float64 { return float64(n.receivedSnapshotBytes.Load()) })
}
