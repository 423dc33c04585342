package sstable

import (
	"slices"
	"testing"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/block/blocktest"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
)

func writeThrough(t *testing.T, c *Cache, f *file, name ids.File, cells []cell.Cell) Section {
	offset := int64(f.Len())
	w := c.NewWriter(f, name, offset)
	must(t, w.Add(block.Span{Block: blocktest.Block(cells), To: len(cells)}))
	length, _, err := w.Finish()
	must(t, err)
	return Section{File: name, Offset: offset, Length: length}
}

func TestAColdScanOfANewFileFetchesOnlyItsBlocks(t *testing.T) {
	const cacheBytes = 64 << 10
	f, cells := new(file), blocktest.Shape(blocktest.Fleet).Rows(40, 0, 600)
	c := NewCache(f, cacheBytes)
	fetches := func(s Section, device int) int64 {
		before := f.reads.Load()
		checkScan(t, c, s, cells, keys.Prefix(cells[device*600].Row[:8]), ScanOptions{Once: true})
		return f.reads.Load() - before
	}
	first := writeThrough(t, c, f, ids.File{Seq: 1}, cells)
	if n := fetches(first, 10); n != 1 {
		t.Errorf("the first scan of a new file took %d reads", n)
	}

	var last Section
	for seq := range uint64(20) {
		last = writeThrough(t, c, f, ids.File{Seq: 2 + seq}, cells)
	}
	if c.Bytes() > cacheBytes || fetches(first, 10) == 1 || fetches(last, 10) != 1 {
		t.Errorf("the cache holds %d bytes, or has the indexes of the wrong files", c.Bytes())
	}
	c.Forget(last.File)
	if fetches(last, 10) == 1 {
		t.Error("the indexes of a forgotten file are still there")
	}
}

func TestReadyReadsNothingAndChangesNoAnswer(t *testing.T) {
	f, cells := new(file), blocktest.Shape(blocktest.Messy).Rows(10, 0, 600)
	s, _ := f.add(t, cells)
	c := NewCache(f, ampleBytes)
	for _, r := range []keys.Range{keys.Single(cells[5000].Row), {Start: cells[9000].Row, End: cells[12000].Row}, {}, {}} {
		for _, reverse := range []bool{false, true} {
			got, err := drain(&askingCursor{c.newCursor(t.Context(), s, r, ScanOptions{Reverse: reverse}), t, f})
			must(t, err)
			if !slices.EqualFunc(got, answer(cells, r, reverse), blocktest.Equal) {
				t.Fatalf("the scan of %v (reverse %v) is wrong", r, reverse)
			}
		}
	}
}

// askingCursor calls Ready before every Next, and checks what it says.
type askingCursor struct {
	*cursor
	t *testing.T
	f *file
}

func (c *askingCursor) Next() (block.Span, error) {
	before := c.f.reads.Load()
	ready := c.Ready()
	if c.f.reads.Load() != before {
		c.t.Error("Ready went to the source")
	}
	span, err := c.cursor.Next()
	if waited := c.f.reads.Load() != before; waited == ready && !c.reverse {
		c.t.Errorf("Ready was %v, and whether Next waited was %v", ready, waited)
	}
	return span, err
}

func TestAFullCacheTakesOnlyBlocksThatAreFetchedTwice(t *testing.T) {
	const devices, rows = 200, 600
	f, cells := new(file), blocktest.Shape(blocktest.Fleet).Rows(devices, 0, rows)
	c := NewCache(f, 1<<20)
	s := writeThrough(t, c, f, ids.File{Seq: 1}, cells)
	fetches := func(device int) int64 {
		before := f.reads.Load()
		own := cells[device*rows : (device+1)*rows]
		checkScan(t, c, s, own, keys.Prefix(own[0].Row[:8]), ScanOptions{})
		return f.reads.Load() - before
	}
	if fetches(50) == 0 || fetches(50) != 0 {
		t.Error("a cache with room did not take the blocks of a first scan")
	}
	for device := range devices - 10 {
		fetches(device)
	}
	const last = devices - 1
	fetches(last)
	if fetches(last) == 0 {
		t.Error("a full cache took the blocks of a first scan")
	}
	key := keyAt(ids.File{Seq: 2}, 1)
	if c.admission.admits(key) || !c.admission.admits(key) {
		t.Error("a full cache should be offered a block on its second fetch, and not before")
	}
}
