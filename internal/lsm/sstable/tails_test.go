package sstable

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/model/block/blocktest"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
)

// layout makes keys of a device and a time.
type layout struct {
	device func(d uint64) []byte
	time   func(millis uint64) []byte
}

func layouts() map[string]layout {
	word := func(x uint64) []byte { return binary.BigEndian.AppendUint64(nil, x) }
	decimal := func(millis uint64) []byte { return fmt.Append(nil, millis) }
	written := func(millis uint64) []byte { return time.UnixMilli(int64(millis)).UTC().AppendFormat(nil, time.RFC3339) }
	hashed := func(d uint64) uint64 { return hashRow(word(d)) }
	named := func(format string) func(uint64) []byte {
		return func(d uint64) []byte { return fmt.Appendf(nil, format, []string{"van", "long-haul"}[d%2], d*d) }
	}
	return map[string]layout{
		"binary":         {word, word},
		"newest first":   {word, func(millis uint64) []byte { return word(^millis) }},
		"hashed":         {func(d uint64) []byte { return append(word(hashed(d)), word(hashed(^d))...) }, word},
		"hex":            {func(d uint64) []byte { return fmt.Appendf(nil, "%016x", hashed(d)) }, decimal},
		"uneven":         {named("%s-%d#"), decimal},
		"uneven, binary": {named("%s-%d\x00"), word},
		"path":           {named("acme/%s/%d/readings/"), written},
	}
}

func TestScansPassOverOtherTimes(t *testing.T) {
	const start, period, hour, devices = 1_800_000_000_000, 20_000, 3_600_000, 260
	for name, l := range layouts() {
		for _, rowsEach := range []uint64{1, 30} {
			key := func(d, millis uint64) []byte { return append(l.device(d), l.time(millis)...) }
			var cells []cell.Cell
			for d := range uint64(devices) {
				for n := range rowsEach {
					cells = append(cells, cell.Cell{Row: key(d, start+n*period+d*61), Kind: cell.Put})
				}
			}
			cells = blocktest.Sort(cells)
			var f file
			s, _ := f.add(t, cells)
			c := NewCache(&f, ampleBytes)
			var stats ReadStats
			for d := range uint64(devices) {
				between := func(from, to uint64) keys.Range {
					ends := [][]byte{key(d, from), key(d, to)}
					slices.SortFunc(ends, bytes.Compare)
					return keys.Range{Start: ends[0], End: ends[1]}
				}
				older, newer := between(start-25*hour, start-hour), between(start+hour, start+25*hour)
				onwards := keys.Range{Start: slices.MaxFunc([][]byte{older.Start, newer.Start}, bytes.Compare), End: keys.Prefix(l.device(d)).End}
				for _, r := range []keys.Range{older, newer, onwards} {
					checkScan(t, c, s, nil, r, ScanOptions{Stats: &stats})
				}
				if d%20 == 0 {
					checkScan(t, c, s, cells, between(start-hour, start+2*period), ScanOptions{})
				}
			}
			if stats.Sections.Load()+stats.Blocks.Load() != 0 {
				t.Errorf("%s keys, %d rows a device: scans of other times needed %+v", name, rowsEach, &stats)
			}
		}
	}
}

func TestTailsNeverExcludeARow(t *testing.T) {
	r := testkit.Rand(t)
	excluded := 0
	for range 3000 {
		// Long stretches in common reach the limits on offsets and on tails.
		stretch := func(n int) []byte { return bytes.Repeat(randomKey(r, 1), r.IntN(4)/3*(n-r.IntN(6))) }
		head, middle := stretch(maxAnchorOffset), stretch(maxTailBytes)
		cells := make([]cell.Cell, 1+r.IntN(12))
		for i := range cells {
			cells[i].Row = slices.Concat(head, randomKey(r, 3), middle, randomKey(r, 3)[1:])
		}
		cells = blocktest.Sort(cells)
		var b tailsBuilder
		var previous []byte
		for _, c := range cells {
			b.add(c.Row, previous, keys.Shared(c.Row, previous))
			previous = c.Row
		}
		all := b.finish(previous)
		for _, c := range b.candidates {
			if *c.slot != abandoned {
				all = append(all, c.tailBounds)
			}
		}
		for range 50 {
			if rows := randomRange(r, cells); !rows.Empty() && all.exclude(rows) {
				if excluded++; len(answer(cells, rows, false)) > 0 {
					t.Fatalf("%v was excluded, but holds %q", rows, answer(cells, rows, false)[0].Row)
				}
			}
		}
	}
	if excluded < 1000 {
		t.Errorf("only %d ranges were excluded, so the test proves little", excluded)
	}
}

