package transfer

import (
	"errors"
	"fmt"
	"io"
	"math"
	"math/big"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
)

const (
	// parquetBatchRows are decoded at once, and then turned into text by parquetWorkers.
	parquetBatchRows = 4096
	parquetWorkers   = 4
	// julian1970 is the day from which the old timestamps of 96 bits count.
	julian1970 = 2440588
)

// openParquet turns each row of a file into a line with a flat JSON object, whose strings have escapes. So rows are
// numbered, mapped and resumed as lines are. It counts the rows in read, and returns how many there are.
func openParquet(in io.ReaderAt, size int64, ofCells bool, read *atomic.Int64) (_ io.ReadCloser, rows int64, err error) {
	defer blameFile(&err)
	file, err := parquet.OpenFile(in, size, parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true), parquet.ReadBufferSize(64<<10))
	if err != nil {
		return nil, 0, damaged(err)
	}
	columns, err := appendColumns(nil, file.Root(), []string{""})
	if err != nil {
		return nil, 0, err
	}
	if ofCells && !slices.EqualFunc(columns, fieldNames, func(c parquetColumn, name string) bool { return slices.Equal(c.name, []string{name}) }) {
		return nil, 0, errors.New("its columns are not those of an export, which are " + cellHeader + ". " + orGiveKey)
	}
	return produce(func(out io.Writer) (err error) {
		defer blameFile(&err)
		for _, group := range file.RowGroups() {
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
	appendJSON func([]byte, parquet.Value) []byte
}

// appendColumns names the leaves below a node as JSON's would be named, and so leaves out the levels that only make a list or a map.
func appendColumns(columns []parquetColumn, node *parquet.Column, name []string) (_ []parquetColumn, err error) {
	if node.Leaf() {
		name[0] = strings.TrimPrefix(name[0], ".")
		c := parquetColumn{name, jsonOf(node.Type())}
		if c.appendJSON == nil {
			return nil, fmt.Errorf("column %s has the type %v, which cannot be imported: cast it to text", strings.Join(node.Path(), "."), node.Type())
		}
		return append(columns, c), nil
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
	reader := group.Rows()
	defer func() { _ = reader.Close() }()
	type share struct {
		rows []parquet.Row
		text []byte
		err  error
	}
	rows, shares := make([]parquet.Row, min(group.NumRows()+1, parquetBatchRows)), make([]share, parquetWorkers)
	for {
		n, err := reader.ReadRows(rows)
		if err != nil && err != io.EOF {
			return err
		}
		var workers sync.WaitGroup
		for i := range shares {
			s := &shares[i]
			s.rows, s.text = rows[i*n/len(shares):(i+1)*n/len(shares)], s.text[:0]
			workers.Go(func() {
				defer blameFile(&s.err)
				for _, row := range s.rows {
					s.text = appendParquetRow(s.text, row, columns)
				}
			})
		}
		workers.Wait()
		for _, s := range shares {
			if s.err == nil {
				_, s.err = out.Write(s.text)
			}
			if s.err != nil {
				return s.err
			}
		}
		if read.Add(int64(n)); err == io.EOF || n == 0 {
			return nil
		}
	}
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

// jsonOf returns how to write a type's values within a JSON string, or nil.
func jsonOf(t parquet.Type) func([]byte, parquet.Value) []byte {
	var logical format.LogicalTypeValue
	if l := t.LogicalType(); l != nil {
		logical = l.Value
	}
	switch l := logical.(type) {
	case *format.TimestampType:
		return func(out []byte, v parquet.Value) []byte {
			return appendInstant(out, timeOf(v.Int64(), l.Unit), l.IsAdjustedToUTC)
		}
	case *format.DateType:
		return func(out []byte, v parquet.Value) []byte {
			return time.Unix(int64(v.Int32())*24*3600, 0).UTC().AppendFormat(out, time.DateOnly)
		}
	case *format.TimeType:
		return func(out []byte, v parquet.Value) []byte {
			return timeOf(v.Int64(), l.Unit).AppendFormat(out, "15:04:05.999999999")
		}
	case *format.DecimalType:
		return func(out []byte, v parquet.Value) []byte { return appendDecimal(out, v, int(l.Scale)) }
	case *format.UUIDType:
		return func(out []byte, v parquet.Value) []byte {
			b := v.ByteArray()
			return fmt.Appendf(out, "%x-%x-%x-%x-%x", b[:4], b[4:6], b[6:8], b[8:10], b[10:])
		}
	case *format.IntType:
		if !l.IsSigned {
			return func(out []byte, v parquet.Value) []byte {
				return strconv.AppendUint(out, v.Uint64()&(math.MaxUint64>>(64-l.BitWidth)), 10)
			}
		}
	case *format.StringType, *format.EnumType, *format.JsonType, *format.NullType:
	case nil:
		if t.ConvertedType() != nil {
			return nil
		}
	default:
		return nil
	}
	return appendPlain
}

// appendPlain goes by a value's physical type.
func appendPlain(out []byte, v parquet.Value) []byte {
	switch v.Kind() {
	case parquet.Boolean:
		return strconv.AppendBool(out, v.Boolean())
	case parquet.Int32:
		return strconv.AppendInt(out, int64(v.Int32()), 10)
	case parquet.Int64:
		return strconv.AppendInt(out, v.Int64(), 10)
	case parquet.Int96: // Spark means UTC by these, and Impala the local time.
		n := v.Int96()
		return appendInstant(out, time.Unix((int64(n[2])-julian1970)*24*3600, n.Int64()).UTC(), false)
	case parquet.Float:
		return appendFloat(out, float64(v.Float()), 32)
	case parquet.Double:
		return appendFloat(out, v.Double(), 64)
	}
	return appendString(out, v.ByteArray())
}

// appendFloat writes the fewest digits that give the number back, as JSON's writers do.
func appendFloat(out []byte, f float64, bits int) []byte {
	if size := math.Abs(f); size != 0 && (size < 1e-6 || size >= 1e21) {
		return strconv.AppendFloat(out, f, 'e', -1, bits)
	}
	return strconv.AppendFloat(out, f, 'f', -1, bits)
}

func timeOf(n int64, unit format.TimeUnit) time.Time {
	switch unit.Value.(type) {
	case *format.MilliSeconds:
		return time.UnixMilli(n).UTC()
	case *format.MicroSeconds:
		return time.UnixMicro(n).UTC()
	}
	return time.Unix(0, n).UTC()
}

func appendInstant(out []byte, t time.Time, utc bool) []byte {
	if utc && t.Year() > 9999 { // A cell's timestamp may be any number.
		return append(strconv.AppendInt(out, t.UnixMicro(), 10), "us"...)
	}
	if out = t.AppendFormat(out, time.RFC3339Nano); !utc {
		return out[:len(out)-len("Z")]
	}
	return out
}

func appendDecimal(out []byte, v parquet.Value, scale int) []byte {
	var text string
	switch v.Kind() {
	case parquet.Int32:
		text = strconv.Itoa(int(v.Int32()))
	case parquet.Int64:
		text = strconv.FormatInt(v.Int64(), 10)
	default:
		var n big.Int
		if b := v.ByteArray(); n.SetBytes(b).Sign() > 0 && b[0] >= 0x80 { // Two's complement.
			n.Sub(&n, new(big.Int).Lsh(big.NewInt(1), uint(8*len(b))))
		}
		text = n.String()
	}
	digits, negative := strings.CutPrefix(text, "-")
	if negative {
		out = append(out, '-')
	}
	digits = strings.Repeat("0", max(0, scale+1-len(digits))) + digits
	if out = append(out, digits[:len(digits)-scale]...); scale > 0 {
		out = append(append(out, '.'), digits[len(digits)-scale:]...)
	}
	return out
}

// parseParquetCell takes a row of an export, whose columns openParquet has checked.
func parseParquetCell(e *entries, line []byte) (key []byte, err error) {
	if err := e.readJSON(line, Escaped); err != nil {
		return nil, err
	}
	field := func(i int) []byte { return e.reading[i].Value }
	switch {
	case field(valueField) == nil:
		return nil, errors.New("it has no value")
	case len(field(timestampField)) == 0 && !e.fixedTime:
		return nil, errBlankTime
	}
	qualifier, err := e.unescape(field(qualifierField))
	if err != nil {
		return nil, err
	}
	return field(keyField), e.put(field(familyField), qualifier, field(timestampField), field(valueField))
}
