package block

import (
	"bytes"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/terntables/tern/internal/model/keys"
)

// An encoded column starts with one of these. Those from asPrefixed on hold other columns.
const (
	asConstant = iota
	asFixed
	asUneven
	asLanes
	asPlanes
	asPrefixed
	asRuns
	asGroups
	asDictionary // This and the next need Version2.
	asTemplate
)

const (
	// minItems is the fewest in which it pays to look for a pattern.
	minItems = 8

	// Wider items are not worth trying as records of numbers.
	maxRecordBytes     = 512
	maxTextRecordBytes = 64

	// maxGroups bounds the columns of a table whose values are kept apart.
	maxGroups = 32

	// maxPooledBytes keeps the buffers of a rare huge block out of the pools.
	maxPooledBytes = 8 << 20
)

// encoder chooses and writes the encodings of columns. Its fields are scratch.
type encoder struct {
	effort             Effort
	newest, usedNewest bool // The encodings of Version2 may be used, and may have been.
	texts              [maxTemplates]textScratch
	views              [maxGroups]column // Their data is that of another column.
	spare              spareColumns
	packer

	numbers           []uint64
	bytes, compressed []byte
	labels            []byte // The group of each cell.
	packedLabels      []byte // How a grouped column begins.
	groups            int
	examples          [maxGroups]int // A cell of each group.

	zstdWriter *zstd.Encoder
	zstdOutput *bytes.Buffer
}

var encoders = sync.Pool{New: func() any { return new(encoder) }}

// keys encodes items that tend to repeat, or to start like, the one before.
func (e *encoder) keys(dst []byte, c *column) []byte { return e.runs(dst, c, true) }

// times encodes items that tend to repeat the one before.
func (e *encoder) times(dst []byte, c *column) []byte { return e.runs(dst, c, false) }

// plain reports whether there is no point in looking for a pattern in c.
func (e *encoder) plain(c *column) bool { return e.effort == Raw || c.constant() || c.count < minItems }

// runs stores each run of equal items once, if that leaves out enough of them.
func (e *encoder) runs(dst []byte, c *column, areKeys bool) []byte {
	if e.plain(c) || c.nextRepeat(1) >= c.count-c.count/3 {
		return e.column(dst, c, areKeys)
	}
	distinct := e.view(0, c)
	defer e.dropViews(1)
	e.numbers = e.numbers[:0]
	for i := 0; i < c.count; {
		if len(e.numbers)*3 >= 2*c.count {
			return e.column(dst, c, areKeys)
		}
		end := c.runEnd(i, c.count)
		distinct.share(c.place(i))
		e.numbers, i = append(e.numbers, uint64(end-i)), end
	}
	dst = e.appendNumbers(appendInt(append(dst, asRuns), distinct.count), e.numbers, 0)
	return e.column(dst, distinct, areKeys)
}

// view returns an empty column that can share the items of c.
func (e *encoder) view(i int, c *column) *column {
	e.views[i] = column{data: c.data, places: e.views[i].places[:0], saved: -len(c.data)}
	return &e.views[i]
}

func (e *encoder) dropViews(n int) {
	for i := range n {
		e.views[i].data = nil
	}
}

// cells encodes the three columns. If the cells belong to a few columns of their
// table, each of those is a group, so that like values are encoded together.
func (e *encoder) cells(dst []byte, families, qualifiers, values *column) []byte {
	if e.plain(families) && e.plain(qualifiers) || e.effort == Light && inLongRuns(qualifiers) || !e.label(families, qualifiers) {
		return e.column(e.keys(e.keys(dst, families), qualifiers), values, false)
	}
	e.packLabels()
	if dst = e.names(e.names(dst, families), qualifiers); e.effort == Light || values.size() >= hugeBytes {
		return e.column(dst, values, false)
	}
	return e.grouped(dst, values)
}

// inLongRuns guesses whether most items repeat the one before, as the qualifiers of columns with many versions do.
func inLongRuns(c *column) bool {
	middle := c.count / 2
	return middle >= minItems && (c.same(middle-minItems/2, middle) || c.same(middle, middle+minItems/2))
}

// label numbers the distinct pairs of family and qualifier, unless they are many.
func (e *encoder) label(families, qualifiers *column) bool {
	var names [maxGroups]struct{ family, qualifier []byte }
	e.labels, e.groups = resize(e.labels, families.count), 0
	group, cycle := 0, len(e.labels)
	if families.constant() {
		cycle = qualifiers.cycle()
	}
	for i := range cycle {
		if back := i - e.groups; i > 0 && qualifiers.place(i) == qualifiers.place(back) && families.place(i) == families.place(back) {
			e.labels[i], group = e.labels[back], int(e.labels[back])
			continue
		}
		family, qualifier := families.at(i), qualifiers.at(i)
		// Rows mostly have the same columns, so start with the next group.
		tried := 0
		for ; tried < e.groups; tried++ {
			if group++; group == e.groups {
				group = 0
			}
			if bytes.Equal(qualifier, names[group].qualifier) && (families.constant() || bytes.Equal(family, names[group].family)) {
				break
			}
		}
		if tried == e.groups {
			if e.groups == maxGroups || e.groups*minItems/2 > len(e.labels) {
				return false
			}
			group, e.examples[e.groups] = e.groups, i
			names[group].family, names[group].qualifier = family, qualifier
			e.groups++
		}
		e.labels[i] = byte(group)
	}
	for ; cycle < len(e.labels); cycle *= 2 {
		copy(e.labels[cycle:], e.labels[:cycle])
	}
	return true
}

