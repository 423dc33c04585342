package tablet

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"math"
	"slices"

	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/lsm/mergeiter"
	"github.com/terntables/tern/internal/lsm/sstable"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
)

// Slice is one stored layer: the part of a section that lies in a key range.
type Slice struct {
	Section sstable.Section `cbor:"1,keyasint"`
	Range   keys.Range      `cbor:"2,keyasint"`           // Never empty.
	Bytes   int64           `cbor:"3,keyasint,omitempty"` // An estimate of what Range holds.

	// These describe the whole section, and so are only bounds for a part of it.
	Cells        int64    `cbor:"4,keyasint,omitempty"` // Deletes included.
	Deletes      int64    `cbor:"5,keyasint,omitempty"`
	MinTimestamp int64    `cbor:"6,keyasint,omitempty"` // Of the puts.
	MaxTimestamp int64    `cbor:"7,keyasint,omitempty"`
	Families     []string `cbor:"8,keyasint,omitempty"`

	// These four share a word, since slices are half of an idle tablet's memory.

	// Rewrites is the most compactions that any of the section's cells has been through.
	Rewrites int32 `cbor:"20,keyasint,omitempty"`
	// Versions says that some column of the section has more than one cell.
	Versions bool `cbor:"9,keyasint,omitempty"`
	// CutStart and CutEnd say that Range leaves out that end of the section, after a split or a drop.
	CutStart bool `cbor:"23,keyasint,omitempty"`
	CutEnd   bool `cbor:"24,keyasint,omitempty"`

	// These serve only for guessing how much is dead.
	Rows            int64 `cbor:"13,keyasint,omitempty"`
	RowDeletes      int64 `cbor:"14,keyasint,omitempty"` // Those of Deletes that take a whole row or family.
	MedianTimestamp int64 `cbor:"15,keyasint,omitempty"` // Of a sample of the puts.

	// Written is the horizon at which the section was written.
	Written int64 `cbor:"10,keyasint,omitempty"`
	// Judged is a horizon that no delete in a newer layer was prepared before.
	// What had expired by then is dead, whatever those layers hold.
	Judged int64 `cbor:"11,keyasint,omitempty"`
	// RuleVersion numbers the rules under which the slice's cells were last judged.
	RuleVersion int `cbor:"12,keyasint,omitempty"`
	// LastDrop is that of the contents when the section was written. Later drops apply to it.
	LastDrop int `cbor:"16,keyasint,omitempty"`

	// Suffix lets a read pass over the slice without its footer. It is nil unless the keys hold a time.
	Suffix *sstable.TimeSuffix `cbor:"17,keyasint,omitempty"`
	// Backfill is the spread of the timestamps of a flush, if they arrived much faster than
	// time passed, as in an import. A compaction passes the largest on, unless it divides its output by time.
	Backfill int64 `cbor:"18,keyasint,omitempty"`
	// Retention is that of the contents when the section was written.
	Retention int64 `cbor:"19,keyasint,omitempty"`

	// TimesPerRow is about how many timestamps the section's average row has. It is zero if that is one,
	// or if the section was written under a version limit or without an age limit.
	TimesPerRow int64 `cbor:"21,keyasint,omitempty"`
	// Qualifiers holds those of all the section's cells, so that a read of other columns can pass over it. It may be nil.
	Qualifiers *keys.Range `cbor:"22,keyasint,omitempty"`

	// DroppedAt is the horizon of the first drop that took rows from the slice, or zero. The section still has them.
	DroppedAt int64 `cbor:"25,keyasint,omitempty"`
	// DeletedAt is the Written of the flush that had the section's latest delete. See LastDelete.
	DeletedAt int64 `cbor:"26,keyasint,omitempty"`
	// FinerUntil is after every timestamp in the section that is no whole millisecond. It is zero if an earlier version wrote the section.
	FinerUntil int64 `cbor:"27,keyasint,omitempty"`
}

// LastDelete returns a horizon by which all the section's deletes had been made. A flush, or an earlier version, leaves DeletedAt zero.
func (s *Slice) LastDelete() int64 { return cmp.Or(s.DeletedAt, s.Written) }

