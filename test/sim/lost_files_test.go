package sim

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/lsm/tablet"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/test/sim/world"
)

// One file of the catalog has no sound copy left. What it held is gone, but after the commands that
// give up lost data, the cluster must be of use again.
func TestBugALostFileOfTheCatalogLeavesNoWayBack(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		roots, err := st.registry.Roots(st.ctx)
		st.must(err)
		st.must(st.order(st.within(serviceLimit), control.Order{Verb: control.Flush}, roots[0].Location))
		roots, err = st.registry.Roots(st.ctx)
		st.must(err)
		root, err := catalog.Decode[catalog.Row](roots[0].Stored)
		st.must(err)
		lost := slices.Collect(root.Contents.Files())[0]
		for _, store := range st.stores {
			store.Disk().Damage(func(name string, data []byte) []byte {
				if parsed, ours := storefmt.ParseName(name); ours && parsed.File == lost {
					return make([]byte, len(data))
				}
				return data
			})
		}
		st.cataloger.kill()()
		time.Sleep(serviceLimit)

		_ = st.admin.AcceptLoss(st.within(serviceLimit), st.cataloger.Name)
		if err := st.admin.DropTable(st.within(serviceLimit), notes); err != nil {
			st.t.Errorf("a table whose rows in the catalog are lost cannot be dropped: %v", err)
		}
		st.must(st.admin.CreateTable(st.within(serviceLimit), tern.Schema{Name: "new", Families: []tern.Family{{Name: "f"}}}))
		st.must(st.admin.Table("new").Put(st.within(serviceLimit), []byte("a"), "f", nil, []byte("value")))
	})
}

// Most masters freeze for a few seconds, and no server comes to harm. If all are fenced for that, every
// log must be replayed at once, which takes over a minute if the logs are large.
func TestBugAFreezeOfTheMastersCostsEveryServerARecovery(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "before")
		before := st.rows(notes)[0].Owner
		regain := st.LoseQuorum()
		time.Sleep(lapse)
		regain()
		st.ExpireLeases() // As etcd does when its leader wakes.
		time.Sleep(lapse)
		st.expect("a", "before")
		if now := st.rows(notes)[0].Owner; now != before {
			testkit.KnownBug(t, 82)("the tablet of a healthy server was recovered: it went from %+v to %+v", before, now)
		}
	})
}

// The master must not hold the rows of all of a table's tablets at once. Here each of 100 tablets of the catalog has one,
// and they have one owner, who is sent what the master holds as one order.
func TestBugAChangeReadsAllOfATablesRowsAtOnce(t *testing.T) {
	s := calm()
	s.rate = 1
	onStage(t, s, func(st *stage) {
		st.spreadOverTheCatalog()
		var orders atomic.Int64
		defer st.Intercept(func(s world.Step) world.Fate {
			if step(st.master.Host, string(control.Do), st.owner.Host)(s) {
				orders.Add(1)
			}
			return world.Proceed
		})()
		st.must(st.admin.Flush(st.within(serviceLimit), notes))
		if orders.Load() < 4 {
			st.t.Errorf("the rows of 101 tablets of the catalog went out in %d orders", orders.Load())
		}
		if rows := st.rows(notes); rows[len(rows)-1].Bytes == 0 {
			st.t.Error("the last tablet was not flushed")
		}
	})
}

// The drops of a client that is nearer must not overtake another's without end.
func TestBugADropOfRowsIsOvertakenWithoutEnd(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		far, err := st.connect(st.within(serviceLimit))
		st.must(err)
		farHost := st.clients[len(st.clients)-1]
		defer st.Intercept(func(s world.Step) world.Fate {
			if s.Host == farHost && s.What == string(wire.DropRows) {
				time.Sleep(900 * time.Millisecond)
			}
			return world.Proceed
		})()
		st.must(far.DropRows(st.within(serviceLimit), notes, tern.Prefix([]byte("c")))) // By itself it is near enough.
		keepDropping := func(ctx context.Context) {
			for ctx.Err() == nil {
				_ = st.admin.DropRows(ctx, notes, tern.Prefix([]byte("b")))
			}
		}
		defer st.inBackground(keepDropping)()
		st.must(far.DropRows(st.within(serviceLimit), notes, tern.Prefix([]byte("c"))))
	})
}

