package sim

import (
	"context"
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/testkit"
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
	if testkit.KnownBug(t, 61) {
		return
	}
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

// To drop the table is the way out that docs/storage.md gives.
func TestBugRecoveryThatCannotWriteStopsTheDropOfItsTable(t *testing.T) {
	testkit.Slow(t)
	if testkit.KnownBug(t, 61) {
		return
	}
	onStage(t, smallLogSetting(), func(st *stage) {
		smallLogFill(st)
		st.owner.kill()()
		time.Sleep(5 * time.Second)
		if err := st.admin.DropTable(st.within(serviceLimit), smallLogTable); err != nil {
			st.must(fmt.Errorf("the table cannot be dropped: %w", err))
		}
	})
}
