package clustertest_test

import (
	"errors"
	"testing"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/clustertest"
)

func TestABufferThatIsMuchScannedIsFlushedEarly(t *testing.T) {
	r := start(t, clustertest.Options{Servers: 1})
	const rows = 2000
	tables := map[string]*tern.Table{"scanned": r.create("scanned"), "left": r.create("left")}
	for _, table := range tables {
		var batch tern.Batch
		for i := range rows {
			batch.Put(key(i), "f", nil, 0, make([]byte, 100))
		}
		r.must(table.Write(r.ctx, &batch))
	}
	stored := func(name string) int64 {
		tablets, err := r.client.Tablets(r.ctx, name)
		r.must(err)
		return tablets[0].Bytes
	}
	for range 20 {
		if n := r.count(tables["scanned"]); n != rows {
			t.Fatalf("%d rows of %d", n, rows)
		}
	}
	r.eventually(func() error {
		if stored("scanned") == 0 {
			return errors.New("it has not been flushed")
		}
		return nil
	})
	if stored("left") != 0 {
		t.Fatal("the other table was flushed too, so the scans were not the reason")
	}
}