// The catalog's server freezes for less than its lease, just as a paused tablet commits. The tablet's own server runs.
func TestBugACatalogThatFreezesAtTheCommitStallsATablet(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		longest := st.longestWaits(func() {
			frozen := st.before(step(st.receiver.Host, "catalog.swap", nil), func() func() {
				time.AfterFunc(election, st.cataloger.Pause())
				return func() {}
			})
			st.insist(stoppers["move"])
			st.await(frozen)
		})
		if max(longest.write, longest.read) > time.Second {
			testkit.KnownBug(t, 104)("a write waited %v, and a read %v", longest.write, longest.read)
		}
	})
}

// spreadOverTheCatalog cuts the notes into over 100 tablets, and the catalog between their rows.
func (st *stage) spreadOverTheCatalog() {
	st.put("z", "value")
	var cuts, seams [][]byte
	table := st.rows(notes)[0]
	for i := range 100 {
		cuts = append(cuts, fmt.Appendf(nil, "a%03d", i))
		seams = append(seams, wire.CatalogKey(table.Table, cuts[i]))
	}
	st.must(st.order(st.within(serviceLimit), control.Order{Verb: control.Split, Keys: cuts}, table.Location))
	roots, err := st.registry.Roots(st.ctx)
	st.must(err)
	st.must(st.order(st.within(serviceLimit), control.Order{Verb: control.Split, Keys: seams}, roots[0].Location))
	time.Sleep(time.Second)
}

// One file of a tablet has no sound copy left, so its compactions fail, and with pushback off it grows deeper than an
// recovery worker will serve. Then its server dies. The recovery worker tries the same compaction for ever, and holds the change locks meanwhile.
func TestBugADeepTabletWithALostFileStopsItsRecovery(t *testing.T) {
	s := calm()
	s.tablets.Pushback = false
	onStage(t, s, func(st *stage) {
		flush := func(n int) {
			var b tern.Batch
			for device := range 40 {
				b.Put(fmt.Appendf(nil, "a%02d#%02d", device, n), "f", nil, 1000, []byte(noise(50)))
			}
			st.must(st.admin.Table(notes).Write(st.within(serviceLimit), &b))
			st.must(st.admin.Flush(st.within(serviceLimit), notes))
			time.Sleep(time.Second)
		}
		flush(0)
		lost := st.rows(notes)[0].Contents.Slices[0].Section.File
		for _, store := range st.stores {
			store.Disk().Damage(func(name string, data []byte) []byte {
				if parsed, ours := storefmt.ParseName(name); ours && parsed.File == lost {
					return make([]byte, len(data))
				}
				return data
			})
		}
		st.owner.kill() // So that no cache has the file.
		st.awaitWorkers()
		for _, table := range []string{notes, st.traffic.Contested, st.traffic.Ledger} {
			for _, row := range st.rows(table) {
				st.must(st.admin.Move(st.within(serviceLimit), table, append(row.Range.Start, 0), st.receiver.Name))
			}
		}
		for n := 1; n < 25; n++ {
			flush(n)
		}
		st.put("z", "in another tablet")

		st.receiver.kill()
		for _, table := range []string{notes, st.traffic.Ledger} {
			if _, err := st.admin.Table(table).Get(st.within(2*serviceLimit), []byte("z")); err != nil {
				st.t.Errorf("a sound tablet of %s is not recovered: %v", table, err)
			}
		}
		st.eventually(2*serviceLimit, func(ctx context.Context) error { return st.admin.DropTable(ctx, notes) })
	})
}

// Two files of a tablet have no sound copy left, so its compactions fail and it comes to refuse writes. docs/operating/storage.md
// says to drop the keys of each. The second drop waits for a compaction, and that fails on the file which it is to remove.
func TestBugTheDropOfALostFilesKeysWaitsForEver(t *testing.T) {
	testkit.Slow(t)
	onStage(t, calm(), func(st *stage) {
		flushed := func(row func(device int) string) error {
			var b tern.Batch
			for device := range 40 {
				b.Put([]byte(row(device)), "f", nil, 1000, []byte(noise(50)))
			}
			if err := st.admin.Table(notes).Write(st.within(2*time.Second), &b); err != nil {
				return err
			}
			return st.admin.Flush(st.within(2*time.Second), notes)
		}
		for _, prefix := range []string{"a10", "a20"} {
			st.must(flushed(func(i int) string { return fmt.Sprintf("%s#%02d", prefix, i) }))
		}
		lost := st.rows(notes)[0].Contents.Slices
		for _, store := range st.stores {
			store.Disk().Damage(func(name string, data []byte) []byte {
				parsed, ours := storefmt.ParseName(name)
				if ours && slices.ContainsFunc(lost, func(s tablet.Slice) bool { return s.Section.File == parsed.File }) {
					return make([]byte, len(data))
				}
				return data
			})
		}
		st.owner.kill() // So that no cache has the files.
		st.awaitWorkers()
		for n := 0; n < 30 && flushed(func(device int) string { return fmt.Sprintf("a%02d@%02d", device, n) }) == nil; n++ {
			time.Sleep(time.Second)
		}

		for i, s := range lost {
			if err := st.admin.DropRows(st.within(5*serviceLimit), notes, tern.Range(s.Range.Start, s.Range.End)); err != nil {
				st.t.Fatalf("the keys of lost file %d of %d cannot be dropped: %v", i+1, len(lost), err)
			}
		}
		st.eventually(serviceLimit, func(ctx context.Context) error { return put(ctx, st.admin, "a", "written again") })
	})
}

