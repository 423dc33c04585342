package filter

import (
	"fmt"
	"strings"
)

// maxOutlineBytes keeps an outline to part of a line.
const maxOutlineBytes = 200

var opNames = [...]string{
	PassAll: "pass-all", BlockAll: "block-all", Chain: "chain", Interleave: "interleave", Condition: "condition", Sink: "sink",
	RowSample: "row-sample", RowRegex: "row-regex", FamilyRegex: "family-regex", QualifierRegex: "qualifier-regex", ValueRegex: "value-regex",
	ColumnRange: "column-range", TimeRange: "time-range", ValueRange: "value-range", ValueBitmask: "value-bitmask",
	RowOffset: "row-offset", RowLimit: "row-limit", ColumnLimit: "column-limit", StripValue: "strip-value", Label: "label",
	RowShard: "row-shard",
}

// Outline describes a filter for a log, such as chain(time-range, value-regex). It has none of the filter's text, which may quote a value.
func (t *Tree) Outline() string {
	var b strings.Builder
	if t.outline(&b); b.Len() > maxOutlineBytes {
		return b.String()[:maxOutlineBytes] + "..."
	}
	return b.String()
}

func (t *Tree) outline(b *strings.Builder) {
	if int(t.Op) < len(opNames) {
		b.WriteString(opNames[t.Op])
	} else {
		fmt.Fprint(b, "op-", uint8(t.Op))
	}
	for i, before := 0, "("; i < len(t.Parts) && b.Len() <= maxOutlineBytes; i, before = i+1, ", " {
		b.WriteString(before)
		t.Parts[i].outline(b)
	}
	if len(t.Parts) > 0 {
		b.WriteByte(')')
	}
}
