package transfer

import (
	"errors"

	"github.com/parquet-go/parquet-go"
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

// hasEveryColumn is false if a column ended early, which the library takes for the end of the row group. No checksum covers a page's count.
func hasEveryColumn(row parquet.Row, columns int) bool {
	for _, v := range row {
		if v.RepetitionLevel() == 0 {
			columns--
		}
	}
	return columns == 0
}
