package compaction

import (
	"hash/maphash"
	"slices"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/lsm/tablet"
)

// Coverage finds the files that have held dead rows for too long, however few those are. A tablet that rewrites
// its slice to be rid of dropped rows leaves them in the old file, if other tablets have slices there.
// Only a view of the whole catalog shows that. The zero value is not usable: make one.
//
// It is only advice. If a split makes it see some slice twice, a file is rewritten without need.
type Coverage map[ids.File]fileCoverage

type fileCoverage struct {
	starts       []int64 // The sorted offsets of the sections whose first row is in some slice. Restored tables share sections.
	sectionBytes int64   // Of those sections.
	cuts         uint64  // Has a hash of each cut end of a slice. Two slices that meet there cancel out.
	longest      int64   // The size of the longest section that a slice is in.
	hides        bool    // A slice in it has lost rows to a drop, or may have lost some to a drop or a split of an earlier version, which left no mark.
	old          bool    // A slice in it is old, and has no other reason to be rewritten or to expire.
}

var cutSeed = maphash.MakeSeed()

// Add takes a tablet's slices in those files that pass a test. The watermark is the GC watermark.
func (all Coverage) Add(c tablet.Contents, watermark int64, wanted func(ids.File) bool) {
	windowed := Windowed(c)
	for i := range c.Slices {
		s := &c.Slices[i]
		if !wanted(s.Section.File) {
			continue
		}
		f := all[s.Section.File]
		f.longest = max(f.longest, s.Section.Length)
		if s.CutStart {
			f.cuts += hashCut(s, s.Range.Start)
		} else if at, counted := slices.BinarySearch(f.starts, s.Section.Offset); !counted {
			f.starts = slices.Insert(f.starts, at, s.Section.Offset)
			f.sectionBytes += s.Section.Length
		}
		if s.CutEnd {
			f.cuts -= hashCut(s, s.Range.End)
		}
		f.hides = f.hides || s.DroppedAt != 0 || s.FinerUntil == 0 && (s.Bytes != s.Section.Length || len(c.Drops) > 0)
		f.old = f.old || !windowed && s.DroppedAt == 0 && watermark-s.Written >= dropTimeout.Microseconds()
		all[s.Section.File] = f
	}
}

// AddBroken is Add, but forgets a file as soon as its cuts have all met, unless it hides rows. If the tablets
// come in the order of their keys, that leaves the files which have a section that is partly dead.
func (all Coverage) AddBroken(c tablet.Contents, wanted func(ids.File) bool) {
	all.Add(c, 0, wanted)
	for f := range c.Files() {
		if all.Whole(f, 0) {
			delete(all, f)
		}
	}
}

// Longest returns the size of the longest section of a file that is in use.
func (all Coverage) Longest(file ids.File) int64 { return all[file].longest }

func hashCut(s *tablet.Slice, key []byte) uint64 {
	return maphash.Bytes(cutSeed, key) ^ uint64(s.Section.Offset)
}

// Overdue reports whether all tablets should leave a file, whose sections take so many bytes.
func (all Coverage) Overdue(file ids.File, sectionBytes int64) bool {
	f := all[file]
	return f.old && (f.sectionBytes < sectionBytes || f.cuts != 0)
}

// Deserted reports whether a file has several sections, and the tablet that had the start of one has left it.
func (all Coverage) Deserted(file ids.File, sectionBytes int64) bool {
	f, used := all[file]
	return used && max(f.sectionBytes, f.longest) < sectionBytes
}

// Whole reports whether every row of a file is in some slice.
func (all Coverage) Whole(file ids.File, sectionBytes int64) bool {
	f := all[file]
	return f.sectionBytes >= sectionBytes && f.cuts == 0 && !f.hides
}

// Begins reports whether the first row of the section at an offset is in some slice.
func (all Coverage) Begins(file ids.File, offset int64) bool {
	_, found := slices.BinarySearch(all[file].starts, offset)
	return found
}

// WholeSection reports whether every row of the section at an offset is known to be in some slice.
func (all Coverage) WholeSection(file ids.File, offset int64) bool {
	return all.Whole(file, 0) && all.Begins(file, offset)
}
