package transfer

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"io"
	"runtime"
	"slices"
	"strconv"

	"github.com/parquet-go/parquet-go"
	"golang.org/x/sync/errgroup"
)

const (
	// Row groups begin at the first size of text, and grow to the last, since a file can have only 32,767.
	firstGroupBytes, groupGrowthBytes, lastGroupBytes = 16 << 20, 32 << 10, 64 << 20
	// groupsAtOnce are held in memory, and encoded side by side.
	groupsAtOnce = 8
	// pageBufferBytes is for all the columns of a group together. The library takes several times that, however empty they are.
	pageBufferBytes = 32 << 20
	// encodedRows are given to the library at once.
	encodedRows = 64
)

// parquetCell gives the columns of an export, which are those of CSV. Its name is in the file, and tells an import that this is an export.
type parquetCell struct {
	Key       string `parquet:"key"`
	Family    string `parquet:"family,dict"`
	Qualifier string `parquet:"qualifier,dict"`
	Timestamp int64  `parquet:"timestamp,timestamp(microsecond)"`
	Value     string `parquet:"value"`
}

// parquetLayout says how lines, with tabs between their escaped fields, become rows.
type parquetLayout struct {
	schema     *parquet.Schema
	values     []string // The columns that have cells' values.
	fill       func(row parquet.Row, line []byte) error
	groupBytes int64 // Of the first.
}

func cellLayout() parquetLayout {
	fill := func(row parquet.Row, line []byte) (err error) {
		for i := range row {
			var field []byte
			if field, line = cutField(line); i == timestampField {
				row[i], err = timestampValue(field, i)
			} else {
				row[i] = parquet.ByteArrayValue(field).Level(0, 0, i)
			}
		}
		return err
	}
	return parquetLayout{parquet.SchemaOf(parquetCell{}), []string{"value"}, fill, firstGroupBytes}
}

func timestampValue(field []byte, column int) (parquet.Value, error) {
	micros, err := strconv.ParseInt(string(bytes.TrimSuffix(field, []byte("us"))), 10, 64)
	return parquet.Int64Value(micros).Level(0, 0, column), err
}

// keyFirst is a group whose fields are not sorted by name.
type keyFirst struct {
	parquet.Group
	fields []parquet.Field
}

func (g keyFirst) Fields() []parquet.Field { return g.fields }

func wideLayout(columns *wideColumns) parquetLayout {
	const leading = 2
	names, places := columns.sorted()
	first, rest := parquet.Group{"key": parquet.String(), "timestamp": parquet.Timestamp(parquet.Microsecond)}, parquet.Group{}
	blank := make(parquet.Row, leading+len(names))
	for i, name := range names {
		rest[name], blank[leading+i] = parquet.Optional(parquet.String()), parquet.NullValue().Level(0, 0, leading+i)
	}
	fill := func(row parquet.Row, line []byte) (err error) {
		key, line := cutField(line)
		at, cells := cutField(line)
		copy(row, blank)
		row[0] = parquet.ByteArrayValue(key).Level(0, 0, 0)
		row[1], err = timestampValue(at, 1)
		return cmp.Or(err, placeCells(cells, places, func(place int, value []byte) {
			row[leading+place] = parquet.ByteArrayValue(value).Level(0, 1, leading+place)
		}))
	}
	return parquetLayout{parquet.NewSchema("reading", keyFirst{first, slices.Concat(first.Fields(), rest.Fields())}), names, fill, firstGroupBytes}
}

// rowGroup is used for one stretch of the lines after another.
type rowGroup struct {
	lines   []byte
	writer  *parquet.ConcurrentRowGroupWriter
	encoded chan error
}

// write keeps the order of the lines.
func (l parquetLayout) write(ctx context.Context, out io.Writer, lines io.Reader) error {
	page := min(parquet.DefaultPageBufferSize, pageBufferBytes/len(l.schema.Fields()))
	options := []parquet.WriterOption{l.schema, parquet.Compression(&parquet.Zstd), parquet.PageBufferSize(page)}
	for _, name := range l.values { // Statistics would repeat whole values, and pyarrow refuses a page's header of over 16 MiB.
		options = append(options, parquet.SkipPageBounds(name), parquet.SkipPageStatistics(name))
	}
	w, atOnce := parquet.NewWriter(out, options...), min(groupsAtOnce, runtime.GOMAXPROCS(0)+1)
	free, begun := make(chan *rowGroup, atOnce), make(chan *rowGroup, atOnce)
	for range atOnce {
		free <- &rowGroup{writer: w.BeginRowGroup(), encoded: make(chan error, 1)}
	}
	stages, ctx := errgroup.WithContext(ctx)
	stages.Go(func() (err error) {
		defer close(begun)
		for in, size := bufio.NewReader(lines), l.groupBytes; ; size = min(size+groupGrowthBytes, lastGroupBytes) {
			select {
			case g := <-free:
				if g.lines, err = readLines(in, g.lines, size); err != nil || len(g.lines) == 0 {
					return err
				}
				go func() { g.encoded <- l.encode(g) }()
				begun <- g
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
	})
	stages.Go(func() error {
		for g := range begun {
			if err := <-g.encoded; err != nil {
				return err
			}
			if _, err := g.writer.Commit(); err != nil {
				return err
			}
			free <- g
		}
		return nil
	})
	if err := stages.Wait(); err != nil {
		return err
	}
	return w.Close()
}

func (l parquetLayout) encode(g *rowGroup) error {
	rows, filled := make([]parquet.Row, encodedRows), 0
	for i := range rows {
		rows[i] = make(parquet.Row, len(l.schema.Fields()))
	}
	for line := range bytes.Lines(g.lines) {
		if err := l.fill(rows[filled], line[:len(line)-1]); err != nil {
			return err
		}
		if filled++; filled == len(rows) {
			if _, err := g.writer.WriteRows(rows); err != nil {
				return err
			}
			filled = 0
		}
	}
	_, err := g.writer.WriteRows(rows[:filled])
	return cmp.Or(err, g.writer.Flush())
}
