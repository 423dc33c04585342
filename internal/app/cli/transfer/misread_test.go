package transfer

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/gateway/mapping"
	"github.com/terntables/tern/internal/model/rowtext"
)

// B376 and B489. Each text is a path to one writer, and bytes to another.
func TestBugNoEscapeIsGuessed(t *testing.T) {
	type foreign parquetCell
	var cases []meaning
	for spelt, raw := range map[string]string{
		`out\xfeed`: "out\xfeed", `M\xfcller`: "M\xfcller", `logs\x00`: "logs\x00", `data\xff`: "data\xff", `bin\x86`: "bin\x86", `C:\x64`: "C:d",
		`a\x01\x02`: "a\x01\x02", `one\x0atwo`: "one\ntwo", `C:\x5cx64`: `C:\x64`, `\xdeadbeef`: "\xdeadbeef",
	} {
		for at := range 3 {
			f := []string{"k", "a", "v"}
			f[at] = spelt
			var file strings.Builder
			testkit.Check(t, parquet.Write(&file, []foreign{{f[0], "f", f[1], 1, f[2]}}))
			for _, c := range []meaning{
				{text: fmt.Sprintf("%s\n%s,f,%s,1,%s\n", cellHeader, f[0], f[1], f[2])},
				{text: fmt.Sprintf("%s\n%s,f,%s,\"1\",%s\n", cellHeader, f[0], f[1], f[2])}, // As exports once marked their own lines.
				{text: fmt.Sprintf("key,f:%s\n%s,%s\n", f[1], f[0], f[2])},
				{text: fmt.Sprintf(`{"key":%q,"cells":[{"family":"f","qualifier":%q,"timestamp":1,"value":%q}] }`, f[0], f[1], f[2]), format: JSONLines},
				{text: file.String(), format: Parquet},
			} {
				if at == 2 && len(spelt) == len(`out\xfeed`) {
					cases = append(cases, meaning{text: c.text, format: c.format, escapes: Escaped, values: raw},
						meaning{text: c.text, format: c.format, escapes: Literal, values: spelt})
				}
				c.cause = "--literal"
				cases = append(cases, c)
			}
		}
	}
	newRig(t).checkMeanings(cases...)
}

func TestABinaryColumnOfParquetNeedsNoFlag(t *testing.T) {
	type cell struct {
		Key       []byte `parquet:"key"`
		Family    string `parquet:"family"`
		Qualifier string `parquet:"qualifier"`
		Timestamp int64  `parquet:"timestamp"`
		Value     []byte `parquet:"value"`
	}
	var file strings.Builder
	testkit.Check(t, parquet.Write(&file, []cell{{[]byte("k\xff"), "f", "a", 1, []byte("\x00\\x64")}, {[]byte("l"), "f", `a\x64`, 1, []byte("v")}}))
	newRig(t).checkMeanings(meaning{text: file.String(), format: Parquet, values: "\x00\\x64", cause: "2: in 'a"})
}

// B352. No cut of an export stores a value that the table did not have, and a cut within a line is an error.
func TestBugACutExportStoresNoCutValue(t *testing.T) {
	const first, last = "k,f,a,1,120\n", `l,f,a,1,"1""2"` + "\n"
	var cases []meaning
	for end := 1; end < len(first+last); end++ {
		c := meaning{text: cellHeader + "\n" + (first + last)[:end], cause: "has no line end"}
		if end >= len(first) {
			c.values = "120"
		}
		if end == len(first) {
			c.cause = ""
		}
		cases = append(cases, c)
	}
	newRig(t).checkMeanings(append(cases,
		meaning{text: cellHeader + "\nk,f,a,1,12", key: "{key}", cause: "has no line end"},
		meaning{text: "\ufeff" + cellHeader + "\r\nk,f,a,1,12", cause: "has no line end"},
		meaning{text: rowtext.BucketHeader + "2027-01-08T09:00:00Z,1,2,2,2,1", key: "{time}", cause: "has no line end"},
		meaning{text: "key;family;qualifier;timestamp;value\nk;f;a;1;12", values: "12"},
		meaning{text: "key,f:a\nk,12", values: "12"})...)
}

