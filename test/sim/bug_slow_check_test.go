package sim

import (
	"testing"
	"time"

	"github.com/terntables/tern/test/sim/world"
)

// The status sends a person to tern check when tablets are not served. The check knows which and why within
// seconds, and must say so without first having every file read, which takes hours in a large cluster.
func TestBugTheCheckKeepsUnservedTabletsToItself(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "flushed")
		st.must(st.admin.Flush(st.within(serviceLimit), notes))
		defer st.always(world.Lose, step(nil, "control.open", nil))()
		st.owner.kill()
		defer st.Intercept(func(s world.Step) world.Fate {
			if s.What == "store.verify" && s.Host != st.master.Host {
				time.Sleep(2 * serviceLimit) // This stands for very many files.
			}
			return world.Proceed
		})()
		began := time.Now()
		report, err := st.admin.Check(st.within(10 * serviceLimit))
		st.must(err)
		if took := time.Since(began); len(report.Problems) == 0 || took > serviceLimit {
			st.t.Errorf("after %v the check says %q", took, report.Problems)
		}
	})
}
