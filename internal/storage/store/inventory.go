package store

import (
	"maps"
	"slices"
	"sync"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/internal/storage/storerpc"
)

// inventory is what the folder holds, by volume. It is read from the disk once, so
// that listing costs no I/O, and works on a disk that hangs. It is safe for
// concurrent use.
type inventory struct {
	mu       sync.Mutex // Guards the fields below, and the items.
	sorted   map[ids.Volume]shelf
	segments shelf
	used     int64 // The bytes of all items, and of the files that are arriving.
	log      int64 // Those of them that are in segments.
	// flushed estimates how much of log needs no more room to be flushed. It rises with the
	// bytes of flushes, and falls as segments are deleted. It is between zero and log.
	flushed int64
	largest int64 // Of the sorted files. It is -1 if it has to be looked for.
}

type shelf map[storefmt.Name]*item

// item is one copy. A copy that replaces it is another item.
type item struct {
	bytes   int64
	damaged bool
}

func takeInventory(entries []disk.Entry) *inventory {
	v := &inventory{sorted: map[ids.Volume]shelf{}, segments: shelf{}}
	for _, e := range entries {
		if name, ok := storefmt.ParseName(e.Name); ok {
			v.put(name, e.Bytes)
		}
	}
	return v
}

// shelfOf needs v.mu. The shelf is nil if the volume has no sorted files.
func (v *inventory) shelfOf(name storefmt.Name) shelf {
	if name.Segment {
		return v.segments
	}
	return v.sorted[name.File.Volume]
}

// count needs v.mu.
func (v *inventory) count(name storefmt.Name, bytes int64) {
	if v.used += bytes; name.Segment {
		v.log += bytes
		v.flushed = max(0, min(v.flushed+min(bytes, 0), v.log))
	} else if bytes < 0 && -bytes == v.largest {
		v.largest = -1
	} else if v.largest >= 0 {
		v.largest = max(v.largest, bytes)
	}
}

func (v *inventory) largestSorted() int64 {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.largest < 0 {
		v.largest = 0
		for _, shelf := range v.sorted {
			for _, it := range shelf {
				v.largest = max(v.largest, it.bytes)
			}
		}
	}
	return v.largest
}

// put notes a copy that is new, or has been written anew.
func (v *inventory) put(name storefmt.Name, bytes int64) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.shelfOf(name) == nil {
		v.sorted[name.File.Volume] = shelf{}
	}
	if old := v.shelfOf(name)[name]; old != nil {
		v.count(name, -old.bytes)
	}
	v.shelfOf(name)[name] = &item{bytes: bytes}
	v.count(name, bytes)
}

func (v *inventory) has(name storefmt.Name) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.shelfOf(name)[name] != nil
}

// size is zero for a copy that is missing.
func (v *inventory) size(name storefmt.Name) int64 {
	v.mu.Lock()
	defer v.mu.Unlock()
	if it := v.shelfOf(name)[name]; it != nil {
		return it.bytes
	}
	return 0
}

// extend notes that a segment is at least so long.
func (v *inventory) extend(name storefmt.Name, bytes int64) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.segments[name] == nil {
		v.segments[name] = new(item)
	}
	if it := v.segments[name]; bytes > it.bytes {
		v.count(name, bytes-it.bytes)
		it.bytes = bytes
	}
}

// borrow counts the bytes of a file that has no name yet. They may be negative.
func (v *inventory) borrow(bytes int64) (used int64) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.used += bytes
	return v.used
}

// countFlushed notes bytes that a flush has written. They are negative if it has failed.
func (v *inventory) countFlushed(bytes int64) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.flushed = max(0, min(v.flushed+bytes, v.log))
}

// remove leaves the copy's bytes borrowed, and returns how many they are.
func (v *inventory) remove(name storefmt.Name) (borrowed int64) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if old := v.shelfOf(name)[name]; old != nil {
		borrowed = old.bytes
		v.count(name, -old.bytes)
		v.used += borrowed
		delete(v.shelfOf(name), name)
	}
	if len(v.sorted[name.File.Volume]) == 0 {
		delete(v.sorted, name.File.Volume)
	}
	return borrowed
}

// judge runs a check of a copy and remembers the verdict, unless the copy was
// replaced or removed meanwhile. It reports whether it has learned of new damage.
func (v *inventory) judge(name storefmt.Name, damaged func() (verdict, reached bool)) (news bool) {
	v.mu.Lock()
	it := v.shelfOf(name)[name]
	v.mu.Unlock()
	verdict, reached := damaged()
	v.mu.Lock()
	defer v.mu.Unlock()
	if !reached || it == nil || it != v.shelfOf(name)[name] {
		return false
	}
	news, it.damaged = verdict && !it.damaged, verdict
	return news
}

func (v *inventory) bytes() (used, log, flushed int64) {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.used, v.log, v.flushed
}

// list returns the copies that the request asks for.
func (v *inventory) list(r *storerpc.ListRequest) (entries []storerpc.Entry) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, shelf := range []shelf{v.sorted[r.Volume], v.segments} {
		for name, it := range shelf {
			if r.Covers(name) {
				entries = append(entries, storerpc.Entry{Name: name, Bytes: it.bytes, Damaged: it.damaged})
			}
		}
	}
	return entries
}

// holdings sums up each volume that has a file here.
func (v *inventory) holdings() []storerpc.Holding {
	v.mu.Lock()
	defer v.mu.Unlock()
	sums := map[ids.Volume]storerpc.Holding{}
	for name := range v.segments {
		sums[name.File.Volume] = storerpc.Holding{Volume: name.File.Volume}
	}
	for volume, shelf := range v.sorted {
		sum := storerpc.Holding{Volume: volume, Files: len(shelf)}
		for _, it := range shelf {
			sum.Bytes += it.bytes
		}
		sums[volume] = sum
	}
	return slices.Collect(maps.Values(sums))
}
