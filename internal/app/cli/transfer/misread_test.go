package transfer

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
)

// B376. Each layout is that of an export.
func TestBugAPathIsNotImportedAsAByte(t *testing.T) {
	var cases []meaning
	for _, path := range []string{`bin\x86`, `lib\x86_64`, `out\xdata`, `logs\x01`, `run7\x01.log`, `sdk\x86\x64`, `C:\x86`, `$(Out)\x86`, `\xdeadbeef`} {
		object := fmt.Sprintf(`{"key":"k","cells":[{"family":"f","qualifier":"a","timestamp":1,"value":%q}]}`, path)
		var file strings.Builder
		testkit.Check(t, writeParquet(&file, strings.NewReader("k\tf\ta\t1\t"+path+"\n")))
		cases = append(cases,
			meaning{text: cellHeader + "\nk,f,a,1," + path + "\n", cause: "--literal"},
			meaning{text: cellHeader + "\n" + path + ",f,a,1,v\n", cause: "--literal"},
			meaning{text: object, format: JSONLines, cause: "--literal"},
			meaning{text: file.String(), format: Parquet, cause: "--literal"})
	}
	newRig(t).checkMeanings(cases...)
}

// B376.
func TestBugAnExportSpellsNoBytesAsAPath(t *testing.T) {
	r := newRig(t)
	from := r.job("from", CSV)
	for _, raw := range []string{"bin\x86", "logs\x01", "\x86", "\xdeadbeef", "=12", "a;=b", "d:\n", "red\x1b[0m", "a\u200bb"} {
		testkit.Check(t, r.client.Table("from").Apply(t.Context(), []byte(raw), tern.Put("f", []byte(raw), 1, []byte(raw))))
	}
	for _, from.Format = range []Format{CSV, JSONLines, Parquet} {
		im := &Import{Job: r.job(string(from.Format), from.Format), Timestamp: tern.ServerTime, OnBad: func(_, _ int64, why error) { t.Error(why) }}
		testkit.Check(t, r.importFile(im, "in", []byte(r.exportText(from, 1))))
		testkit.Equal(t, "the copy", fmt.Sprint(r.cells(im.Table)), fmt.Sprint(r.cells("from")))
	}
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
