package transfer

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/klauspost/compress/gzip"
	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"github.com/terntables/tern/internal/base/testkit"
)

func parquetLines(file []byte) (string, error) {
	lines, _, err := new(Import).openParquet(bytes.NewReader(file), int64(len(file)), new(atomic.Int64))
	if err != nil {
		return "", err
	}
	text, err := io.ReadAll(lines)
	return string(text), err
}

// B606. Every byte of every page's body is damaged in turn, so this also shows that an export has a checksum on each.
func TestBugADamagedParquetDictionaryIsImported(t *testing.T) {
	var export bytes.Buffer
	testkit.Check(t, cellLayout().write(t.Context(), &export, strings.NewReader("truck-1\tr\tspeed\t1us\t52\ntruck-2\tr\tfuel\t2us\t7\n")))
	sound := export.Bytes()
	if text, err := parquetLines(sound); err != nil || !strings.Contains(text, `"qualifier":"speed"`) {
		t.Fatalf("the sound file gave %q, %v", text, err)
	}
	file, err := parquet.OpenFile(bytes.NewReader(sound), int64(len(sound)))
	testkit.Check(t, err)
	dictionaries, dataPages := 0, 0
	for _, column := range file.Metadata().RowGroups[0].Columns {
		start := column.MetaData.DataPageOffset
		if column.MetaData.DictionaryPageOffset != 0 {
			start = column.MetaData.DictionaryPageOffset
			dictionaries++
		}
		end := int(start + column.MetaData.TotalCompressedSize)
		for pages := bytes.NewBuffer(sound[start:end]); pages.Len() > 0; {
			var header format.PageHeader
			testkit.Check(t, thrift.NewDecoder(new(thrift.CompactProtocol).NewReader(pages)).Decode(&header))
			body := end - pages.Len()
			if header.DataPageHeaderV2.Valid {
				before, err := thrift.Marshal(new(thrift.CompactProtocol), &header)
				testkit.Check(t, err)
				header.DataPageHeaderV2.V.NumValues, header.DataPageHeaderV2.V.NumRows = 1, 1
				after, err := thrift.Marshal(new(thrift.CompactProtocol), &header)
				testkit.Check(t, err)
				dataPages++
				if text, err := parquetLines(slices.Concat(sound[:body-len(before)], after, sound[body:])); strings.Count(text, "\n") > 1 || !strings.Contains(fmt.Sprint(err), "differ in length") {
					t.Errorf("a header of %v that counts a row too few gave %q, %v", column.MetaData.PathInSchema, text, err)
				}
			}
			for i := range pages.Next(int(header.CompressedPageSize)) {
				flipped := slices.Clone(sound)
				flipped[body+i] ^= 4
				if text, err := parquetLines(flipped); text != "" || !strings.Contains(fmt.Sprint(err), "checksum mismatch") {
					t.Errorf("damage to byte %d of a %v of %v gave %q, %v", i, header.Type, column.MetaData.PathInSchema, text, err)
				}
			}
		}
	}
	testkit.Equal(t, "dictionary pages", dictionaries, 2)
	testkit.Equal(t, "data pages", dataPages, len(fieldNames))
}

// B607.
func TestBugACompressedFilePaddedWithZerosIsCalledDamaged(t *testing.T) {
	var gz bytes.Buffer
	w := gzip.NewWriter(&gz)
	w.Name = "readings.csv"
	_, err := io.WriteString(w, cleanReadings)
	testkit.Check(t, errors.Join(err, w.Close()))
	bz2, err := os.ReadFile("testdata/readings.csv.bz2")
	testkit.Check(t, err)
	for ending, one := range map[string]string{".gz": gz.String(), ".bz2": string(bz2)} {
		read := func(file string) (string, error) {
			text, err := io.ReadAll(decompress(strings.NewReader(file), ending))
			return string(text), err
		}
		for _, n := range []int{0, 1, 2, 3, 10, 511, 10240} {
			zeros := strings.Repeat("\x00", n)
			for members := 1; members <= 2; members++ {
				if text, err := read(strings.Repeat(one, members) + zeros); err != nil || text != strings.Repeat(cleanReadings, members) {
					t.Errorf("%d of %s and %d zeros gave %q, %v", members, ending, n, text, err)
				}
			}
			for name, file := range map[string]string{
				"no data":                 zeros,
				"data after the zeros":    one + zeros + "\x00" + one,
				"a byte after the zeros":  one + zeros + "x",
				"a byte before the zeros": one + "x" + zeros,
				"half of it":              one[:len(one)/2] + zeros,
			} {
				if _, err := read(file); err == nil {
					t.Errorf("%s with %s was taken, with %d zeros", ending, name, n)
				}
			}
		}
		for cut := 1; cut < len(strings.TrimRight(one, "\x00")); cut++ {
			if _, err := read(one + one[:cut]); err == nil {
				t.Errorf("%s whose second part has only %d bytes was taken", ending, cut)
			}
		}
	}
}

// B615.
func TestBugACompressedFileWithEmptyMembersIsCalledDamaged(t *testing.T) {
	gz := func(text string) string {
		var member bytes.Buffer
		w := gzip.NewWriter(&member)
		_, err := io.WriteString(w, text)
		testkit.Check(t, errors.Join(err, w.Close()))
		return member.String()
	}
	bz2, err := os.ReadFile("testdata/readings.csv.bz2")
	testkit.Check(t, err)
	for ending, member := range map[string]struct{ full, empty string }{
		".gz":  {gz(cleanReadings), gz("")},
		".bz2": {string(bz2), "BZh9\x17\x72\x45\x38\x50\x90\x00\x00\x00\x00"},
	} {
		idle := strings.Repeat(member.empty, 300)
		text, err := io.ReadAll(decompress(strings.NewReader(idle+member.full+idle+member.full+idle), ending))
		if err != nil || string(text) != cleanReadings+cleanReadings {
			t.Errorf("%s gave %q, %v", ending, text, err)
		}
	}
}
