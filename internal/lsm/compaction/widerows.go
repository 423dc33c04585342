package compaction

import (
	"bytes"
	"slices"

	"github.com/terntables/tern/internal/lsm/tablet"
)

// minTimesPerRow is how many timestamps the average row must have in each window for the rows to be
// kept in windows. A read that names no time then needs every window, and the fewer cells
// each has for it, the more that costs: see journal/470.
const minTimesPerRow = 128

// hasWideRows reports whether each row of s is a time series, of versions or of columns. No version
// limit applied to it, so its cells leave by age. A read that names a time passes over it by its timestamps.
//
// This depends on s alone, so that a change of rule or of policy does not change Depth.
func hasWideRows(s *tablet.Slice) bool {
	width := s.Retention / windowsPerRetention
	if s.TimesPerRow < minTimesPerRow || width == 0 || !hasPuts(s) {
		return false
	}
	// The shorter half is the one without late cells and wrong clocks.
	half := min(middle(s)-s.MinTimestamp, s.MaxTimestamp-middle(s))
	return float64(s.TimesPerRow) >= minTimesPerRow*2*float64(half)/float64(width)
}

// continuesRows guesses that s has the rows of an older slice if its first or last row is the same.
// That tells devices, which are in every window, from sessions, which are in one.
func continuesRows(s *tablet.Slice, older []tablet.Slice) bool {
	return slices.ContainsFunc(older, func(o tablet.Slice) bool {
		return !s.CutStart && bytes.Equal(s.Range.Start, o.Range.Start) || !s.CutEnd && bytes.Equal(s.Range.End, o.Range.End)
	})
}

// mostlyWideRows goes by bytes.
func mostlyWideRows(list []tablet.Slice) bool {
	var wide, all int64
	for i := range list {
		all += list[i].Bytes
		if hasWideRows(&list[i]) {
			wide += list[i].Bytes
		}
	}
	return 2*wide > all
}
