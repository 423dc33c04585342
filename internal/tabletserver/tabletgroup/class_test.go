package tabletgroup

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/workclass"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc/late"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/storage/wal"
	"github.com/terntables/tern/internal/tabletserver/tabletgroup/commit"
)

// saturated is a machine with no idle core.
type saturated struct{}

func (saturated) Cores() float64 { return 4 }
func (saturated) Idle() float64  { return 0 }
func (saturated) Yield()         {}
func (saturated) Working(bool)   {}
func (saturated) SetServers(int) {}

// endlessCursor takes a microsecond for each cell.
type endlessCursor struct{ block.Cursor }

func (endlessCursor) Next() (block.Span, error) {
	time.Sleep(time.Millisecond)
	return block.Span{To: 1000}, nil
}

func TestALongScanDemotesItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tg := &Group{Config: Config{Scheduler: workclass.NewScheduler(saturated{})}}
		snapshot := &Snapshot{group: tg, class: readClass{Class: workclass.Interactive}}
		cursor := &classedCursor{Cursor: endlessCursor{}, ctx: t.Context(), snapshot: snapshot, bulkAfter: longReadCells}
		read := func() time.Duration {
			began := time.Now()
			for range longReadCells / 1000 {
				tg.Scheduler.NoteInteractive()
				_, _ = cursor.Next()
			}
			return time.Since(began)
		}
		if first, second := read(), read(); first != longReadCells*time.Microsecond || second < 3*first {
			t.Errorf("the first cells took %v, and as many again %v", first, second)
		}
	})
}

func TestABulkReadIsNotChargedForItsSlowCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := workclass.NewScheduler(saturated{})
		snapshot := &Snapshot{class: readClass{Class: workclass.Bulk, task: s.Begin(t.Context())}}
		for range 10 {
			s.NoteInteractive()
			time.Sleep(50 * time.Millisecond)
			snapshot.Sent(50 * time.Millisecond)
			snapshot.class.task.Yield()
		}
		if s.Waited() > 5*time.Millisecond {
			t.Errorf("it has waited for %v", s.Waited())
		}
	})
}

func TestWhichScansLookLongFromTheStart(t *testing.T) {
	tablet := keys.Range{Start: []byte("c"), End: []byte("f")}
	for _, c := range []struct {
		start, end    string
		reverse, want bool
	}{
		{"d", "e", false, false}, {"d", "g", false, false}, {"c", "g", false, true}, {"d", "", false, true},
		{"d", "", true, false}, {"", "e", true, true},
	} {
		if got := isSweep(keys.Set{{Start: []byte(c.start), End: []byte(c.end)}}, tablet, c.reverse); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestWritesAreBulkWorkOnlyBesideTheReadersOfOtherTables(t *testing.T) {
	for name, c := range map[string]struct {
		rates tableRates
		want  []ids.Table
	}{
		"one busy table":     {tableRates{1: {WritesPerS: 1e6, ReadsPerS: 1000}}, nil},
		"no reads":           {tableRates{1: {WritesPerS: 1e6}, 2: {WritesPerS: 1e6}}, nil},
		"a modest neighbour": {tableRates{1: {WritesPerS: 1e6, ReadsPerS: 1000}, 2: {WritesPerS: 1e4}}, nil},
		"a flood":            {tableRates{1: {WritesPerS: 1e6, ReadsPerS: 1000}, 2: {WritesPerS: 5e5, ReadsPerS: 5}}, []ids.Table{2}},
	} {
		if got := c.rates.flooded(); !slices.Equal(got, c.want) {
			t.Errorf("with %s, tables %v are flooded", name, got)
		}
	}
}

// B499.
func TestRelayedWritesToAFloodedTableAreBulkWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const flooded, other ids.Table = 7, 8
		ended, end := context.WithCancel(t.Context())
		end() // So each delivery is refused once it has had its turn.
		tg := &Group{ctx: ended, Config: Config{Scheduler: workclass.NewScheduler(saturated{}), Late: new(late.Guard)}, commits: commit.New(commit.Config{Log: new(wal.Writer)})}
		tg.totals.Store(&totals{flooded: []ids.Table{flooded}})
		var cells block.Block
		for range 1000 {
			cells.Add(&cell.Cell{Row: []byte("a"), Family: []byte("f"), Kind: cell.Put})
		}
		for _, table := range []ids.Table{other, flooded} {
			for range 500 {
				time.Sleep(time.Millisecond)
				tg.Scheduler.NoteInteractive()
				if _, _, err := tg.WriteShares(t.Context(), &wire.SharedWrite{Table: table, Cells: cells.Encode(nil, block.Fast)}, 0, nil); !errs.Is(err, errs.NotServing) {
					t.Fatal(err)
				}
			}
			if waited := tg.Scheduler.Waited(); (waited > 0) != (table == flooded) {
				t.Errorf("the deliveries of table %d have waited for %v", table, waited)
			}
		}
	})
}
