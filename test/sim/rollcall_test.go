package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/master/servermgr"
	"github.com/terntables/tern/test/sim/world"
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

// B593. The servers are paused, and the masters die when they have told only one of them. The others then publish records that lack the pause.
func TestBugAPauseThatOneServerHeardOfHoldsUpItsReads(t *testing.T) {
	for i := range 12 { // How soon each server publishes is left to chance.
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				const pause = 4 * time.Second
				v := st.newVersions()
				table := v.createAging(tern.Rule{MaxAge: time.Second})
				st.must(st.admin.Move(st.within(serviceLimit), aging, []byte("a"), st.owner.Name))
				time.Sleep(3*time.Second + time.Duration(i)*time.Second/8)
				st.always(world.Lose, func(s world.Step) bool { return s.Host == st.master.Host && s.To != nil && s.To != st.owner.Host })
				for _, n := range slices.Concat(st.masters, st.stores) {
					n.SkewUptime(pause)
				}
				v.awaitPut(table, "a")
				skew(pause, st.nodes()...)
				time.Sleep(servermgr.PollEvery + 20*time.Millisecond)
				st.killMasters()
				for range 30 {
					_, err := table.Get(st.within(2*time.Second), []byte("a"))
					st.must(err)
					time.Sleep(100 * time.Millisecond)
				}
			})
		})
	}
}
