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

// withStuckWrite runs a test while a write of row b has been given up, and no disk takes it.
func withStuckWrite(t *testing.T, test func(*stage)) {
	onStage(t, calm(), func(st *stage) {
		for _, row := range []string{"a", "b", "c"} {
			st.put(row, "old")
		}
		for _, n := range st.stores {
			defer n.Disk().Stall()()
		}
		st.requireUnknown(st.admin.Table(notes).Apply(st.within(200*time.Millisecond), []byte("b"), note("stuck")))
		test(st)
	})
}

func TestBugAWriteThatCannotBeSyncedHoldsUpScansThatEndBeforeIt(t *testing.T) {
	withStuckWrite(t, func(st *stage) {
		scan := func(options ...tern.ReadOption) (rows string) {
			for row, err := range st.admin.Table(notes).Scan(st.within(2*time.Second), tern.All(), options...) {
				if err != nil {
					return rows + " and an error"
				}
				rows += string(row.Key)
			}
			return rows
		}
		testkit.Equal(st.t, "the first row", scan(tern.Limit(1)), "a")
		testkit.Equal(st.t, "the last row", scan(tern.Limit(1), tern.Reverse()), "c")
		testkit.Equal(st.t, "all rows", scan(), "a and an error")
		testkit.Equal(st.t, "all rows in reverse", scan(tern.Reverse()), "c and an error")
	})
}

func TestBugAWriteThatCannotBeSyncedHoldsUpReadsOfItsRow(t *testing.T) {
	withStuckWrite(t, func(st *stage) {
		if _, err := st.admin.Table(notes).Get(st.within(2*time.Second), []byte("b")); errors.Is(err, context.DeadlineExceeded) {
			testkit.KnownBug(t, 353)("the read got %v", err)
		} else {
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

// The get comes first, and so meets the doubt in a read by key.
func TestAGetWaitsForAWriteOfItsRowThatHasReturned(t *testing.T) {
	const patience, stall = 200 * time.Millisecond, 2 * time.Second
	onStage(t, calm(), func(st *stage) {
		st.put("a", "old")
		st.put("ab", "other")
		for _, store := range st.stores {
			time.AfterFunc(stall, store.SlowDisk(stall))
		}
		st.requireUnknown(put(st.within(patience), st.admin, "a", "new"))
		rows, err := st.admin.Table(notes).GetMany(st.within(serviceLimit), [][]byte{[]byte("a"), []byte("ab")})
		st.must(err)
		for i, want := range []string{"new", "other"} {
			value, _ := rows[i].Value("f", nil)
			testkit.Equal(st.t, "row "+string(rows[i].Key), string(value), want)
		}
	})
}
