package transfer

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/terntables/tern/internal/gateway/mapping"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
)

// Readings says how to import a file of ordinary records, which knows nothing of keys and families.
type Readings struct {
	Mapping *mapping.Mapping
}

// putReading puts the cells of the fields in hand, and returns their key.
func (e *entries) putReading(family *schema.Family) ([]byte, error) {
	row, err := e.mapper.Map(e.reading, 0)
	if err != nil {
		return nil, err
	}
	e.note = cmp.Or(e.note, row.Note)
	for _, c := range row.Columns {
		e.putChecked(family, c.Name, row.Timestamp, c.Value)
	}
	return row.Key, nil
}

// readJSON takes the fields of a line in hand. One that Parquet was turned into has escapes, for bytes that are not text.
func (e *entries) readJSON(line []byte, escapes Escapes) (err error) {
	if e.json == nil {
		e.json = new(mapping.JSON)
	}
	e.reading, err = e.json.AppendFields(e.reading[:0], line)
	if escapes != Escaped || bytes.IndexByte(line, '\\') < 0 {
		return err
	}
	for i := 0; i < len(e.reading) && err == nil; i++ {
		e.reading[i].Value, err = keys.AppendUnescaped(e.reading[i].Value[:0], e.reading[i].Value)
	}
	return err
}

func jsonReadings(family *schema.Family, escapes Escapes) parser {
	return func(e *entries, line []byte) ([]byte, error) {
		if err := e.readJSON(line, escapes); err != nil {
			return nil, err
		}
		return e.putReading(family)
	}
}

// readingsHeader is the header of a CSV file of ordinary records.
type readingsHeader struct {
	*Readings
	family   *schema.Family
	dialect  dialect
	names    [][]byte // Nil for a field that has none.
	required []bool   // By field: the key or the time needs it.
	timeAt   int      // Or -1.
}

// readHeader takes the first line that names all the fields that the mapping needs.
func (r *Readings) readHeader(text *cutter, family *schema.Family, note func(string)) (*readingsHeader, error) {
	var above []numberedLine
	for len(above) <= maxTitles {
		chunk, records, err := text.cut(0)
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
		if len(records) == 0 {
			continue
		}
		line := numberedLine{records[0].first, chunk[records[0].from:records[0].to]}
		if err := checkHeaderText(line.text); err != nil {
			return nil, fmt.Errorf("line %d: %w", line.number, err)
		}
		h := &readingsHeader{Readings: r, family: family}
		if h.dialect, h.names = splitWidest(line.text, r.namesAll); len(h.names) > 1 {
			if err := h.nameColumns(note); err != nil {
				return nil, err
			}
			return h, h.passOver(above, note)
		}
		if len(bytes.Trim(line.text, separators+` "`)) > 0 {
			above = append(above, line)
		}
	}
	return nil, r.whyNoHeader(above)
}

type numberedLine struct {
	number int64
	text   []byte
}

// splitWidest cuts a line at the separator that gives the most fields, of those that give acceptable ones.
func splitWidest(line []byte, acceptable func([][]byte) bool) (best dialect, names [][]byte) {
	for i := range len(separators) {
		d := dialect{separator: separators[i]}
		asWritten, _ := d.appendFields(nil, bytes.Clone(line))
		d.padded = true
		fields, _ := d.appendFields(nil, bytes.Clone(line))
		if len(fields) > len(names) && acceptable(fields) {
			d.padded = !slices.EqualFunc(fields, asWritten, bytes.Equal)
			best, names = d, fields
		}
	}
	return best, names
}

func hasName(fields [][]byte, name []byte) bool {
	return slices.ContainsFunc(fields, func(f []byte) bool { return sameName(f, name) })
}

func sameName(field, name []byte) bool {
	if len(field) < len(name) || len(name) > 0 && field[0] > ' ' && field[0]|name[0] < utf8.RuneSelf && field[0]|' ' != name[0]|' ' {
		return false // As nearly every field of every line does.
	}
	return bytes.EqualFold(bytes.TrimSpace(field), name)
}

func (r *Readings) namesAll(fields [][]byte) bool { return len(r.lacking(fields)) == 0 }

func (r *Readings) lacking(fields [][]byte) []string {
	return slices.DeleteFunc(slices.Clone(r.Mapping.Required()), func(name string) bool { return hasName(fields, []byte(name)) })
}

// whyNoHeader speaks of the line that is likeliest to be meant as the header: the first of the widest.
func (r *Readings) whyNoHeader(lines []numberedLine) error {
	err, most := errors.New("there is no header: a CSV file begins with the names of its fields"), 0
	for _, line := range lines {
		_, fields := splitWidest(line.text, func([][]byte) bool { return true })
		if len(fields) <= most && most > 0 {
			continue
		}
		if most = len(fields); bytes.Count(line.text, []byte(`"`))%2 == 1 {
			err = fmt.Errorf("line %d: %.200q opens a quote that nothing closes", line.number, line.text)
		} else if most == 1 {
			err = fmt.Errorf("line %d: %.200q has no comma, semicolon, tab or | between the names of its fields", line.number, line.text)
		} else {
			err = fmt.Errorf("line %d: the header %.200q has no field '%s', which --key or --time names",
				line.number, line.text, strings.Join(r.lacking(fields), "' or '"))
		}
	}
	return err
}

