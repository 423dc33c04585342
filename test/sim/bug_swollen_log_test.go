package sim

import (
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/ids"
)

// One small cell is never flushed for its size. It must not keep a log that is short only because it compresses well.
func TestBugAnIdleTabletKeepsASwollenLog(t *testing.T) {
	s := calm()
	s.rate, s.LogBytes = 1, 256<<10
	onStage(t, s, func(st *stage) {
		st.put("z", "small")
		kept := st.rows(notes)[1].Replay
		zeros := make([]byte, 1<<20)
		for range 16 {
			st.must(st.admin.Table(notes).Put(st.within(serviceLimit), []byte("a"), "f", nil, zeros))
			time.Sleep(200 * time.Millisecond)
		}
		time.Sleep(3 * time.Second)
		segments, err := st.registry.Segments(st.ctx, ids.Log{Writer: kept.Writer, Group: ids.DataGroup})
		st.must(err)
		if segments[0].First <= kept.After+1 || st.rows(notes)[1].Replay == kept {
			st.t.Errorf("the log still begins at record %d, in %d segments, and the small cell came after %d", segments[0].First, len(segments), kept.After)
		}
	})
}