// Contents is what a tablet has stored, and how to read it. It is kept in the
// tablet's catalog row. A Contents is never modified: methods return a new one.
type Contents struct {
	Families schema.Families `cbor:"1,keyasint,omitempty"`
	// Slices is oldest first. Invariant: Slice.RuleVersion never decreases along it,
	// and lies between RuleVersion-len(Retired) and RuleVersion.
	Slices []Slice `cbor:"2,keyasint,omitempty"`
	// RuleVersion is the number of the present rule version, the one that Families governs.
	RuleVersion int `cbor:"3,keyasint,omitempty"`
	// Retired lists the rule versions before it, from that of the oldest slice on.
	Retired []RuleVersion `cbor:"4,keyasint,omitempty"`
	// Drops lists the dropped ranges that some slice still has rows in.
	Drops []Drop `cbor:"5,keyasint,omitempty"`
	// LastDrop is the highest number that a Drop of these keys has had. It never falls.
	LastDrop int `cbor:"6,keyasint,omitempty"`
	// NoBloomFilters is the table's setting, for the sections that are written from now on.
	NoBloomFilters bool `cbor:"7,keyasint,omitempty"`
	// TierAfter is the table's setting, in microseconds.
	TierAfter int64 `cbor:"10,keyasint,omitempty"`
	// MaxFuture is the table's, in microseconds. It binds new writes, and nothing that is stored or logged.
	MaxFuture int64 `cbor:"20,keyasint,omitempty"`

	// Reached is a horizon of the present rule version below which the tablet's never goes, even if the cluster's does: a file may
	// lack a cell that had expired by then, and an older file have one that it overwrote. It is zero without an age limit.
	// Steps is how many the cluster's time had then, and Ahead says that Reached was beyond the cluster's horizon. See Reach.
	Reached clock.Horizon `cbor:"11,keyasint,omitzero"`
	Steps   int           `cbor:"12,keyasint,omitempty"`
	Ahead   bool          `cbor:"13,keyasint,omitempty"`
}

// RuleVersion is a time during which no family was dropped, no rule was changed and the horizon did not go back.
// Whatever had expired when it ended stays dead under all later rules.
type RuleVersion struct {
	Families schema.Families `cbor:"1,keyasint,omitempty"` // See onlyRules.
	Dropped  []string        `cbor:"2,keyasint,omitempty"` // The families that ended with it.
	Horizon  int64           `cbor:"3,keyasint,omitempty"` // When it ended.
	// Raised says that it ended only because ages were raised or the horizon went back. Its slices can be left to expire.
	Raised bool `cbor:"4,keyasint,omitempty"`
	// Leads completes Horizon, as in clock.Horizon.
	Leads []clock.Lead `cbor:"5,keyasint,omitempty"`
}

// onlyRules returns as much of some families as it takes to judge cells. A family that is not named keeps all.
func onlyRules(fs schema.Families) schema.Families {
	keepsAll := func(f schema.Family) bool { return f.Rule.Equal(schema.Rule{}) }
	if !slices.ContainsFunc(fs, func(f schema.Family) bool { return keepsAll(f) || len(f.Type) > 0 }) {
		return fs // It may be shared with other tablets.
	}
	var kept schema.Families
	for _, f := range fs {
		if f.Type = nil; !keepsAll(f) {
			kept = append(kept, f)
		}
	}
	return kept
}

// Valid reports whether the slices' rule versions keep their invariant.
func (c Contents) Valid() bool {
	ruleVersion := c.RuleVersion - len(c.Retired)
	for i := range c.Slices {
		if c.Slices[i].RuleVersion < ruleVersion {
			return false
		}
		ruleVersion = c.Slices[i].RuleVersion
	}
	return 0 <= ruleVersion && ruleVersion <= c.RuleVersion
}

// Bytes estimates the stored size.
func (c Contents) Bytes() (total int64) {
	for i := range c.Slices {
		total += c.Slices[i].Bytes
	}
	return total
}

// Files yields the file of every slice. It may yield a file more than once.
func (c Contents) Files() iter.Seq[ids.File] {
	return func(yield func(ids.File) bool) {
		for i := range c.Slices {
			if !yield(c.Slices[i].Section.File) {
				return
			}
		}
	}
}

// Restrict returns the part of c that lies in r. It guesses the new sizes from
// the keys alone; Env.Measure does better.
func (c Contents) Restrict(r keys.Range) Contents {
	c.Drops = dropsWithin(c.Drops, r)
	return c.withSlices(cut(c.Slices, r))
}

// Join returns the contents of two stopped, flushed neighbours as one. It
// refuses if their families or horizons differ, or until compaction has retired their rule versions.
func Join(left, right Contents) (Contents, bool) {
	if !left.Families.Equal(right.Families) || len(left.Retired)+len(right.Retired) > 0 || !left.Reached.Equal(right.Reached) {
		return Contents{}, false
	}
	joined := Contents{Families: left.Families, RuleVersion: max(left.RuleVersion, right.RuleVersion),
		NoBloomFilters: left.NoBloomFilters, TierAfter: left.TierAfter, MaxFuture: left.MaxFuture}
	joined.Reached, joined.Steps, joined.Ahead = left.Reached, left.Steps, left.Ahead
	joined.Drops, joined.LastDrop = slices.Concat(left.Drops, right.Drops), max(left.LastDrop, right.LastDrop)
	// The two sides share no key, so any interleaving reads the same. Going by
	// age keeps slices of like size together, for compaction to find.
	for l, r := left.Slices, right.Slices; len(l)+len(r) > 0; {
		var s Slice
		if len(r) == 0 || len(l) > 0 && l[0].Written <= r[0].Written {
			s, l = l[0], l[1:]
		} else {
			s, r = r[0], r[1:]
		}
		s.RuleVersion = joined.RuleVersion
		s.Judged = 0 // It said nothing of the other side's deletes.
		joined.Slices = append(joined.Slices, s)
	}
	return joined, true
}

