package mapping

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/terntables/tern"
)

const (
	// The columns of a table are learnt from sampledRows at each of its ends, and sampledColumns of each.
	sampledRows    = 100
	sampledColumns = 1000
	// sampleTimeout keeps a tablet that is not served from holding up an import's writes to others.
	sampleTimeout = 5 * time.Second
)

// Case says how a field with capitals names its column.
type Case uint8

// By ByFormat, a CSV header's names are put in lower case, and all others stay as they are.
const (
	ByFormat Case = iota
	KeepCase
	LowerCase
)

// spellings names columns. What the table has never changes a name: it only shows that one is in doubt.
type spellings struct {
	chosen Case
	read   func() (columns, error)
	sample func() (columns, error) // Nil if names are not compared with the table's.
	// resample, unless it is nil, is asked about a column that sample lacks.
	resample func() (columns, error)
}

// columns has some qualifiers, by their lower case.
type columns map[string][]string

// CompareWith has the mapping refuse a field whose column a family of the table has only in another case, unless SetCase has settled that.
// It must come before the first record, at which it reads the table. If that fails, as with a token that may only write, rows with capitals have a note.
// The read is made through persist, which may repeat it. A repeat gets twice the time of the longest try, since a token's limit or large rows can make it slow.
func (m *Mapping) CompareWith(ctx context.Context, table *tern.Table, family string, persist func(read func() error) error) {
	m.spellings.read = func() (found columns, err error) {
		timeout := sampleTimeout
		err = persist(func() (err error) {
			began := time.Now()
			found, err = sampleColumns(ctx, table, family, timeout)
			timeout = max(timeout, 2*time.Since(began))
			return err
		})
		return found, err
	}
	if m.spellings.sample = nil; m.spellings.chosen == ByFormat {
		m.spellings.sample = sync.OnceValues(m.spellings.read)
	}
}

// Follow is for records that come after others, which may still be adding columns. Before the mapping adds one of its own,
// it calls await, and reads the table again. It must come after CompareWith, and before the first record.
func (m *Mapping) Follow(await func() error) {
	m.spellings.resample = sync.OnceValues(func() (columns, error) {
		if err := await(); err != nil {
			return nil, err
		}
		return m.spellings.read()
	})
}

func sampleColumns(ctx context.Context, table *tern.Table, family string, timeout time.Duration) (columns, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	ofFamily := tern.Chain(tern.InFamily(family), tern.Newest(1), tern.FirstCells(sampledColumns))
	filter := tern.Chain(tern.Interleave(ofFamily, tern.FirstCells(1)), tern.StripValues()) // Every row counts towards the limit.
	found := columns{}
	for _, direction := range [][]tern.ReadOption{nil, {tern.Reverse()}} {
		for row, err := range table.Scan(ctx, tern.All(), append(direction, tern.Where(filter), tern.Limit(sampledRows))...) {
			if err != nil {
				return nil, fmt.Errorf("the table's columns cannot be read, so their case is not compared with the fields': %w", err)
			}
			for _, c := range row.Cells {
				if name, lower := string(c.Qualifier), string(bytes.ToLower(c.Qualifier)); c.Family == family && !slices.Contains(found[lower], name) {
					found[lower] = append(found[lower], name)
				}
			}
		}
	}
	return found, nil
}

// SetCase must come before CompareWith.
func (m *Mapping) SetCase(c Case) { m.spellings.chosen = c }

// Case returns what SetCase was given.
func (m *Mapping) Case() Case { return m.spellings.chosen }

// HeaderName returns the column of a field in a header, whose capitals are often a spreadsheet's or a database's.
func (m *Mapping) HeaderName(name []byte) []byte {
	if m.spellings.chosen == KeepCase {
		return name
	}
	return bytes.ToLower(name)
}

// check refuses a new column beside one that may or may not be the same field's.
func (s *spellings) check(l *layout, name, lower string, fields map[string]int) error {
	inTable, err := s.sample()
	if err == nil && s.resample != nil && !slices.Contains(inTable[lower], name) {
		var later columns
		if later, err = s.resample(); len(later[lower]) > 0 {
			inTable = later
		}
	}
	if err != nil && name != lower {
		l.note = err.Error()
	}
	for _, other := range inTable[lower] {
		if _, hasBoth := fields[other]; !hasBoth && !slices.Contains(inTable[lower], name) {
			return fmt.Errorf("it would make the column %.64q beside the table's %.64q: say which is meant with --keep-case or --lower-case", name, other)
		}
	}
	return nil
}

// nameColumns takes the places of all a record's fields, by name. Two that differ in case are two things.
func (s *spellings) nameColumns(l *layout, fields map[string]int) error {
	for _, at := range l.columns {
		name, lower := l.names[at], bytes.ToLower(l.names[at])
		other, hasLower := fields[string(lower)]
		switch {
		case s.chosen == LowerCase && hasLower && other != at:
			return fmt.Errorf("it has both %.64q and %.64q, which --lower-case would make one", l.names[other], name)
		case s.chosen == LowerCase:
			name, fields[string(lower)] = lower, at
		case s.sample != nil:
			if err := s.check(l, string(name), string(lower), fields); err != nil {
				return err
			}
		}
		l.qualifiers = append(l.qualifiers, name)
	}
	return nil
}
