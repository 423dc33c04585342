package transfer

import (
	"cmp"
	"fmt"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"golang.org/x/text/encoding/unicode"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/gateway/mapping"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/rowtext"
)

// meaning is a file, the flags of its import, the values that this stores, and a part of what it says.
type meaning struct {
	text, key, decimal string
	format             Format
	times              mapping.Times
	allData            bool
	escapes            Escapes
	values, cause      string
}

func (r rig) checkMeanings(cases ...meaning) {
	for i, c := range cases {
		im, said := r.readings(fmt.Sprint("t", i), cmp.Or(c.format, CSV), "{unused}")
		im.Decimal, im.AllData, im.Times, im.Escapes, im.Readings = c.decimal, c.allData, c.times, c.escapes, nil
		if c.key != "" {
			m, err := mapping.New(c.key, "", "f", c.times)
			testkit.Check(r, err)
			im.Readings = &Readings{Mapping: m}
		}
		err := r.importFile(im, "in", []byte(c.text))
		var values []string
		for _, cell := range r.cells(im.Table) {
			values = append(values, cell[strings.IndexByte(cell, '=')+1:])
		}
		failed := err != nil || im.BadLines.Load() > 0
		if strings.Join(values, "|") != c.values || failed != (c.cause != "") || !strings.Contains(fmt.Sprint(said, err), c.cause) {
			r.Errorf("%.200q stored %q, and said: %s%v", c.text, values, said, err)
		}
	}
}

// B230.
func TestBugAFilesTimesAreUsedAndUselessTimeFlagsRefused(t *testing.T) {
	const newer, older = "2027-01-08T09:00:00Z", "2027-01-07T09:00:00Z"
	newRig(t).checkMeanings(
		meaning{text: "id,Time,a\nx," + newer + ",80\nx," + older + ",10\n", key: "{id}", values: "80|10|" + newer + "|" + older},
		meaning{
			text: `{"id":1,"a":80,"timestamp":"9s"}` + "\n" + `{"id":1,"a":10,"timestamp":"8s"}`, format: JSONLines, key: "{id}", values: "80|10|9s|8s",
		},
		meaning{text: "id,time,a\nx,1:23.5,80\n", key: "{id}", cause: "--time none"},
		meaning{text: "id,time,timestamp\nx,8s,9s\n", key: "{id}", cause: "say with --time"},
		meaning{text: "id,ts,a\nx,1767862800,80\n", key: "{id}#{ts}", times: mapping.Times{Unit: "s"}, cause: "--time-unit has no use"},
		meaning{text: `{"id":1,"a":2}`, format: JSONLines, key: "{id}", times: mapping.Times{Order: "dmy"}, cause: "--date-order has no use"},
		meaning{text: "key,f:time\nx,2027-01-08\n", times: mapping.Times{Zone: time.UTC}, cause: "--time-zone has no use"},
	)
}

// B244.
func TestBugAPointBetweenThousandsIsNotStoredAsADecimalPoint(t *testing.T) {
	const european = "id;km\na;987\nb;1.234\nc;1.100,5\nd;2.345\n"
	newRig(t).checkMeanings(
		meaning{text: european, key: "{id}", values: "987", cause: "3: the point in 1.234 may set thousands apart"},
		meaning{text: european, key: "{id}", decimal: "comma", values: "987|1100.5|2345", cause: "3: the point in 1.234"},
		meaning{text: european, key: "{id}", decimal: "point", values: "987|1.234|1.100,5|2.345"},
		meaning{text: "id;a;b;c;d\nx;1'234;1\u00a0234,5;192.168.100.200;0.123\n", key: "{id}", decimal: "comma", values: "1234|1234.5|192.168.100.200|0.123"},
		meaning{text: "id;a;b\nx;13.4;52.52\ny;13.406;52\n", key: "{id}", values: "13.4|52.52|13.406|52"},
		meaning{text: "id,a\nx,13.405\ny,\"52,5\"\n", key: "{id}", values: "13.405", cause: "--decimal comma"},
		meaning{text: "key;f:a\nx;52,5\n", cause: "--decimal comma"},
		meaning{text: "key;f:a\nx;52,5\n", decimal: "comma", values: "52.5"},
		meaning{text: cellHeader + "\nx,f,a,1,\"52,5\"\n", values: "52,5"},
	)
}

