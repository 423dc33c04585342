package transfer

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/model/cell"
)

// B232, B246 and B306. testdata/make_parquet.py has what the files were made from.
func TestBugOtherWritersParquetIsReadAsTheyMeantOrRefusedByName(t *testing.T) {
	var deltas []string
	for i := range 40 {
		deltas = append(deltas, fmt.Sprint(1512093000*(1-i%2*2)+i), fmt.Sprint(3000000000+i))
	}
	var cases []meaning
	for name, c := range map[string]meaning{
		"deltas":    {key: "{id}", values: strings.Join(deltas, "|")},
		"ends":      {key: "{id}", values: "24:00:00|infinity|-infinity|08:00:00Z"},
		"arrow":     {key: "{id}", values: "21.5|9223372036854775807ms|1500ms"},
		"variant":   {key: "{id}", cause: "column a has the type VARIANT"},
		"geometry":  {key: "{id}", cause: "column a has the type GEOMETRY"},
		"int128":    {key: "{id}", cause: "column a has the type INT128"},
		"reordered": {values: "61"},
	} {
		file, err := os.ReadFile("testdata/" + name + ".parquet")
		testkit.Check(t, err)
		c.format, c.text = Parquet, string(file)
		cases = append(cases, c)
	}
	newRig(t).checkMeanings(cases...)
}

// B240 and B304.
func TestBugAParquetExportHasNoFalseBoundsAndItsLargestCellFitsALine(t *testing.T) {
	const size = 1 << 20
	r := newRig(t)
	job := r.job("t", Parquet)
	testkit.Check(t, r.client.Table("t").Put(t.Context(), []byte("k"), "f", nil, make([]byte, size)))
	export := bytes.NewReader([]byte(r.exportText(job, 1)))
	file, err := parquet.OpenFile(export, export.Size())
	testkit.Check(t, err)
	testkit.Equal(t, "the length of the values' index", file.Metadata().RowGroups[0].Columns[valueField].ColumnIndexLength, 0)
	if export.Size() > size/10 {
		t.Errorf("a file of %d bytes must have the value in its statistics", export.Size())
	}

	lines, _, err := new(Import).openParquet(export, export.Size(), new(atomic.Int64))
	testkit.Check(t, err)
	n, err := io.Copy(io.Discard, lines)
	if err != nil || n < size || n*(cell.MaxValueBytes/size) > maxRecordBytes {
		t.Errorf("a value of %d bytes makes a line of %d: %v", size, n, err)
	}
}
