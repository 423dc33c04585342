package filter

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
)

var labelSyntax = regexp.MustCompile(`^[-a-z0-9]{1,15}$`)

// measure returns the depth of t, and a size no greater than that of the same
// filter in Bigtable's encoding.
func (t *Tree) measure() (depth, size int) {
	size = 1 + len(t.Text) + len(t.Range.Start) + len(t.Range.End)
	for i := range t.Parts {
		d, s := t.Parts[i].measure()
		depth, size = max(depth, d+1), size+s
	}
	return depth, size
}

// checkLimits says whether t is too large to compile.
func (t *Tree) checkLimits() error {
	depth, size := t.measure()
	if depth > MaxDepth {
		return fmt.Errorf("it is nested %d deep, and the limit is %d", depth, MaxDepth)
	}
	if size > MaxBytes {
		return fmt.Errorf("it has over %d bytes: make it smaller", MaxBytes)
	}
	return nil
}

// checkArguments says what is wrong with the root of t, its pattern aside.
func (t *Tree) checkArguments() error {
	if len(t.Parts) > 0 && t.Op != Chain && t.Op != Interleave && t.Op != Condition {
		return errors.New("only a chain, an interleave or a condition can hold other filters")
	}
	switch t.Op {
	case Chain:
		if t.labellingParts() > 1 {
			return errors.New("a cell can have only one label, so only one filter of a chain may apply one")
		}
	case Condition:
		if len(t.Parts) != 3 {
			return errors.New("a condition needs a predicate and two branches")
		}
		if t.contains(Sink) {
			return errors.New("a sink cannot be used within a condition")
		}
	case RowSample:
		if !(t.Probability > 0 && t.Probability < 1) {
			return fmt.Errorf("the probability of a row sample is %v: it must lie strictly between 0 and 1", t.Probability)
		}
	case RowShard:
		if t.From < 0 || t.From >= int64(t.Count) {
			return fmt.Errorf("there is no shard %d of %d: they count from 0", t.From, t.Count)
		}
	case FamilyRegex:
		if bytes.ContainsRune(t.Text, ':') {
			return errors.New("a pattern for families cannot contain ':'")
		}
	case ValueBitmask:
		if len(t.Text) == 0 {
			return errors.New("a bitmask needs at least one byte")
		}
	case RowOffset:
		if t.Count < 0 {
			return fmt.Errorf("the offset in cells is %d: it cannot be negative", t.Count)
		}
	case RowLimit, ColumnLimit:
		if t.Count <= 0 {
			return fmt.Errorf("the limit on cells is %d: it must be positive", t.Count)
		}
	case Label:
		if !labelSyntax.Match(t.Text) {
			return fmt.Errorf("the label %.32q must be 1 to 15 lower-case letters, digits or '-'", t.Text)
		}
	}
	return nil
}

func (t *Tree) labellingParts() (n int) {
	for i := range t.Parts {
		if t.Parts[i].contains(Label) {
			n++
		}
	}
	return n
}
