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
