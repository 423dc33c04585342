package servermgr

import (
	"testing"
	"time"

	"github.com/terntables/tern/internal/cluster/control"
)

func TestBugAnOlderReportReplacesANewer(t *testing.T) {
	var m Member
	first, second, third := &control.Report{Elapsed: time.Second}, &control.Report{Elapsed: 2 * time.Second}, &control.Report{Elapsed: 3 * time.Second}
	for _, step := range []struct{ arrives, want *control.Report }{{second, second}, {first, second}, {third, third}} {
		m.keep(step.arrives)
		if got := m.Report(); got != step.want {
			t.Errorf("after the report of %v, the latest is that of %v; want %v", step.arrives.Elapsed, got.Elapsed, step.want.Elapsed)
		}
	}
}
