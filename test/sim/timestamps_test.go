package sim

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/test/sim/world"
)

// requireLaterCellWins sets the clocks, and requires that a cell with the client's time is newer than the one before it, with the server's.
func (v *versions) requireLaterCellWins(setClocks func()) {
	table := v.admin.Table(versionsTable)
	v.eventually(serviceLimit, func(ctx context.Context) error { return table.Put(ctx, []byte("b"), "f", nil, []byte("first")) })
	setClocks()
	time.Sleep(10 * time.Second)
	v.must(table.Apply(v.within(serviceLimit), []byte("b"), tern.Put("f", nil, tern.At(time.Now()), []byte("second"))))
	row, err := table.Get(v.within(serviceLimit), []byte("b"))
	v.must(err)
	if value, _ := row.Value("f", nil); string(value) != "second" {
		v.must(errors.New("a cell whose timestamp is in the future hides the one that was written after it"))
	}
}

// B42. A new leader finds every clock ahead, and no two near each other.
func TestBugTimestampsFollowNoClockThatStandsAlone(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		restore := v.blackout(nil)
		var undo []func()
		for i, n := range v.nodes() {
			undo = append(undo, skew(time.Duration(i+1)*15*day, n))
		}
		restore()
		v.requireLaterCellWins(all(undo...))
	})
}

// B42. The leader's clock stands alone too, and the servers are on the leader's machine.
func TestBugALeadersClockIsNotVouchedForByItsOwnMachine(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		restore := v.blackout(nil)
		kernel, together := v.NewHost("kernel"), slices.Concat(v.masters, v.servers)
		for _, n := range together {
			n.RunOn(kernel)
		}
		undo := []func(){skew(15*day, together...)}
		for i, n := range v.stores {
			undo = append(undo, skew(time.Duration(i+2)*15*day, n))
		}
		restore()
		v.requireLaterCellWins(all(undo...))
	})
}

func delayNTP(nodes ...*node) (undo func()) {
	var each []func()
	for _, n := range nodes {
		each = append(each, n.DelayNTP())
	}
	return all(each...)
}

// B42. The hardware clocks are a day ahead, and Tern starts 20 s before NTP sets them.
func TestBugTimestampsFollowAClockThatNTPIsAboutToSet(t *testing.T) {
	for name, s := range map[string]setting{"one machine": onOneMachine(), "many": calm()} {
		t.Run(name, func(t *testing.T) {
			onClocks(t, s, func(v *versions) {
				restore := v.blackout(nil)
				set := make(chan struct{})
				setClocks, showNTP := skew(day, v.nodes()...), delayNTP(v.nodes()...)
				time.AfterFunc(20*time.Second, func() { setClocks(); showNTP(); close(set) })
				restore()
				back := time.Now()
				v.requireLaterCellWins(func() {
					if took := time.Since(back); took > 25*time.Second {
						t.Errorf("the write took %v", took)
					}
					<-set
				})
			})
		})
	}
}

// B42. The opposite case: the clocks are right, and there is no NTP. A write with the client's time does not wait for it.
func TestWritesWaitForNTPForAMinuteAtMost(t *testing.T) {
	onClocks(t, onOneMachine(), func(v *versions) {
		delayNTP(v.nodes()...)
		restore := v.blackout(nil)
		booted := time.Now()
		time.Sleep(30 * time.Second)
		restore()
		v.must(v.admin.Table(versionsTable).Apply(v.within(15*time.Second), []byte("b"), tern.Put("f", nil, tern.At(time.Now()), nil)))
		v.awaitWrite()
		if took := time.Since(booted); took > 62*time.Second {
			t.Errorf("a write was taken %v after the boot", took)
		}
		v.verify()
	})
}

// While the cluster does not know the time, a server refuses for now a put that asks for its time, and
// takes the later writes to that row which came in the same call. The client then sends the put again.
func TestBugRowOrderInTimeDoubt(t *testing.T) {
	requireRowOrderAfterABoot(t, func(v *versions) {
		time.AfterFunc(8*time.Second, (&stage{trial: v.trial}).always(world.Lose, step(nil, "clock.read", nil)))
	})
}

// B27, B42. The same, while the put waits for NTP.
func TestBugRowOrderWhileWritesWaitForNTP(t *testing.T) {
	requireRowOrderAfterABoot(t, func(v *versions) {
		delayNTP(v.nodes()...)
		time.Sleep(10 * time.Second)
	})
}

