package filegc

import (
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/master/lead"
	"github.com/terntables/tern/internal/meta/kv/memkv"
	"github.com/terntables/tern/internal/meta/registry"
)

// B515.
func TestBugAllHeldGarbageComesDueHoweverManyFilesItHas(t *testing.T) {
	c := &Collector{Term: &lead.Term{Registry: registry.New(memkv.New())}}
	for _, files := range []uint64{100_000, 1} {
		h := &holding{Hold: registry.Hold{Left: time.Hour}, held: map[ids.File]int64{}}
		for i := range files {
			h.held[ids.File{Writer: ids.Incarnation(1 + i%3), Seq: 1<<47 + i}] = 1
		}
		testkit.Check(t, c.listDue(t.Context(), h))
		due, err := c.Registry.Due(t.Context())
		testkit.Check(t, err)
		testkit.Equal(t, "when they are due", due.At, time.Hour)
		testkit.Equal(t, "the listed files", len(due.Files[1])+len(due.Files[2])+len(due.Files[3]), len(h.held))
		for f := range h.held {
			if !due.Has(f) {
				t.Fatalf("%v is not listed", f)
			}
		}
	}
}
