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
// concurrent use. Every append takes its lock, which is therefore never held for more than a page of sorted files.
type inventory struct {
	mu       sync.Mutex            // Guards the fields below, and the items.
	sorted   map[ids.Volume]*shelf // None is empty.
	segments map[storefmt.Name]*item
	used     int64 // The bytes of all items, and of the files that are arriving.
	log      int64 // Those of them that are in segments.
	// flushed estimates how much of log needs no more room to be flushed. It rises with the
	// bytes of flushes, and falls as segments are deleted. It is between zero and log.
	flushed int64
	largest int64 // Of the sorted files. It is -1 if it has to be looked for.
}

// item is one copy. A copy that replaces it is another item.
type item struct {
	bytes   int64
	damaged bool
}

func takeInventory(entries []disk.Entry) *inventory {
	v := &inventory{sorted: map[ids.Volume]*shelf{}, segments: map[storefmt.Name]*item{}}
	for _, e := range entries {
		if name, ok := storefmt.ParseName(e.Name); ok {
			v.put(name, e.Bytes)
		}
	}
	return v
}

// get needs v.mu. It returns nil for a copy that is missing.
func (v *inventory) get(name storefmt.Name) *item {
	if name.Segment {
		return v.segments[name]
	}
	return v.sorted[name.File.Volume].get(name.File)
}

// drop needs v.mu. It returns the bytes that the copy had, if there was one.
func (v *inventory) drop(name storefmt.Name) (bytes int64) {
	old := v.get(name)
	if old == nil {
		return 0
	}
	v.count(name, -old.bytes)
	if volume := name.File.Volume; name.Segment {
		delete(v.segments, name)
	} else if v.sorted[volume].remove(name.File); v.sorted[volume].files == 0 {
		delete(v.sorted, volume)
	}
	return old.bytes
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
			v.largest = max(v.largest, shelf.largest())
		}
	}
	return v.largest
}

// put notes a copy that is new, or has been written anew.
func (v *inventory) put(name storefmt.Name, bytes int64) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.drop(name)
	v.count(name, bytes)
	if name.Segment {
		v.segments[name] = &item{bytes: bytes}
		return
	}
	if v.sorted[name.File.Volume] == nil {
		v.sorted[name.File.Volume] = new(shelf)
	}
	v.sorted[name.File.Volume].add(name.File, bytes)
}

func (v *inventory) has(name storefmt.Name) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.get(name) != nil
}

// size is zero for a copy that is missing.
func (v *inventory) size(name storefmt.Name) int64 {
	v.mu.Lock()
	defer v.mu.Unlock()
	if it := v.get(name); it != nil {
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
	borrowed = v.drop(name)
	v.used += borrowed
	return borrowed
}

// judge runs a check of a copy and remembers the verdict, unless the copy was
// replaced or removed meanwhile. It reports whether it has learned of new damage.
func (v *inventory) judge(name storefmt.Name, damaged func() (verdict, reached bool)) (news bool) {
	v.mu.Lock()
	it := v.get(name)
	v.mu.Unlock()
	verdict, reached := damaged()
	v.mu.Lock()
	defer v.mu.Unlock()
	if !reached || it == nil || it != v.get(name) {
		return false
	}
	if news = verdict && !it.damaged; name.Segment {
		it.damaged = verdict
	} else {
		v.sorted[name.File.Volume].setDamaged(name.File, verdict)
	}
	return news
}

func (v *inventory) bytes() (used, log, flushed int64) {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.used, v.log, v.flushed
}

// list returns the copies that the request asks for.
func (v *inventory) list(r *storerpc.ListRequest) []storerpc.Entry {
	entries := v.listSegments(r)
	for page := range storerpc.Pages {
		if !slices.Contains(r.Pages, uint8(page)) {
			continue
		}
		from := len(entries)
		entries = v.appendPage(entries, r.Volume, uint8(page))
		kept := slices.DeleteFunc(entries[from:], func(e storerpc.Entry) bool {
			return !e.Damaged && r.Except.Has(storerpc.Hash(e.Name.File, e.Bytes))
		})
		entries = slices.Grow(entries[:from+len(kept)], len(entries)-from) // So that a long list is seldom copied under the lock.
	}
	return entries
}

func (v *inventory) listSegments(r *storerpc.ListRequest) (entries []storerpc.Entry) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for name, it := range v.segments {
		if r.Covers(name) {
			entries = append(entries, storerpc.Entry{Name: name, Bytes: it.bytes, Damaged: it.damaged})
		}
	}
	return entries
}

func (v *inventory) appendPage(entries []storerpc.Entry, volume ids.Volume, page uint8) []storerpc.Entry {
	v.mu.Lock()
	defer v.mu.Unlock()
	if shelf := v.sorted[volume]; shelf != nil {
		for f, it := range shelf.pages[page].items {
			entries = append(entries, storerpc.Entry{Name: storefmt.Sorted(f), Bytes: it.bytes, Damaged: it.damaged})
		}
	}
	return entries
}

// sums returns those of a volume's pages that are not empty, given the copies that are being written.
func (v *inventory) sums(volume ids.Volume, writing map[storefmt.Name]bool) (sums []storerpc.PageSum) {
	var arriving [storerpc.Pages]bool
	for name := range writing {
		if !name.Segment {
			arriving[storerpc.PageOf(name.File)] = true
		}
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	shelf := v.sorted[volume]
	for i, unsound := range arriving {
		var p page
		if shelf != nil {
			p = shelf.pages[i]
		}
		if len(p.items) > 0 || unsound {
			sums = append(sums, storerpc.PageSum{Page: uint8(i), Files: len(p.items), Digest: p.digest, Unsound: unsound || p.damaged > 0})
		}
	}
	return sums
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
		sums[volume] = storerpc.Holding{Volume: volume, Files: shelf.files, Bytes: shelf.bytes}
	}
	return slices.Collect(maps.Values(sums))
}