// B488. Each spelling is that of 0.1.0.
func TestBugAnExportEscapesNoLetterOrDigit(t *testing.T) {
	r := newRig(t)
	from := r.job("from", CSV)
	spellings := map[string]string{
		"bin\x86": `bin\x86`, "logs\x01": `logs\x01`, "\x86": `\x86`, "\xdeadbeef": `\xdeadbeef`, "d:\n": `d:\x0a`, "red\x1b[0m": `red\x1b[0m`,
		"truck-7#k@\x17A": `truck-7#k@\x17A`, `C:\x64`: `C:\x5cx64`,
	}
	for _, raw := range slices.AppendSeq([]string{"=12", "+4930", "a;=b", "52.5;-13.4", "a\u200bb"}, maps.Keys(spellings)) {
		testkit.Check(t, r.client.Table("from").Apply(t.Context(), []byte(raw), tern.Put("f", []byte(raw), 1, []byte(raw))))
	}
	for _, from.Format = range []Format{CSV, JSONLines, Parquet} {
		file := r.exportText(from, 1)
		text := strings.ReplaceAll(file, `\\`, `\`)
		if from.Format == Parquet {
			cells, err := parquet.Read[parquetCell](strings.NewReader(file), int64(len(file)))
			testkit.Check(t, err)
			text = fmt.Sprint(cells)
		}
		for _, spelt := range spellings {
			if strings.Count(text, spelt) < 3 {
				t.Errorf("%s lacks %s as a key, a qualifier or a value", from.Format, spelt)
			}
		}
		im := &Import{Job: r.job(string(from.Format), from.Format), Timestamp: tern.ServerTime, OnBad: func(_, _ int64, why error) { t.Error(why) }}
		if from.Format != Parquet { // Whose schema says that an export wrote it.
			im.Escapes = Escaped
		}
		testkit.Check(t, r.importFile(im, "in", []byte(file)))
		testkit.Equal(t, "the copy", fmt.Sprint(r.cells(im.Table)), fmt.Sprint(r.cells("from")))
	}
}

// B491.
func TestBugTotalsAreKnownByALabelInTheKeyAndByAmountsWithUnits(t *testing.T) {
	const depots = "depot,id,km\nnorth,ann,1\nnorth,Total,1\n"
	cases := []meaning{
		{text: depots, key: "{id}", values: "north|1", cause: "totals"},
		{text: depots, key: "{depot}#{id}", values: "1", cause: "totals"},
		{text: "f:km,key\n1,ann\n1,Sum\n", values: "1", cause: "totals"},
		{text: depots, key: "{depot}#{id}", allData: true, values: "1|1"},
		{text: "depot,id,km\nnorth,ann,1\nnorth,Sum,1\n", key: "{id}_{depot}", values: "1", cause: "totals"}, // B533.
		{text: "id,kind,km\nsumé,sum,4\n", key: "{id}", values: "sum|4"},
		{text: "id,kind,km\nann,total,1\n", key: "{id}", values: "total|1"},
		{text: "id,kind,km\nann,max,2\nann,mean,1\n", key: "{id}#{kind}", values: "2|1"},
		{text: "id,a,b,c\nTotal,Route 66,12 Main Street,A7\n", key: "{id}", values: "Route 66|12 Main Street|A7"},
	}
	for _, sum := range []string{"$3", "100%", "3 km", "-€3.50", "3\u00a0€", "EUR 3", "(3.50)", `"$1,234,567.00"`, "37:30"} {
		cases = append(cases, meaning{text: "id,cost\nann,$1\nTotal," + sum + "\n", key: "{id}", values: "$1", cause: "totals"})
	}
	newRig(t).checkMeanings(cases...)
}

// B245.
func TestBugALabelOrTheHeadersNamesGiveALineAway(t *testing.T) {
	const words = "id,driver,depot\nvan,ann,north\n"
	newRig(t).checkMeanings(
		meaning{text: "id,km\nann,10\nbob,20\nTotal,999\n", key: "{id}", values: "10|20", cause: "totals"},
		meaning{text: "key,f:km\nGrand Total,30\nann,10\nbob,20\n", values: "10|20", cause: "totals"},
		meaning{text: "id,km\nann,10\nSubtotal,10\nbob,20\nSubtotal,20\n", key: "{id}", values: "10|20", cause: "5: it looks like a line of totals"},
		meaning{text: words + "Total,1,\n", key: "{id}", values: "north|ann", cause: "totals"},
		meaning{text: "id,km\nann,10\nTotal,999\n", key: "{id}", allData: true, values: "999|10"},
		meaning{text: words + "vehicle,depot,driver\ncar,east,cy\n", key: "{id}", values: "north|ann", cause: "second header"},
		meaning{text: words + "\ufeffvehicle,yard,operator\ncar,east,cy\n", key: "{id}", values: "north|ann", cause: "second header"},
		meaning{text: "key,f:a,f:b\nvan,ann,north\n\ufeffvehicle,yard,operator\ncar,east,cy\n", values: "ann|north", cause: "second header"},
	)
}

// B398.
func TestBugKeysFromABinaryParquetColumnKeepTheirSpaces(t *testing.T) {
	type reading struct {
		ID   []byte `parquet:"ID"`
		Name string `parquet:"name"`
		V    int32  `parquet:"v"`
	}
	var file bytes.Buffer
	testkit.Check(t, parquet.Write(&file, []reading{{[]byte(" "), "a ", 1}, {[]byte("abc\t"), "a", 2}, {[]byte("abc "), "a", 3}}))
	r := newRig(t)
	im, said := r.readings("t", Parquet, "{name}#{id}")
	im.Timestamp = 1
	testkit.Check(t, r.importFile(im, "in", file.Bytes()))
	testkit.Equal(t, "the cells, after "+said.String(), strings.Join(r.cells("t"), "|"), "a#  f:v@1=1|a#abc\t f:v@1=2|a#abc  f:v@1=3")
}

// The fourth line may be another header, or a vehicle. The file has the same bytes either way, and CSV has one header.
func TestALineOfNewWordsOverWordsIsData(t *testing.T) {
	newRig(t).checkMeanings(meaning{
		text: "id,driver,depot\nvan,ann,north\nbus,bob,south\nvehicle,yard,operator\ncar,east,cy\n", key: "{id}",
		values: "south|bob|cy|east|north|ann|operator|yard",
	})
}

// B534.
func TestBugASecondHeaderThatSwapsTwoCasesIsNoRepeat(t *testing.T) {
	r := newRig(t)
	im, _ := r.readings("t", CSV, "{id}")
	im.Readings.Mapping.SetCase(mapping.KeepCase)
	im.Timestamp = 1
	testkit.Check(t, r.importFile(im, "in", []byte("id,V,v\na,12,60\nid,v,V\nb,60,12\n")))
	testkit.Equal(t, "the cells", strings.Join(r.cells("t"), "|"), "a f:V@1=12|a f:v@1=60")
	testkit.Equal(t, "the bad lines", im.BadLines.Load(), 2)
}
