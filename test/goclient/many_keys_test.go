package goclient

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/terntables/tern"
)

func numberedKeys(n, step int) [][]byte {
	keys := make([][]byte, n)
	for i := range keys {
		keys[i] = fmt.Appendf(nil, "%08d", i*step)
	}
	return keys
}

func TestTheWorkOfAMultiGetGrowsOnlyWithItsKeys(t *testing.T) {
	ctx, _, client := start(t)
	allocated := func(n int) uint64 {
		keys := numberedKeys(n, 1)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := client.Table("t").GetMany(ctx, keys)
		must(t, err)
		runtime.ReadMemStats(&after)
		t.Logf("%d keys: %d MiB allocated", n, (after.TotalAlloc-before.TotalAlloc)>>20)
		return after.TotalAlloc - before.TotalAlloc
	}
	if few, many := allocated(50_000), allocated(200_000); many > 8*few {
		t.Errorf("four times the keys allocated %d times as much", many/few)
	}
}

func TestADropOfManyKeysTakesThoseAndNoOthers(t *testing.T) {
	const rows = 40_000
	ctx, _, client := start(t, []byte("00020000"))
	table, all := client.Table("t"), numberedKeys(rows, 1)
	var batch tern.Batch
	for _, key := range all {
		batch.Put(key, "f", nil, 1000, []byte("v"))
	}
	must(t, table.Write(ctx, &batch))

	must(t, client.DropRows(ctx, "t", tern.Union(tern.Keys(numberedKeys(rows/2, 2)...), tern.Prefix([]byte("0000000")))))
	left := 0
	for row, err := range table.Scan(ctx, tern.All()) {
		must(t, err)
		if want := fmt.Sprintf("%08d", 11+2*left); string(row.Key) != want {
			t.Fatalf("row %d is %s, and should be %s", left, row.Key, want)
		}
		left++
	}
	if want := rows/2 - 5; left != want {
		t.Errorf("%d rows are left, and %d should be", left, want)
	}
}
