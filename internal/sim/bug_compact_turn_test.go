package sim

import (
	"context"
	"crypto/rand"
	"testing"
	"time"

	"github.com/terntables/tern/internal/testkit"
)

// B128: one background merge of the tablet follows another, so a compaction never gets to reserve it.
func TestBugACompactionNeverGetsItsTurnAtATabletThatKeepsMerging(t *testing.T) {
	if testkit.KnownBug(t, 128) {
		return
	}
	s := calm()
	s.rate, s.tablets.CompactionBytesPerS = 1, 16<<10
	onStage(t, s, func(st *stage) {
		stop := st.inBackground(func(ctx context.Context) {
			for value := make([]byte, 64<<10); ctx.Err() == nil; time.Sleep(2 * time.Second) {
				_, _ = rand.Read(value)
				_ = st.admin.Table(notes).Put(ctx, []byte("a"), "f", nil, value)
				_ = st.admin.Flush(ctx, notes)
			}
		})
		time.Sleep(time.Minute)
		ctx, cancel := context.WithCancel(st.ctx) // A deadline would take the place of the master's patience.
		defer cancel()
		defer time.AfterFunc(10*time.Minute, cancel).Stop()
		if err := st.admin.Compact(ctx, notes); ctx.Err() != nil {
			st.t.Errorf("after ten minutes the call was still waiting: %v", err)
		}
		stop()
		settings, err := st.admin.Settings(st.within(serviceLimit))
		st.must(err)
		settings.CompactionBytesPerS = 0
		st.must(st.admin.SetSettings(st.within(serviceLimit), settings))
	})
}
