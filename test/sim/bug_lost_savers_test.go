package sim

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/test/sim/world"
)

// loseSavers has so many of the nodes that save the records declared lost.
func (st *stage) loseSavers(count int) {
	volume, err := st.registry.Volume(st.ctx, registry.SavingVolume)
	st.must(err)
	for _, name := range volume.Stores[:count] {
		st.named(name).kill()
	}
	time.Sleep(10 * time.Second)
	for _, name := range volume.Stores[:count] {
		st.eventually(serviceLimit, func(ctx context.Context) error { return st.admin.ForgetStore(ctx, name) })
	}
	time.Sleep(20 * time.Second)
}

// B20. A volume with nothing to refill from keeps its members. The rest of the cluster must still get its room back.
func TestBugLostSaversStopAllDeletes(t *testing.T) {
	s := oldRecordsSetting()
	s.Stores, s.saveRecords = 7, func(string, []byte) error { return nil }
	onStage(t, s, func(st *stage) {
		st.loseSavers(3)
		segments, err := st.registry.AllSegments(st.ctx)
		st.must(err)
		var removed atomic.Bool
		st.lieInWait(0, func(step world.Step) bool {
			name, _ := storefmt.ParseName(step.On)
			if step.What == "remove" && slices.ContainsFunc(segments, func(s registry.Segment) bool { return s.File == name.File }) {
				removed.Store(true)
			}
			return false
		}, nil)
		for range 8 {
			st.put("a", string(oldRecordsNoise()))
		}
		st.must(st.admin.Flush(st.within(serviceLimit), notes))
		time.Sleep(20 * time.Second)
		if !removed.Load() {
			t.Error("no trimmed segment has been deleted")
		}
	})
}

// B20. Full nodes take no lost one's place, so deletes must not wait for that.
func TestBugLostSaversKeepFullDisksFull(t *testing.T) {
	s := calm()
	s.Stores, s.capacity, s.saveRecords = 4, 12<<20, func(string, []byte) error { return nil }
	onStage(t, s, func(st *stage) {
		st.createBulk()
		for i, refused := 0, 0; refused < 5; i++ {
			if refused++; st.putBulk(st.within(2*time.Second), st.receiver, i, 128<<10) == nil {
				refused = 0
			}
			time.Sleep(time.Duration(refused) * time.Second) // A trim may make room again.
		}
		st.loseSavers(2)
		st.must(st.admin.DropTable(st.within(serviceLimit), bulk))
		st.eventually(serviceLimit, func(ctx context.Context) error { return put(ctx, st.admin, "z", "after") })
	})
}
