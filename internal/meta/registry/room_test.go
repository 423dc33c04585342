package registry

import (
	"errors"
	"fmt"
	"runtime/debug"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/kv/memkv"
	"github.com/terntables/tern/internal/model/schema"
)

// B18: tables and backups with large definitions could fill etcd with live data, which no compaction removes.
func TestTheRecordsOfTablesAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := t.Context()
		lease, term := lead(ctx, New(memkv.New()), "m")
		defer lease.Release()
		large := func(name string) Table {
			return Table{Table: schema.Table{Name: name, Backup: &schema.Backup{CopyOf: strings.Repeat("x", 1<<20)}}, Stage: Ready}
		}
		var last Table
		for _, prefix := range []string{schema.BackupTable("b"), "t"} { // Backups take no room from tables.
			for i := range maxTableBytes>>20 - 1 {
				last = must(term.PutTable(ctx, large(fmt.Sprint(prefix, i))))
			}
			if _, err := term.PutTable(ctx, large(prefix)); !errors.Is(err, ErrNoRoom) {
				t.Fatalf("one more than there is room for: %v", err)
			}
		}
		last = must(term.PutTable(ctx, last))
		last.Stage = Dropping
		check(term.DeleteTable(ctx, must(term.PutTable(ctx, last))))
		time.Sleep(recountAfter)
		must(term.PutTable(ctx, large("t")))
	})
}

// afterDailyMoves returns a record whose offset has changed once a day.
func afterDailyMoves(days int, by func(day int) time.Duration) clock.Record {
	r := clock.Record{Run: 18e14, VouchedFrom: 1}
	pass := func(d time.Duration) (old clock.Record) {
		old = r
		r.Run += d.Microseconds()
		r.Heard = r.Run
		return old
	}
	for day := range days {
		old := pass(8 * time.Hour)
		r.AddStep(clock.Move, r.Offset()+by(day).Microseconds(), old)
		r.FoldMoves(old)
		r.AddKnown(pass(time.Second))
	}
	return r
}

// B428. A laptop is off every night, and now and then its clock is set back.
func TestBugMovesFillTheRecordOfTheTime(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(4000)) // Each step copies the rest.
	r := afterDailyMoves(10_000, func(day int) time.Duration {
		if day%10 == 9 {
			return -time.Hour
		}
		return 16 * time.Hour
	})
	if err := kv.CheckSize(nil, putWatermark(Watermark{}, r)); err != nil || len(r.Steps) > 3200 {
		t.Errorf("after 10,000 moves the record has %d steps: %v", len(r.Steps), err)
	}
}

func TestBugMovesBackFillTheRecordOfTheTime(t *testing.T) {
	const moves = 1500
	if r := afterDailyMoves(moves, func(int) time.Duration { return -3 * time.Second }); len(r.Steps) == r.Count() {
		testkit.KnownBug(t, 572)("the record keeps every one of %d moves back", moves)
	}
}
