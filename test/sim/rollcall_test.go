package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern"
)

// B437. A paused server stamps a cell while no master leads. Another server, or else the next leader, then puts its run count forward.
func TestARollCallShortensNoLifeOfAPausedServersCell(t *testing.T) {
	for name, together := range map[string]bool{"paused alone": false, "all paused": true} {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				const pause, age = 10 * time.Second, 30 * time.Second
				v := st.newVersions()
				table := v.createAging(tern.Rule{MaxAge: age})
				st.must(st.admin.Move(st.within(serviceLimit), aging, []byte("a"), st.owner.Name))
				v.awaitPut(table, "before")
				restart, paused := st.killMasters(), []*node{st.owner}
				if time.Sleep(5 * time.Second); together {
					paused = st.servers
					time.AfterFunc(5*time.Second, restart)
				}
				for _, n := range st.nodes() {
					if !slices.Contains(paused, n) {
						n.SkewClock(pause)
						n.SkewUptime(pause)
					}
				}
				written := time.Now()
				v.awaitPut(table, "a")
				skew(pause, paused...)
				time.Sleep(time.Until(written.Add(age - 50*time.Millisecond)))
				v.requireValues(table, "a", "v")
				time.Sleep(pause + 2*time.Second)
				v.requireValues(table, "a")
			})
		})
	}
}
