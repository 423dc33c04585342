package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/test/sim/world"
)

// countsNotes reports whether a count is answered within a limit. It must then be right.
func (st *stage) countsNotes(limit time.Duration, want int64) bool {
	st.t.Helper()
	got, err := st.admin.Table(notes).Count(st.within(limit), tern.All())
	if errors.Is(err, context.DeadlineExceeded) {
		st.t.Log(err)
		return false
	}
	st.must(err)
	testkit.Equal(st.t, "the count", got, want)
	return true
}

func TestBugAServerThatLosesLargePacketsKeepsItsTablets(t *testing.T) {
	for name, victim := range map[string]func(*stage) *node{
		"owner":   func(st *stage) *node { return st.owner },
		"catalog": func(st *stage) *node { return st.cataloger },
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				value, narrow := noise(4000), victim(st)
				st.must(st.admin.Move(st.within(serviceLimit), notes, []byte("a"), narrow.Name))
				st.put("a", value)
				before := st.incarnations()
				mend := narrow.LoseLargePackets()
				st.expect("a", value)
				time.Sleep(time.Minute)
				st.expect("a", value)
				testkit.Equal(st.t, "the fenced servers", fmt.Sprint(st.fenced(before)), fmt.Sprint([]*node{narrow}))
				mend()
				narrow.ResetConnections()
			})
		})
	}
}

// Fencing a server takes about 25 s.
func TestBugServersThatAreCutOffTogetherAreFencedInTurn(t *testing.T) {
	s := calm()
	s.Servers = 6
	onStage(t, s, func(st *stage) {
		st.put("a", "acknowledged")
		before := st.incarnations()
		for _, n := range []*node{st.cataloger, st.owner} {
			defer st.sever(hostsOf(n), append(st.allBut(n), st.clients...))()
		}
		if !st.countsNotes(38*time.Second, 1) {
			st.t.Errorf("38 s after %v and %v were cut off, these are fenced: %v", st.cataloger, st.owner, st.fenced(before))
		}
		st.expect("a", "acknowledged")
	})
}

// underASlowLeader runs a scenario once the leader needs longer to read and write the watermark than servers leave it alone.
func underASlowLeader(t *testing.T, scenario func(*stage, *versions)) {
	for name, alone := range map[string]bool{"with a standby": false, "alone": true} {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				v := st.newVersions()
				v.createFleeting()
				v.putFleeting()
				st.put("a", "acknowledged")
				if alone {
					st.otherMaster().kill()
				}
				mend := st.master.DelaySending(800 * time.Millisecond)
				time.Sleep(20 * time.Second)
				scenario(st, v)
				mend()
				st.expect("a", "acknowledged")
			})
		})
	}
}

func TestBugALeaderWithASlowLinkStopsExpiry(t *testing.T) {
	underASlowLeader(t, func(st *stage, v *versions) {
		v.putFleeting()
		time.Sleep(32 * time.Second)
		row, err := st.admin.Table(fleeting).Get(st.within(serviceLimit), []byte("a"))
		if st.must(err); len(row.Cells) > 0 {
			st.t.Error("a cell is returned 30 s after it was due")
		}
	})
}

func TestBugALeaderWithASlowLinkFencesNobody(t *testing.T) {
	underASlowLeader(t, func(st *stage, _ *versions) {
		st.owner.kill()
		if !st.countsNotes(serviceLimit, 1) {
			st.t.Errorf("a dead server's tablets are unserved, and the leader has lost %d races", st.diary.count("the record was changed meanwhile"))
		}
	})
}

func TestBugACountAtAServerWithASlowLinkNeverEnds(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "acknowledged")
		st.put("z", "acknowledged")
		var err error
		st.admin, err = st.connect(st.within(serviceLimit))
		st.must(err)
		time.Sleep(time.Second)
		st.clients[len(st.clients)-1].ResetConnections() // A call on an idle connection would be in time.
		defer st.owner.DelaySending(700 * time.Millisecond)()
		if !st.countsNotes(serviceLimit, 2) {
			st.t.Errorf("two rows were not counted in %v", serviceLimit)
		}
	})
}

// A server that was cut off may hear of its fence from the catalog first.
func TestAServerThatFindsItsRowsRecoveredGivesUpAndLosesNothing(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "old")
		st.put("b", "acknowledged")
		others := slices.DeleteFunc(append(st.allBut(st.owner), st.clients...), func(h *world.Host) bool { return h == st.cataloger.Host })
		defer all(st.owner.Delude(), st.owner.LagWatches(time.Minute))()
		var reachCatalog func()
		cut := st.before(step(st.owner.Host, "catalog.swap", nil), func() func() {
			reachCatalog = st.sever(hostsOf(st.owner), hostsOf(st.cataloger))
			return st.sever(hostsOf(st.owner), others)
		})
		defer cut.end()
		go func() { _ = st.admin.Flush(st.within(time.Second), notes) }() // It times out.
		st.await(cut)
		st.awaitWorkers()
		st.expect("a", "old")
		st.put("a", "new")
		reachCatalog()
		time.Sleep(10 * time.Second)
		testkit.Equal(st.t, "the servers that gave up", st.diary.count("are not those that this server committed"), 1)
		st.expect("a", "new")
		st.expect("b", "acknowledged")
	})
}
