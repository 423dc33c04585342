package sstable

import (
	"testing"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
)

func putsAt(rows ...string) (cells []cell.Cell) {
	for _, row := range rows {
		cells = append(cells, cell.Cell{Row: []byte(row), Family: []byte("f"), Kind: cell.Put, Value: []byte("v")})
	}
	return cells
}

func TestAFileMayHoldOnlyTheKeysOfTheSectionsThatCount(t *testing.T) {
	var f file
	f.add(t, putsAt("b", "d"))
	live, _ := f.add(t, putsAt("k", "m"))
	f.add(t, putsAt("s", "u"))
	for row, want := range map[string]bool{"a": false, "b": true, "d": true, "e": false, "k": false, "r": false, "s": true, "u": true, "v": false} {
		got, err := NewCache(&f, 0).MayHold(t.Context(), ids.File{}, int64(f.Len()), keys.Set{keys.Prefix([]byte(row))},
			func(offset int64) bool { return offset != live.Offset })
		must(t, err)
		testkit.Equal(t, row, got, want)
	}
	if got, err := NewCache(&f, 0).MayHold(t.Context(), ids.File{}, int64(f.Len())-1, nil, func(int64) bool { return true }); !got || err == nil {
		t.Errorf("a file that cannot be read gives %v, and %v", got, err)
	}
}

func TestACacheRetainsOnlyTheFilesThatAreNamed(t *testing.T) {
	var f file
	section, _ := f.add(t, putsAt("a", "b"))
	cache, kept, erased := NewCache(&f, ampleBytes), ids.File{Seq: 1}, ids.File{Seq: 2}
	readsOf := func(name ids.File) int64 {
		before := f.reads.Load()
		section.File = name
		cursor := cache.Scan(t.Context(), section, keys.Range{}, ScanOptions{})
		defer cursor.Close()
		for _, err := range block.Spans(cursor) {
			must(t, err)
		}
		return f.reads.Load() - before
	}
	readsOf(kept)
	alone := cache.Bytes()
	readsOf(erased)
	cache.Retain([]ids.File{kept})
	testkit.Equal(t, "the bytes in the cache", cache.Bytes(), alone)
	if readsOf(kept) != 0 || readsOf(erased) == 0 {
		t.Error("the wrong file has left the cache")
	}
}
