package sim

import (
	"context"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/test/sim/world"
)

// The simulation's etcd has no members, so it stays as slow as a real one is until its lead has moved.
func TestBugReadsOfDueCellsWaitWhileEtcdIsSlow(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		defer st.always(world.Tardy, func(s world.Step) bool { return s.To == st.Etcd && s.On == "/tern/horizon" })()
		if took := st.longestRead(0); took > time.Second {
			testkit.KnownBug(t, 573)("a read took %v", took)
		}
	})
}

func TestBugAWriteReadsItsColumnAfterTheClocksGoBack(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		table := v.createAging(tern.Rule{MaxVersions: 1})
		restore := v.blackout(nil)
		setClocks := skew(day, v.nodes()...)
		restore()
		v.awaitPut(table, "a")
		setClocks()
		time.Sleep(5 * time.Second)
		v.eventually(serviceLimit, func(ctx context.Context) error { return v.admin.Flush(ctx, aging) })
		v.switchOff(0) // The caches are empty.
		v.awaitPut(table, "b")
		defer (&stage{trial: v.trial}).always(world.Tardy, step(nil, "store.read", nil))()
		began := time.Now()
		v.must(table.Put(v.within(serviceLimit), []byte("a"), "f", []byte("new"), nil))
		if took := time.Since(began); took >= time.Second/2 {
			testkit.KnownBug(t, 544)("a write of a new column waited %v for a read", took)
		}
	})
}
