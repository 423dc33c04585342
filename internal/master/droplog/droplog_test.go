package droplog

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/master/lead"
	"github.com/terntables/tern/internal/meta/kv/memkv"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/wire"
)

const testLimit = 16 << 10

type plainTime struct{ lead.ClusterTime }

func (plainTime) Now() time.Time { return time.Now() }

// rig is a series of leaders' logs, for two tables.
type rig struct {
	*Log
	t           *testing.T
	term        *registry.Term
	quiet, busy schema.Table
	ticket      ids.Ticket
}

func newRig(t *testing.T) *rig {
	reg := registry.New(memkv.New())
	testkit.Check(t, reg.FoundAs(t.Context(), "TEST", registry.Founding{}))
	r := &rig{t: t, quiet: schema.Table{ID: 5, Name: "quiet"}, busy: schema.Table{ID: 6, Name: "busy"}, ticket: 10}
	lease, err := reg.NewLease(t.Context(), time.Hour)
	testkit.Check(t, err)
	t.Cleanup(lease.Release)
	r.term, err = reg.Campaign(t.Context(), lease, "master", "master:1")
	testkit.Check(t, err)
	for _, table := range []schema.Table{r.quiet, r.busy} {
		_, err := r.term.PutTable(t.Context(), registry.Table{Table: table, Stage: registry.Ready, BeganEmpty: true})
		testkit.Check(t, err)
	}
	r.restart()
	return r
}

func (r *rig) restart() {
	r.Log = Start(&lead.Term{Ctx: r.t.Context(), Registry: r.term.Registry, AsLeader: r.term, Time: plainTime{}, Log: slog.Default()}, testLimit)
}

func (r *rig) drop(table *schema.Table, rows keys.Set, earlier ids.Ticket, complete bool) ids.Ticket {
	r.ticket++
	id, err := r.Record(r.t.Context(), table, rows, r.ticket, earlier, func() bool { return complete })
	testkit.Check(r.t, err)
	return id
}

func (r *rig) list(table ids.Table) []wire.Drop {
	drops, err := r.List(context.Background(), func(d *registry.Drop) bool { return d.Table == table })
	testkit.Check(r.t, err)
	return drops
}

// The model has every drop that was made, and whether an erasure has covered it.
func TestAFullRecordStaysWithinItsLimitAndLeavesNoDropUnerased(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, dice, ctx := newRig(t), testkit.Rand(t), t.Context()
		r.drop(&r.quiet, keys.Set{keys.Prefix([]byte("audited"))}, 0, true)
		erased := map[ids.Ticket]bool{}
		var running []Unerased
		var began int64
		var covered []ids.Ticket
		for range 1500 {
			switch time.Sleep(time.Second); dice.IntN(60) {
			case 0:
				testkit.Check(t, r.Tidy(ctx))
				r.restart()
				running, covered = nil, nil
			case 1:
				all, err := r.Unerased(ctx)
				testkit.Check(t, err)
				running, began, covered = all[r.busy.ID], time.Now().UnixMicro(), slices.Collect(maps.Keys(erased))
			case 2:
				r.Erased(running, began)
				for _, id := range covered {
					erased[id] = true
				}
			default:
				var rows []keys.Range
				for range 1 + dice.IntN(20) {
					rows = append(rows, keys.Prefix(fmt.Append(nil, dice.Uint64())))
				}
				erased[r.drop(&r.busy, keys.NewSet(rows...), 0, true)] = false
			}
			listed, forgotten := r.list(r.busy.ID), wire.Drop{Erased: 1}
			if len(listed) > 0 && listed[0].ID == 0 {
				forgotten, listed = listed[0], listed[1:]
			}
			testkit.Equal(t, "the drops that are listed or counted", len(listed)+forgotten.Forgotten, len(erased))
			for id, gone := range erased {
				record := forgotten
				if i := slices.IndexFunc(listed, func(d wire.Drop) bool { return d.ID == id }); i >= 0 {
					record = listed[i]
				}
				if record.Erased != 0 && !gone {
					t.Fatalf("drop %d has not been erased, and its record is %+v", id, record)
				}
			}
			stored, err := r.Registry.Drops(ctx)
			testkit.Check(t, err)
			bytes := 0
			for _, d := range stored {
				if d.ID != 0 {
					bytes += d.Size()
				}
			}
			if bytes > testLimit {
				t.Fatalf("etcd has %d bytes of records", bytes)
			}
		}
		if quiet := r.list(r.quiet.ID); len(quiet) != 1 || quiet[0].ID == 0 || r.list(r.busy.ID)[0].Forgotten < 1000 {
			t.Errorf("the quiet table has %+v, and the busy one has forgotten %d", quiet, r.list(r.busy.ID)[0].Forgotten)
		}
	})
}

func TestTheRequestsOfOneDropShareARecordThatIsErasedOnlyAfterTheLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, a, b := newRig(t), keys.Prefix([]byte("a")), keys.Prefix([]byte("b"))
		id := r.drop(&r.quiet, keys.Set{a, b}, 0, false)
		time.Sleep(2 * settleTime)
		before, err := r.Unerased(t.Context())
		testkit.Check(t, err)
		if r.drop(&r.quiet, keys.Set{keys.Prefix([]byte("c"))}, id, true) == id {
			t.Error("other rows were dropped under its record")
		}
		testkit.Equal(t, "the record of its second request", r.drop(&r.quiet, keys.Set{b}, id, true), id)
		r.Erased(before[r.quiet.ID], time.Now().UnixMicro())
		if record := r.list(r.quiet.ID)[0]; len(before[r.quiet.ID]) != 1 || !record.Complete || record.Erased != 0 {
			t.Errorf("its record is %+v", record)
		}
	})
}
