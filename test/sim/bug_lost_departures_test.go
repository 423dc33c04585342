package sim

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/test/sim/world"
)

// flushCatalog leaves no commit that only the catalog's log has.
func (st *stage) flushCatalog() {
	roots, err := st.registry.Roots(st.ctx)
	st.must(err)
	st.must(st.order(st.within(serviceLimit), control.Order{Verb: control.Flush}, roots[0].Location))
}

// acceptLossOfTheCatalogsLog destroys the open segment of that log, kills its server and some others, and accepts the loss.
func (st *stage) acceptLossOfTheCatalogsLog(alsoKill []*node, beforeRestart func()) {
	roots, err := st.registry.Roots(st.ctx)
	st.must(err)
	segments := st.segmentsOf(roots[0].Location.Owner.Incarnation, ids.CatalogGroup)
	restart := []func(){st.cataloger.kill()}
	for _, n := range alsoKill {
		restart = append(restart, n.kill())
	}
	st.zeroEverywhere(segments[len(segments)-1].File, 0)
	beforeRestart()
	all(restart...)()
	time.Sleep(lapse + 10*time.Second)
	st.eventually(serviceLimit, func(ctx context.Context) error { return st.admin.AcceptLoss(ctx, st.cataloger.Name) })
}

// B24. A tablet leaves its server, which then trims its log. No other server has logged the row by then.
func TestBugAnAcceptedLossOfTheCatalogsLogForgetsATabletThatLeft(t *testing.T) {
	for name, leave := range map[string]func(*stage){
		"a release": func(st *stage) {
			st.must(st.order(st.within(serviceLimit), control.Order{Verb: control.Release}, st.rows(notes)[1].Location))
		},
		"a handover whose receiver dies": func(st *stage) {
			killed := st.before(func(s world.Step) bool { return s.What == "sync" && strings.HasSuffix(s.On, ".log1") }, st.receiver.kill)
			_ = st.admin.Move(st.within(time.Second), notes, []byte("z"), st.receiver.Name)
			st.await(killed)
		},
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, oldRecordsSetting(), func(st *stage) {
				st.put("z", "flushed")
				oldRecordsWrite(st)
				st.flushCatalog()
				rows := st.rows(notes)
				first := st.segmentsOf(rows[1].Owner.Incarnation, ids.DataGroup)[0]
				allowWorkers := st.always(world.Lose, func(s world.Step) bool {
					return s.What == string(control.Open) && slices.ContainsFunc(st.masters, func(n *node) bool { return n.Host == s.Host })
				})
				leave(st)
				st.must(st.order(st.within(serviceLimit), control.Order{Verb: control.Flush}, rows[0].Location))
				time.Sleep(5 * time.Second)
				if st.segmentsOf(first.File.Writer, ids.DataGroup)[0].File == first.File {
					t.Fatal("the log has not been trimmed")
				}
				st.acceptLossOfTheCatalogsLog(nil, allowWorkers)
				st.expect("z", "flushed")
			})
		})
	}
}

// B24. The dead server's log is deleted before the rows of its recovery are durable in the recovery workers' logs.
func TestBugAnAcceptedLossOfTheCatalogsLogForgetsARecovery(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("z", "recovered")
		st.flushCatalog()
		dead := st.rows(notes)[1].Owner.Incarnation
		mend := st.always(world.Late, func(s world.Step) bool { return s.What == "pwrite" && strings.HasSuffix(s.On, ".log0") })
		st.owner.kill()
		st.awaitWorkers()
		time.Sleep(5 * time.Second) // Less than world.Lateness.
		if len(st.segmentsOf(dead, ids.DataGroup)) > 0 {
			t.Fatal("the dead server's log has not been deleted")
		}
		st.acceptLossOfTheCatalogsLog([]*node{st.receiver}, mend)
		st.expect("z", "recovered")
	})
}

// Full disks are freed by a drop, though every trim and every delete must first have the catalog flushed.
func TestADropFreesDisksThatHaveNoRoomForRows(t *testing.T) {
	s := oldRecordsSetting()
	s.capacity, s.noSpare = 16<<20, true
	onStage(t, s, func(st *stage) {
		fillAfterNotes(st)
		st.receiver.kill()()
		time.Sleep(time.Minute)
		st.eventually(serviceLimit, func(ctx context.Context) error { return st.admin.DropTable(ctx, bulk) })
		st.eventually(serviceLimit, func(ctx context.Context) error { return put(ctx, st.admin, "z2", "after") })
		st.expect("z", "flushed")
	})
}