// passOver refuses the lines above the header if one of them could be a reading.
func (h *readingsHeader) passOver(above []numberedLine, note func(string)) error {
	for _, line := range above {
		fields, _ := h.dialect.appendFields(nil, bytes.Clone(line.text))
		if h.isAnnotation(fields) {
			if given, ok := defaultsIn(fields); ok {
				h.dialect.defaults = given
			}
			continue
		}
		if len(fields) == len(h.names) && !isTitle(bytes.TrimRight(line.text, separators+` "`)) && (h.timeAt < 0 || hasDigitAt(fields, h.timeAt)) {
			return fmt.Errorf("line %d stands above the header, and may be a reading: move it below, or delete it", line.number)
		}
		note(fmt.Sprintf("line %d is passed over as a title: %.64q", line.number, line.text))
	}
	return nil
}

// nameColumns makes the names the same however a spreadsheet or a database has capitalised them.
func (h *readingsHeader) nameColumns(note func(string)) (err error) {
	var example []byte
	for i, name := range h.names {
		name = bytes.TrimSpace(name)
		if column := h.Mapping.HeaderName(name); !bytes.Equal(name, column) {
			example, name = name, column
		}
		h.required = append(h.required, slices.ContainsFunc(h.Mapping.Required(), func(n string) bool { return sameName(name, []byte(n)) }))
		if h.names[i] = name; len(name) > 0 && slices.ContainsFunc(h.names[:i], func(n []byte) bool { return bytes.Equal(n, name) }) {
			return fmt.Errorf("the header has %.64q twice: rename one or, if they differ in case, give --keep-case", name)
		}
	}
	if example != nil {
		note(fmt.Sprintf("the header's names are taken in lower case, as %.64q for %.64q: --keep-case keeps them", bytes.ToLower(example), example))
	}
	if h.timeAt, err = h.Mapping.CheckHeader(h.names); err != nil {
		return fmt.Errorf("the header: %w", err)
	}
	return nil
}

// parse is the parser of the lines that follow.
func (h *readingsHeader) parse(e *entries, record []byte) (key []byte, err error) {
	joined := h.dialect.joinsWholeLines(record, len(h.names))
	record, marked := bytes.CutPrefix(record, []byte(byteOrderMark)) // Files may have been joined.
	if e.fields, err = h.dialect.appendFields(e.fields[:0], record); err != nil {
		return nil, err
	}
	e.keepFields(hasTimeAt(e.fields, h.timeAt, h.names))
	if err := h.checkFields(e); err != nil {
		return nil, err
	}
	if marked && e.beginsAnotherFile() {
		return nil, errLikeHeader
	}
	if joined {
		return nil, errors.New("its quotes join lines that each look whole: remove a stray quote")
	}
	e.reading = e.reading[:0]
	for i, value := range e.fields {
		if len(value) == 0 { // Also in quotes, which some programs put around every field.
			value = nil
			if i > 0 && len(h.names[0]) == 0 && string(h.names[i]) != queryName {
				e.line.gaps = append(e.line.gaps, i)
			}
		} else if len(h.names[i]) == 0 {
			return nil, fmt.Errorf("field %d has a value, and no name in the header: name it or, if it numbers the rows as pandas and R do, leave it out", i+1)
		}
		if value, err = e.readNumber(h.names[i], value, h.dialect, h.required[i]); err != nil {
			return nil, err
		}
		if len(h.names[i]) > 0 {
			e.reading = append(e.reading, mapping.Field{Name: h.names[i], Value: value})
		}
	}
	return e.putReading(h.family)
}

// checkFields says why a record is not one of data under this header.
func (h *readingsHeader) checkFields(e *entries) error {
	switch fields := e.fields; {
	case !slices.ContainsFunc(fields, func(f []byte) bool { return len(bytes.TrimSpace(f)) > 0 }):
		return errEmptyRow
	case h.isAnnotation(fields):
		if given, ok := defaultsIn(fields); ok {
			return given
		}
		return errAnnotation
	case slices.EqualFunc(fields, h.names, h.repeatsName):
		return errSameHeader
	case e.mayBeHeader() && h.isHeader(fields):
		return errLikeHeader
	case len(fields) != len(h.names):
		return fmt.Errorf("it has %d fields, and the header %d", len(fields), len(h.names))
	}
	return nil
}

// repeatsName is sameName, unless the field is exactly another of the header's names.
func (h *readingsHeader) repeatsName(field, name []byte) bool {
	return sameName(field, name) && !slices.ContainsFunc(h.names, func(other []byte) bool {
		return !bytes.Equal(other, name) && bytes.Equal(other, bytes.TrimSpace(field))
	})
}

// isHeader reports whether a record has two of the header's names. A letter or two are likelier a value, unless the mapping needs one of them.
// A record with a number is data, unless such a needed name stands in its own place.
func (h *readingsHeader) isHeader(fields [][]byte) bool {
	anywhere, inPlace := false, false
	for i, name := range h.names {
		if h.required[i] {
			anywhere, inPlace = anywhere || hasName(fields, name), inPlace || i < len(fields) && sameName(fields[i], name)
		}
	}
	if !inPlace && slices.ContainsFunc(fields, func(f []byte) bool { return shapeOf(f) == number && !hasName(h.names, f) }) {
		return false
	}
	named := 0
	for _, name := range h.names {
		if (len(name) > 2 || anywhere && len(name) > 0) && hasName(fields, name) {
			named++
		}
	}
	return named > 1
}

func checkHeaderText(line []byte) error {
	switch {
	case !utf8.Valid(line) || bytes.IndexByte(line, 0) >= 0:
		return errNotText
	case bytes.IndexByte(line, '\r') >= 0:
		return errors.New(`it has a \r that ends no line: remove that, or close the quote before it`)
	}
	return nil
}
