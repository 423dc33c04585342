package registry

import (
	"errors"
	"fmt"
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

// Each outage of all machines leaves two steps.
func TestBugMovesFillTheRecordOfTheTime(t *testing.T) {
	var r clock.Record
	for i := range int64(20_000) {
		r.Steps = append(r.Steps, clock.Step{Kind: clock.Move, Run: 18e14 + i, Heard: 18e14 + i, Offset: i * 1e10})
	}
	if err := kv.CheckSize(nil, putWatermark(Watermark{}, r)); err != nil {
		testkit.KnownBug(t, 428)("after 10,000 outages the time cannot be published: %v", err)
	}
}
