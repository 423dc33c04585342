package clustertest_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/cluster/replay"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/block/blocktest"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/test/clustertest"
)

// midReplay returns the server that is replaying another's log, or nil if the
// recovery from the victim's death was over before one was seen.
func (r *rig) midReplay(rows *catalog.Client, table string, victim *clustertest.Node) *clustertest.Node {
	for {
		waiting := false
		for _, row := range r.rows(rows, table) {
			if row.Replay.Writer != row.Owner.Incarnation && !r.dead[r.named(row.Owner.Name)] {
				return r.named(row.Owner.Name)
			}
			waiting = waiting || row.Owner.Name == victim.Name
		}
		if !waiting {
			return nil
		}
	}
}

func TestRecoverySurvivesASecondDeathHalfway(t *testing.T) {
	t.Parallel()
	for name, strike := range map[string]func(*rig, *clustertest.Node){
		"heir":   func(r *rig, worker *clustertest.Node) { r.kill(worker); r.StartServer() },
		"master": func(r *rig, _ *clustertest.Node) { r.kill(r.running(r.Masters)[0]); r.StartMaster(); r.connect() },
	} {
		t.Run(name, func(t *testing.T) {
			r := start(t, clustertest.Options{LogBytes: 4 << 20, CollectEvery: tiny.CollectEvery})
			load, rows := r.newLedger("t", 30), r.catalog()
			stop := load.keepWriting()
			for struck := 0; struck < 2; {
				for range 10 {
					load.write(500)
				}
				victim := r.owner("t")
				r.StartServer()
				r.kill(victim)
				if worker := r.midReplay(rows, "t", victim); worker != nil {
					strike(r, worker)
					struck++
				}
			}
			stop()
			load.verify()
			r.sound()
		})
	}
}

func TestNothingAcknowledgedIsLostWhenEveryMachineLosesPower(t *testing.T) {
	r := start(t, tiny)
	load, luck := r.newLedger("t", 9), testkit.Rand(t)
	for round := range 3 {
		stop := load.keepWriting()
		for range 5 {
			load.write(300)
		}
		for _, store := range r.Stores.Nodes {
			store.Freeze()
		}
		for _, store := range r.Stores.Nodes {
			if round == 0 {
				store.Crash(nil)
			} else {
				store.Crash(luck)
			}
		}
		for _, n := range slices.Concat(r.running(r.Servers), r.running(r.Masters)) {
			r.kill(n)
		}
		for _, store := range r.Stores.Nodes {
			store.Start()
		}
		r.StartMaster()
		for range 3 {
			r.StartServer()
		}
		r.connect()
		stop()
		load.verify()
	}
	r.sound()
}

