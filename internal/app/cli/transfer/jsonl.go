package transfer

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"strconv"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/terntables/tern"
)

// A row goes on in another line at either limit. They keep a line within what one
// write may hold, in which the key counts again for each mutation.
const (
	fullLineBytes = 4 << 20
	fullLineCells = 10_000
)

func appendJSON(out []byte, row tern.Row) []byte {
	for cells := row.Cells; len(cells) > 0; {
		full, rest := len(out)+fullLineBytes, max(0, len(cells)-fullLineCells)
		out = append(appendString(append(out, `{"key":"`...), row.Key), `","cells":[`...)
		for ; len(cells) > rest && len(out) < full; cells = cells[1:] {
			c := &cells[0]
			out = append(append(out, `{"family":"`...), c.Family...)
			out = appendString(append(out, `","qualifier":"`...), c.Qualifier)
			out = strconv.AppendInt(append(out, `","timestamp":`...), int64(c.Timestamp), 10)
			out = append(appendString(append(out, `,"value":"`...), c.Value), `"},`...)
		}
		out = append(out[:len(out)-1], "]}\n"...)
	}
	return out
}

func appendString(out, raw []byte) []byte { return appendQuoted(out, raw, `\\x`, `\"`) }

// parseJSON uses the second version of package json. The first would take the last of
// two values for one name, and put U+FFFD for bytes that are not UTF-8, without a word.
func parseJSON(e *entries, line []byte) (key []byte, err error) {
	var row struct {
		Key   string `json:"key"`
		Cells []struct {
			Family    string         `json:"family"`
			Qualifier string         `json:"qualifier"`
			Timestamp jsontext.Value `json:"timestamp"`
			Value     *string        `json:"value"`
		} `json:"cells"`
	}
	if err := json.Unmarshal(line, &row, json.RejectUnknownMembers(true)); err != nil {
		if wrong, ok := errors.AsType[*json.SemanticError](err); ok {
			return nil, fmt.Errorf(`each line must be like {"key":"K","cells":[{"family":"F","qualifier":"Q","value":"V"}]}, and this differs at %.64q`,
				cmp.Or(wrong.JSONPointer, "/"))
		}
		return nil, err
	}
	for i, c := range row.Cells {
		if c.Value == nil {
			return nil, fmt.Errorf("cell %d has no value", i+1)
		}
		qualifier, err := e.unescape([]byte(c.Qualifier))
		if err == nil {
			err = e.put([]byte(c.Family), qualifier, bytes.Trim(c.Timestamp, `"`), []byte(*c.Value))
		}
		if err != nil {
			return nil, err
		}
	}
	return []byte(row.Key), nil
}
