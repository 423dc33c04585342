package transfer

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
)

// cellHeader begins a CSV file that has a line for each cell.
const (
	cellHeader = "key,family,qualifier,timestamp,value"
	cellFields = 5
)

func appendCSV(out []byte, row tern.Row) []byte {
	from := len(out)
	out = appendField(out, row.Key)
	key := out[from:]
	for i, c := range row.Cells {
		if i > 0 {
			out = append(out, key...)
		}
		out = append(append(append(out, ','), c.Family...), ',')
		out = append(appendField(out, c.Qualifier), ',')
		out = append(strconv.AppendInt(out, int64(c.Timestamp), 10), ',')
		out = append(appendField(out, c.Value), '\n')
	}
	return out
}

func appendField(out, raw []byte) []byte {
	if bytes.IndexByte(raw, ',') < 0 && bytes.IndexByte(raw, '"') < 0 {
		return keys.AppendEscaped(out, raw, `\x`)
	}
	return append(appendQuoted(append(out, '"'), raw, `\x`, `""`), '"')
}

// appendQuoted escapes raw, and writes each quotation mark in it as quote.
func appendQuoted(out, raw []byte, mark, quote string) []byte {
	from := len(out)
	if out = keys.AppendEscaped(out, raw, mark); bytes.IndexByte(raw, '"') >= 0 {
		out = append(out[:from], bytes.ReplaceAll(out[from:], []byte(`"`), []byte(quote))...)
	}
	return out
}

// The reading below is by hand because encoding/csv turns \r\n within a field into \n,
// and can neither bound a record nor find its end without parsing it.

// closingQuote returns where a quoted field ends, given what follows its first quote, or -1.
func closingQuote(text []byte) int {
	for at := 0; ; at += 2 {
		n := bytes.IndexByte(text[at:], '"')
		if n < 0 {
			return -1
		}
		if at += n; at+1 == len(text) || text[at+1] != '"' {
			return at
		}
	}
}

// endsInQuotes reports whether a line ends within a quoted field, given whether it begins in one.
func endsInQuotes(line []byte, quoted bool) bool {
	if !quoted {
		line, quoted = bytes.CutPrefix(line, []byte(`"`))
	}
	for {
		if quoted {
			end := closingQuote(line)
			if end < 0 {
				return true
			}
			line = line[end+1:]
		}
		if _, line, quoted = bytes.Cut(line, []byte(`,"`)); !quoted {
			return false
		}
	}
}

// appendFields cuts a record at its commas. A field with nothing in it, not even quotes, is nil.
func appendFields(fields [][]byte, record []byte) ([][]byte, error) {
	for more := true; more; {
		var field, after []byte
		if rest, quoted := bytes.CutPrefix(record, []byte(`"`)); quoted {
			end := closingQuote(rest)
			if end < 0 {
				return nil, fmt.Errorf("field %d opens a quote that nothing closes", len(fields)+1)
			}
			if after, record, more = bytes.Cut(rest[end+1:], []byte(",")); len(after) > 0 {
				return nil, fmt.Errorf("field %d goes on after its closing quote: double each quote within it", len(fields)+1)
			}
			field = append(rest[:0], bytes.ReplaceAll(rest[:end], []byte(`""`), []byte(`"`))...)
		} else if field, record, more = bytes.Cut(record, []byte(",")); len(field) == 0 {
			field = nil
		}
		fields = append(fields, field)
	}
	return fields, nil
}

// csvParser returns the parser of the lines that follow a header.
func csvParser(header []byte, blank entries) (parser, error) {
	fields, err := appendFields(nil, header)
	if err != nil {
		return nil, err
	}
	parse := parseCellLine
	if len(fields) != cellFields || string(bytes.Join(fields, []byte(","))) != cellHeader {
		if parse, err = rowLineParser(fields, blank); err != nil {
			return nil, err
		}
	}
	return func(e *entries, record []byte) (key []byte, err error) {
		if e.fields, err = appendFields(e.fields[:0], record); err != nil {
			return nil, err
		}
		if len(e.fields) != len(fields) {
			return nil, fmt.Errorf("it has %d fields, and the header %d", len(e.fields), len(fields))
		}
		return e.fields[0], parse(e, e.fields)
	}, nil
}

func parseCellLine(e *entries, fields [][]byte) error {
	qualifier, err := e.unescape(fields[2])
	if err != nil {
		return err
	}
	return e.put(fields[1], qualifier, fields[3], fields[4])
}

// rowLineParser is for a file whose header names the table's columns.
func rowLineParser(header [][]byte, blank entries) (func(*entries, [][]byte) error, error) {
	errForm := errors.New("the header must be 'key', perhaps 'timestamp', and FAMILY:QUALIFIER for each other field, as in " +
		"'key,r:speed,r:fuel'; or else '" + cellHeader + "'")
	first := 1
	if len(header) > 1 && string(header[1]) == "timestamp" {
		first++
	}
	if string(header[0]) != "key" || len(header) == first {
		return nil, errForm
	}
	var columns [][2][]byte
	for _, name := range header[first:] {
		family, qualifier, ok := bytes.Cut(name, []byte(":"))
		if !ok {
			return nil, errForm
		}
		qualifier, err := blank.unescape(qualifier)
		if err == nil {
			err = blank.put(family, qualifier, nil, make([]byte, 8)) // Any family can hold that.
		}
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(columns, func(c [2][]byte) bool { return bytes.Equal(c[0], family) && bytes.Equal(c[1], qualifier) }) {
			return nil, fmt.Errorf("the header has %s:%s twice", family, keys.Escape(qualifier))
		}
		columns = append(columns, [2][]byte{family, qualifier})
	}
	return func(e *entries, fields [][]byte) (err error) {
		var timestamp []byte
		if first > 1 {
			timestamp = fields[1]
			err = cell.CheckTimestampUnit(string(timestamp)) // No export has this layout.
		}
		for i, value := range fields[first:] {
			if value != nil && err == nil {
				err = e.put(columns[i][0], columns[i][1], timestamp, value)
			}
		}
		return err
	}, nil
}
