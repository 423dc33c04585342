package sim

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/test/sim/world"
)

func TestConnectionsOpenOnDemandAndCloseWhenIdle(t *testing.T) {
	t.Parallel()
	const logCopies = 2 * registry.Copies // A server's two logs keep theirs.
	s := calm()
	s.Masters, s.Servers, s.Stores, s.CollectEvery = 1, 2, 15, time.Hour
	simulate(t, s, func(tr *trial) {
		mostStoresCalled := func() (most int) {
			for _, server := range tr.servers {
				callees := server.Callees()
				called := slices.DeleteFunc(slices.Clone(tr.stores), func(n *node) bool { return !slices.Contains(callees, n.Host) })
				most = max(most, len(called))
			}
			return most
		}
		if n := mostStoresCalled(); n > logCopies {
			t.Errorf("a server that has written no file is connected to %d storage nodes", n)
		}
		tr.must(tr.admin.CreateTable(tr.ctx, tern.Schema{Name: "archive", Families: []tern.Family{{Name: "f"}}}))
		a := archive{tr, tr.admin.Table("archive")}
		for range 30 {
			a.each(1, true, func(b *tern.Batch, i int) { b.Add(number(i), putNoise(i, time.Now(), 10)) })
		}
		tr.must(tr.admin.Compact(tr.ctx, "archive")) // Which reads them all.
		if n := mostStoresCalled(); n <= logCopies {
			t.Fatalf("a busy server is connected to only %d storage nodes, which proves nothing", n)
		}
		time.Sleep(3 * time.Minute)
		if n := mostStoresCalled(); n > logCopies {
			t.Errorf("an idle server is connected to %d storage nodes", n)
		}
		for _, client := range tr.clients {
			if callees := client.Callees(); len(callees) > 0 {
				t.Errorf("an idle client is connected to %v", callees)
			}
		}
	})
}

func TestSharesOfWideBatchesShareSyncsAndLoneWritersDoNotWait(t *testing.T) {
	t.Parallel()
	const servers, batches = 12, 240
	s := calm()
	s.Masters, s.Servers, s.latency = 1, servers, 200*time.Microsecond
	simulate(t, s, func(tr *trial) {
		var cuts [][]byte
		for i := 1; i < 2*servers; i++ {
			cuts = append(cuts, number(i))
		}
		tr.must(tr.admin.CreateTable(tr.ctx, tern.Schema{Name: "archive", Families: []tern.Family{{Name: "f"}}}, cuts...))
		a := archive{tr, tr.admin.Table("archive")}
		write := func(rows int) {
			a.each(rows, false, func(b *tern.Batch, i int) { b.Add(number(i), putNoise(i, time.Now(), 10)) })
		}
		write(2 * servers)

		var syncs atomic.Int64
		defer tr.Intercept(func(s world.Step) world.Fate {
			if s.What == "sync" {
				syncs.Add(1)
			}
			return world.Proceed
		})()
		var writing sync.WaitGroup
		for range batches {
			writing.Go(func() { write(2 * servers) })
			time.Sleep(time.Millisecond / 2)
		}
		writing.Wait()
		if each := syncs.Load() / servers / registry.Copies; each == 0 || each > batches/8 {
			t.Errorf("%d batches took %d syncs of each copy of a log", batches, each)
		}

		time.Sleep(time.Second)
		for _, rows := range slices.Repeat([]int{1, 2 * servers}, 5) {
			began := time.Now()
			if write(rows); time.Since(began) > 3*time.Millisecond {
				t.Errorf("a lone write of %d rows took %v", rows, time.Since(began))
			}
		}
	})
}

// The convoys here have too much in their buffers for one flush, and every file is slow.
func TestNoTabletOfAConvoyWaitsForTheFlushOfAnother(t *testing.T) {
	const tablets, tabletBytes = 18, 17 << 20
	s := calm()
	s.BufferBytes = 2 * tablets * tabletBytes
	onStage(t, s, func(st *stage) {
		var cuts [][]byte
		for i := 1; i < tablets; i++ {
			cuts = append(cuts, number(i))
		}
		ctx := st.within(serviceLimit)
		st.must(st.admin.CreateTable(ctx, tern.Schema{Name: "archive", Families: []tern.Family{{Name: "f"}}}, cuts...))
		table := st.admin.Table("archive")
		for i := range tablets {
			st.must(st.admin.Move(ctx, "archive", number(i), st.owner.Name))
		}
		time.Sleep(3 * time.Minute) // Until they may be moved again.
		ctx = st.within(serviceLimit)
		for i := range tablets {
			st.must(table.Apply(ctx, append(number(i), 0), tern.Put("f", nil, 1000, make([]byte, tabletBytes))))
		}
		defer st.Intercept(func(s world.Step) world.Fate {
			if step(nil, "rename", nil)(s) {
				time.Sleep(1500 * time.Millisecond)
			}
			return world.Proceed
		})()
		st.tablets.Automatic = true
		st.must(st.admin.SetSettings(ctx, &st.tablets))

		for end := time.Now().Add(longAbsence); time.Now().Before(end); time.Sleep(200 * time.Millisecond) {
			for i := range tablets {
				_, err := table.Get(st.within(time.Second), number(i))
				st.must(err)
			}
		}
		moved := 0
		for _, row := range st.rows("archive") {
			if row.Owner.Name != st.owner.Name {
				moved++
			}
		}
		if moved < tablets/2 {
			st.t.Errorf("only %d tablets have moved, which proves nothing", moved)
		}
	})
}

func TestDoublingTheServersSpreadsManyTabletsInSeconds(t *testing.T) {
	t.Parallel()
	const each, limit = 1000, 10 * time.Second
	s := calm()
	s.Masters, s.Servers, s.CollectEvery, s.tablets.Automatic = 1, 2, time.Hour, true
	simulate(t, s, func(tr *trial) {
		var cuts [][]byte
		for i := 1; i < 2*each; i++ {
			cuts = append(cuts, number(i))
		}
		tr.must(tr.admin.CreateTable(tr.ctx, tern.Schema{Name: "archive", Families: []tern.Family{{Name: "f"}}}, cuts...))
		tr.underLoad(func() {
			for range 2 { // The second joins while tablets are on their way to the first.
				tr.servers = append(tr.servers, tr.addNodes(fmt.Sprint("newcomer", len(tr.servers)), 1, tr.servers[0].run)...)
				time.Sleep(time.Second / 2)
			}
			time.Sleep(limit)
			status, err := tr.admin.Status(tr.ctx)
			tr.must(err)
			for _, server := range status.Servers {
				if len(status.Servers) < 4 || server.Tablets < each/2*8/10 {
					t.Errorf("after %v, %s has %d tablets", limit, server.Name, server.Tablets)
				}
			}
		})
	})
}