// B661.
func TestBugAFileWithTabsMayShowItsDecimalPointAnywhereInTheColumn(t *testing.T) {
	const doubt = "may set thousands apart"
	cases := []meaning{
		{text: "id;a\nx;13.405\ny;13.41\n", values: "13.405|13.41"},
		{text: "id;a\nx;12.600\ny;12.601\nz;0.125\n", values: "12.600|12.601|0.125"},
		{text: "id;lat;km\nx;52.50001;125.400\n", cause: doubt}, // B1290.
		{text: "id;km;lat\nx;125.400;52.50001\n", cause: doubt},
		{text: "id;km;b\nx;12.600;\ny;;0.125\n", values: "0.125", cause: doubt},
		{text: "id;a\nx;1.250\n", cause: doubt},
		{text: "id;firmware;km\nx;2.1;1.250\n", cause: doubt},
		{text: "id;month;km\nx;01.2027;1.250\n", cause: doubt},
		{text: "id;a;km\nx;52.50001;1.250\ny;;987\n", values: "987", cause: doubt},
		{text: "id;a;km\nx;52.50001;1.250\ny;;1.250.000\n", values: "1.250.000", cause: doubt},
		{text: "id;a;km\nx;;1.250\nw;;1.5\n" + strings.Repeat(";;\n", chunkBytes/2) + "y;52,5;\n", values: "1.5", cause: doubt},
		{text: "id;km\nx;1.250\nkm;id\n52.50001;y\n", cause: doubt},
	}
	var all []meaning
	for _, c := range cases {
		for _, separator := range []string{"\t", "|"} {
			all = append(all, meaning{text: strings.ReplaceAll(c.text, ";", separator), key: "{id}", values: c.values, cause: c.cause})
		}
	}
	r := newRig(t)
	r.checkMeanings(append(all,
		meaning{text: "key\tf:a\nx\t12.600\ny\t52.50001\n", values: "12.600|52.50001"},
		meaning{text: cases[0].text, key: "{id}", values: "13.41", cause: doubt})...)
	cells, bad := r.outcome(&Import{Pipe: true}, "piped", CSV, "key\tf:a\nx\t12.600\ny\t1.5\n")
	testkit.Equal(t, "a pipe, whose later lines may have commas, is doubted", !strings.Contains(cells, "12.600") && strings.Contains(bad, doubt), true)
}

// B662.
func TestBugInfluxDBsAnnotationsArePassedOver(t *testing.T) {
	const header, key = ",result,table,_time,_value,device\n", "{device}#{table}#{_time:s}"
	annotations := []string{"#group,false,false,false,false,true\n", "#datatype,string,long,dateTime:RFC3339,double,string\n", "#default,_result,,,,\n"}
	var cases []meaning
	for subset := range 1 << len(annotations) {
		above := ""
		for i, line := range annotations {
			if subset>>i&1 == 1 {
				above += line
			}
		}
		first, second := above+header+",,0,2027-01-08T09:00:00Z,61,a\n\n", above+header+",,1,2027-01-08T09:00:00Z,40.125,a\n\n"
		for _, text := range []string{first + second, strings.ReplaceAll(first+second, "\n", "\r\n"), "\ufeff" + first + "\ufeff" + second} {
			cases = append(cases, meaning{text: text, key: key, values: "61|40.125"})
		}
		cases = append(cases,
			meaning{text: first, key: "{device}#{table}", values: "2027-01-08T09:00:00Z|61"},
			meaning{text: first + strings.Replace(second, "table,_time,_value", "_value,_time,table", 1), key: key, values: "61", cause: "second header"},
			meaning{text: first + "#datatype,string,string\n,error,reference\n,out of memory,\n", key: key, values: "61", cause: "has 3 fields"})
	}
	newRig(t).checkMeanings(append(cases,
		meaning{text: " " + annotations[1] + header + ",,0,2027-01-08T09:00:00Z,61,a\n", key: key, values: "61"},
		meaning{text: "id,a\n#group,1\n", key: "{id}", values: "1"},
		meaning{text: "#default,2027-01-08T09:00:00Z,1\nid,time,a\n", key: "{id}#{time}", cause: "may be a reading"})...)
}