// The tablet serves its other keys, and so may be hot or grow. A split moves no data, but it measures each piece's share of every file.
func TestBugATabletWithALostFileCannotSplit(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("c1", "lost")
		st.put("c9", "lost")
		flushOnce(st, notes)
		lost := st.rows(notes)[0].Contents.Slices[0].Section.File
		for _, store := range st.stores {
			store.Disk().Damage(func(name string, data []byte) []byte {
				if parsed, ours := storefmt.ParseName(name); ours && parsed.File == lost {
					return make([]byte, len(data))
				}
				return data
			})
		}
		st.owner.kill() // So that no cache has the file.
		st.awaitWorkers()
		st.put("a", "sound")
		st.must(st.admin.Split(st.within(serviceLimit), notes, []byte("b")))
		st.expect("a", "sound")
		st.must(st.admin.Split(st.within(serviceLimit), notes, []byte("c5")))
		for _, row := range []string{"c1", "c9"} {
			if got, err := get(st.within(5*time.Second), st.admin, row); err == nil {
				t.Errorf("the file is lost, and yet row %q is %q", row, got)
			}
		}
	})
}

// A size that was only guessed must not cost a piece its share of the file.
func TestALostFileThatReturnsAfterSplitsHasAllItsRows(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		rows := []string{"c1", "c5", "c9"}
		for _, row := range rows {
			st.put(row, "found")
		}
		flushOnce(st, notes)
		lost := st.rows(notes)[0].Contents.Slices[0].Section.File
		invert := func() {
			for _, store := range st.stores {
				store.Disk().Damage(func(name string, data []byte) []byte {
					if parsed, ours := storefmt.ParseName(name); ours && parsed.File == lost {
						for i := range data {
							data[i] ^= 0xff
						}
					}
					return data
				})
			}
		}
		invert()
		st.owner.kill()
		st.awaitWorkers()
		for _, key := range []string{"c5", "c5\x00", "c9"} {
			st.must(st.admin.Split(st.within(serviceLimit), notes, []byte(key)))
		}
		_ = st.admin.Compact(st.within(5*time.Second), notes)
		time.Sleep(time.Minute) // For the collector.
		invert()
		for _, row := range rows {
			st.expect(row, "found")
		}
	})
}

// B63. A tablet keeps dropped ranges until a compaction has applied them, and a lost file lets none do that. Long keys stand in for a thousand drops.
func TestBugEarlierDropsBlockTheDropOfALostFilesKeys(t *testing.T) {
	s := calm()
	s.tablets.Pushback = false
	onStage(t, s, func(st *stage) {
		flush := func(rows ...string) {
			for _, row := range rows {
				st.put(row, noise(50))
			}
			st.must(st.admin.Flush(st.within(serviceLimit), notes))
		}
		flush("c1", "c9")
		lost := st.rows(notes)[0].Contents.Slices[0]
		for _, store := range st.stores {
			store.Disk().Damage(func(name string, data []byte) []byte {
				if parsed, ours := storefmt.ParseName(name); ours && parsed.File == lost.Section.File {
					return make([]byte, len(data))
				}
				return data
			})
		}
		st.owner.kill() // So that no cache has the file.
		st.awaitWorkers()
		for range 12 { // From now on every compaction begins with that file.
			flush("a", "d")
		}

		for _, length := range []int{3000, 300, 30, 0} {
			for i := range 15 {
				prefix := fmt.Sprintf("b%d-%02d%s", length, i, strings.Repeat("k", length))
				if st.admin.DropRows(st.within(5*time.Second), notes, tern.Prefix([]byte(prefix))) != nil {
					break
				}
			}
		}
		st.must(st.admin.DropRows(st.within(2*serviceLimit), notes, tern.Range(lost.Range.Start, lost.Range.End)))
	})
}