// NeedsRuleVersion reports whether going over to fs drops a family, changes a rule, or puts a new age limit beside others.
// If so, the tablet must be stopped and flushed before WithFamilies.
func (c Contents) NeedsRuleVersion(fs schema.Families) bool {
	// Reached says nothing of a new age limit, whose horizon may be further back.
	if ages := c.Families.AppendAges(nil); len(ages) > 0 && len(fs.AppendAges(ages)) > len(ages) {
		return true
	}
	return slices.ContainsFunc(c.Families, func(old schema.Family) bool {
		f := fs.Find([]byte(old.Name))
		return f == nil || f.Born != old.Born || !f.Rule.Equal(old.Rule)
	})
}

// WithFamilies returns c under new families. A rule version that this ends does so at Reached or the horizon, whichever
// is later. One of them must be the tablet's own, taken after it stopped.
func (c Contents) WithFamilies(fs schema.Families, horizon int64) Contents {
	if c.NeedsRuleVersion(fs) {
		return c.endRuleVersion(fs, horizon)
	}
	c.Families = fs
	return c.withSlices(c.Slices)
}

func (c Contents) endRuleVersion(next schema.Families, horizon int64) Contents {
	end := c.reachedOr(horizon)
	ruleVersion := RuleVersion{Families: onlyRules(c.Families), Horizon: end.Micros, Leads: end.Leads}
	for _, old := range c.Families {
		if f := next.Find([]byte(old.Name)); f == nil || f.Born != old.Born {
			ruleVersion.Dropped = append(ruleVersion.Dropped, old.Name)
		}
	}
	if change, ok := changeOfAges(c.Families, next, end.Latest(), c.Ahead); ok {
		c.Slices, ruleVersion.Raised = change.promote(c.Slices, c.RuleVersion), change.raised
	}
	c.Retired = append(slices.Clip(c.Retired), ruleVersion)
	c.RuleVersion++
	c.Families, c.Reached, c.Ahead = next, clock.Horizon{}, false
	c = c.withSlices(c.Slices)
	for i := range c.Slices {
		c.Slices[i].Judged = 0 // The next rule version may begin at an earlier horizon.
	}
	return c
}

// WithFlushed returns c with the result of Frozen.Write as its newest slice.
func (c Contents) WithFlushed(s Slice) Contents {
	s.RuleVersion, s.LastDrop, s.Retention = c.RuleVersion, c.LastDrop, c.Retention()
	if n := len(c.Slices); s.Retention == 0 || n > 0 && s.Backfill <= 2*(s.Written-c.Slices[n-1].Written) {
		s.Backfill = 0
	}
	return c.withSlices(append(slices.Clip(c.Slices), s))
}

// WithoutExpired drops, unread, the slices that can no longer affect an answer,
// and reports whether there were any. The horizon is the tablet's own.
func (c Contents) WithoutExpired(horizon int64) (Contents, bool) {
	var kept []Slice
	for _, s := range c.Slices {
		hides := s.Deletes > 0 && overlaps(kept, s.Range)
		if hides || !c.expired(s, horizon) {
			kept = append(kept, s)
		}
	}
	return c.withSlices(kept), len(kept) < len(c.Slices)
}

// expired reports whether every put in s is dead whatever its rank. Any older
// put that one of them overwrote has its timestamp, and is dead too.
func (c Contents) expired(s Slice, horizon int64) bool {
	alive := func(family string) bool {
		for ruleVersion := s.RuleVersion; ruleVersion <= c.RuleVersion; ruleVersion++ {
			if rules := c.rules(ruleVersion, clock.Horizon{Micros: horizon}); rules.Expired([]byte(family), 0, s.MaxTimestamp) {
				return false
			}
		}
		return true
	}
	return s.Cells == s.Deletes || !slices.ContainsFunc(s.Families, alive)
}

// rules returns the rules of a rule version as they stood when it ended, or for the
// present rule version as they stand at the horizon.
func (c Contents) rules(ruleVersion int, horizon clock.Horizon) mergeiter.Rules {
	rules := mergeiter.Rules{Families: c.Families}
	if ruleVersion < c.RuleVersion {
		e := c.retired(ruleVersion)
		rules.Families, rules.Dropped, horizon = e.Families, e.Dropped, clock.Horizon{Micros: e.Horizon, Leads: e.Leads}
	}
	rules.Families, rules.Horizon = underOneHorizon(rules.Families, horizon)
	rules.RankedHorizon = rules.Horizon
	return rules
}

