package transfer

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/gateway/mapping"
)

// nine is 2027-01-08T09:00:00Z.
const nine = 1799398800_000000

func TestTimesAreReadRightOrRefusedWithTheirCause(t *testing.T) {
	for _, c := range []struct {
		text, unit, zone string
		want             int64
		cause            string
	}{
		{text: "2027-01-08T09:00:00Z", want: nine},
		{text: "2027-01-08 09:00:00+00", want: nine},
		{text: "2027-01-08T09:00:00+0000", want: nine},
		{text: "2027-01-08 03:30:00.25 -05:30", want: nine + 250_000},
		{text: "2027-01-08t09:00z", want: nine},
		{text: "2027/1/8 9:00:00 UTC", want: nine},
		{text: "2027-01-08 10:00:00 +0100 CET", want: nine},
		{text: "20270108T090000Z", want: nine},
		{text: "Fri, 08 Jan 2027 09:00:00 GMT", want: nine},
		{text: "1799398800.5s", want: nine + 500_000},
		{text: "1799398800000.001ms", want: nine + 1},
		{text: "1799398800000000999ns", want: nine},
		{text: "1799398800000000", want: nine},
		{text: "1799398800.000001", unit: "s", want: nine + 1},
		{text: "1799398800000ms", unit: "s", want: nine},
		{text: "46395", unit: "us", want: 46395},
		{text: "3", want: 3},
		{text: "2027-01-08 09:00:00", zone: "UTC", want: nine},
		{text: "2027-01-08 10:00:00", zone: "Europe/Berlin", want: nine},
		{text: "2027-01-08", zone: "-09:00", want: nine},
		{text: "2027-01-08 09:00:00Z", zone: "Asia/Tokyo", want: nine},
		{text: "2027-01-08 09:00:00", cause: "--time-zone"},
		{text: "2027-01-08", cause: "--time-zone"},
		{text: "2027-10-31 02:30:00", zone: "Europe/Berlin", cause: "twice"},
		{text: "2027-03-28 02:30:00", zone: "Europe/Berlin", cause: "never came"},
		{text: "2027-01-08 09:00:00 CST", cause: "not a time"},
		{text: "2027-02-30 09:00:00Z", cause: "not a time"},
		{text: "2027-01-08 24:00:00Z", cause: "not a time"},
		{text: "01/08/2027 09:00", zone: "UTC", cause: "which the month"},
		{text: "08.01.2027", zone: "UTC", cause: "which the month"},
		{text: "1.7994E+15", cause: "exponent"},
		{text: "20270108", cause: "--time-unit"},
		{text: "270108", cause: "--time-unit"},
		{text: "46395", cause: "--time-unit"},
		{text: "46395.375", cause: "--time-unit"},
		{text: "20270108090000123", cause: "--time-unit"},
		{text: "1799398800", cause: "--time-unit"},
		{text: "1799398800000", cause: "--time-unit"},
		{text: "5m", cause: "not a time"},
		{text: "1969-12-31T23:59:59Z", cause: "before 1970"},
		{text: "9223372036854775807us", cause: "later than any"},
		{text: "1799398800000000000", unit: "s", cause: "later than any"},
	} {
		times, err := mapping.NewTimes(c.unit, c.zone, "")
		testkit.Check(t, err)
		got, err := times.Parse(c.text, false)
		if got != c.want || (err != nil) != (c.cause != "") || !strings.Contains(fmt.Sprint(err), c.cause) {
			t.Errorf("%+v: got %d, %v", c, got, err)
		}
	}
}

// outcome imports a text into a new table. It returns the cells, and the bad lines with their causes.
func (r rig) outcome(im *Import, table string, format Format, text string) (cells, bad string) {
	im.Job, im.Timestamp = r.job(table, format), tern.ServerTime
	im.OnBad = func(first, last int64, why error) { bad += fmt.Sprintf("%d-%d: %v\n", first, last, why) }
	testkit.Check(r, im.Run(r.Context(), strings.NewReader(text)))
	all := r.cells(table)
	if counted := im.Cells.Load() - im.Repeats.Same - im.Repeats.Replaced; counted != int64(len(all)) {
		r.Errorf("%q: it counted %d cells, and stored %q", text, counted, all)
	}
	return strings.Join(all, "|"), bad
}

