package registry

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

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
