package replay

import (
	"testing"

	"github.com/terntables/tern/internal/base/workclass"
	"github.com/terntables/tern/internal/storage/wal"
)

func TestOnlyALongLogIsPaced(t *testing.T) {
	scheduler := new(workclass.Scheduler)
	plan := Plan{Workers: make([]string, 64), Segments: []wal.Segment{{Bytes: shortBytes / 2}, {Bytes: shortBytes / 2}}}
	if plan.Pacer(scheduler) != nil {
		t.Error("a short log gives way to the requests that wait for it")
	}
	plan.Segments = append(plan.Segments, wal.Segment{Bytes: 1})
	if plan.Pacer(scheduler) != scheduler {
		t.Error("a long log does not spare the other tablets")
	}
}