func TestWhatIsAmbiguousIsABadLine(t *testing.T) {
	r := newRig(t)
	const rows = "key,timestamp,f:a\n"
	object := func(members string) string { return `{"key":"k","cells":[{"family":"f",` + members + "}]}\n" }
	for i, c := range []struct {
		text, want, bad string
		badLines        int64
	}{
		{rows + `k,1,C:\logs\x64\a.log`, "", "--literal", 1},
		{rows + `k,1,bin\x86`, "", "--literal", 1},
		{rows + `k,1,\x00ff12`, "", "--literal", 1},
		{rows + `k,1,C:\x01` + "\n" + `l,1,..\x01.log` + "\n" + `m,1,open d:\x0a1`, "", "--literal", 3},
		{rows + `u:\x00\x07,1,user:\x01`, "", "--escaped", 1},
		{rows + `D:\xdata,1,v`, "", "--literal", 1},
		{rows + `k\x00,1,\xc3\xa9` + "\n" + `l,1,C:\logs\a.log`, `l f:a@1=C:\logs\a.log`, "--escaped", 1},
		{cellHeader + "\n" + `k,f,a,1,D:\x64` + "\n" + `k,f,b,"1",a\x86` + "\n", "", "--literal", 2},
		{object(`"value":"C:\\fw\\x64\\ecu.bin"`), "", "--literal", 1},
		{object(`"value":"bin\\x86"`), "", "--literal", 1},
		{rows + "a,1,x\nb,,y\n", "a f:a@1=x", "3-3: its timestamp is empty", 1},
		{cellHeader + "\na,f,,1,x\nb,f,,,y\n", "a f:@1=x", "3-3: its timestamp is empty", 1},
		{object(`"timestamp":null,"value":"x"`) + object(`"timestamp":"","value":"x"`), "", "timestamp is empty", 2},
		{object(`"timestamp":1799398800000,"value":"x"`) + object(`"timestamp":20270108,"value":"x"`), "", "--time-unit", 2},
		{cellHeader + "\na,f,,1799398800,x\na,f,,46395,x\n", "", "--time-unit", 2},
		{object(`"value":"x"},{"family":"f","value":"y"`), "", "two values", 1},
		{object(`"timestamp":1,"value":61.50`) + object(`"timestamp":2,"value":true`), "k f:@2=true|k f:@1=61.50", "", 0},
		{rows + "m\xfcller,1,x\n", "", "UTF-8", 1},
		{"key,timestamp,sum:\nk,1,12345678\n", "", "8 bytes", 1},
		{`{"key":"k","cells":[{"family":"sum","timestamp":1,"value":"12345678"}]}`, "", "8 bytes", 1},
		{rows + "a,1,\"12 inch\nb,1,x\nc,1,y\n", "", "2-4: field 3 opens a quote", 3},
		{rows + "a,1,\"12 inch\nb,1,15 inch\"\nc,1,y\n", "c f:a@1=y", "2-3: its quotes join lines", 2},
		{"key,timestamp,f:a,f:b\na,1,x,y\nkey,timestamp,f:b,f:a\nb,1,y,x\nc,1,y,x\n\ufeffkey,timestamp,f:a,f:b\nd,1,x,\n",
			"a f:a@1=x|a f:b@1=y|d f:a@1=x", "3-3: it is a second header, which differs from the first: import each part by itself\n4-5: it stands under", 3},
		{"key,timestamp,f:a,f:b\nid,timestamp,f:b,f:a\nb,1,y,x\n", "", "2-2: it is a second header", 2},
		{"key,timestamp,f:speed,f:fuel\ndevice,time,fuel,speed\nb,1,y,x\n", "", "2-2: it is a second header", 2},
		{"key,f:a,f:b\nid,f:b,f:a\nb,y,x\n", "", "2-2: it is a second header", 2},
		{"key,f:a,f:b\n,g:c,g:d\nb,y,x\n", "", "2-2: it is a second header", 2},
		{"key,f:speed,f:fuel\nDevice,Fuel,Speed\nb,y,x\n", "", "2-2: it is a second header", 2},
		{"key,f:a\nid,f:a\nb,y\n", "", "2-2: it is a second header", 2},
		{cellHeader + "\nrow,family,value,time,qualifier\nb,f,x,1,a\n", "", "2-2: it is a second header", 2},
		{"key,timestamp,f:speed,f:fuel\nk,1,fuel,speed\n", "k f:fuel@1=speed|k f:speed@1=fuel", "", 0},
		{"key,timestamp,f:a,\na,1,x,\nb,1,x,y\n", "a f:a@1=x", "no name in the header", 1},
	} {
		im, format := new(Import), CSV
		if c.text[0] == '{' {
			format = JSONLines
		}
		got, bad := r.outcome(im, fmt.Sprint("t", i), format, c.text)
		if got != c.want || !strings.Contains(bad, c.bad) || im.BadLines.Load() != c.badLines {
			t.Errorf("%q gave %q and %d bad lines: %s", c.text, got, im.BadLines.Load(), bad)
		}
	}
}

