package sim

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/test/sim/world"
)

const smallLogTable = "firmware"

// smallLogSetting has disks of 16 MiB.
func smallLogSetting() setting {
	s := calm()
	s.capacity = 16 << 20
	return s
}

// smallLogFill gives many rows the same value, as when one file is sent to many devices. The log holds that value
// once for each batch, and a sorted file once for each row. It stops at 20 MB, or when a write is refused.
func smallLogFill(st *stage) (acknowledged int) {
	const rows = 25
	st.must(st.admin.CreateTable(st.ctx, tern.Schema{Name: smallLogTable, Families: []tern.Family{{Name: "f"}}}))
	st.must(st.admin.Move(st.ctx, smallLogTable, []byte("d"), st.owner.Name))
	value := make([]byte, 40<<10)
	_, _ = rand.Read(value)
	for range 20 {
		var batch tern.Batch
		for i := range rows {
			batch.Put(fmt.Appendf(nil, "device-%05d", acknowledged+i), "f", nil, 1000, value)
		}
		if err := st.admin.Table(smallLogTable).Write(st.within(5*time.Second), &batch); err != nil {
			st.diary.add("a write: %v", err)
			break
		}
		acknowledged += rows
		time.Sleep(100 * time.Millisecond)
	}
	return acknowledged
}

// Writes may be refused as the disks fill, but what was acknowledged must be recovered.
func TestBugLogSmallerThanItsFlushStopsRecovery(t *testing.T) {
	testkit.Slow(t)
	onStage(t, smallLogSetting(), func(st *stage) {
		acknowledged := smallLogFill(st)
		st.owner.kill()()
		st.eventually(serviceLimit, func(ctx context.Context) error {
			if _, err := st.admin.Table(smallLogTable).Get(ctx, []byte("device-00000")); err != nil {
				return fmt.Errorf("%d rows were acknowledged, and their tablet is not recovered: %w", acknowledged, err)
			}
			return nil
		})
	})
}

// To drop the table is the way out that docs/operating/storage.md gives.
func TestBugRecoveryThatCannotWriteStopsTheDropOfItsTable(t *testing.T) {
	testkit.Slow(t)
	onStage(t, smallLogSetting(), func(st *stage) {
		smallLogFill(st)
		st.owner.kill()()
		time.Sleep(5 * time.Second)
		if err := st.admin.DropTable(st.within(serviceLimit), smallLogTable); err != nil {
			st.must(fmt.Errorf("the table cannot be dropped: %w", err))
		}
	})
}

// Whatever keeps a recovery worker from writing a table's files, the table can be dropped.
func TestBugATableThatCannotBeSavedHoldsUpItsDrop(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		cuts := bytes.Fields([]byte("b c d e f g h i")) // Enough for each survivor to inherit some.
		st.must(st.admin.CreateTable(st.ctx, tern.Schema{Name: smallLogTable, Families: []tern.Family{{Name: "f"}}}, cuts...))
		for _, row := range cuts {
			st.must(st.admin.Move(st.ctx, smallLogTable, row, st.owner.Name))
			st.must(st.admin.Table(smallLogTable).Put(st.ctx, row, "f", nil, row))
		}
		defer st.always(world.Lose, step(st.receiver.Host, "store.put", nil))()
		st.owner.kill()()
		time.Sleep(5 * time.Second)
		st.must(st.admin.DropTable(st.within(serviceLimit), smallLogTable))
	})
}

// Several servers each take what would fit if it were alone.
func TestBugServersTogetherTakeMoreThanTheyCanFlush(t *testing.T) {
	onStage(t, smallLogSetting(), func(st *stage) {
		st.must(st.admin.CreateTable(st.ctx, tern.Schema{Name: smallLogTable, Families: []tern.Family{{Name: "f"}}}, []byte("1"), []byte("2")))
		value := make([]byte, 40<<10)
		_, _ = rand.Read(value)
		for i, server := range st.servers {
			st.must(st.admin.Move(st.ctx, smallLogTable, fmt.Append(nil, i, "-"), server.Name))
		}
		var writers sync.WaitGroup
		for i := range st.servers {
			writers.Go(func() {
				for n := 0; n < 500; n += 25 {
					var batch tern.Batch
					for row := range 25 {
						batch.Put(fmt.Appendf(nil, "%d-%05d", i, n+row), "f", nil, 1000, value)
					}
					if st.admin.Table(smallLogTable).Write(st.within(5*time.Second), &batch) != nil {
						return
					}
				}
			})
		}
		writers.Wait()
		st.must(st.admin.Flush(st.within(serviceLimit), smallLogTable))
	})
}
