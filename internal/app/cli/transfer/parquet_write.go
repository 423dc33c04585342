package transfer

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"os"
	"slices"
	"strconv"

	"github.com/klauspost/compress/zstd"
	"github.com/parquet-go/parquet-go"

	"github.com/terntables/tern/internal/base/atomicfile"
)

// rowGroupBytes of text make a row group, which is held in memory.
const rowGroupBytes = 64 << 20

// parquetCell gives the columns of an export, which are those of CSV. Its name is in the file, and tells an import that this is an export.
type parquetCell struct {
	Key       string `parquet:"key"`
	Family    string `parquet:"family,dict"`
	Qualifier string `parquet:"qualifier,dict"`
	Timestamp int64  `parquet:"timestamp,timestamp(microsecond)"`
	Value     string `parquet:"value"`
}

// convertToParquet makes the file path from an export's compressed lines, whose lock the caller holds.
func convertToParquet(ctx context.Context, packed *os.File, path string) error {
	lines, err := zstd.NewReader(io.NewSectionReader(packed, 0, math.MaxInt64), zstd.WithDecoderConcurrency(1))
	if err != nil {
		return err
	}
	defer lines.Close()
	draft, err := os.Create(packed.Name() + ".new")
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = draft.Close() })() // The next write then fails.
	if err := cmp.Or(writeParquet(draft, lines), draft.Sync(), draft.Close()); err != nil {
		return errors.Join(cmp.Or(context.Cause(ctx), err), os.Remove(draft.Name()))
	}
	return atomicfile.Rename(draft.Name(), path)
}

// writeParquet takes a line for each cell, with tabs between its escaped fields.
func writeParquet(out io.Writer, text io.Reader) error {
	// Statistics would repeat whole values, and pyarrow refuses a page's header of over 16 MiB.
	w := parquet.NewWriter(out, parquet.SchemaOf(parquetCell{}), parquet.Compression(&parquet.Zstd),
		parquet.SkipPageBounds("value"), parquet.SkipPageStatistics("value"))
	rows := []parquet.Row{make(parquet.Row, len(fieldNames))}
	var fields [][]byte
	for lines, held := bufio.NewReaderSize(text, chunkBytes), 0; ; {
		line, err := lines.ReadBytes('\n')
		if err == io.EOF {
			return w.Close()
		} else if err != nil {
			return err
		}
		fields = slices.AppendSeq(fields[:0], bytes.SplitSeq(line[:len(line)-1], []byte("\t")))
		for i, field := range fields {
			rows[0][i] = parquet.ByteArrayValue(field).Level(0, 0, i)
		}
		micros, err := strconv.ParseInt(string(bytes.TrimSuffix(fields[timestampField], []byte("us"))), 10, 64)
		if rows[0][timestampField] = parquet.Int64Value(micros).Level(0, 0, timestampField); err == nil {
			_, err = w.WriteRows(rows)
		}
		if held += len(line); held >= rowGroupBytes {
			held, err = 0, errors.Join(err, w.Flush())
		}
		if err != nil {
			return err
		}
	}
}