func TestValuesThatAreALittleLikeNamesAreNoHeader(t *testing.T) {
	for _, text := range []string{
		"key,f:a,f:b\nk,b,a\n", "key,f:speed\nk,speed\n", "key,f:a,f:b\nk,value,value\n", "key,f:a\nk,f:b\n",
		"key,f:a,f:b\nf:ann,f:bob,f:eve\n", "key,f:a,f:b\nk,f:1,f:2\n",
		"key,f:speed,f:fuel,f:note\nk,fuel,speed,low\n", cellHeader + "\nk,f,timestamp,,value\n",
		"key,timestamp,f:a,f:b\nk,\"Fri, 08 Jan 2027 09:00:00 GMT\",f:b,f:a\n",
	} {
		if good, bad := parseAll(CSV, []byte(text)); len(good) != 1 || bad > 0 {
			t.Errorf("%q has %d good lines and %d bad ones", text, len(good), bad)
		}
	}
}

func TestAFlagSettlesWhetherAFieldIsAPathOrBytes(t *testing.T) {
	r := newRig(t)
	for i, c := range []struct {
		escapes     Escapes
		field, want string
	}{
		{Escaped, `bin\x86`, "bin\x86"}, {Literal, `bin\x86`, `bin\x86`}, {Escaped, `truck-7\x00`, "truck-7\x00"}, {Literal, `truck-7\x00`, `truck-7\x00`},
	} {
		if got, bad := r.outcome(&Import{Escapes: c.escapes}, fmt.Sprint("t", i), CSV, cellHeader+"\nk,f,a,1,"+c.field+"\n"); got != "k f:a@1="+c.want {
			t.Errorf("%+v gave %q, and the bad lines %s", c, got, bad)
		}
	}
}

func TestAFileAsPeopleSaveItGivesTheCleanFilesCells(t *testing.T) {
	r := newRig(t)
	for i, text := range []string{
		"key;timestamp;f:a\nk;1;\"x;\ny\"\n",
		"key\ttimestamp\tf:a\r\nk\t1\t\"x;\ny\"\r\n",
		"sep=;\n\"Key\";\"TIMESTAMP\";\"f:a\"\n;;\nk;1;\"x;\ny\"\n;;\n",
		"Readings of January,,\n,,\n# from the depot, by hand\nf:a,timestamp,key\n\"x;\ny\",1,k\n",
		"key , timestamp ,f:a\n k , 1 ,\"x;\ny\" \n  \n",
		"key,timestamp,f:a\n\ufeffkey,timestamp,f:a\nk,1,\"x;\ny\"",
		"Value,Key,Family,Qualifier,Timestamp\n\"x;\ny\",k,f,a,1\n",
	} {
		if got, bad := r.outcome(new(Import), fmt.Sprint("t", i), CSV, text); got != "k f:a@1=x;\ny" || bad != "" {
			t.Errorf("%q gave %q, and the bad lines %s", text, got, bad)
		}
	}
	job := r.job("refused", CSV)
	for text, cause := range map[string]string{
		"device,time,speed\n":  "named 'key'",
		"a,1\nkey,f:a\nb,2\n":  "line 1: no field",
		"key,speed\n":          "'speed' names no family",
		"k\x00e\x00y\x00,\x00": "UTF-8",
	} {
		if err := r.importFile(&Import{Job: job}, "in", []byte(text)); !strings.Contains(fmt.Sprint(err), cause) {
			t.Errorf("%q: %v", text, err)
		}
	}
}

func TestAnExportOfDoubtfulCellsComesBack(t *testing.T) {
	r := newRig(t)
	from := r.job("from", CSV)
	for i, ts := range []tern.Timestamp{0, 46395, 270108, 20270108, 1799398800, 1799398800000, nine, 20270108090000123, 1 << 62} {
		for _, value := range []string{`C:\x64`, "bin\x86", "\xdeadbeef", "f:a", "value"} {
			testkit.Check(t, r.client.Table("from").Apply(t.Context(), []byte("key"), tern.Put("f", []byte(value), ts, fmt.Append(nil, value, strings.Repeat(" ", i)))))
		}
	}
	for _, from.Format = range formats {
		if got, bad := r.outcome(&Import{Escapes: Escaped}, string(from.Format), from.Format, r.exportText(from, 1)); got != strings.Join(r.cells("from"), "|") || bad != "" {
			t.Errorf("%s came back as %q, with the bad lines %s", from.Format, got, bad)
		}
	}
}