func (c Contents) retired(ruleVersion int) *RuleVersion {
	return &c.Retired[len(c.Retired)-(c.RuleVersion-ruleVersion)]
}

// needed returns the puts that decide which of the wanted ones are live. Where a
// rule counts versions, or once did, that takes all the newer ones too.
func (c Contents) needed(wanted *cell.Bounds) *cell.Bounds {
	if wanted == nil {
		return nil
	}
	counts := func(f schema.Family) bool {
		return f.Rule.CountsVersions() && cell.FamilyColumns([]byte(f.Name)).Overlaps(wanted.Columns)
	}
	if slices.ContainsFunc(c.Families, counts) || slices.ContainsFunc(c.Retired, func(e RuleVersion) bool { return slices.ContainsFunc(e.Families, counts) }) {
		return &cell.Bounds{From: wanted.From, Until: cell.Forever, Columns: wanted.Columns, Versions: wanted.Versions, RowCells: wanted.RowCells}
	}
	return wanted
}

// misses reports whether s has nothing but puts that lie outside b, which may be nil.
func (s *Slice) misses(b *cell.Bounds) bool { return s.Deletes == 0 && s.putsMiss(b) }

// putsMiss is misses for the puts alone.
func (s *Slice) putsMiss(b *cell.Bounds) bool {
	within := func(family string) bool { return s.columns([]byte(family)).Overlaps(b.Columns) }
	return b != nil && (b.Misses(s.MinTimestamp, s.MaxTimestamp) || !slices.ContainsFunc(s.Families, within))
}

// columns returns the column keys that s may have in a family.
func (s *Slice) columns(family []byte) keys.Range {
	columns := cell.FamilyColumns(family)
	if s.Qualifiers == nil {
		return columns
	}
	columns.Start = cell.ColumnKey(family, s.Qualifiers.Start)
	if len(s.Qualifiers.End) > 0 {
		columns.End = cell.ColumnKey(family, s.Qualifiers.End)
	}
	return columns
}

// horizon returns a horizon that the tablet is known to have reached.
func (c Contents) horizon() (h int64) {
	for i := range c.Slices {
		h = max(h, c.Slices[i].Judged)
	}
	return h
}

// withSlices also forgets the rule versions that no slice has to be read through, and the drops that hide nothing.
func (c Contents) withSlices(list []Slice) Contents {
	c.Slices = slices.Clone(list) // Room to spare would be a third of what an idle tablet costs.
	c.Drops = dropsInUse(c.Drops, list)
	if len(list) == 0 || list[0].RuleVersion == c.RuleVersion {
		c.Retired = nil
	} else {
		c.Retired = c.Retired[len(c.Retired)-(c.RuleVersion-list[0].RuleVersion):]
	}
	return c
}

func sameSlice(a, b Slice) bool {
	return a.Section.File == b.Section.File && a.Section.Offset == b.Section.Offset &&
		a.Range.Equal(b.Range) && a.RuleVersion == b.RuleVersion
}

func overlaps(list []Slice, r keys.Range) bool {
	return slices.ContainsFunc(list, func(s Slice) bool { return s.Range.Overlaps(r) })
}

// cut returns the parts of the slices that lie in the ranges.
func cut(list []Slice, ranges ...keys.Range) (parts []Slice) {
	for _, s := range list {
		for _, r := range ranges {
			part := s
			if part.Range = s.Range.Intersect(r); !part.Range.Empty() {
				part.Bytes = int64(math.Ceil(float64(s.Bytes) * share(part.Range, s.Range)))
				part.CutStart = s.CutStart || !bytes.Equal(part.Range.Start, s.Range.Start)
				part.CutEnd = s.CutEnd || !bytes.Equal(part.Range.End, s.Range.End)
				parts = append(parts, part)
			}
		}
	}
	return parts
}

// share guesses how much of a slice's range a part of it holds, as if the keys
// were evenly spread. They seldom are, so it never guesses next to nothing.
func share(part, whole keys.Range) float64 {
	const least = 1.0 / 16
	skip := 0
	for skip < len(whole.End) && bytes.HasPrefix(whole.Start, whole.End[:skip+1]) {
		skip++
	}
	point := func(key []byte) uint64 {
		var word [8]byte
		copy(word[:], key[min(skip, len(key)):])
		return binary.BigEndian.Uint64(word[:])
	}
	width := func(r keys.Range) float64 { return float64(point(r.End)-point(r.Start)) + 1 }
	return min(1, max(least, width(part)/width(whole)))
}
