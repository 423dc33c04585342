package clustertest_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/test/clustertest"
)

// The backlog has many pages in each of several partitions, and a change that spans pieces.
func TestAReaderGoesOnFromTheBookmarkOfAnyPage(t *testing.T) {
	const rows, wideCells = 3000, 40
	r, dice := start(t, clustertest.Options{Servers: 2}), testkit.Rand(t)
	table := r.create("t", cuts(3, rows/3)...)
	r.must(r.client.EnableStream(r.ctx, "t", 0))
	noise := func(size int) (value []byte) {
		for len(value) < size {
			value = fmt.Appendf(value, "%x", dice.Uint64())
		}
		return value
	}
	var wide []tern.Mutation
	for i := range wideCells {
		wide = append(wide, tern.Put("f", key(i), 1, noise(64<<10)))
	}
	r.must(table.Apply(r.ctx, key(rows/2), wide...))
	for range 3 {
		var batch tern.Batch
		for i := range rows {
			batch.Add(key(i), tern.Put("f", nil, 1, noise(200)))
		}
		r.must(table.Write(r.ctx, &batch))
		_, err := table.LatestBookmark(r.ctx) // It closes the batches.
		r.must(err)
	}

	read := func(from tern.Bookmark, each func(tern.Bookmark, int)) (changes []string) {
		for page, err := range table.Changes(r.ctx, from, tern.UntilNow()) {
			r.must(err)
			for c := range page.All() {
				changes = append(changes, fmt.Sprintf("%s %d %d %.8s", c.Key, c.Stamp, len(c.Edits), c.Edits[0].Value))
				if len(c.Edits) > 1 && (len(c.Edits) != wideCells || !bytes.Equal(c.Key, key(rows/2))) {
					t.Errorf("a change of %s has %d edits", c.Key, len(c.Edits))
				}
			}
			each(page.Bookmark, len(changes))
		}
		return changes
	}
	readBy := map[tern.Bookmark]int{}
	all := read(tern.Bookmark{}, func(b tern.Bookmark, count int) { readBy[b] = count })
	if len(all) != 3*rows+1 || len(readBy) < 9 {
		t.Fatalf("there are %d changes, in %d pages", len(all), len(readBy))
	}
	t.Run("from", func(t *testing.T) {
		for b, count := range readBy {
			t.Run(fmt.Sprint(count), func(t *testing.T) {
				t.Parallel()
				rest := read(b, func(tern.Bookmark, int) {})
				if !slices.Equal(slices.Sorted(slices.Values(rest)), slices.Sorted(slices.Values(all[count:]))) {
					t.Errorf("%d changes come, of %d", len(rest), len(all)-count)
				}
			})
		}
	})
}
