package filter

import (
	"bytes"
	"cmp"
	"regexp/syntax"
	"slices"

	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
)

// Bounds returns the cells that can make a difference to what t lets through, or
// nil if any may. t is nil or compiles.
func (t *Tree) Bounds() (bounds *cell.Bounds) {
	if t == nil {
		return nil
	}
	versions, _ := t.versions()
	defer func() { // As in confine.
		if recover() != nil {
			bounds = &cell.Bounds{Until: cell.Forever, Versions: versions}
		}
	}()
	b := t.narrow(cell.Unbounded())
	b.Versions = versions
	b.RowCells, _ = t.rowCells()
	if !b.HasEveryRow() || b.Versions > 0 {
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
	case PassAll, RowRegex, RowShard, FamilyRegex, QualifierRegex, ColumnRange, StripValue:
		return 0, true
	}
	return 0, false
}

// rowCells is versions for each row's first cells. Whole says that t keeps or drops each row whole.
func (t *Tree) rowCells() (first int, whole bool) {
	switch t.Op {
	case RowLimit:
		return t.Count, false
	case Chain:
		for i := range t.Parts {
			if first, whole = t.Parts[i].rowCells(); !whole {
				return first, false
			}
		}
		return 0, true
	case PassAll, RowRegex, RowShard, StripValue:
		return 0, true
	}
	return 0, false
}

// AfterBounds returns what is left of t to apply to a scan that yields no more versions than t.Bounds asks for. That may be nil.
func (t *Tree) AfterBounds() *Tree {
	if t == nil || t.Op != ColumnLimit && t.Op != Chain || t.checkLimits() != nil {
		return t
	}
	isLimit := func(t *Tree) bool {
		return t.Op == ColumnLimit && t.Count > 0 && len(t.Parts) == 0 && t.checkArguments() == nil
	}
	rest := t
	if isLimit(t) {
		rest = nil
	}
	for i := 0; t.Op == Chain && i < len(t.Parts); i++ {
		if isLimit(&t.Parts[i]) {
			rest = new(*t)
			rest.Parts = slices.Clone(t.Parts)
			rest.Parts[i] = Tree{Op: PassAll}
		}
		if _, whole := t.Parts[i].versions(); !whole {
			break
		}
	}
	return rest
}

// passesAll reports whether t is sure to let every cell of a block through as it is, whatever came before. It may load the block's keys.
func (t *Tree) passesAll(b *block.Block) bool {
	hasOnly := func(family []byte) bool {
		return b.LoadKeys() == nil && b.OneFamily() && bytes.Equal(b.Family(0), family)
	}
	switch t.Op {
	case PassAll:
		return true
	case Chain:
		return !slices.ContainsFunc(t.Parts, func(part Tree) bool { return !part.passesAll(b) })
	case TimeRange:
		s := b.Summary()
		return t.From <= s.MinTimestamp && s.MaxTimestamp < cmp.Or(t.Until, cell.Forever)
	case ColumnRange:
		return t.Range.Equal(keys.Range{}) && hasOnly(t.Text)
	case FamilyRegex: // A family's name, as a pattern, matches itself.
		return hasOnly(t.Text)
	}
	return false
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
