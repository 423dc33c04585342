package storerpc

import (
	"testing"

	"github.com/terntables/tern/internal/base/codec"
	"github.com/terntables/tern/internal/base/ids"
)

func TestAFilterHasAllItsKeysAndFewOthers(t *testing.T) {
	for _, count := range []int{0, 1, 100, 200_000} {
		key := func(i int, bytes int64) uint64 {
			return Hash(ids.File{Volume: 3, Writer: ids.Incarnation(i % 600), Seq: uint64(i / 600 * 24)}, bytes)
		}
		sent, got, others := NewFilter(count), new(Filter), 0
		sent.Salt = 1
		for i := range count {
			sent.Add(key(i, 5))
		}
		if err := codec.Unmarshal(codec.Marshal(sent), got); err != nil {
			t.Fatal(err)
		}
		for i := range count {
			if !got.Has(key(i, 5)) || got.Add(key(i, 5)) {
				t.Fatalf("key %d of %d is missing", i, count)
			}
			if got.Has(key(i, 6)) {
				others++
			}
		}
		if others > count/2000 {
			t.Errorf("it has %d of %d other keys", others, count)
		}
		t.Logf("%d of %d other keys", others, count)
	}
}
