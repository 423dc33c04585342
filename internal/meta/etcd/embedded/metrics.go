package embedded

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
)

// Metrics returns the few of an embedded member's many metrics that are worth an alert.
// It keeps them in the process's default registry, and offers no other way.
func Metrics() ([]*dto.MetricFamily, error) {
	all, err := prometheus.DefaultGatherer.Gather()
	return slices.DeleteFunc(all, func(f *dto.MetricFamily) bool {
		return !slices.Contains([]string{
			"etcd_server_has_leader", "etcd_server_quota_backend_bytes", "etcd_mvcc_db_total_size_in_bytes", "etcd_disk_wal_fsync_duration_seconds",
			"etcd_debugging_mvcc_current_revision",
		}, f.GetName())
	}), err
}
