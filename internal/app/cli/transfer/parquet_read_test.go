package transfer

import (
	"bytes"
	"encoding/binary"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"github.com/terntables/tern/internal/base/testkit"
)

func withFooter(t *testing.T, sound []byte, change func(*format.FileMetaData)) []byte {
	file, err := parquet.OpenFile(bytes.NewReader(sound), int64(len(sound)))
	testkit.Check(t, err)
	change(file.Metadata())
	footer, err := thrift.Marshal(new(thrift.CompactProtocol), file.Metadata())
	testkit.Check(t, err)
	end := len(sound) - 8
	end -= int(binary.LittleEndian.Uint32(sound[end:]))
	return append(binary.LittleEndian.AppendUint32(append(sound[:end:end], footer...), uint32(len(footer))), "PAR1"...)
}

// B1119.
func TestBugAParquetTypeThatTheLibraryDropsIsRefused(t *testing.T) {
	type pump struct{ Serviced [12]byte }
	var sound bytes.Buffer
	testkit.Check(t, parquet.Write(&sound, []pump{{}}))
	file := withFooter(t, sound.Bytes(), func(footer *format.FileMetaData) {
		footer.Schema[1].LogicalType = *parquet.Timestamp(parquet.Microsecond).Type().LogicalType()
	})
	if text, err := parquetReadings(file); err == nil || !strings.Contains(err.Error(), "column Serviced has the type TIMESTAMP") {
		t.Errorf("got %q, %v", text, err)
	}
}

type lineCounter struct{ largest, lines int }

func (w *lineCounter) Write(p []byte) (int, error) {
	w.largest, w.lines = max(w.largest, len(p)), w.lines+bytes.Count(p, []byte("\n"))
	return len(p), nil
}

// B1124. Small rows come first, so that the batches have grown.
func TestBugLargeParquetValuesAreTurnedIntoTextAFewAtATime(t *testing.T) {
	type picture struct{ Data string }
	rows, large := make([]picture, 2000), strings.Repeat("x", 256<<10)
	for i := range 200 {
		rows[1500+i].Data = large
	}
	var stored bytes.Buffer
	testkit.Check(t, parquet.Write(&stored, rows, parquet.Compression(&parquet.Snappy)))
	file, err := parquet.OpenFile(bytes.NewReader(stored.Bytes()), int64(stored.Len()))
	testkit.Check(t, err)
	columns, err := columnsOf(file)
	testkit.Check(t, err)
	var out lineCounter
	testkit.Check(t, writeRowGroup(&out, file.RowGroups()[0], columns, new(atomic.Int64)))
	if out.lines != len(rows) || out.largest > 5<<20 {
		t.Errorf("%d lines were written, and %d bytes at once", out.lines, out.largest)
	}
}

// B1262.
func TestBugALiteralImportOfParquetKeepsNoEscapesOfItsOwn(t *testing.T) {
	type cell struct {
		Key       [2]byte `parquet:"key"`
		Family    string  `parquet:"family"`
		Qualifier string  `parquet:"qualifier"`
		Timestamp int64   `parquet:"timestamp,timestamp(microsecond)"`
		Value     string  `parquet:"value,json"`
	}
	var stored bytes.Buffer
	testkit.Check(t, parquet.Write(&stored, []cell{{[2]byte{'k', 0xff}, "f", `a\x41`, 1800000000000000, `"\n"`}}))
	r := newRig(t)
	im := &Import{Job: r.job("t", Parquet), Escapes: Literal}
	lines, _, err := im.openParquet(bytes.NewReader(stored.Bytes()), int64(stored.Len()), new(atomic.Int64))
	testkit.Check(t, err)
	testkit.Check(t, im.Run(t.Context(), lines))
	testkit.Equal(t, "the cells", strings.Join(r.cells("t"), ";"), "k\xff"+` f:a\x41@1800000000000000="\n"`)
}

func TestBugLongParquetValuesOfAFixedLengthAreCalledDamaged(t *testing.T) {
	if _, err := parquetReadings(contentOf(t, "testdata/long-fixed.parquet")); err != nil {
		testkit.KnownBug(t, 1145)("%v", err)
	}
}