// B245 and B307.
func TestBugTotalsAndHeadersAreToldFromData(t *testing.T) {
	const sheet, values = "key,f:a,f:b\ntruck-1,61,40\ntruck-2,63,41\n", "61|40|63|41"
	newRig(t).checkMeanings(
		meaning{text: sheet + "Total,124,81\n", values: values, cause: "4: it looks like a line of totals"},
		meaning{text: sheet + "Yhteensä,124,81\n", values: values, cause: "totals"},
		meaning{text: "id,a\nann,1\nbob,2\nAverage,1.5\n", key: "{id}", values: "1|2", cause: "totals"},
		meaning{text: sheet + "vehicle,temperature,pm25\ntruck-3,90,2.4\n", values: values, cause: "5: it stands under a second header"},
		meaning{text: "id,time,a\nx,8s,1\nunit,when,heat\ny,9s,2\n", key: "{id}#{time}", values: "1", cause: "second header"},
		meaning{text: sheet + "Total,124,81\n", allData: true, values: "124|81|" + values},

		meaning{text: sheet + "truck-3,124,81\ntruck-4,offline,unknown\nvan,NA,null\nyard,5,6\n", values: values + "|124|81|offline|unknown|NA|null|5|6"},
		meaning{text: "key,f:a\na,1\nb,2\nc,3\nd,text\ntotal,10\n", values: "1|2|3|text", cause: "6: it looks like a line of totals"},
		meaning{text: "id,time,a,b\nx,8s,a,id\ny,9s,1,2\n", key: "{id}#{time}", values: "a|id|1|2"},
		meaning{text: "id,a,b,c\nx,130,a,id\n", key: "{id}", values: "130|a|id"},
		meaning{text: "key,timestamp,f:a,f:b\nx,2027-01-08T09:00:00Z,key,value\n", values: "key|value"},
	)
}

// B308 and B310.
func TestBugOrdinaryFilesAreReadOrTheirFaultIsNamed(t *testing.T) {
	r := newRig(t)
	wide, err := unicode.UTF16(unicode.BigEndian, unicode.UseBOM).NewEncoder().String("id\ta\r\nx\tZoë\r\n")
	testkit.Check(t, err)
	r.checkMeanings(
		meaning{text: "id,a\rx,1\r\ry,\"2\r3\"\r", key: "{id}", values: "1|2\r3"},
		meaning{text: "key,f:a\rk,x\r", values: "x"},
		meaning{text: wide, key: "{id}", values: "Zoë"},
		meaning{text: "Fleet report, January;;\nkey;f:a\nx;1\n", values: "1"},
		meaning{text: "\x1f\x8b\x08\x00\x00\x00", cause: "gzip"},
		meaning{text: "id,\"time,a\nx,8s,1\n", key: "{id}", cause: "opens a quote"},
	)
	for i, end := range []string{"\r", "\r\n"} {
		im := &Import{Job: r.job(fmt.Sprint("slow", i), CSV), Timestamp: 1}
		testkit.Check(t, im.Run(t.Context(), iotest.OneByteReader(strings.NewReader("key,f:a"+end+"x,1"+end+"y,2"+end))))
		testkit.Equal(t, "the cells", strings.Join(r.cells(im.Table), " "), "x f:a@1=1 y f:a@1=2")
	}
}

// B247 and B338.
func TestBugAFieldGoesToOneColumnFromEveryFormat(t *testing.T) {
	r := newRig(t)
	texts := map[Format]string{CSV: "id,Speed\na,1\n", JSONLines: `{"id":"b","Speed":2}`}
	for column, c := range map[string]struct {
		first, second Format
		cure          mapping.Case
	}{"speed": {CSV, JSONLines, mapping.LowerCase}, "Speed": {JSONLines, CSV, mapping.KeepCase}} {
		im, said := r.readings(column, c.first, "{id}")
		testkit.Check(t, r.importFile(im, "in", []byte(texts[c.first])))
		im.Format = c.second
		err := r.importFile(im, "in", []byte(texts[c.second]))
		if cells := r.cells(column); len(cells) != 1 || !strings.Contains(fmt.Sprint(said, err), "--keep-case or --lower-case") {
			t.Errorf("with no flag, %s gave %q, %v", c.second, cells, err)
		}
		im.Readings.Mapping.SetCase(c.cure)
		testkit.Check(t, r.importFile(im, "in", []byte(texts[c.second])))
		rows, err := r.client.Table(column).Count(t.Context(), tern.All(), tern.Where(tern.Column("f", []byte(column))))
		if err != nil || rows != 2 {
			t.Errorf("%v gave %q, %v", c, r.cells(column), err)
		}
	}
}

