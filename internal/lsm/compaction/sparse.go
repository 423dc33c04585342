package compaction

import (
	"cmp"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/lsm/tablet"
)

// A file is freed only when no slice is left in it. So the last few tablets to have
// one, be it from a shared flush, a split or a dropped range, copy theirs out.
const (
	// An idle tablet does so once less than this share of the file is live. The copy
	// then frees more than it writes.
	sparseForIdle = 0.5
	// One that is being written may yet merge the slice anyway, and waits for longer.
	sparseForBusy = 0.25
	// On full disks, any tablet does so for a smaller gain.
	sparseForFull = 0.8
	minSparseAge  = time.Minute
	// minSparseBytes is well over what a file holds beside its sections, so that a
	// copy is never sparse itself.
	minSparseBytes = 64 << 10
)

// Sparse is a file that is mostly dead.
type Sparse struct {
	File  ids.File
	Live  float64 // The share that slices still have.
	Purge bool    `cbor:",omitempty"` // It may hold rows that are being erased, so every tablet is to leave it now.
}

// IsSparse judges a file of some size, in which all slices together have live bytes.
func IsSparse(file ids.File, size, live int64) (Sparse, bool) {
	s := Sparse{File: file, Live: float64(live) / float64(size+1)}
	return s, s.Live < sparseForIdle && size-live >= minSparseBytes
}

// ToMakeRoom is IsSparse for disks that are full. It returns the emptiest files whose
// live bytes fit into room, and one at least. Were all begun at once, the room could run
// out before any was left by its last tablet.
func ToMakeRoom(sizes, live map[ids.File]int64, room int64) (chosen []Sparse) {
	var all []Sparse
	for file, bytes := range live {
		if s, _ := IsSparse(file, sizes[file], bytes); s.Live < sparseForFull && sizes[file]-bytes >= minSparseBytes {
			all = append(all, s)
		}
	}
	slices.SortFunc(all, func(a, b Sparse) int { return cmp.Or(cmp.Compare(a.Live, b.Live), cmp.Compare(a.File.Seq, b.File.Seq)) })
	for _, s := range all {
		if live[s.File] <= room {
			chosen, room = append(chosen, s), room-live[s.File]
		}
	}
	if len(chosen) == 0 && len(all) > 0 {
		chosen = append(chosen, slices.MinFunc(all, func(a, b Sparse) int { return cmp.Compare(live[a.File], live[b.File]) }))
	}
	return chosen
}

// SparseFiles returns the files that a tablet should leave, given the live shares of
// the sparse ones.
func SparseFiles(c tablet.Contents, horizon int64, idle bool, sparse map[ids.File]float64) (files []ids.File) {
	for _, s := range c.Slices {
		live, found := sparse[s.Section.File]
		if found && (idle || live < sparseForBusy && horizon-s.Written >= minSparseAge.Microseconds()) {
			files = append(files, s.Section.File)
		}
	}
	return files
}

// RewriteSparse returns a plan that copies a slice out of one of the files, if any is left.
func RewriteSparse(c tablet.Contents, files []ids.File) (Plan, bool) {
	i := slices.IndexFunc(c.Slices, func(s tablet.Slice) bool { return slices.Contains(files, s.Section.File) })
	return Plan{Job: tablet.Job{From: i, To: i + 1}, Score: sparseForIdle}, i >= 0
}
