package sim

import (
	"context"
	"crypto/rand"
	"testing"
	"time"
)

// B128: one background merge of the tablet follows another, and a compaction must still get its turn.
func TestBugACompactionNeverGetsItsTurnAtATabletThatKeepsMerging(t *testing.T) {
	s := calm()
	s.rate, s.tablets.CompactionBytesPerS = 1, 16<<10
	onStage(t, s, func(st *stage) {
		stop := st.inBackground(func(ctx context.Context) {
			for value := make([]byte, 64<<10); ctx.Err() == nil; time.Sleep(2 * time.Second) {
				_, _ = rand.Read(value)
				began := time.Now()
				err := st.admin.Table(notes).Put(ctx, []byte("a"), "f", nil, value)
				if took := time.Since(began); took > time.Second { // It may be pushed back: it brings twice what can be merged.
					st.t.Errorf("a write took %v: %v", took, err)
				}
				_ = st.admin.Flush(ctx, notes)
			}
		})
		time.Sleep(time.Minute)
		ctx, cancel := context.WithCancel(st.ctx) // A deadline would take the place of the master's timeout.
		defer cancel()
		defer time.AfterFunc(10*time.Minute, cancel).Stop()
		began := time.Now()
		if err := st.admin.Compact(ctx, notes); err != nil {
			st.t.Errorf("the compaction has not succeeded after %v: %v", time.Since(began), err)
		}
		st.t.Logf("the call took %v", time.Since(began))
		stop()
		settings, err := st.admin.Settings(st.within(serviceLimit))
		st.must(err)
		settings.CompactionBytesPerS = 0
		st.must(st.admin.SetSettings(st.within(serviceLimit), settings))
	})
}