// B336 and B346.
func TestBugADigitMakesNoTimeAndAGapNoHeader(t *testing.T) {
	newRig(t).checkMeanings(
		meaning{text: "id,t1,a,b\nx,8s,1,2\nid,t1,b,a\ny,9s,2,1\n", key: "{id}#{t1:time}", values: "1|2", cause: "second header"},
		meaning{text: "id,time,2m\nx,8s,1s\nid,2m,time\ny,2s,9s\n", key: "{id}#{time}", values: "1s", cause: "second header"},
		meaning{text: "key,timestamp,f:co2\nx,8s,412\nkey,f:pm25,timestamp\ny,412,9s\n", values: "412", cause: "second header"},
		meaning{text: "key,f:a,f:b\nbus-1,1,2\nspare,offline,\ntruck-2,3,4\n", values: "1|2|offline|3|4"},
	)
}

// B337 and B345.
func TestBugOnlyItsOwnColumnSettlesAPoint(t *testing.T) {
	const doubt = "may set thousands apart"
	newRig(t).checkMeanings(
		meaning{text: "key;f:a;f:b\nx;52.5201;21,5\ny;52.521;21,6\n", decimal: "comma", values: "52.5201|21.5", cause: doubt},
		meaning{text: "key;f:a;f:b\nx;21,5;52.521\ny;1;1.100.200\nz;2;612 345 678\n", decimal: "comma", values: "2|612 345 678", cause: doubt},
		meaning{text: "key;f:a\nx;1,5\ny;1.234.567\n", decimal: "comma", values: "1.5|1234567"},
		meaning{text: "key,f:a\nx,\"987,5\"\ny,1.234\n", cause: doubt},
		meaning{text: "key;f:a;f:b\nx;2.1;987\ny;2.1;1.234\n", values: "2.1|987", cause: doubt},
		meaning{text: "key,f:a\nx,1.234.567\ny,1.234\n", values: "1.234.567", cause: doubt},
	)
}

// B344.
func TestBugDamagedUTF16MakesABadLine(t *testing.T) {
	wide, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("key,f:a\nx,\ufffd😀\ny?,45678")
	testkit.Check(t, err)
	newRig(t).checkMeanings(
		meaning{text: wide, values: "\ufffd😀|45678"},
		meaning{text: wide[:len(wide)-1], values: "\ufffd😀", cause: "damaged"},
		meaning{text: strings.Replace(wide, "?\x00", "\x3d\xd8", 1), values: "\ufffd😀", cause: "damaged"},
	)
}

// B269 and B305.
func TestBugAnExportHasNoFormulaAndItsSumsComeBack(t *testing.T) {
	r := newRig(t)
	from := r.job("from", CSV)
	const spells12345678 = 3544952156018063160
	testkit.Check(t, r.client.Table("from").Apply(t.Context(), []byte("=6*7"),
		tern.Put("f", []byte("@a"), 1, []byte("-1+5")), tern.Put("g", nil, 1, []byte("-1.5")), tern.Add("sum", nil, 1, spells12345678)))
	testkit.Equal(t, "the export", r.exportText(from, 1), cellHeader+`
\x3d6*7,f,\x40a,1,\x2d1+5
\x3d6*7,g,,1,-1.5
\x3d6*7,sum,,1,\x31\x32\x33\x34\x35\x36\x37\x38
`)
	for _, from.Format = range []Format{CSV, JSONLines, Parquet} {
		im := &Import{Job: r.job(string(from.Format), from.Format), Escapes: Escaped, Timestamp: tern.ServerTime, OnBad: func(_, _ int64, why error) { t.Error(why) }}
		testkit.Check(t, r.importFile(im, "in", []byte(r.exportText(from, 1))))
		testkit.Equal(t, "the copy", fmt.Sprint(r.cells(im.Table)), fmt.Sprint(r.cells("from")))
	}
}