func TestAFencedServerAcknowledgesAndAnswersNothingAndThenRejoins(t *testing.T) {
	r := start(t, clustertest.Options{})
	table := r.create("t")
	r.must(table.Apply(r.ctx, key(1), tern.Put("f", nil, 0, []byte("old"))))
	// The catalog must be elsewhere, or the server's first sign of the fence would come through it.
	roots, err := r.Registry.Roots(r.ctx)
	r.must(err)
	r.move("t", key(1), r.Servers[slices.IndexFunc(r.Servers, func(n *clustertest.Node) bool { return n.Name != roots[0].Location.Owner.Name })])
	at := r.rows(r.catalog(), "t")[0].Location

	calls := map[string]func() error{
		"read": func() error {
			call, err := wire.Read.Open(r.ctx, r.pool, at.Owner.Addr, &wire.ReadRequest{Table: at.Table, Ranges: keys.Set{{}}})
			if err != nil {
				return err
			}
			defer call.Close()
			return call.RecvValue(new(wire.Chunk))
		},
		"write": func() error {
			cells := blocktest.Block([]cell.Cell{{Row: key(2), Family: []byte("f"), Kind: cell.Put}})
			reply, err := wire.Write.Call(r.ctx, r.pool, at.Owner.Addr, &wire.WriteRequest{Table: at.Table, Cells: cells.Encode(nil, block.Fast)})
			if err == nil && len(reply.Failures) > 0 {
				return reply.Failures[0].Error
			}
			return err
		},
		"check that writes nothing": func() error {
			_, err := wire.CheckAndMutate.Call(r.ctx, r.pool, at.Owner.Addr,
				&wire.CheckAndMutateRequest{Table: at.Table, Row: key(1), Else: []cell.Cell{{Kind: cell.DeleteRow}}})
			return err
		},
	}
	// Whichever call comes first tells the server of the fence, so each gets a turn.
	for name, call := range calls {
		r.move("t", key(1), r.named(at.Owner.Name))
		r.eventually(func() error { _, err := table.Get(r.ctx, key(1)); return err })
		servers, err := r.Registry.Servers(r.ctx)
		r.must(err)
		victim := servers[slices.IndexFunc(servers, func(s registry.Server) bool { return s.Name == at.Owner.Name })]
		r.must(r.Registry.Evict(r.ctx, victim))
		r.eventually(func() error {
			if fate, err := r.Registry.Fate(r.ctx, victim.Incarnation); err != nil || fate == registry.Alive || fate == registry.Dead {
				return fmt.Errorf("its fate is %q: %w", fate, err)
			}
			return nil
		})
		err = call()
		worker := r.owner("t")
		if err == nil && worker.Name != victim.Name || errs.KindOf(err).Final() {
			t.Errorf("the fenced server's answer to a %s was %v", name, err)
		}
		if row, getErr := table.Get(r.ctx, key(2)); getErr != nil || err != nil && len(row.Cells) > 0 {
			t.Errorf("the fenced server's write left %v, %v", row, getErr)
		}
		r.must(table.Delete(r.ctx, key(2)))
		r.eventually(func() error {
			servers, err := r.Registry.Servers(r.ctx)
			if err == nil && len(servers) < len(r.Servers) {
				err = errors.New("the fenced server has not joined again")
			}
			return err
		})
	}
	r.move("t", key(1), r.named(at.Owner.Name))
	if row, err := table.Get(r.ctx, key(1)); err != nil || len(row.Cells) != 1 {
		t.Errorf("the row is now %v, %v", row, err)
	}
}

func TestServersThatAllStopAtOnceLoseNothing(t *testing.T) {
	r := start(t, tiny)
	load := r.newLedger("t", 12)
	load.write(1000)
	stopped := make(chan struct{})
	for _, server := range r.Servers {
		go func() { server.Stop(); stopped <- struct{}{} }()
	}
	for range r.Servers {
		select {
		case <-stopped:
		case <-time.After(timeout):
			t.Fatal("a server does not stop")
		}
	}
	r.StartServer()
	load.verify()
}

func TestAReplayEndsWhenItsTableIsDropped(t *testing.T) {
	r := start(t, clustertest.Options{Servers: 1})
	r.create("t")
	rows := r.catalog()
	worker := r.rows(rows, "t")[0].Owner
	// The collector deletes the log of a dropped table, so such a replay could never finish.
	const lost = 1 << 40
	row := r.rewriteRow(rows, "t", func(row *catalog.Row) { row.Replay.Writer = lost })
	plan := &replay.Plan{
		ID: "p", Workers: []string{worker.Addr}, Assignments: []replay.Assignment{{Table: row.Table}},
		Segments: []registry.Segment{{File: ids.File{Volume: 1, Writer: lost, Seq: 1}, First: 1, Last: 1, Bytes: 100, Closed: true}},
	}
	opened := make(chan error, 1)
	open := func() {
		opened <- second(control.Open.Call(r.ctx, r.pool, worker.Addr, &control.For[control.OpenRequest]{
			Incarnation: worker.Incarnation,
			Request:     control.OpenRequest{Tables: []schema.Table{{ID: row.Table, Version: 1}}, Rows: []catalog.Row{row}, Plan: plan},
		}))
	}
	go open()
	for r.rows(rows, "t")[0].Owner != worker {
		select {
		case err := <-opened: // The server passes over a row for which the master's own claim is under way.
			r.must(err)
			go open()
		case <-time.After(time.Millisecond):
		}
	}
	r.must(r.client.DropTable(r.ctx, "t"))
	r.must(<-opened)
}
