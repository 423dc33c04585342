package sim

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/test/sim/world"
)

// requireSettings requires that etcd has some settings, and that the leader comes to go by them.
func (st *stage) requireSettings(want tern.Settings) {
	st.t.Helper()
	st.eventually(5*time.Second, func(ctx context.Context) error {
		kept, err := st.registry.Settings(st.ctx)
		st.must(err)
		followed, err := st.admin.Settings(ctx)
		if err == nil && (kept != want || *followed != want) {
			err = fmt.Errorf("the leader goes by %+v and etcd has %+v, not %+v", *followed, kept, want)
		}
		return err
	})
}

func ofSettings(from *world.Host) func(world.Step) bool {
	return func(s world.Step) bool { return s.Host == from && s.What == "txn" && s.On == "/tern/settings" }
}

func TestTheLeaderFollowsASettingWhoseCallerGaveUp(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		next := st.tablets
		next.TabletBytes++
		st.once(world.Late, ofSettings(st.master.Host))
		if err := st.admin.SetSettings(st.within(time.Second), &next); !errors.Is(err, tern.ErrUnknown) {
			t.Errorf("a change that etcd did not answer gave %v", err)
		}
		time.Sleep(world.Lateness)
		st.requireSettings(next)
	})
}

// The client sends the first change again, so both are acknowledged before its first copy lands.
func TestALateSettingDoesNotUndoTheNext(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		next := st.tablets
		late := st.once(world.Late, ofSettings(st.master.Host))
		for range 2 {
			next.TabletBytes++
			st.must(st.admin.SetSettings(st.within(serviceLimit), &next))
		}
		st.await(late)
		time.Sleep(world.Lateness)
		st.requireSettings(next)
	})
}

func TestOfTwoSettingsAtOnceTheLeaderFollowsTheOneThatStays(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		defer st.master.SlowNetwork(50 * time.Millisecond)()
		for round := range int64(20) {
			change := func(by int64) func(context.Context) {
				return func(context.Context) {
					next := st.tablets
					next.TabletBytes += 2*round + by
					if err := st.admin.SetSettings(st.within(serviceLimit), &next); err != nil {
						t.Error(err)
					}
				}
			}
			st.inBackground(change(1), change(2))()
			kept, err := st.registry.Settings(st.ctx)
			st.must(err)
			st.requireSettings(kept)
		}
	})
}

// B211.
func TestBugChangesOfTwoSettingsUndoEachOther(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		defer st.master.SlowNetwork(50 * time.Millisecond)()
		want := st.tablets
		for range 10 {
			want.TabletBytes++
			want.MergeAfter++
			change := func(c tern.SettingsChange) func(context.Context) {
				return func(context.Context) {
					if _, err := st.admin.ChangeSettings(st.within(serviceLimit), c); err != nil {
						t.Error(err)
					}
				}
			}
			st.inBackground(change(tern.SettingsChange{TabletBytes: &want.TabletBytes}), change(tern.SettingsChange{MergeAfter: &want.MergeAfter}))()
			st.requireSettings(want)
		}
	})
}

// B312, and B211 for a command that follows a drain while another cancels it.
func TestBugDrainsAtOnceLeaveNoServerOrUndoACancellation(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		defer st.master.SlowNetwork(50 * time.Millisecond)()
		for range 5 {
			drained := make(chan string, len(st.servers))
			var drains []func(context.Context)
			for _, n := range st.servers {
				drains = append(drains, func(context.Context) {
					if _, err := st.admin.Drain(st.within(serviceLimit), n.Name); err == nil {
						drained <- n.Name
					}
				})
			}
			st.inBackground(drains...)()
			if close(drained); len(drained) != len(st.servers)-1 {
				t.Fatalf("%d of %d servers are being drained", len(drained), len(st.servers))
			}
			for name := range drained {
				st.must(st.admin.CancelDrain(st.within(serviceLimit), name))
				if _, err := st.admin.DrainProgress(st.within(serviceLimit), name); err == nil {
					t.Fatalf("the drain of %s goes on after it was cancelled", name)
				}
			}
		}
	})
}
