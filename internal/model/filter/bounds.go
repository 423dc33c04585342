package filter

import (
	"bytes"
	"cmp"
	"regexp/syntax"
	"slices"

	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
)

// Bounds returns the cells that can make a difference to what t lets through, or
// nil if any may. t is nil or compiles.
func (t *Tree) Bounds() *cell.Bounds {
	if t == nil {
		return nil
	}
	defer func() { _ = recover() }() // As in confine. The result is then nil, which is always right.
	b := t.narrow(cell.Unbounded())
	b.Versions, _ = t.versions()
	if b.From > 0 || b.Until < cell.Forever || !b.Columns.Equal(keys.Range{}) || b.Versions > 0 {
		return &b
	}
	return nil
}

// versions returns how many of each column's newest versions can matter, or zero if any may.
// In that case, whole says that t keeps or drops each column whole, so that a limit after it counts the same versions.
func (t *Tree) versions() (newest int, whole bool) {
	switch t.Op {
	case ColumnLimit, RowLimit:
		return t.Count, false
	case Chain:
		for i := range t.Parts {
			if newest, whole = t.Parts[i].versions(); !whole {
				return newest, false
			}
		}
		return 0, true
	case PassAll, RowRegex, FamilyRegex, QualifierRegex, ColumnRange, StripValue:
		return 0, true
	}
	return 0, false
}

// narrow returns which of an input's cells can matter, if all lie within b.
func (t *Tree) narrow(b cell.Bounds) cell.Bounds {
	switch t.Op {
	case Chain:
		return narrowChain(t.Parts, b)
	case Interleave:
		var hull *cell.Bounds
		for i := range t.Parts {
			hull = new(t.Parts[i].narrow(b).Hull(hull))
		}
		return *cmp.Or(hull, &b)
	case TimeRange:
		b.From, b.Until = max(b.From, t.From), min(b.Until, cmp.Or(t.Until, cell.Forever))
	case ColumnRange:
		columns := cell.FamilyColumns(t.Text)
		if columns.Start = cell.ColumnKey(t.Text, t.Range.Start); len(t.Range.End) > 0 {
			columns.End = cell.ColumnKey(t.Text, t.Range.End)
		}
		b.Columns = b.Columns.Intersect(columns)
	case FamilyRegex:
		if family, ok := t.literal(); ok {
			b.Columns = b.Columns.Intersect(cell.FamilyColumns(family))
		}
	case QualifierRegex:
		family, _, _ := bytes.Cut(b.Columns.Start, []byte{0})
		if qualifier, ok := t.literal(); ok && cell.FamilyColumns(family).Covers(b.Columns) {
			b.Columns = b.Columns.Intersect(keys.Single(cell.ColumnKey(family, qualifier)))
		}
	}
	return b
}

// narrowChain goes as far as the first filter to which a cell can matter that a
// later one drops. To a limit on versions, only the newer ones of its column can.
func narrowChain(parts []Tree, b cell.Bounds) cell.Bounds {
	ranked := false
	for i := range parts {
		part, until := &parts[i], b.Until
		if b = part.narrow(b); ranked {
			b.Until = until
		}
		if slices.ContainsFunc([]Op{Sink, Condition, RowOffset, RowLimit}, part.contains) {
			break
		}
		ranked = ranked || part.contains(ColumnLimit)
	}
	return b
}

// literal returns the one subject that t's pattern matches, if it is plain text.
func (t *Tree) literal() ([]byte, bool) {
	parsed, err := syntax.Parse(goSyntax(t.Text), syntax.Perl)
	if err != nil {
		return nil, false
	}
	return asLiteral(parsed)
}