func TestATimeSuffixNeverExcludesARow(t *testing.T) {
	r := testkit.Rand(t)
	excluded := 0
	for range 3000 {
		stretch := func(n int) []byte { return bytes.Repeat(randomKey(r, 1), r.IntN(4)/3*(n-r.IntN(6))) }
		head, middle := stretch(maxAnchorOffset), stretch(maxTailBytes)
		cells := make([]cell.Cell, 1+r.IntN(6))
		for i := range cells {
			cells[i].Row = slices.Concat(head, randomKey(r, 3), middle, randomKey(r, 3)[1:])
		}
		cells = blocktest.Sort(cells)
		var b tailsBuilder
		var previous []byte
		for _, c := range cells {
			b.add(c.Row, previous, keys.Shared(c.Row, previous))
			previous = c.Row
		}
		b.finish(previous)
		for range 50 {
			rows := randomRange(r, cells)
			if len(b.candidates) == 0 || rows.Empty() {
				continue
			}
			c := b.candidates[len(b.candidates)-1-r.IntN(min(len(b.candidates), 1+r.IntN(maxTailBytes+8)))]
			if *c.slot == abandoned || !b.inEveryRow(c.anchor) {
				continue
			}
			suffix := &TimeSuffix{Anchor: uint16(c.anchor), Least: c.least, Most: c.most}
			if suffix.Excludes(rows) {
				excluded++
			}
			for _, held := range answer(cells, rows, false) {
				if suffix.Excludes(rows) || !suffix.Narrow(rows).Contains(held.Row) {
					t.Fatalf("%+v leaves %q out of %v", suffix, held.Row, rows)
				}
			}
		}
	}
	if excluded < 1000 {
		t.Errorf("only %d ranges were excluded, so the test proves little", excluded)
	}
}

// All keys of up to three bytes out of four, in all their ranges, meet every carry and boundary.
func TestATimeSuffixExcludesNoShortKey(t *testing.T) {
	all := [][]byte{nil}
	for i := 0; len(all[i]) < 3; i++ {
		for _, b := range []byte{0, 1, 2, 0xff} {
			all = append(all, append(slices.Clip(all[i]), b))
		}
	}
	for _, a := range []anchor{1, 2, 1 << 8, 1<<8 | 1} {
		for _, row := range all {
			at := a.locate(anchored(row))
			if at < 0 {
				continue
			}
			suffix := &TimeSuffix{Anchor: uint16(a), Least: row[at:], Most: row[at:]}
			for _, start := range all {
				for _, end := range all {
					if r := (keys.Range{Start: start, End: end}); r.Contains(row) && (suffix.Excludes(r) || !suffix.Narrow(r).Contains(row)) {
						t.Fatalf("%+v leaves %q out of %v", suffix, row, r)
					}
				}
			}
		}
	}
}

func TestTheTimeInAKeyIsFoundWithoutAHint(t *testing.T) {
	const start, period, hour, devices = 1_800_000_000_000, 20_000, 3_600_000, 33
	for name, l := range layouts() {
		key := func(d, millis uint64) []byte { return append(l.device(d), l.time(millis)...) }
		var timed, overwritten []cell.Cell
		for d := range uint64(devices) {
			for n := range uint64(90) {
				at := start + n*period + d*61
				timed = append(timed, cell.Cell{Row: key(d, at), Timestamp: int64(at), Kind: cell.Put})
				overwritten = append(overwritten, cell.Cell{Row: key(d, at), Timestamp: int64(hashRow(key(d, at)) >> 1), Kind: cell.Put})
			}
		}
		var f file
		if _, stats := f.add(t, blocktest.Sort(overwritten)); stats.Suffix != nil {
			t.Errorf("%s: keys that do not follow their timestamps have the suffix %+v", name, stats.Suffix)
		}
		_, stats := f.add(t, blocktest.Sort(timed))
		if !stats.Suffix.Excludes(keys.Single(key(3, start-hour))) || !stats.Suffix.Excludes(keys.Single(key(3, start+hour))) {
			t.Errorf("%s: the suffix %+v does not exclude other times", name, stats.Suffix)
		}
		for _, c := range timed {
			if stats.Suffix.Excludes(keys.Single(c.Row)) {
				t.Fatalf("%s: the suffix excludes the row %q", name, c.Row)
			}
		}
	}
}
