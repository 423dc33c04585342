package sim

// These are siblings of bugs whose first case has been fixed.

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/test/sim/world"
)

// B26. All machines have been frozen for a day, and NTP sets one clock first. That machine dies, and a spare
// takes its place, before NTP sets the others. The writes in between are to get their whole age.
func TestBugALeapIsForgottenWhenItsMachineIsReplaced(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		first := v.ownerOf("a")
		skew(day, first)
		time.Sleep(5 * time.Second)
		clear(v.acknowledged)
		v.ahead = []string{"a", "z"}
		v.writeFor(3 * time.Second)
		first.kill()
		v.servers = append(v.servers, v.addNodes("spare", 1, first.run)...)
		time.Sleep(20 * time.Second)
		for _, n := range v.nodes() {
			if n != first {
				skew(day, n)
			}
		}
		time.Sleep(time.Minute)
		v.requireTimeAhead()
		v.requireVersions()
	})
}

// B59. A server that is stopping cannot reach its receiver, so the master passes a tablet on. Just then the masters lose that receiver too.
func TestBugAnUnreachableReceiverKeepsAStoppedServersTablet(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		defer st.sever(hostsOf(st.owner), hostsOf(st.receiver))()
		cut := st.before(step(st.master.Host, string(control.Open), st.receiver.Host), func() func() {
			return st.sever(hostsOf(st.masters...), hostsOf(st.receiver))
		})
		defer cut.end()
		st.owner.terminate()
		st.await(cut)
		st.eventually(serviceLimit, func(ctx context.Context) error {
			for _, table := range []string{notes, st.traffic.Contested, st.traffic.Ledger} {
				for _, err := range st.admin.Table(table).Scan(ctx, tern.All()) {
					if err != nil {
						return err
					}
				}
			}
			return nil
		})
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

// B53. Some copy of a backup is always under way, so there is no moment without one that has not been surveyed.
func TestBugCopiesOfBackupsWithoutAPauseStarveCollector(t *testing.T) {
	onArchive(t, tern.Rule{}, 2, func(a archive) {
		a.must(a.admin.CreateTable(a.ctx, tern.Schema{Name: "small", Families: []tern.Family{{Name: "f"}}}))
		_, err := a.admin.CreateBackup(a.ctx, "source", "small", time.Time{})
		a.must(err)
		a.each(archiveRows, true, func(b *tern.Batch, i int) { b.Add(number(i), putNoise(0, time.Now(), 1000)) })
		before := a.onDisk()
		pages := step(a.masters[0].Host, "catalog.list", nil)
		defer a.Intercept(func(s world.Step) world.Fate {
			if pages(s) {
				time.Sleep(time.Second)
			}
			return world.Proceed
		})()
		for script := range 4 {
			defer a.inBackground(func(ctx context.Context) {
				time.Sleep(time.Duration(script) * 1300 * time.Millisecond)
				for i := 0; ctx.Err() == nil; i++ {
					_, _ = a.admin.CopyBackup(ctx, fmt.Sprint("c", script, "-", i), "source", time.Time{})
					_ = a.admin.DeleteBackup(ctx, fmt.Sprint("c", script, "-", i-1))
				}
			})()
		}
		time.Sleep(30 * time.Second)
		a.must(a.admin.DropTable(a.ctx, "archive"))
		for began := time.Now(); a.onDisk() > before/2; time.Sleep(5 * time.Second) {
			if time.Since(began) > 2*time.Minute {
				t.Fatalf("%d bytes are still stored, of %d", a.onDisk(), before)
			}
		}
	})
}

// B115. No one tablet's buffer is large for the room that is left, but the file that they share is. The flush wins the race in most trials.
func TestBugAFlushOfManyTabletsTakesItsLogsRoom(t *testing.T) {
	const tablets, trials = 32, 6
	for trial := range trials {
		t.Run(fmt.Sprint(trial), func(t *testing.T) {
			onStage(t, smallDisks(), func(st *stage) {
				var cuts [][]byte
				for i := 1; i < tablets; i++ {
					cuts = append(cuts, number(i))
				}
				st.must(st.admin.CreateTable(st.ctx, tern.Schema{Name: bulk, Families: []tern.Family{{Name: "f"}}}, cuts...))
				var b tern.Batch
				for i := range tablets {
					st.must(st.admin.Move(st.ctx, bulk, number(i), st.owner.Name))
					value := make([]byte, 9<<20/tablets)
					_, _ = rand.Read(value)
					b.Put(number(i), "f", nil, 1000, value)
				}
				before := st.incarnations()
				for _, n := range st.stores {
					defer st.delayLogs(n, 50*time.Millisecond, "write", "sync")()
				}
				err := st.admin.Table(bulk).Write(st.within(serviceLimit), &b) // Some of it may be refused.
				time.Sleep(15 * time.Second)
				if fenced := st.fenced(before); len(fenced) > 0 {
					t.Errorf("%v gave up its log, and the write ended with: %v", fenced, err)
				}
			})
		})
	}
}
