package mapping

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/terntables/tern"
)

const (
	// The columns of a table are learnt from sampledRows at each of its ends, and sampledColumns of each.
	sampledRows    = 100
	sampledColumns = 1000
	// sampleTimeout keeps a tablet that is not served from holding up the writes to others.
	sampleTimeout = 5 * time.Second
)

// spellings keeps a field such as Speed in one column, whichever format brings it. CSV would store it as speed,
// and the others as Speed. Tables have both kinds of column, so the one that the table has decides.
type spellings struct {
	kept    bool
	inTable map[string]bool
	unread  error // Why the table's are not known.
}

// FollowColumns has the mapping name columns as a family of the table does, unless KeepCase was called.
// It must come before the first record. After an error, as from a token that may only write, the mapping is still of use.
func (m *Mapping) FollowColumns(ctx context.Context, table *tern.Table, family string) error {
	if m.spellings.kept {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
	defer cancel()
	ofFamily := tern.Chain(tern.InFamily(family), tern.Newest(1), tern.FirstCells(sampledColumns))
	filter := tern.Chain(tern.Interleave(ofFamily, tern.FirstCells(1)), tern.StripValues()) // Every row counts towards the limit.
	m.spellings.inTable = map[string]bool{}
	for _, direction := range [][]tern.ReadOption{nil, {tern.Reverse()}} {
		for row, err := range table.Scan(ctx, tern.All(), append(direction, tern.Where(filter), tern.Limit(sampledRows))...) {
			if err != nil {
				m.spellings.unread = fmt.Errorf("the table's columns cannot be read, so names do not follow their case: %w", err)
				return m.spellings.unread
			}
			for _, c := range row.Cells {
				if c.Family == family {
					m.spellings.inTable[string(c.Qualifier)] = true
				}
			}
		}
	}
	return nil
}

// KeepCase has every column named just as its field is. It must come before FollowColumns.
func (m *Mapping) KeepCase() { m.spellings.kept = true }

// KeepsCase reports whether KeepCase was called.
func (m *Mapping) KeepsCase() bool { return m.spellings.kept }

// HeaderName returns the column of a field in a header, whose capitals are often a spreadsheet's or a database's.
func (m *Mapping) HeaderName(name []byte) []byte { return m.spellings.of(name, bytes.ToLower(name)) }

// of returns a name as it is or in lower case, whichever alone the table has, and otherwise usual.
func (s *spellings) of(name, usual []byte) []byte {
	lower := bytes.ToLower(name)
	switch {
	case s.kept:
		return name
	case s.inTable[string(name)] == s.inTable[string(lower)]:
		return usual
	case s.inTable[string(name)]:
		return name
	}
	return lower
}

// nameColumns takes the places of all a record's fields, by name. Two that differ in case stay apart.
func (s *spellings) nameColumns(l *layout, fields map[string]int) {
	for _, at := range l.columns {
		name := l.names[at]
		column := s.of(name, name)
		if other, taken := fields[string(column)]; taken && other != at {
			column = name
		}
		fields[string(column)] = at
		l.qualifiers = append(l.qualifiers, column)
		if s.unread != nil && !bytes.Equal(name, bytes.ToLower(name)) {
			l.note = s.unread.Error()
		}
	}
}
