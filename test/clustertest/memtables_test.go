package clustertest_test

import (
	"fmt"
	"testing"

	"github.com/terntables/tern"
	"github.com/terntables/tern/test/clustertest"
)

// memtables returns what the one server reports of its memtables.
func (r *rig) memtables() (memory, written int64) {
	status, err := r.client.Status(r.ctx)
	r.must(err)
	return status.Servers[0].BufferBytes, status.Servers[0].UnflushedBytes
}

func (r *rig) storedBytes(table string) (total int64) {
	tablets, err := r.client.Tablets(r.ctx, table)
	r.must(err)
	for _, tablet := range tablets {
		total += tablet.Bytes
	}
	return total
}

func TestAMemtableThatIsMuchScannedIsPackedEarly(t *testing.T) {
	r := start(t, clustertest.Options{Servers: 1})
	const rows, valueBytes = 2000, 100
	table := r.create("t")
	var batch tern.Batch
	for i := range rows {
		batch.Put(key(i), "f", nil, 0, make([]byte, valueBytes))
	}
	r.must(table.Write(r.ctx, &batch))
	r.eventually(func() error {
		if memory, _ := r.memtables(); memory < rows*valueBytes {
			return fmt.Errorf("with no scans, the memtables take %d bytes", memory)
		}
		return nil
	})
	for range 20 {
		if n := r.count(table); n != rows {
			t.Fatalf("%d rows of %d", n, rows)
		}
	}
	r.eventually(func() error {
		if memory, written := r.memtables(); memory > rows*valueBytes/4 || written < rows*valueBytes {
			return fmt.Errorf("the memtables take %d bytes for %d written", memory, written)
		}
		return nil
	})
	if n := r.count(table); n != rows || r.storedBytes("t") != 0 {
		t.Fatalf("%d rows of %d, and %d bytes in files", n, rows, r.storedBytes("t"))
	}
}

// Such cells fill neither the memory nor the log, and a recovery would still have to replay each.
func TestCellsThatCompressToNothingAreFlushedAllTheSame(t *testing.T) {
	const limit, tablets, batchRows, valueBytes = 2 << 20, 16, 400, 1000
	r := start(t, clustertest.Options{Servers: 1, BufferBytes: limit, LogBytes: limit})
	table := r.create("t", cuts(tablets, batchRows/tablets)...)
	for n := range 8 * limit / (batchRows * valueBytes) {
		var batch tern.Batch
		for i := range batchRows {
			batch.Put(fmt.Appendf(key(i), "/%05d", n), "f", nil, 0, make([]byte, valueBytes))
		}
		r.must(table.Write(r.ctx, &batch))
	}
	if r.storedBytes("t") == 0 {
		t.Fatal("twice the limit on unflushed cells was written, and nothing has been flushed")
	}
}
