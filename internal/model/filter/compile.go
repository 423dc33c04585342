package filter

import (
	"cmp"
	"context"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/terntables/tern/internal/base/charge"
	"github.com/terntables/tern/internal/model/cell"
)

// stepBytes is about what a filter takes, as a Tree and compiled, apart from its pattern.
const stepBytes = 256

// compiler turns the filters of one tree into steps.
type compiler struct {
	ctx          context.Context // Of the program.
	account      *charge.Account
	labels       []string // MaxBytes keeps their number within a uint16.
	instructions int      // Of all the patterns so far.
}

func (c *compiler) compile(t *Tree) (step, error) {
	err := t.checkArguments()
	if err != nil {
		return nil, err
	}
	if err := c.account.Add(stepBytes); err != nil {
		return nil, err
	}
	parts := make([]step, len(t.Parts))
	for i := range parts {
		if parts[i], err = c.compile(&t.Parts[i]); err != nil {
			return nil, err
		}
	}
	switch t.Op {
	case PassAll:
		return passAll, nil
	case BlockAll:
		return blockAll, nil
	case Chain:
		return chain(parts), nil
	case Interleave:
		return interleave(parts), nil
	case Condition:
		return condition(parts[0], parts[1], parts[2]), nil
	case Sink:
		return sink, nil
	case RowSample:
		return sampleRows(t.Probability), nil
	case RowShard:
		return keepRows(func(key []byte) bool { return xxhash.Sum64(key)%uint64(t.Count) == uint64(t.From) }), nil
	case RowRegex, FamilyRegex, QualifierRegex, ValueRegex:
		return c.compileRegex(t)
	case ColumnRange:
		return keepColumns(func(c *cell.Cell) bool {
			return string(c.Family) == string(t.Text) && t.Range.Contains(c.Qualifier)
		}), nil
	case TimeRange:
		until := cmp.Or(t.Until, cell.Forever)
		return keep(func(b *batch, k pick) bool {
			micros := b.cells.Timestamp(int(k.index))
			return t.From <= micros && micros < until
		}), nil
	case ValueRange:
		return keepCells(func(c *cell.Cell) bool { return t.Range.Contains(c.Value) }), nil
	case ValueBitmask:
		return keepCells(func(c *cell.Cell) bool { return hasBits(c.Value, t.Text) }), nil
	case RowOffset:
		return rowOffset(t.Count), nil
	case RowLimit:
		return rowLimit(t.Count), nil
	case ColumnLimit:
		return columnLimit(t.Count), nil
	case StripValue:
		return stripValue, nil
	case Label:
		c.labels = append(c.labels, string(t.Text))
		return applyLabel(uint16(len(c.labels))), nil
	}
	return nil, fmt.Errorf("there is no filter of kind %d: check that the client's version matches the server's", t.Op)
}

func (c *compiler) compileRegex(t *Tree) (step, error) {
	matches, size, err := compilePattern(c.ctx, t.Text, maxInstructions-c.instructions)
	if err != nil {
		return nil, fmt.Errorf("pattern %.64q: %w", t.Text, err)
	}
	c.instructions += size
	switch t.Op {
	case RowRegex:
		return keepRows(matches), nil
	case FamilyRegex:
		matches = rememberLast(matches)
		return keepColumns(func(c *cell.Cell) bool { return matches(c.Family) }), nil
	case QualifierRegex:
		matches = rememberLast(matches)
		return keepColumns(func(c *cell.Cell) bool { return matches(c.Qualifier) }), nil
	default:
		return keepCells(func(c *cell.Cell) bool { return matches(c.Value) }), nil
	}
}

func hasBits(value, mask []byte) bool {
	if len(value) != len(mask) {
		return false
	}
	for i, bits := range mask {
		if value[i]&bits != bits {
			return false
		}
	}
	return true
}