// B321.
func TestBugHTTPsCSVIsReadBackWithAnyTimestamp(t *testing.T) {
	text := []byte(rowtext.CellHeader)
	for _, micros := range []int64{1_799_398_800_000, 20_270_108, 45_123} {
		text = rowtext.AppendCellCSV(text, &cell.Cell{Row: []byte("k"), Family: []byte("f"), Timestamp: micros, Value: []byte("v")})
	}
	newRig(t).checkMeanings(meaning{text: string(text), values: "v|v|v"})
}

// B367.
func TestBugACommaElsewhereLeavesASettledColumnAlone(t *testing.T) {
	const comma = "may have a decimal comma"
	newRig(t).checkMeanings(
		meaning{text: "key,f:a,f:b\nx,52.52,1\ny,1,\"1,2\"\nz,52.521,2\n", values: "52.52|1|52.521|2", cause: comma},
		meaning{text: "id,a,b\nx,1,\"1,2\"\ny,52.52,1\nz,52.521,2\n", key: "{id}", values: "52.52|1|52.521|2", cause: comma},
		meaning{text: "key,f:a,f:b\nx,1,2.5\ny,1,\"1,2\"\nz,1.234,2\n", values: "1|2.5", cause: "may set thousands apart"},
	)
}

// B368.
func TestBugAShortLineIsBadByItself(t *testing.T) {
	newRig(t).checkMeanings(
		meaning{text: "key,f:a,f:b\nbus-1,1,2\nspare,offline\ntruck-2,3,4\n", values: "1|2|3|4", cause: "2 fields"},
		meaning{text: "id,a,b\nbus-1,1,2\nspare,offline\ntruck-2,3,4\n", key: "{id}", values: "1|2|3|4", cause: "2 fields"},
		meaning{text: "id,a,b\nbus-1,1,2\nunit,heat\ntruck-2,3\n", key: "{id}", values: "1|2", cause: "2 fields"},
	)
}

// B733.
func TestBugOnlyANumberShowsADecimalPointAndAnyDecimalCommaCounts(t *testing.T) {
	const doubt, first = "2: the point in 12.600", "id\tkm\tother\na\t12.600\t\nb\t"
	newRig(t).checkMeanings(
		meaning{text: first + "030-1234.567\t\n", key: "{id}", values: "030-1234.567", cause: doubt},
		meaning{text: first + "500-1.000\t\n", key: "{id}", values: "500-1.000", cause: doubt},
		meaning{text: first + "1.5\t\nc\t12.600.000\t\n", key: "{id}", values: "1.5|12.600.000", cause: doubt},
		meaning{text: first + "1.5\t40,5 l\n", key: "{id}", values: "1.5|40,5 l", cause: doubt},
		meaning{text: first + "1.5\t\"€ 1.200,50\"\r\n", key: "{id}", values: "1.5|€ 1.200,50", cause: doubt},
		meaning{text: first + "1.5\t\nc\t12.600,5\n", key: "{id}", values: "1.5", cause: doubt},
		meaning{text: first + "1.5\t\nid\tother\tkm\nc\t52.50001\t12.600,5\n", key: "{id}", values: "1.5", cause: doubt},
		meaning{text: first + "-1.5\t[1,2]\nc\t\t52.5,13.4\nd\t\tExit 5, 10\n", key: "{id}", values: "12.600|-1.5|[1,2]|52.5,13.4|Exit 5, 10"},
	)
}

// B734.
func TestBugAValueThatOnlyInfluxDBsDefaultsHaveIsNotDroppedInSilence(t *testing.T) {
	const header, none, some = ",result,table,_value,region\n", "#default,_result,,,\n", "#default,_result,,,eu\n"
	const cause = "the line #default gives one"
	newRig(t).checkMeanings(
		meaning{text: some + header + ",,0,61,\n,,1,62,us\n,,2,,us\n", key: "{table}", values: "62|us|us", cause: "3: field 5 has no value, and " + cause},
		meaning{text: some + header + ",,0,61,\n", key: "{table}", allData: true, cause: cause},
		meaning{text: none + header + ",,0,61,\n\n" + some + header + ",,1,62,\n", key: "{table}", values: "61", cause: cause},
		meaning{text: some + header + "\n" + none + header + ",,1,62,\n", key: "{table}", values: "62"},
	)
}
