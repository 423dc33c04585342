package transfer

import (
	"bufio"
	"bytes"
	"cmp"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/rowtext"
)

// A wide export has a line for each reading: the cells of one row that have one timestamp. So it has every version.
//
// A header must name all the columns, and the last row may bring a new one. So CSV and Parquet are first kept as lines of
// key, timestamp, and a column's number and value for each cell, with tabs between them. The file is made from those.

const (
	// maxWideColumns stops an export of a table whose qualifiers are data, which nobody could read.
	maxWideColumns = 2000
	// wideRowBytes bounds a row in memory. All of it must be there to be grouped by time.
	wideRowBytes = 512 << 20
)

var (
	errTooManyColumns = fmt.Errorf("the rows have over %d columns, too many for --wide: leave that out, or export fewer rows", maxWideColumns)
	errRowTooWide     = fmt.Errorf("it is too large for --wide, which holds %d MiB: leave that out, or narrow --from and --to", wideRowBytes>>20)
)

// wideColumns numbers the columns of an export as its workers meet them. A name is family:qualifier, with escapes.
type wideColumns struct {
	mu      sync.Mutex
	names   []string
	numbers map[string]int
}

func newWideColumns(names []string) *wideColumns {
	c := &wideColumns{names: names, numbers: map[string]int{}}
	for number, name := range names {
		c.numbers[name] = number
	}
	return c
}

func (c *wideColumns) number(name string) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	number, known := c.numbers[name]
	if !known {
		if number = len(c.names); number >= maxWideColumns {
			return 0, errTooManyColumns
		}
		c.names, c.numbers[name] = append(c.names, name), number
	}
	return number, nil
}

func (c *wideColumns) all() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clip(c.names)
}

// sorted returns the names in the file's order, and the place of each number in that.
func (c *wideColumns) sorted() (names []string, places []int) {
	numbered := c.all()
	names = slices.Sorted(slices.Values(numbered))
	for _, name := range numbered {
		place, _ := slices.BinarySearch(names, name)
		places = append(places, place)
	}
	return names, places
}

// wideLines is one worker's way to write readings.
type wideLines struct {
	format     Format
	columns    *wideColumns
	aggregates aggregates

	labels []label // Of the last row's cells, which are mostly those of the next.
	cells  []labelledCell
}

// label is what comes before a column's value.
type label struct {
	family    string
	qualifier []byte
	text      []byte
}

type labelledCell struct {
	*tern.Cell
	label []byte
}

func (w *wideLines) newLabel(c *tern.Cell) (label, error) {
	l := label{family: c.Family, qualifier: bytes.Clone(c.Qualifier)}
	if w.format == JSONLines {
		l.text = append(appendString([]byte(`,"`+c.Family+":"), c.Qualifier), `":"`...)
		return l, nil
	}
	number, err := w.columns.number(c.Family + ":" + keys.Escape(c.Qualifier))
	l.text = fmt.Appendf(nil, "\t%d\t", number)
	return l, err
}

// arrange sets cells to those of a row, the newest reading first.
func (w *wideLines) arrange(row tern.Row) (err error) {
	w.cells = w.cells[:0]
	at, oneTime := -1, true
	for i := range row.Cells {
		c := &row.Cells[i]
		isOf := func(at int) bool {
			return uint(at) < uint(len(w.labels)) && w.labels[at].family == c.Family && bytes.Equal(w.labels[at].qualifier, c.Qualifier)
		}
		if i == 0 || !isOf(at) {
			if at++; at == len(w.labels) {
				w.labels = append(w.labels, label{})
			}
			if !isOf(at) {
				if w.labels[at], err = w.newLabel(c); err != nil {
					return err
				}
			}
		}
		w.cells, oneTime = append(w.cells, labelledCell{c, w.labels[at].text}), oneTime && c.Timestamp == row.Cells[0].Timestamp
	}
	if !oneTime {
		slices.SortStableFunc(w.cells, func(a, b labelledCell) int { return cmp.Compare(b.Timestamp, a.Timestamp) })
	}
	return nil
}

func (w *wideLines) appendRow(out []byte, row tern.Row) ([]byte, error) {
	if err := w.arrange(row); err != nil {
		return out, err
	}
	for i, c := range w.cells {
		if i == 0 || c.Timestamp != w.cells[i-1].Timestamp {
			out = w.beginLine(out, row.Key, c.Timestamp)
		}
		out = w.appendValue(append(out, c.label...), c.Cell)
		if i+1 == len(w.cells) || c.Timestamp != w.cells[i+1].Timestamp {
			if w.format == JSONLines {
				out = append(out, '}')
			}
			out = append(out, '\n')
		}
	}
	return out, nil
}

