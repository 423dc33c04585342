package transfer

import (
	"bytes"
	"fmt"
	"slices"
)

// queryName is the field that InfluxDB always leaves to the line #default. It is no part of a reading.
const queryName = "result"

// isAnnotation reports whether a line is one of those that InfluxDB puts above each table. It cannot be a reading, since its first field has no name.
func (h *readingsHeader) isAnnotation(fields [][]byte) bool {
	return len(h.names[0]) == 0 && len(fields) > 0 && slices.Contains(annotations, string(bytes.TrimSpace(fields[0])))
}

var annotations = []string{"#group", "#datatype", "#default"}

// defaults says which fields the line #default has a value for. It is also what a parser says of that line.
type defaults []bool

func (defaults) Error() string { return errAnnotation.Error() }
func (defaults) Unwrap() error { return errAnnotation }

// defaultsIn takes the fields of an annotation.
func defaultsIn(fields [][]byte) (given defaults, ok bool) {
	for _, f := range fields {
		given = append(given, len(f) > 0)
	}
	return given, string(bytes.TrimSpace(fields[0])) == "#default"
}

// judge must be given the lines in order. Chunks are parsed side by side, so a line that needs a default is refused and not filled in.
func (d *defaults) judge(l *line) {
	if given, ok := l.why.(defaults); ok { //nolint:errorlint // It is never wrapped.
		*d = given
	}
	for _, at := range l.gaps {
		if l.why == nil && at < len(*d) && (*d)[at] {
			l.why = fmt.Errorf("field %d has no value, and the line #default gives one: write it in the field, or delete that line", at+1)
		}
	}
}
