package transfer

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/andybalholm/brotli"
	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress"
)

// checkedRows reads each column's pages in turn, and so has the checksum of every one compared. The library's own reader
// begins with a seek to row 0, which leaps over the dictionary page, and later fetches that page without a check.
func checkedRows(group parquet.RowGroup) parquet.Rows {
	return parquet.NewRowGroupRowReader(sequentialGroup{group})
}

type (
	sequentialGroup struct{ parquet.RowGroup }
	sequentialChunk struct{ parquet.ColumnChunk }
	sequentialPages struct{ parquet.Pages }
)

func (g sequentialGroup) ColumnChunks() (chunks []parquet.ColumnChunk) {
	for _, chunk := range g.RowGroup.ColumnChunks() {
		chunks = append(chunks, sequentialChunk{chunk})
	}
	return chunks
}

func (c sequentialChunk) Pages() parquet.Pages { return sequentialPages{c.ColumnChunk.Pages()} }

// SeekToRow is for the seek that comes before the first page is read.
func (sequentialPages) SeekToRow(row int64) error {
	if row != 0 {
		return errors.ErrUnsupported
	}
	return nil
}

// checkCount reads a column of a row group to its end. A page that counts too few values would move all later ones to the wrong rows.
func checkCount(chunk parquet.ColumnChunk) error {
	reader := parquet.NewColumnChunkValueReader(chunk)
	defer func() { _ = reader.Close() }()
	var values int64
	for batch := make([]parquet.Value, 256); ; {
		n, err := reader.ReadValues(batch)
		if values += int64(n); err == io.EOF {
			break
		} else if err != nil {
			return err
		}
	}
	if values != chunk.NumValues() {
		return fmt.Errorf("a column's pages and its footer differ in length: %d and %d values", values, chunk.NumValues())
	}
	return nil
}

// emptyOrCodec takes no bytes for no values, which is how Java writes a version 2 page of nulls.
// The library cannot stop a wrapped codec at a page's stated size, so it is only for codecs that limit their own expansion.
type emptyOrCodec struct{ compress.Codec }

func (c emptyOrCodec) Decode(dst, src []byte) ([]byte, error) {
	if len(src) == 0 {
		return dst[:0], nil
	}
	return c.Codec.Decode(dst, src)
}

// boundedBrotli stops once a page is larger than dst, which the library makes as large as the page's stated size.
type boundedBrotli struct{ compress.Codec }

func (boundedBrotli) Decode(dst, src []byte) ([]byte, error) {
	page := bytes.NewBuffer(dst[:0])
	_, err := page.ReadFrom(io.LimitReader(brotli.NewReader(bytes.NewReader(src)), int64(cap(dst))+1)) // The library refuses the excess.
	return page.Bytes(), err
}

// hasEveryColumn is false if a column ended early, which the library takes for the end of the row group. No checksum covers a page's count.
func hasEveryColumn(row parquet.Row, columns int) bool {
	for _, v := range row {
		if v.RepetitionLevel() == 0 {
			columns--
		}
	}
	return columns == 0
}
