package transfer

import (
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"

	"github.com/terntables/tern/internal/gateway/mapping"
)

const (
	// At most parquetBatchRows are decoded at once, and fewer if the last had over parquetBatchBytes. So many bytes of
	// them at a time are turned into text by parquetWorkers.
	parquetBatchRows  = 4096
	parquetBatchBytes = 4 << 20
	parquetWorkers    = 4
)

// openParquet turns each row of a file into a line with a flat JSON object, whose strings have escapes. So rows are
// numbered, mapped and resumed as lines are. It counts the rows in read, and returns how many there are.
func (im *Import) openParquet(in io.ReaderAt, size int64, read *atomic.Int64) (_ io.ReadCloser, rows int64, err error) {
	defer blameFile(&err)
	file, err := parquet.OpenFile(in, size, parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true), parquet.ReadBufferSize(64<<10),
		parquet.FileCompressionCodecs(emptyOrCodec{&parquet.Snappy}, emptyOrCodec{&parquet.Gzip}, emptyOrCodec{boundedBrotli{&parquet.Brotli}}))
	if err != nil {
		return nil, 0, damaged(err)
	}
	columns, err := columnsOf(file)
	if err == nil && im.Readings == nil {
		err = im.readAsExport(columns, file.Schema().Name() == parquet.SchemaOf(parquetCell{}).Name())
	} else if err == nil {
		markBinary(columns, im.Readings.Mapping)
	}
	if err != nil {
		return nil, 0, err
	}
	return produce(func(out io.Writer) (err error) {
		defer blameFile(&err)
		for _, group := range file.RowGroups() {
			if group.NumRows() == 0 { // It has no pages, and pyarrow gives it offsets that the library refuses.
				continue
			}
			if err := writeRowGroup(out, group, columns, read); err != nil {
				return damaged(err)
			}
		}
		if read.Load() != file.NumRows() {
			return damaged(fmt.Errorf("it has %d rows, and its footer says %d", read.Load(), file.NumRows()))
		}
		return nil
	}), file.NumRows(), nil
}

// damaged does not wrap, since io.EOF would pass for the end of the file.
func damaged(why any) error { return fmt.Errorf("the file is damaged, or is no Parquet file: %v", why) }

// blameFile is deferred, because the library panics at some damage.
func blameFile(err *error) {
	if why := recover(); why != nil {
		*err = damaged(why)
	}
}

// parquetColumn is a leaf of a file's schema.
type parquetColumn struct {
	name       []string // Its path, fit for JSON, and cut wherever the index in a list belongs.
	leaf       *parquet.Column
	appendJSON valueWriter
}

// columnsOf refuses a file that has any type whose meaning would be lost.
func columnsOf(file *parquet.File) ([]parquetColumn, error) {
	columns, err := appendColumns(nil, file.Root(), []string{""})
	if err != nil {
		return nil, err
	}
	inArrow, err := arrowTypes(file, len(columns))
	if err != nil {
		return nil, err
	}
	var geo struct {
		Columns map[string]jsontext.Value `json:"columns"`
	}
	if text, found := file.Lookup("geo"); found {
		_ = json.Unmarshal([]byte(text), &geo) // Unless it is GeoParquet's, it names no column.
	}
	leaves := slices.DeleteFunc(slices.Clone(file.Metadata().Schema[1:]), func(e format.SchemaElement) bool { return e.NumChildren.V > 0 })
	for i := range columns {
		c := &columns[i]
		switch c.appendJSON = jsonOf(c.leaf.Type()); {
		case logicalType(c.leaf.Type()) == nil && leaves[i].LogicalType.Value != nil: // The library drops what it cannot read in that physical type.
			return nil, errType(c.leaf, fmt.Sprint(leaves[i].LogicalType.Value, " in ", c.leaf.Type()))
		case logicalType(c.leaf.Type()) == nil && leaves[i].ConvertedType.Valid && c.leaf.Type().ConvertedType() == nil:
			return nil, errType(c.leaf, fmt.Sprint("number ", int(leaves[i].ConvertedType.V), " in ", c.leaf.Type()))
		case c.appendJSON == nil:
			return nil, errType(c.leaf, c.leaf.Type())
		case c.leaf.Depth() == 1 && geo.Columns[c.leaf.Name()] != nil && logicalType(c.leaf.Type()) == nil:
			return nil, errType(c.leaf, "GEOMETRY")
		case inArrow[i].foreign != "":
			return nil, errType(c.leaf, inArrow[i].foreign)
		case inArrow[i].unit != "":
			c.appendJSON = func(out []byte, v parquet.Value) []byte { return append(appendPlain(out, v), inArrow[i].unit...) }
		case strings.HasPrefix(file.Metadata().CreatedBy, "DuckDB"):
			c.appendJSON = asInDuckDB(c.leaf.Type(), c.appendJSON)
		}
	}
	return columns, nil
}

