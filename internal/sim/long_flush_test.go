package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/sim/world"
)

// A call without a deadline ends after a minute without progress. Each file that a flush has written is progress.
func TestABackupOutlastsAFlushOfMinutes(t *testing.T) {
	s := calm()
	s.rate = 1
	onStage(t, s, func(st *stage) {
		var cuts [][]byte
		var rows tern.Batch
		for i := range 9000 { // Each server needs six files for its share.
			cuts = append(cuts, fmt.Appendf(nil, "%04d", i))
			rows.Put(cuts[i], "f", nil, 1000, nil)
		}
		st.must(st.admin.CreateTable(st.within(serviceLimit), tern.Schema{Name: "wide", Families: []tern.Family{{Name: "f"}}}, cuts...))
		st.must(st.admin.Table("wide").Write(st.within(serviceLimit), &rows))
		defer st.Intercept(func(s world.Step) world.Fate {
			if s.What == "store.put" && s.Host == st.receiver.Host {
				time.Sleep(5 * time.Second) // For each piece. It stands for a large file.
			}
			return world.Proceed
		})()
		began := time.Now()
		_, err := st.admin.CreateBackup(st.ctx, "nightly", "wide", time.Time{})
		if took := time.Since(began); err != nil || took < time.Minute {
			st.t.Errorf("the backup ended after %v with %v", took, err)
		}
	})
}
