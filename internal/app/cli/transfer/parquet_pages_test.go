package transfer

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/gateway/mapping"
)

func parquetReadings(file []byte) (string, error) {
	m, err := mapping.New("{id}", "", "", mapping.Times{})
	if err != nil {
		return "", err
	}
	lines, _, err := (&Import{Readings: &Readings{Mapping: m}}).openParquet(bytes.NewReader(file), int64(len(file)), new(atomic.Int64))
	if err != nil {
		return "", err
	}
	text, err := io.ReadAll(lines)
	return string(text), err
}

// withFirstHeader changes the header of a column's first page. It must keep its length.
func withFirstHeader(t *testing.T, sound []byte, column int, change func(*format.PageHeader)) []byte {
	t.Helper()
	file, err := parquet.OpenFile(bytes.NewReader(sound), int64(len(sound)))
	testkit.Check(t, err)
	start := int(file.Metadata().RowGroups[0].Columns[column].MetaData.DataPageOffset)
	rest := bytes.NewBuffer(sound[start:])
	var header format.PageHeader
	testkit.Check(t, thrift.NewDecoder(new(thrift.CompactProtocol).NewReader(rest)).Decode(&header))
	change(&header)
	encoded, err := thrift.Marshal(new(thrift.CompactProtocol), &header)
	testkit.Check(t, err)
	testkit.Equal(t, "the header's length", len(encoded), len(sound)-start-rest.Len())
	return slices.Concat(sound[:start], encoded, rest.Bytes())
}

// B616. The row group is longer than a batch, so its first rows are handed on before any column ends.
func TestBugAParquetPageThatCountsTooFewValuesShiftsItsColumn(t *testing.T) {
	type row struct {
		ID       int64
		Required int64
		Optional *int64
		List     []int64
	}
	rows := make([]row, 2*parquetBatchRows)
	for i := range rows {
		n := int64(i)
		rows[i] = row{n, n, &n, []int64{n}}
	}
	for version := 1; version <= 2; version++ {
		var sound bytes.Buffer
		testkit.Check(t, parquet.Write(&sound, rows, parquet.DataPageVersion(version), parquet.PageBufferSize(8000)))
		if text, err := parquetReadings(sound.Bytes()); err != nil || strings.Count(text, "\n") != len(rows) {
			t.Fatalf("the sound file gave %d rows, %v", strings.Count(text, "\n"), err)
		}
		for column := range 4 {
			text, err := parquetReadings(withFirstHeader(t, sound.Bytes(), column, func(h *format.PageHeader) {
				h.DataPageHeader.V.NumValues--
				h.DataPageHeaderV2.V.NumValues--
			}))
			if text != "" || !strings.Contains(fmt.Sprint(err), "is damaged") {
				t.Errorf("version %d, column %d: rows up to %q, %v", version, column, text[max(0, len(text)-70):], err)
			}
		}
		if version == 2 {
			text, err := parquetReadings(withFirstHeader(t, sound.Bytes(), 2, func(h *format.PageHeader) { h.DataPageHeaderV2.V.NumNulls++ }))
			if text != "" || !strings.Contains(fmt.Sprint(err), "is damaged") {
				t.Errorf("a null too many gave %d rows, %v", strings.Count(text, "\n"), err)
			}
		}
	}
}

// javaCodec writes no bytes for a page without values, as parquet-java 1.13 does.
type javaCodec struct{ compress.Codec }

func (c javaCodec) Encode(dst, src []byte) ([]byte, error) {
	if len(src) == 0 {
		return dst[:0], nil
	}
	return c.Codec.Encode(dst, src)
}

// B617, and B618 for Brotli.
func TestBugAParquetPageOfNullsIsCalledDamaged(t *testing.T) {
	type row struct {
		ID    int64
		Speed *float64
	}
	for _, codec := range []format.CompressionCodec{format.Snappy, format.Gzip, format.Zstd, format.Brotli, format.Lz4Raw} {
		var file bytes.Buffer
		testkit.Check(t, parquet.Write(&file, []row{{ID: 1}, {ID: 2}}, parquet.Compression(javaCodec{parquet.LookupCompressionCodec(codec)})))
		text, err := parquetReadings(withFirstHeader(t, file.Bytes(), 1, func(h *format.PageHeader) {
			testkit.Equal(t, "bytes of values", h.CompressedPageSize-h.DataPageHeaderV2.V.DefinitionLevelsByteLength, 0)
			h.DataPageHeaderV2.V.IsCompressed.V = true
		}))
		if err != nil || text != `{"ID":"1","Speed":null}`+"\n"+`{"ID":"2","Speed":null}`+"\n" {
			t.Errorf("%v gave %q, %v", codec, text, err)
		}
	}
}

func TestABrotliPageIsNotDecodedFarPastItsStatedSize(t *testing.T) {
	packed, err := parquet.Brotli.Encode(nil, make([]byte, 1<<20))
	testkit.Check(t, err)
	for room, want := range map[int]int{100: 101, 1 << 20: 1 << 20} {
		page, err := boundedBrotli{}.Decode(make([]byte, 0, room), packed)
		testkit.Check(t, err)
		testkit.Equal(t, "the decoded bytes", len(page), want)
	}
}
