package cli

import (
	"fmt"
	"strconv"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/rowtext"
)

func appendChangeJSON(out []byte, c *tern.RowChange) []byte {
	out = rowtext.AppendString(append(out, `{"key":"`...), c.Key)
	out = append(strconv.AppendInt(append(out, `","stamp":`...), int64(c.Stamp), 10), `,"edits":[`...)
	for i := range c.Edits {
		if i > 0 {
			out = append(out, ',')
		}
		switch e := &c.Edits[i]; e.Kind { // A family's name needs no escapes.
		case tern.EditPut:
			out = append(append(out, `{"op":"put","family":"`...), e.Family...)
			out = rowtext.AppendString(append(out, `","qualifier":"`...), e.Qualifier)
			out = strconv.AppendInt(append(out, `","timestamp":`...), int64(e.Timestamp), 10)
			out = append(rowtext.AppendString(append(out, `,"value":"`...), e.Value), `"}`...)
		case tern.EditDeleteVersions:
			out = append(append(out, `{"op":"delete_versions","family":"`...), e.Family...)
			out = rowtext.AppendString(append(out, `","qualifier":"`...), e.Qualifier)
			out = strconv.AppendInt(append(out, `","from":`...), int64(e.Timestamp), 10)
			if e.Until != tern.Forever { // Which JavaScript could not hold.
				out = strconv.AppendInt(append(out, `,"until":`...), int64(e.Until), 10)
			}
			out = append(out, '}')
		case tern.EditDeleteFamily:
			out = append(append(append(out, `{"op":"delete_family","family":"`...), e.Family...), `"}`...)
		case tern.EditDeleteRow:
			out = append(out, `{"op":"delete_row"}`...)
		case tern.EditDropRows:
			out = append(rowtext.AppendString(append(out, `{"op":"drop_rows","end":"`...), e.End), `"}`...)
		}
	}
	return append(out, "]}\n"...)
}

func appendChange(out []byte, c *tern.RowChange) []byte {
	key := keys.Bare(c.Key)
	if len(c.Key) == 0 {
		key = openStart
	}
	out = fmt.Appendf(out, "%s\n", key)
	for _, e := range c.Edits {
		switch column := formatColumn(e.Family, e.Qualifier); e.Kind {
		case tern.EditPut:
			out = fmt.Appendf(out, "  put %s  %s  %s\n", column, formatTimestamp(e.Timestamp), keys.Bare(e.Value))
		case tern.EditDeleteVersions:
			if out = fmt.Appendf(out, "  delete %s", column); e.Timestamp > 0 {
				out = fmt.Appendf(out, " from %s", formatTimestamp(e.Timestamp))
			}
			if e.Until != tern.Forever {
				out = fmt.Appendf(out, " before %s", formatTimestamp(e.Until))
			}
			out = append(out, '\n')
		case tern.EditDeleteFamily:
			out = fmt.Appendf(out, "  delete family %s\n", e.Family)
		case tern.EditDeleteRow:
			out = append(out, "  delete row\n"...)
		case tern.EditDropRows:
			end := keys.Bare(e.End)
			if len(e.End) == 0 {
				end = openEnd
			}
			out = fmt.Appendf(out, "  drop the rows from here up to %s\n", end)
		}
	}
	return out
}