func errType(column *parquet.Column, name any) error {
	return fmt.Errorf("column %s has the type %v, which cannot be imported: cast it to text", strings.Join(column.Path(), "."), name)
}

// markBinary tells a mapping which of the fields that it needs are bytes, and no text.
func markBinary(columns []parquetColumn, m *mapping.Mapping) {
	for _, c := range columns {
		if t := c.leaf.Type(); logicalType(t) != nil || t.Kind() != parquet.ByteArray && t.Kind() != parquet.FixedLenByteArray {
			continue
		}
		for _, field := range m.Required() {
			if slices.EqualFunc(listIndex.Split(field, len(c.name)), c.name, strings.EqualFold) {
				m.SetBinary(field)
			}
		}
	}
}

var listIndex = regexp.MustCompile(`\.\d+\b`)

// readAsExport requires the columns of an export, in any order and case. Their texts have escapes of their own.
func (im *Import) readAsExport(columns []parquetColumn, isOwn bool) error {
	var names []string
	for i := range columns {
		c := &columns[i]
		c.name[0] = strings.ToLower(c.name[0])
		names = append(names, strings.Join(c.name, ".0"))
		t := c.leaf.Type()
		_, isText := logicalType(t).(*format.StringType)
		asItIs := t.Kind() == parquet.ByteArray && (isText || logicalType(t) == nil && im.Escapes == Literal)
		if asItIs {
			c.appendJSON = appendAsItIs
		}
		if field := fieldNamed(c.name[0]); field >= 0 {
			im.escapedColumns[field] = isOwn && im.Escapes != Literal || !asItIs // Any other appendJSON adds the escapes itself.
		}
	}
	if !slices.Equal(slices.Sorted(slices.Values(names)), slices.Sorted(slices.Values(fieldNames))) {
		return fmt.Errorf("its columns, %.200s, are not those of an export, which are %s. %s", strings.Join(names, ","), cellHeader, orGiveKey)
	}
	return nil
}

// appendColumns names the leaves below a node as JSON's would be named, and so leaves out the levels that only make a list or a map.
func appendColumns(columns []parquetColumn, node *parquet.Column, name []string) (_ []parquetColumn, err error) {
	if node.Leaf() {
		name[0] = strings.TrimPrefix(name[0], ".")
		return append(columns, parquetColumn{name: name, leaf: node}), nil
	}
	switch logicalType(node.Type()).(type) {
	case nil, *format.ListType, *format.MapType:
	default:
		return nil, errType(node, node.Type())
	}
	for _, child := range node.Columns() {
		below := slices.Clone(name)
		isOnly := len(node.Columns()) == 1 && node.Depth() > 0
		if !isOnly || !child.Repeated() && (!node.Repeated() || node.Name() != "list" && node.Name() != "bag") {
			quoted, err := jsontext.AppendQuote(nil, child.Name())
			if err != nil {
				return nil, damaged(err)
			}
			below[len(below)-1] += "." + string(quoted[1:len(quoted)-1])
		}
		if child.Repeated() {
			below = append(below, "")
		}
		if columns, err = appendColumns(columns, child, below); err != nil {
			return nil, err
		}
	}
	return columns, nil
}

