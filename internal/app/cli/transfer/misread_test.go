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
)

// B376 and B489.
func TestBugAPathIsNotImportedAsAByte(t *testing.T) {
	var cases []meaning
	unlikeAnExport := []string{`bin\x64`, `sdk\x86\x64`, `build\x64\x86_64`, `sdk\x86\x64.tar.gz`, `C:\x64\x64dbg.exe`, `\x64\x86_64`, `café\x64\x86`, `out\x64\xdata`,
		`c++\x86\x64`, `c#\x86\x64`, `[old]\x64\x86`}
	for _, path := range unlikeAnExport {
		object := fmt.Sprintf(`{"key":"k","cells":[{"family":"f","qualifier":"a","timestamp":1,"value":%q}]}`, path)
		var file strings.Builder
		testkit.Check(t, writeParquet(&file, strings.NewReader("k\tf\ta\t1\t"+path+"\n")))
		cases = append(cases,
			meaning{text: cellHeader + "\nk,f,a,1," + path + "\n", cause: "--literal"},
			meaning{text: cellHeader + "\n" + path + ",f,a,1,v\n", cause: "--literal"},
			meaning{text: object, format: JSONLines, cause: "--literal"},
			meaning{text: file.String(), format: Parquet, cause: "--literal"})
	}
	for _, path := range append(unlikeAnExport, `bin\x86`, `lib\x86_64`, `out\xdata`, `logs\x01`, `run7\x01.log`, `C:\x86`, `$(Out)\x86`, `\xdeadbeef`,
		`sdk\x86\x86_64`, `C:\x86\xdata`, `$(Out)\x86\x86`, `logs\x01.tar.gz`, `logs\x01_a\x02_b`) {
		cases = append(cases,
			meaning{text: "key,f:a\nk," + path + "\n", cause: "--literal"},
			meaning{text: cellHeader + "\nk,f,a,2027-01-08T09:00:00Z," + path + "\n", cause: "--literal"})
	}
	newRig(t).checkMeanings(cases...)
}

// B376.
func TestBugAPathInAnExportsLayoutIsImportedAsAByte(t *testing.T) {
	var cases []meaning
	for _, path := range []string{`bin\x86`, `lib\x86_64`, `out\xdata`, `logs\x01`, `C:\x86`, `c++\x86`, `c#\x86`, `sdk\x86\x86_64`} {
		type schema parquetCell
		var file strings.Builder
		testkit.Check(t, parquet.Write(&file, []schema{{"k", "f", "a", 1, path}}))
		cases = append(cases,
			meaning{text: cellHeader + "\nk,f,a,1," + path + "\n", cause: "--literal"},
			meaning{text: cellHeader + "\n" + `"k","f","a","1","` + path + "\"\n", cause: "--literal"},
			meaning{text: fmt.Sprintf(`{"key":%q,"cells":[{"family":"f","qualifier":"a","timestamp":1,"value":"v"}]}`, path), format: JSONLines, cause: "--literal"},
			meaning{text: file.String(), format: Parquet, cause: "--literal"})
	}
	newRig(t).checkMeanings(cases...)
}

// B376. The path must be kept, or its line refused.
func TestBugAPathThatIsSpeltLikeLatin1IsImportedAsBytes(t *testing.T) {
	got, bad := newRig(t).outcome(&Import{}, "t", CSV, cellHeader+"\n"+`k,f,a,1,out\xfeed`+"\n")
	if got != `k f:a@1=out\xfeed` && !strings.Contains(bad, "--literal") {
		testkit.KnownBug(t, 376)("the import stored %q, and set aside %q", got, bad)
	}
}

// B577. The lines are as 0.1.0 exports them.
func TestBugAnExportThatDoesNotVouchNeedsNoFlagForLatin1OrBinary(t *testing.T) {
	r, tables := newRig(t), 0
	for spelt, raw := range map[string]string{
		`M\xfcller`: "M\xfcller", `21\xb0C`: "21\xb0C", `caf\xe9`: "caf\xe9", `Gr\xf6\xdfe`: "Gr\xf6\xdfe", `it\x92s`: "it\x92s",
		`truck\x10\x96\x01`: "truck\x10\x96\x01", `a\x01b`: "a\x01b", `red\x1b[0m`: "red\x1b[0m", `truck-7\xff`: "truck-7\xff",
	} {
		for format, text := range map[Format]string{
			CSV:       cellHeader + "\nk,f,a,1," + spelt,
			JSONLines: fmt.Sprintf(`{"key":"k","cells":[{"family":"f","qualifier":"a","timestamp":1,"value":%q}]}`, spelt),
		} {
			tables++
			got, bad := r.outcome(&Import{}, fmt.Sprint("t", tables), format, text+"\n")
			testkit.Equal(t, text, got+bad, "k f:a@1="+raw)
		}
	}
}

// B376.
func TestAnExportVouchesForAllThatMayBeAPath(t *testing.T) {
	r := newRig(t)
	from, parts := r.job("from", CSV), []string{"", "a", "\x86", "\x01", ";=", ",", `"`, "C:", "+", "\n", " "}
	var batch tern.Batch
	for i := range len(parts) * len(parts) * len(parts) {
		raw, plain := []byte(parts[i%len(parts)]+parts[i/len(parts)%len(parts)]+parts[i/len(parts)/len(parts)]+"."), fmt.Append(nil, i)
		batch.Put(raw, "f", nil, 1, nil)
		batch.Put(raw, "f", plain, 1_800_000_000, nil)
		batch.Put(plain, "f", raw, 1, nil)
		batch.Put(append(plain, 'v'), "f", []byte(`a",b`), 1, raw)
	}
	testkit.Check(t, r.client.Table("from").Write(t.Context(), &batch))
	for _, from.Format = range []Format{CSV, JSONLines, Parquet} {
		im := &Import{Job: r.job(string(from.Format), from.Format), Timestamp: tern.ServerTime, OnBad: func(_, _ int64, why error) { t.Error(why) }}
		testkit.Check(t, r.importFile(im, "in", []byte(r.exportText(from, 1))))
		testkit.Equal(t, "the copy is whole", slices.Equal(r.cells(im.Table), r.cells("from")), true)
	}
}

func TestBytesAsScriptsWriteThemNeedNoFlag(t *testing.T) {
	for _, field := range []string{`truck-7#\x6b\x40\x17\x80`, `truck7\x00\x00\x00\x41`, `\x31\x32\x33`, `caf\xc3\xa9`, `one\x0atwo`, `a\x09b`, `C:\x5cx64\x5cx86`} {
		if mayBePlain([]byte(field), false) {
			t.Errorf("%s is doubted", field)
		}
	}
}

// B488. Each spelling is that of 0.1.0.
func TestBugAnExportEscapesNoLetterOrDigitAndNeedsNoFlag(t *testing.T) {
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

func TestBugASecondHeaderOverWordsBecomesARow(t *testing.T) {
	r := newRig(t)
	im, _ := r.readings("t", CSV, "{id}")
	err := r.importFile(im, "in", []byte("id,driver,depot\nvan,ann,north\nbus,bob,south\nvehicle,yard,operator\ncar,east,cy\n"))
	if cells := r.cells("t"); strings.Contains(fmt.Sprint(cells), "operator") {
		testkit.KnownBug(t, 245)("the import ended with %v, and stored %q", err, cells)
	}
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
