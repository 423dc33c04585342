package sim

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/test/sim/world"
)

// smallDisks has room for a log of about 11 MiB, and for the file that it is flushed to.
func smallDisks() setting {
	s := calm()
	s.capacity, s.BufferBytes = 24<<20, 4<<20
	return s
}

const bulk = "bulk"

// createBulk makes a table with one tablet on each server. The rows are named after the servers.
func (st *stage) createBulk() {
	var cuts [][]byte
	for _, n := range st.servers[1:] {
		cuts = append(cuts, []byte(n.Name))
	}
	st.must(st.admin.CreateTable(st.ctx, tern.Schema{Name: bulk, Families: []tern.Family{{Name: "f"}}}, cuts...))
	for _, n := range st.servers {
		st.must(st.admin.Move(st.ctx, bulk, []byte(n.Name), n.Name))
	}
}

// putBulk writes a value that does not compress to a server's tablet of that table.
func (st *stage) putBulk(ctx context.Context, n *node, column, bytes int) error {
	value := make([]byte, bytes)
	_, _ = rand.Read(value)
	return st.admin.Table(bulk).Apply(ctx, []byte(n.Name), tern.Put("f", number(column), 1000, value))
}

// dropBulkAndWrite requires that dropping the table is all it takes to write again.
func (st *stage) dropBulkAndWrite() {
	began := time.Now()
	st.must(st.admin.DropTable(st.within(serviceLimit), bulk))
	st.eventually(serviceLimit, func(ctx context.Context) error { return put(ctx, st.admin, "z", noise(1<<20)) })
	st.t.Logf("a write was taken %v after the drop began", time.Since(began).Round(time.Second))
}

func TestAWriteThatDoesNotFitIsRefusedAndHoldsUpNoOther(t *testing.T) {
	onStage(t, smallDisks(), func(st *stage) {
		st.createBulk()
		err := st.putBulk(st.within(5*time.Second), st.owner, 0, 16<<20)
		if err == nil || !strings.Contains(err.Error(), "room for a write") || strings.Contains(err.Error(), "an earlier attempt") {
			st.t.Errorf("a write that could not be flushed was answered with: %v", err)
		}
		st.must(put(st.within(time.Second), st.admin, "a", "small"))
		st.must(st.putBulk(st.within(5*time.Second), st.owner, 0, 8<<20))
		st.must(st.admin.Flush(st.within(serviceLimit), bulk))
	})
}

// The servers hear late how full the nodes are, so each lets in more than there is room for.
func TestWritesThatTogetherOverfillTheDisksStopNothingForGood(t *testing.T) {
	for name, c := range map[string]struct{ writes, bytes int }{"large": {1, 9 << 20}, "many": {18, 512 << 10}} {
		for _, then := range []string{"a drop", "no drop", "a crash", "a power cut"} {
			t.Run(name+", then "+then, func(t *testing.T) {
				onStage(t, smallDisks(), func(st *stage) {
					st.createBulk()
					st.put("a", "acknowledged")
					var writers sync.WaitGroup
					for _, n := range st.servers {
						time.AfterFunc(time.Second, n.LagWatches(time.Second))
						for i := range c.writes {
							writers.Go(func() { st.diary.add("a write to %v: %v", n, st.putBulk(st.within(2*time.Second), n, i, c.bytes)) })
						}
					}
					writers.Wait()
					switch then {
					case "a crash":
						st.owner.kill()()
					case "a power cut":
						st.blackout(nil)()
					case "no drop":
						time.Sleep(serviceLimit / 3)
					}
					if then != "a drop" {
						st.expect("a", "acknowledged")
					}
					st.dropBulkAndWrite()
					st.expect("a", "acknowledged")
					st.awaitRepair()
				})
			})
		}
	}
}

// The log, the file that was never committed and the file that the recovery writes do not all fit.
func TestAServerThatDiesInAFlushIsRecoveredOnSmallDisks(t *testing.T) {
	onStage(t, smallDisks(), func(st *stage) {
		st.createBulk()
		commit := step(st.owner.Host, "catalog.swap", nil)
		dying := st.lieInWait(0, commit, func(world.Step) (world.Fate, func()) { return world.Lose, st.owner.kill() })
		defer dying.end()
		err := st.putBulk(st.within(serviceLimit), st.owner, 0, 9<<20)
		st.await(dying)
		row, readErr := st.admin.Table(bulk).Get(st.within(serviceLimit), []byte(st.owner.Name))
		st.must(readErr)
		if value, _ := row.Value("f", number(0)); err == nil && len(value) != 9<<20 {
			st.must(fmt.Errorf("the value has %d bytes", len(value)))
		}
	})
}

// The nodes are never full here, so it is not that which has the first write's log deleted.
func TestALogThatIsNoLongerNeededKeepsNoLargeWriteOut(t *testing.T) {
	onStage(t, smallDisks(), func(st *stage) {
		st.createBulk()
		st.must(st.putBulk(st.within(serviceLimit), st.owner, 0, 5<<20))
		st.must(st.admin.DropTable(st.within(serviceLimit), bulk))
		st.createBulk()
		st.eventually(serviceLimit, func(ctx context.Context) error {
			time.Sleep(5 * time.Second)
			return st.putBulk(ctx, st.receiver, 0, 9<<20)
		})
	})
}

// B165. A full cluster refuses every write, row deletes too, and tells its users to drop rows.
func TestManyKeysAreDroppedFromAFullCluster(t *testing.T) {
	onStage(t, smallDisks(), func(st *stage) {
		st.createBulk()
		var keys [][]byte
		for i := range 40 {
			keys = append(keys, fmt.Appendf(nil, "k%02d", i))
			st.put(string(keys[i]), "to be dropped")
		}
		st.put("a", "kept")
		for column, refusals := 0, 0; refusals < 10; column++ { // The first few pass, as the logs are flushed.
			err := st.putBulk(st.within(serviceLimit), st.owner, column, 128<<10)
			if refusals++; err == nil {
				refusals = 0
			} else if time.Sleep(time.Second); column > 1000 {
				st.must(err)
			}
		}
		if err := st.admin.Table(notes).Apply(st.within(serviceLimit), keys[1], tern.DeleteRow()); !strings.Contains(fmt.Sprint(err), "are full") {
			st.must(fmt.Errorf("the cluster is not full: a delete was answered with %w", err))
		}
		st.must(st.admin.DropRows(st.within(serviceLimit), notes, tern.Keys(keys...)))
		for _, key := range keys {
			st.expect(string(key), "")
		}
		st.expect("a", "kept")
	})
}