func (w *wideLines) beginLine(out, key []byte, ts tern.Timestamp) []byte {
	switch w.format {
	case JSONLines:
		out = append(appendString(append(out, `{"key":"`...), key), `","timestamp":"`...)
		return append(appendTime(out, ts), '"')
	case CSV:
		return appendTime(append(rowtext.AppendField(out, key), '\t'), ts)
	}
	return strconv.AppendInt(append(appendEscaped(out, key), '\t'), int64(ts), 10)
}

func (w *wideLines) appendValue(out []byte, c *tern.Cell) []byte {
	switch {
	case w.format == JSONLines:
		return append(w.aggregates.appendValue(out, c, `\\x`, appendString), '"')
	case w.format == Parquet:
		return w.aggregates.appendValue(out, c, `\x`, appendEscaped)
	case len(c.Value) == 0: // An empty field is no cell.
		return append(out, `""`...)
	}
	return w.aggregates.appendValue(out, c, `\x`, rowtext.AppendField)
}

func appendEscaped(out, raw []byte) []byte { return keys.AppendEscaped(out, raw, `\x`) }

// appendTime writes RFC 3339 with all six digits, since pandas takes the form of the first line for all. That ends with the year 9999.
func appendTime(out []byte, ts tern.Timestamp) []byte {
	t := ts.Time().UTC()
	if t.Year() > 9999 {
		return append(strconv.AppendInt(out, int64(ts), 10), "us"...)
	}
	out = t.AppendFormat(out, time.RFC3339)
	out = strconv.AppendInt(out[:len(out)-len("Z")], 1e6+int64(ts)%1e6, 10)
	out[len(out)-len("1000000")] = '.'
	return append(out, 'Z')
}

// wideLineStart matches the key and the timestamp of a line in CSV, as beginLine has written them.
var wideLineStart = regexp.MustCompile(`^(?:[^,"\r\n]*|(?:"[^"\r\n]*")+),(?:\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d\.\d{6}Z|\d{18,}us),[^\r\n]*$`)

// cutField parts a kept line at its first tab.
func cutField(line []byte) (field, rest []byte) {
	if at := bytes.IndexByte(line, '\t'); at >= 0 {
		return line[:at], line[at+1:]
	}
	return line, nil
}

// placeCells gives each value of a kept line, which has lost its key and timestamp, to put.
func placeCells(cells []byte, places []int, put func(place int, value []byte)) error {
	for len(cells) > 0 {
		var digits, value []byte
		digits, cells = cutField(cells)
		value, cells = cutField(cells)
		number, err := strconv.Atoi(string(digits))
		if err != nil || uint(number) >= uint(len(places)) {
			return fmt.Errorf("the progress file does not name column %.20q of the lines that were kept: delete it to start afresh", digits)
		}
		put(places[number], value)
	}
	return nil
}

func writeWideCSV(out io.Writer, lines io.Reader, columns *wideColumns) error {
	names, places := columns.sorted()
	text := []byte("key,timestamp")
	for _, name := range names {
		raw, err := keys.Unescape(name)
		if err != nil {
			return err
		}
		text = rowtext.AppendField(append(text, ','), raw)
		if rest, padded := bytes.CutSuffix(text, []byte(" ")); padded { // Or an import would take all the file's outer spaces for padding.
			text = append(rest, `\x20`...)
		}
	}
	if _, err := out.Write(append(text, '\n')); err != nil {
		return err
	}
	values := make([][]byte, len(names))
	var chunk []byte
	for in := bufio.NewReader(lines); ; {
		var err error
		if chunk, err = readLines(in, chunk, chunkBytes); err != nil || len(chunk) == 0 {
			return err
		}
		text = text[:0]
		for line := range bytes.Lines(chunk) {
			key, rest := cutField(line[:len(line)-1])
			at, cells := cutField(rest)
			clear(values)
			if err := placeCells(cells, places, func(place int, value []byte) { values[place] = value }); err != nil {
				return err
			}
			text = append(append(append(text, key...), ','), at...)
			for _, value := range values {
				text = append(append(text, ','), value...)
			}
			text = append(text, '\n')
		}
		if _, err := out.Write(text); err != nil {
			return err
		}
	}
}

// readLines overwrites chunk with whole lines of about so many bytes. It returns none at the end.
func readLines(in *bufio.Reader, chunk []byte, about int64) ([]byte, error) {
	lines := bytes.NewBuffer(chunk[:0])
	if n, err := lines.ReadFrom(io.LimitReader(in, about)); err != nil || n < about {
		return lines.Bytes(), err
	}
	rest, err := in.ReadBytes('\n')
	if err == io.EOF {
		err = nil
	}
	return append(lines.Bytes(), rest...), err
}