func writeRowGroup(out io.Writer, group parquet.RowGroup, columns []parquetColumn, read *atomic.Int64) error {
	for _, chunk := range group.ColumnChunks() {
		if err := checkCount(chunk); err != nil {
			return err
		}
	}
	reader := checkedRows(group)
	defer func() { _ = reader.Close() }()
	rows, text := make([]parquet.Row, min(group.NumRows()+1, parquetBatchRows)), rowTexts{out: out, columns: columns}
	for batch := 1; ; {
		n, err := reader.ReadRows(rows[:batch])
		if err != nil && err != io.EOF {
			return err
		}
		size, failure := text.write(rows[:n])
		if failure != nil {
			return failure
		}
		if read.Add(int64(n)); err == io.EOF || n == 0 {
			return nil
		}
		batch = max(1, min(4*batch, len(rows), n*parquetBatchBytes/max(size, 1)))
		clear(rows[batch:]) // They hold on to pages.
	}
}

// rowTexts writes rows as lines.
type rowTexts struct {
	out     io.Writer
	columns []parquetColumn
	shares  [parquetWorkers]struct {
		text []byte
		err  error
	}
}

// write returns about how much memory the rows take.
func (t *rowTexts) write(rows []parquet.Row) (total int, _ error) {
	const valueBytes = 24
	from, size := 0, 0
	for i, row := range rows {
		for _, v := range row {
			if size += valueBytes; v.Kind() == parquet.ByteArray || v.Kind() == parquet.FixedLenByteArray {
				size += len(v.ByteArray())
			}
		}
		if size >= parquetBatchBytes || i == len(rows)-1 {
			if err := t.writeAtOnce(rows[from : i+1]); err != nil {
				return 0, err
			}
			from, size, total = i+1, 0, total+size
		}
	}
	return total, nil
}

func (t *rowTexts) writeAtOnce(rows []parquet.Row) error {
	var workers sync.WaitGroup
	for i := range t.shares {
		s := &t.shares[i]
		s.text = s.text[:0]
		workers.Go(func() {
			defer blameFile(&s.err)
			for _, row := range rows[i*len(rows)/parquetWorkers : (i+1)*len(rows)/parquetWorkers] {
				if !hasEveryColumn(row, len(t.columns)) {
					s.err = errors.New("its columns differ in length")
					return
				}
				s.text = appendParquetRow(s.text, row, t.columns)
			}
		})
	}
	workers.Wait()
	for _, s := range t.shares {
		if s.err == nil {
			_, s.err = t.out.Write(s.text)
		}
		if s.err != nil {
			return s.err
		}
	}
	return nil
}

func appendParquetRow(out []byte, row parquet.Row, columns []parquetColumn) []byte {
	out = append(out, '{')
	var indexes []int // In each list around the value.
	for _, v := range row {
		c := &columns[v.Column()]
		if level := v.RepetitionLevel(); level > 0 {
			indexes[level-1]++
			clear(indexes[level:])
		} else {
			indexes = append(indexes[:0], make([]int, len(c.name)-1)...)
		}
		if out[len(out)-1] != '{' {
			out = append(out, ',')
		}
		out = append(append(out, '"'), c.name[0]...)
		for i, index := range indexes {
			out = append(strconv.AppendInt(append(out, '.'), int64(index), 10), c.name[i+1]...)
		}
		if out = append(out, `":`...); v.IsNull() {
			out = append(out, "null"...)
		} else {
			out = append(c.appendJSON(append(out, '"'), v), '"')
		}
	}
	return append(out, "}\n"...)
}

// parseParquetCell takes a row of an export, whose columns readAsExport has checked.
func (im *Import) parseParquetCell(e *entries, line []byte) (key []byte, err error) {
	if err := e.readJSON(line, Literal); err != nil {
		return nil, err
	}
	field := func(i int) []byte {
		return e.reading[slices.IndexFunc(e.reading, func(f mapping.Field) bool { return string(f.Name) == fieldNames[i] })].Value
	}
	switch {
	case field(valueField) == nil:
		return nil, errors.New("it has no value")
	case len(field(timestampField)) == 0 && !e.fixedTime:
		return nil, errBlankTime
	}
	e.escaped = im.escapedColumns[qualifierField]
	qualifier, err := e.unescape(field(qualifierField))
	if err == nil {
		e.escaped = im.escapedColumns[valueField]
		err = e.put(field(familyField), qualifier, field(timestampField), field(valueField))
	}
	e.escaped = im.escapedColumns[keyField]
	return field(keyField), err
}
