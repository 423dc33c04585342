// Package heat makes a picture of where in the key space the load falls, of a size
// that does not depend on the number of tablets. It does no I/O.
//
// There are three steps: each server takes a Sample of its tablets; the master
// Condenses all samples of one moment into a column; and Draw lays columns side by side.
// Each step spends half of its room on the busiest tablets, which are never averaged
// away, and half on the rest, evenly. Whatever fits is passed on whole, so the picture
// of a small cluster is exact.
//
// Keys are those of the catalog, so one axis runs through all tables.
package heat

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"
	"sort"

	"github.com/terntables/tern/internal/model/keys"
)

const (
	// SampleSize is the most tablets that one server tells of.
	SampleSize = 64
	// Rows is the most that a Map has. A column has up to half as many bands again.
	Rows = 192
	// MaxKeyBytes is where keys are cut off. Tablets that differ only later are drawn as one.
	MaxKeyBytes = tableBytes + 120
	tableBytes  = 8

	// Unmeasured is the load of a tablet that has only just come to its server.
	Unmeasured = -1
)

// Band is the tablets from Key to the next band.
type Band struct {
	_       struct{} `cbor:",toarray"`
	Key     []byte
	Tablets float32 // An estimate, in a large cluster.
	// Load and Server are those of its busiest tablet.
	Load   float32
	Server string
}

// ByKey orders bands.
func ByKey(a, b Band) int { return bytes.Compare(a.Key, b.Key) }

// busiest marks the n with the most load.
func busiest(loads []float32, n int) []bool {
	var top []int // Busiest first.
	for i, load := range loads {
		if len(top) < n || load > loads[top[n-1]] {
			top = slices.Insert(top, sort.Search(len(top), func(j int) bool { return loads[top[j]] < load }), i)
			top = top[:min(len(top), n)]
		}
	}
	marks := make([]bool, len(loads))
	for _, i := range top {
		marks[i] = true
	}
	return marks
}

// Sample chooses among the tablets of one server, given their loads in key order.
func Sample(loads []float32, key func(tablet int) []byte) (sample []Band) {
	const half = SampleSize / 2
	hot := busiest(loads, half)
	stride := max(float64(len(loads)-half)/half, 1)
	// A random start keeps all servers from choosing at the same places.
	passed := rand.Float64() * stride
	for i, load := range loads {
		tablets := 1.0
		if !hot[i] {
			if passed++; passed < stride {
				continue
			}
			passed, tablets = passed-stride, stride
		}
		k := key(i)
		sample = append(sample, Band{Key: k[:min(len(k), MaxKeyBytes)], Tablets: float32(tablets), Load: load})
	}
	return sample
}

// Column is the whole key space at one moment, in key order.
type Column []Band

// Condense makes a column of the samples of all servers, which it sorts.
func Condense(samples []Band) (c Column) {
	const half = Rows / 2
	slices.SortFunc(samples, ByKey)
	loads, total := make([]float32, len(samples)), float32(0)
	for i, s := range samples {
		loads[i], total = s.Load, total+s.Tablets
	}
	hot := busiest(loads, half)
	for i, s := range samples {
		// A busy tablet has a band to itself.
		apart := i == 0 || len(samples) <= Rows || hot[i] || hot[i-1] || c[len(c)-1].Tablets >= total/half
		if apart && (i == 0 || ByKey(samples[i-1], s) != 0) {
			c = append(c, s)
			continue
		}
		last := &c[len(c)-1]
		if last.Tablets += s.Tablets; s.Load > last.Load {
			last.Load, last.Server = s.Load, s.Server
		}
	}
	return slices.Clone(c)
}

// within returns the bands that may have keys of r.
func (c Column) within(r keys.Range) Column {
	c = c[:sort.Search(len(c), func(i int) bool { return !keys.Below(c[i].Key, r.End) })]
	return c[sort.Search(len(c), func(i int) bool { return bytes.Compare(c[i].Key, r.Start) >= 0 }):]
}

// Map is columns on one axis.
type Map struct {
	Starts  [][]byte // Of the rows, in order.
	Columns [][]Patch
}

// Patch is some rows of one column. Its Band is all that overlap them, as one.
type Patch struct {
	Row, Rows int
	Band
}

// Draw maps the bands that begin in r. Every row is as high as any other, so keys get
// room in proportion to the tablets that they were ever cut into.
func Draw(columns []Column, r keys.Range) Map {
	columns = slices.Clone(columns)
	for i := range columns {
		columns[i] = columns[i].within(r)
	}
	m := Map{Starts: axis(columns), Columns: make([][]Patch, len(columns))}
	for i, c := range columns {
		m.Columns[i] = m.patches(c)
		for j, p := range m.Columns[i] {
			if p.Load == Unmeasured { // It has not gone cold.
				m.Columns[i][j].Load = p.shareOf(m.Columns[max(i-1, 0)])
			}
		}
	}
	return m
}

// shareOf guesses a patch's load from an earlier column.
func (p Patch) shareOf(earlier []Patch) (load float32) {
	for _, was := range earlier {
		if was.Row <= p.Row && p.Row < was.Row+was.Rows {
			return max(was.Load, 0) * min(float32(p.Rows)/float32(was.Rows), 1)
		}
	}
	return 0
}

// axis takes the starts of rows from all over the latest column, and then from the
// busiest bands of any.
func axis(columns []Column) (starts [][]byte) {
	all := slices.Concat(columns...)
	if len(all) == 0 {
		return nil
	}
	taken := map[string]bool{}
	take := func(b Band) {
		if len(starts) < Rows && !taken[string(b.Key)] {
			starts, taken[string(b.Key)] = append(starts, b.Key), true
		}
	}
	take(slices.MinFunc(all, ByKey))
	latest := columns[len(columns)-1]
	for i := 0; i < Rows/2 && len(latest) > 0; i++ {
		take(latest[i*len(latest)/(Rows/2)])
	}
	slices.SortStableFunc(all, func(a, b Band) int { return cmp.Compare(b.Load, a.Load) })
	for _, b := range all {
		take(b)
	}
	slices.SortFunc(starts, bytes.Compare)
	return starts
}

// patches gives each band the rows from the one in which it begins, to the next band or table.
func (m *Map) patches(c Column) (patches []Patch) {
	for _, b := range c {
		row := sort.Search(len(m.Starts), func(i int) bool { return bytes.Compare(m.Starts[i], b.Key) > 0 }) - 1
		if n := len(patches); n > 0 {
			last := &patches[n-1]
			if last.Row == row {
				if last.Tablets += b.Tablets; b.Load > last.Load {
					last.Load, last.Server = b.Load, b.Server
				}
				continue
			}
			last.Rows = min(last.Rows, row-last.Row)
		}
		table := keys.Prefix(b.Key[:min(len(b.Key), tableBytes)])
		end := sort.Search(len(m.Starts), func(i int) bool { return !keys.Below(m.Starts[i], table.End) })
		patches = append(patches, Patch{Row: row, Rows: end - row, Band: b})
	}
	return patches
}
