package sim

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
)

// B235. The change is in the log when its call returns, and durable only later.
func TestARowDoesNotChangeAfterItsWriteHasReturned(t *testing.T) {
	const patience, stall = 200 * time.Millisecond, 2 * time.Second
	for kind, change := range lateChanges {
		for _, how := range []string{"cancelled", "timed out"} {
			t.Run(kind+" "+how, func(t *testing.T) {
				onStage(t, calm(), func(st *stage) {
					table := st.admin.Table(notes)
					read := func() (string, int64) {
						rows, err := table.Count(st.within(serviceLimit), tern.All())
						st.must(err)
						row, err := table.Get(st.within(serviceLimit), []byte("a"))
						st.must(err)
						value, _ := row.Value("f", nil)
						return string(value), rows
					}
					st.put("a", "old")
					st.put("ab", "other")
					for _, store := range st.stores {
						time.AfterFunc(stall, store.SlowDisk(stall))
					}
					began := time.Now()
					ctx, cancel := context.WithTimeout(st.within(serviceLimit), map[string]time.Duration{"cancelled": time.Minute, "timed out": patience}[how])
					time.AfterFunc(patience+time.Millisecond, cancel)
					if err := change(ctx, table); !errors.Is(err, tern.ErrUnknown) {
						st.t.Fatalf("the change got %v", err)
					}
					if st.expect("ab", "other"); time.Since(began) >= stall {
						st.t.Error("a read of another row waited too")
					}
					value, rows := read()
					time.Sleep(5 * stall)
					laterValue, laterRows := read()
					testkit.Equal(st.t, "the value once the call had returned", value, laterValue)
					testkit.Equal(st.t, "the rows once the call had returned", rows, laterRows)
					if laterValue == "old" {
						st.t.Error("the change was never logged")
					}
				})
			})
		}
	}
}

func TestBugAWriteThatCannotBeSyncedHoldsUpScansThatEndBeforeIt(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "old")
		for _, n := range st.stores {
			defer n.Disk().Stall()()
		}
		st.requireUnknown(st.admin.Table(notes).Apply(st.within(200*time.Millisecond), []byte("b"), note("stuck")))
		for _, err := range st.admin.Table(notes).Scan(st.within(2*time.Second), tern.All(), tern.Limit(1)) {
			if errors.Is(err, context.DeadlineExceeded) {
				testkit.KnownBug(t, 353)("the scan got %v", err)
				return
			}
			st.must(err)
		}
	})
}

// The drop's commit is on its way to the catalog when its call times out.
func TestARowDoesNotVanishAfterItsDropHasReturned(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "old")
		st.must(st.admin.Flush(st.within(serviceLimit), notes))
		st.before(step(st.owner.Host, "catalog.swap", nil), func() func() {
			time.AfterFunc(2500*time.Millisecond, st.cataloger.Pause())
			return func() {}
		})
		st.requireUnknown(st.admin.DropRows(st.within(500*time.Millisecond), notes, tern.Prefix([]byte("a"))))
		first, err := get(st.within(serviceLimit), st.admin, "a")
		st.must(err)
		time.Sleep(10 * time.Second)
		st.expect("a", "")
		testkit.Equal(st.t, "the row once the call had returned", first, "")
	})
}