// packLabels encodes the labels once for all three columns. Those of rows that have
// the same columns repeat, which leaves the slower compressor nothing to win.
func (e *encoder) packLabels() {
	const repetitive = 16 // Times smaller.
	head := []byte{asGroups, byte(e.groups)}
	e.packedLabels = e.blobWith(Fast, append(e.packedLabels[:0], head...), e.labels)
	if e.effort == Small && len(e.packedLabels) > len(e.labels)/repetitive {
		e.packedLabels = e.blob(e.packedLabels[:len(head)], e.labels)
	}
}

// names is grouped for families or qualifiers, which are constant within a group.
func (e *encoder) names(dst []byte, c *column) []byte {
	if c.constant() {
		return e.column(dst, c, false)
	}
	dst = append(dst, e.packedLabels...)
	for _, i := range e.examples[:e.groups] {
		name := c.at(i)
		dst = e.blob(appendInt(append(dst, asConstant), len(name)), name)
	}
	return dst
}

func (e *encoder) grouped(dst []byte, c *column) []byte {
	if c.constant() {
		return e.column(dst, c, false)
	}
	for g := range e.groups {
		e.view(g, c)
	}
	defer e.dropViews(e.groups)
	if c.uneven() && takeTurns(e.labels, e.groups) {
		for g := range e.groups {
			e.views[g].shareEvery(c.places[g:], e.groups)
		}
	} else {
		for i, g := range e.labels {
			e.views[g].share(c.place(i))
		}
	}
	dst = append(dst, e.packedLabels...)
	for g := range e.groups {
		dst = e.column(dst, &e.views[g], false)
	}
	return dst
}

// column encodes any column that is not empty.
func (e *encoder) column(dst []byte, c *column, areKeys bool) []byte {
	return e.columnWith(dst, c, areKeys, maxTemplates)
}

// columnWith is column with at most so many templates.
func (e *encoder) columnWith(dst []byte, c *column, areKeys bool, templates int) []byte {
	start := len(dst)
	if dst = e.text(dst, c, templates); len(dst) > start && (e.effort == Fast || len(dst)-start <= c.size()/3) {
		return dst
	}
	return keepShorter(e.binary(dst, c, areKeys), start, len(dst))
}

// binary is column without the encodings for text.
func (e *encoder) binary(dst []byte, c *column, areKeys bool) []byte {
	if c.scattered {
		gathered := e.spare.take()
		defer e.spare.giveBack(1)
		gathered.addRange(c, 0, c.count)
		c = gathered
	}
	if e.plain(c) {
		return e.asItIs(dst, c)
	}
	start := len(dst)
	if looksLikeRecords(c) {
		dst = e.lanes(dst, c)
		if e.goodEnough(len(dst)-start, c.size()) {
			return dst
		}
		if e.effort != Light {
			dst = keepShorter(e.planes(dst, c), start, len(dst))
		}
		if e.goodEnough(len(dst)-start, c.size()) {
			return dst
		}
	}
	if areKeys && sharePrefixes(c) {
		return keepShorter(e.prefixed(dst, c), start, len(dst))
	}
	return keepShorter(e.asItIs(dst, c), start, len(dst))
}

func looksLikeRecords(c *column) bool {
	if c.uneven() || c.width > maxRecordBytes {
		return false
	}
	t := sniff(c.data)
	return t == mixed || t == text && c.width <= maxTextRecordBytes
}

// goodEnough reports whether to stop trying encodings. The later ones are slower
// both ways, and have little left to win.
func (e *encoder) goodEnough(encoded, size int) bool {
	if e.effort != Small {
		return encoded <= size/2
	}
	return encoded <= size*2/5
}

// keepShorter keeps dst[start:middle] or, if that is empty or longer, what
// follows it.
func keepShorter(dst []byte, start, middle int) []byte {
	switch {
	case start == middle:
		return dst
	case middle-start <= len(dst)-middle:
		return dst[:middle]
	}
	return append(dst[:start], dst[middle:]...)
}

// asItIs encodes a column in the shape that it has in memory.
func (e *encoder) asItIs(dst []byte, c *column) []byte {
	switch {
	case c.constant():
		dst = appendInt(append(dst, asConstant), c.width)
	case c.uneven():
		e.numbers = resize(e.numbers, c.count)
		for i := range e.numbers {
			e.numbers[i] = uint64(c.places[i].to - c.places[i].from)
		}
		dst = e.appendNumbers(append(dst, asUneven), e.numbers, 0)
	default:
		dst = appendInt(append(dst, asFixed), c.width)
	}
	return e.blob(dst, c.data)
}

// sharePrefixes reports whether a sample of the items have at least half their
// bytes in common with the ones before them, as sorted keys do.
func sharePrefixes(c *column) bool {
	const samples = 8
	shared, all := 0, 0
	for i := 1; i < c.count; i += c.count/samples + 1 {
		shared += keys.Shared(c.at(i), c.at(i-1))
		all += len(c.at(i))
	}
	return shared*2 >= all
}

// prefixed stores of each item only what follows the part it shares with the last.
func (e *encoder) prefixed(dst []byte, c *column) []byte {
	suffixes := e.spare.take()
	defer e.spare.giveBack(1)
	e.numbers = resize(e.numbers, c.count)
	var previous []byte
	for i := range e.numbers {
		item := c.at(i)
		shared := keys.Shared(item, previous)
		suffixes.add(item[shared:])
		e.numbers[i], previous = uint64(shared), item
	}
	return e.asItIs(e.appendNumbers(append(dst, asPrefixed), e.numbers, 0), suffixes)
}

// spareColumns is a stack of columns to work in.
type spareColumns struct {
	columns []*column
	taken   int
}

func (s *spareColumns) take() *column {
	if s.taken == len(s.columns) {
		s.columns = append(s.columns, new(column))
	}
	c := s.columns[s.taken]
	s.taken++
	c.reset()
	return c
}

func (s *spareColumns) giveBack(n int) { s.taken -= n }