func requireRowOrderAfterABoot(t *testing.T, whileOff func(*versions)) {
	for _, how := range []string{"batch", "bulk writer"} {
		t.Run(how, func(t *testing.T) {
			onClocks(t, calm(), func(v *versions) {
				restore := v.blackout(nil)
				whileOff(v)
				restore()
				table := v.admin.Table(versionsTable)
				later := tern.At(time.Now().Add(366 * day))
				v.eventually(serviceLimit, func(ctx context.Context) error { return table.Delete(ctx, []byte("b")) })

				writes := []struct {
					row       string
					mutations []tern.Mutation
				}{
					{"b-deleted", []tern.Mutation{tern.Put("f", nil, tern.ServerTime, []byte("first"))}},
					{"b-deleted", []tern.Mutation{tern.DeleteRow()}},
					{"b-kept", []tern.Mutation{tern.DeleteRow(), tern.Put("f", []byte("one"), tern.ServerTime, []byte("first"))}},
					{"b-kept", []tern.Mutation{tern.Put("f", []byte("two"), later, []byte("second"))}},
				}
				ctx := v.within(2 * serviceLimit)
				if how == "batch" {
					var batch tern.Batch
					for _, w := range writes {
						batch.Add([]byte(w.row), w.mutations...)
					}
					v.must(table.Write(ctx, &batch))
				} else {
					writer := table.NewBulkWriter(ctx, tern.BulkOptions{})
					for _, w := range writes {
						v.must(writer.Add([]byte(w.row), w.mutations...))
					}
					v.must(writer.Close())
				}

				deleted, err := table.Get(v.within(serviceLimit), []byte("b-deleted"))
				if v.must(err); len(deleted.Cells) != 0 {
					t.Errorf("the row was put and then deleted, both were acknowledged, and it has %d cells", len(deleted.Cells))
				}
				kept, err := table.Get(v.within(serviceLimit), []byte("b-kept"))
				v.must(err)
				if _, found := kept.Value("f", []byte("two")); !found {
					t.Errorf("the last write to the row was acknowledged, and is gone: the write before it has deleted it")
				}
			})
		})
	}
}

// The limit that is left of B42. Every node sees the same after a real outage of a day, when the client fills in yesterday.
// Only the cell that was stamped under the wrong clocks is ahead, and the server's next timestamp for it still follows it.
func TestACellThatWasStampedUnderFastClocksOutranksAClientsLaterOne(t *testing.T) {
	onClocks(t, onOneMachine(), func(v *versions) {
		table := v.createAging(tern.Rule{MaxAge: time.Hour})
		restore := v.blackout(nil)
		setClocks := skew(day, v.nodes()...)
		restore()
		v.eventually(serviceLimit, func(ctx context.Context) error { return table.Put(ctx, []byte("a"), "f", nil, []byte("first")) })
		setClocks()
		time.Sleep(3 * time.Second)
		v.must(table.Apply(v.within(serviceLimit), []byte("a"), tern.Put("f", nil, tern.At(time.Now()), []byte("second"))))
		v.requireValues(table, "a", "first", "second")
		for _, value := range []string{"third", "fourth"} {
			v.must(table.Put(v.within(serviceLimit), []byte("a"), "f", nil, []byte(value)))
			v.must(v.admin.Flush(v.within(serviceLimit), aging))
			v.switchOff(0)
		}
		v.requireValues(table, "a", "fourth", "third", "first", "second")
	})
}

// B42. One write under clocks that were 100 days fast must not take the tablet's other rows into the future.
func TestNewRowsGetRightTimestampsOnceTheClocksAreRight(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		table := v.createAging(tern.Rule{MaxVersions: 1})
		restore := v.blackout(nil)
		setClocks := skew(100*day, v.nodes()...)
		restore()
		v.eventually(serviceLimit, func(ctx context.Context) error { return table.Put(ctx, []byte("other"), "f", nil, nil) })
		setClocks()
		time.Sleep(3 * time.Second)
		v.must(table.Put(v.within(serviceLimit), []byte("put"), "f", nil, []byte("first")))
		_, err := table.Append(v.within(serviceLimit), []byte("appended"), "f", nil, []byte("first"))
		v.must(err)
		time.Sleep(10 * time.Millisecond)
		for _, row := range []string{"put", "appended"} {
			v.must(table.Apply(v.within(serviceLimit), []byte(row), tern.Put("f", nil, tern.At(time.Now()), []byte("second"))))
			v.requireValues(table, row, "second")
		}
	})
}

// A cluster with no NTP must still take every write well within a minute of a power cut.
func TestSeveralMachinesWaitForNTPForHalfAMinute(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		delayNTP(v.nodes()...)
		booted := time.Now()
		v.switchOff(0)
		if took := time.Since(booted); took < 30*time.Second || took > 33*time.Second {
			t.Errorf("a write was taken %v after the boot", took)
		}
		v.verify()
	})
}