// The first run is cut short, and its lines are then sent again, as after a kill.
func TestLinesOfAFileForOneKeyAreVersionsAndResumeAsSuch(t *testing.T) {
	r := newRig(t)
	job := r.job("t", CSV)
	const first, rest = "key,f:time,f:speed\nk,0,\nk,20,63\n", "k,40,\nk,60,65\n"
	_, err := r.importText(&Import{Job: job, Timestamp: tern.ServerTime, Pipe: true}, first+"k")
	progress, _ := os.ReadFile(job.ProgressFile)
	if !errors.Is(err, errNoLineEnd) || len(progress) == 0 {
		t.Fatal(err)
	}
	job.Resume = true
	for range 2 {
		testkit.Check(t, os.WriteFile(job.ProgressFile, progress, 0o600))
		im := &Import{Job: job, Timestamp: tern.ServerTime}
		testkit.Check(t, im.Run(t.Context(), io.MultiReader(strings.NewReader(first), strings.NewReader(rest))))
		row, err := r.client.Table("t").Get(t.Context(), []byte("k"))
		testkit.Check(t, err)
		var got []string
		for _, c := range row.Cells {
			got = append(got, fmt.Sprintf("%d=%s", c.Timestamp%1000, c.Value))
		}
		if want := "3=65 1=63 3=60 2=40 1=20 0=0"; strings.Join(got, " ") != want || im.Cells.Load() != 6 {
			t.Errorf("it counted %d cells and stored %q, not %q", im.Cells.Load(), got, want)
		}
	}
}

func TestAKeyThatReturnsAfterItWasForgottenGetsALaterVersion(t *testing.T) {
	e, v := &entries{timestamp: tern.At(time.UnixMilli(5))}, versions{latest: map[uint64]version{}}
	for row := range uint64(maxVersionedRows) {
		v.latest[row] = version{e.timestamp, 1}
	}
	v.highest = e.timestamp
	parsed, _ := parseAll(CSV, []byte("key,f:a\nk,x\n"))
	v.separate(e, &parsed[0])
	if got := v.latest[parsed[0].row].timestamp; got != 6000 || len(v.latest) != 1 {
		t.Errorf("it got %d, and %d rows are remembered", got, len(v.latest))
	}
}

func TestCellsThatLaterLinesWriteOverAreNotCounted(t *testing.T) {
	r, im := newRig(t), new(Import)
	got, _ := r.outcome(im, "t", CSV, "key,timestamp,f:a,f:b\nk,1,x,y\nk,2,x,\nl,1,x,\nk,1us,x,z\n")
	if want := "k f:a@2=x|k f:a@1=x|k f:b@1=z|l f:a@1=x"; got != want || fmt.Sprint(im.Repeats) != "{1 1 [[2 5]] 0 <nil>}" {
		t.Errorf("got %q, %v", got, im.Repeats)
	}
}

func TestRepeatsAreFoundHoweverFarApart(t *testing.T) {
	const cells = 3 * ledgerParts * ledgerBlockBytes / ledgerEntryBytes / 2
	fill := func(b *ledger) Repeats {
		defer b.close()
		l := line{prints: make([]fingerprint, 1)}
		for l.first = range int64(cells + 2) {
			l.row, l.prints[0].value = uint64(l.first%cells), uint64(l.first/(cells+1))<<63
			b.add(&l)
		}
		found, err := b.repeats(t.Context())
		testkit.Check(t, err)
		return found
	}
	if got := fill(newLedger(false)); got.Same != 1 || got.Replaced != 1 || !slices.Equal(got.Examples, [][2]int64{{1, cells + 1}}) || got.Unchecked != 0 {
		t.Errorf("got %+v", got)
	}
	t.Setenv("TMPDIR", t.TempDir()+"/absent")
	if got := fill(newLedger(false)); got.Unchecked == 0 || !errors.Is(got.WhyUnchecked, os.ErrNotExist) {
		t.Errorf("without a temporary file: %+v", got)
	}
}
