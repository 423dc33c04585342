package transfer

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/ulikunitz/xz"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/gateway/mapping"
)

const cleanReadings = "device,time,lat,path\na,2027-01-08T09:00:00Z,52.5,C:\\x64\nb,2027-01-08T09:00:20Z,1234.5,\n"

var cleanCells = []string{
	"a#2027-01-08T09:00:00.000000Z f:lat@1799398800000000=52.5", `a#2027-01-08T09:00:00.000000Z f:path@1799398800000000=C:\x64`,
	"b#2027-01-08T09:00:20.000000Z f:lat@1799398820000000=1234.5",
}

// readings makes a table, and an import whose complaints are collected in said.
func (r rig) readings(table string, format Format, key string) (_ *Import, said *strings.Builder) {
	m, err := mapping.New(key, "", "f", mapping.Times{})
	testkit.Check(r, err)
	said = new(strings.Builder)
	return &Import{
		Job: r.job(table, format), Readings: &Readings{Mapping: m}, Timestamp: tern.ServerTime,
		OnBad:  func(first, _ int64, why error) { fmt.Fprintf(said, "%d: %v\n", first, why) },
		OnNote: func(note string) { fmt.Fprintln(said, note) },
	}, said
}

func (r rig) importFile(im *Import, name string, content []byte) error {
	path := filepath.Join(r.TempDir(), name)
	testkit.Check(r, os.WriteFile(path, content, 0o600))
	file, err := os.Open(path)
	testkit.Check(r, err)
	defer func() { _ = file.Close() }()
	in, done, err := im.Open(file)
	if err != nil {
		return err
	}
	defer func() { _ = in.Close() }()
	if err = im.Run(r.Context(), in); err == nil && done() != 1 {
		r.Errorf("at the end of %s, the progress is %v", name, done())
	}
	return err
}

func TestFilesAsPeopleSaveThemGiveTheCleanFilesRows(t *testing.T) {
	r := newRig(t)
	header, body, _ := strings.Cut(cleanReadings, "\n")
	replaced := func(pairs ...string) string { return strings.NewReplacer(pairs...).Replace(cleanReadings) }
	for name, text := range map[string]string{
		"clean":      cleanReadings,
		"semicolons": "sep=;\n" + replaced(",", ";"),
		"tabs":       replaced(",", "\t"),
		"windows":    "\ufeff" + replaced("\n", "\r\n"),
		"capitals":   strings.ToUpper(header) + "\n" + body,
		"padded":     replaced(",", " , "),
		"quoted":     strings.TrimSuffix(`"`+replaced(",", `","`, "\n", "\"\n\""), `"`),
		"empty":      replaced("\n", ",\n,,,,\n\n"),
		"title":      "Fleet report,,,\nMade on,2027-01-09\nDevice\n\n" + cleanReadings,
		"joined":     strings.Replace(cleanReadings, "\nb,", "\n\ufeff"+header+"\nb,", 1),
		"zones":      replaced("2027-01-08T09:00:00Z", "2027-01-08 10:00:00+01", "2027-01-08T09:00:20Z", "1799398820s"),
		"commas":     replaced(",", ";", "52.5", "52,5", "1234.5", "1.234,5"),
		"json":       `{"Device":"a","time":"2027-01-08T09:00:00Z","lat":52.5,"path":"C:\\x64"}` + "\r\n\n" + `{"path":null,"lat":1234.5,"time":"2027-01-08T09:00:20Z","device":"b"}`,
	} {
		im, said := r.readings(name, CSV, "{device}#{time}")
		switch name {
		case "commas":
			im.Decimal = "comma"
		case "json":
			im.Format = JSONLines
		}
		if err := r.importFile(im, "in", []byte(text)); err != nil || im.BadLines.Load() > 0 || !slices.Equal(r.cells(name), cleanCells) {
			t.Errorf("%s gave %q, %v:\n%s", name, r.cells(name), err, said)
		}
	}
}

func TestDoubtfulReadingsAreLeftOutWithTheirCause(t *testing.T) {
	r := newRig(t)
	const at = "2027-01-08T09:00:00Z"
	for i, c := range []struct {
		text, cause string
		cells       int
	}{
		{"device,time,v\na,2027-01-08 09:00,1\n", "2: the timestamp \"2027-01-08 09:00\" names no time zone: give --time-zone", 0},
		{"device;time;v\na;" + at + ";1,5\nb;" + at + ";x, y\n", "2: its v, 1,5, may have a decimal comma: give --decimal", 1},
		{"A title\ntruck,time,v\na," + at + ",1\n", `line 2: the header "truck,time,v" has no field 'device'`, 0},
		{"a," + at + ",1\ndevice,time,v\n", "line 1 stands above the header", 0},
		{"device,time,t,T\n", "--keep-case", 0},
		{"device time v\n", "no comma", 0},
		{"device,time,v\na," + at + ",1\ndevice,time,w\nb," + at + ",2\n", "4: it stands under a second header", 1},
		{"device,time,v\na," + at + ",1\nTotal,,1\n", "3: its time is empty", 1},
		{"device,time,v\na," + at + ",1,5\n", "4 fields, and the header 3", 0},
		{",device,time,v\n0,a," + at + ",1\n", "no name in the header", 0},
		{"device,time,v\nm\xfcller," + at + ",1\n", "not UTF-8", 0},
		{"device,time,v\na," + at + ",\"1\nb," + at + ",2\"\n", "stray quote", 0},
		{"", "no header", 0},
	} {
		im, said := r.readings(fmt.Sprint("t", i), CSV, "{device}#{time}")
		err := r.importFile(im, "in", []byte(c.text))
		if got := fmt.Sprint(said, err); !strings.Contains(got, c.cause) || len(r.cells(im.Table)) != c.cells || err == nil && im.BadLines.Load() == 0 {
			t.Errorf("%q gave %q and:\n%s", c.text, r.cells(im.Table), got)
		}
	}
}

func TestAnImportWhoseLinesAreAllBadStopsEarly(t *testing.T) {
	r := newRig(t)
	const lines = 100_000
	im, _ := r.readings("t", CSV, "{device}#{time}")
	im.MaxBad = 10
	err := r.importFile(im, "in", []byte("device,time,v\n"+strings.Repeat("a,1799398800,1\n", lines)))
	if _, statErr := os.Stat(im.ProgressFile); !errors.Is(err, errAllBad) || im.BadLines.Load() != 10 || statErr == nil {
		t.Errorf("after %d bad lines: %v; the progress file: %v", im.BadLines.Load(), err, statErr)
	}
}

// B1144.
func TestBugARunOfBadLinesStopsAnyImportWhichCanGoOn(t *testing.T) {
	r := newRig(t)
	text := "key,f:v\na,1\n" + strings.Repeat("bad,1,2\n", 9) + "b,1\n" + strings.Repeat("bad,1,2\n", 30) + "c,1\n"
	job := r.job("t", CSV)
	if bad, err := r.importText(&Import{Job: job, MaxBad: 10}, text); len(bad) != 19 || !errors.Is(err, errBadRun) {
		t.Fatalf("after %d bad lines: %v", len(bad), err)
	}
	job.Resume = true
	bad, err := r.importText(&Import{Job: job}, text)
	testkit.Check(t, err)
	testkit.Equal(t, "the bad lines and the cells", [2]int{len(bad), len(r.cells("t"))}, [2]int{39, 3})
}

func TestReadingsWithoutATimeAreAllKept(t *testing.T) {
	r := newRig(t)
	im, _ := r.readings("t", CSV, "{device}")
	testkit.Check(t, r.importFile(im, "in", []byte("device,v\na,1\na,2\n")))
	testkit.Equal(t, "the versions", len(r.cells("t")), 2)
}

func TestAPreviewShowsTheRowsAndWritesNothing(t *testing.T) {
	r := newRig(t)
	im, _ := r.readings("t", CSV, "{device}#{time}")
	var shown []string
	testkit.Check(t, im.Preview(t.Context(), strings.NewReader(cleanReadings+"c,1799398800s,1,\n"), 2, func(row tern.Row) {
		for _, c := range row.Cells {
			shown = append(shown, fmt.Sprintf("%s %s:%s@%d=%s", row.Key, c.Family, c.Qualifier, c.Timestamp, c.Value))
		}
	}))
	if _, err := os.Stat(im.ProgressFile); !slices.Equal(shown, cleanCells) || r.cells("t") != nil || err == nil {
		t.Errorf("it showed %q, and wrote %q; the progress file: %v", shown, r.cells("t"), err)
	}
}

func TestCompressedFilesAreReadWholeOrCalledDamaged(t *testing.T) {
	r := newRig(t)
	bz2, err := os.ReadFile("testdata/readings.csv.bz2")
	testkit.Check(t, err)
	files := map[string][]byte{"bz2": bz2}
	for ending, compressor := range map[string]func(io.Writer) (io.WriteCloser, error){
		"gz":  func(w io.Writer) (io.WriteCloser, error) { return gzip.NewWriter(w), nil },
		"ZST": func(w io.Writer) (io.WriteCloser, error) { return zstd.NewWriter(w) },
		"xz":  func(w io.Writer) (io.WriteCloser, error) { return xz.NewWriter(w) },
	} {
		var packed bytes.Buffer
		for line := range strings.Lines(cleanReadings) { // As when files are joined by cat.
			w, err := compressor(&packed)
			testkit.Check(t, err)
			_, err = io.WriteString(w, line)
			testkit.Check(t, errors.Join(err, w.Close()))
		}
		files[ending] = packed.Bytes()
	}
	for ending, packed := range files {
		im, _ := r.readings(ending, CSV, "{device}#{time}")
		if err := r.importFile(im, "in.csv."+ending, packed[:len(packed)-6]); !strings.Contains(fmt.Sprint(err), "damaged") {
			t.Errorf("a .%s file that is cut short gave %v", ending, err)
		}
		im = &Import{Job: im.Job, Readings: im.Readings, Timestamp: im.Timestamp}
		im.Resume = true
		if err := r.importFile(im, "in.csv."+ending, packed); err != nil || !slices.Equal(r.cells(ending), cleanCells) {
			t.Errorf(".%s gave %q, %v", ending, r.cells(ending), err)
		}
	}
}

func TestAnExportToParquetComesBackWholeOrIsCalledDamaged(t *testing.T) {
	r, dice := newRig(t), testkit.Rand(t)
	from := r.job("from", Parquet, []byte("m"))
	var batch tern.Batch
	for i, word := range []string{"", "plain", "\x00\xff", `C:\x64\a.log`, `\x5c`, "a,\"b\"\r\n", "żółw", " null ", strings.Repeat("long", 100_000)} {
		ts := []tern.Timestamp{0, 3, 46395, 1799398800, nine + 1, 1 << 62}[i%6]
		batch.Add([]byte(word[:min(len(word), 20)]+"k"), tern.Put("f", []byte(word[:min(len(word), 20)]), ts, []byte(word)), tern.Add("sum", nil, ts, int64(i)-2))
	}
	for i := range 3 * parquetBatchRows {
		batch.Put(fmt.Append(nil, "row", i), "g", nil, nine, fmt.Append(nil, dice.Uint64(), strings.Repeat("v", 100)))
	}
	testkit.Check(t, r.client.Table("from").Write(t.Context(), &batch))
	file := []byte(r.exportText(from, 2))

	im := &Import{Job: r.job("to", Parquet), Timestamp: tern.ServerTime, OnBad: func(row, _ int64, why error) { t.Errorf("row %d: %v", row, why) }}
	testkit.Check(t, r.importFile(im, "in", file))
	if !slices.Equal(r.cells("to"), r.cells("from")) {
		t.Error("the copy differs")
	}
	harmed, found := [][]byte{nil, file[:len(file)/2]}, 0
	for at := 100; at < len(file); at += len(file) / 8 {
		harmed = append(harmed, slices.Clone(file))
		harmed[len(harmed)-1][at] ^= 1
	}
	for i, file := range harmed { // A bit that is never read, as in the statistics, does no harm.
		im := &Import{Job: r.job(fmt.Sprint("harmed", i), Parquet), Timestamp: tern.ServerTime}
		if err := r.importFile(im, "in", file); strings.Contains(fmt.Sprint(err), "damaged") {
			found++
		} else if err != nil || !slices.Equal(r.cells(im.Table), r.cells("from")) {
			t.Errorf("harm %d gave other cells, and %v", i, err)
		}
	}
	if t.Logf("%d of %d files of %d bytes are called damaged", found, len(harmed), len(file)); found < 3 {
		t.Error("no flipped bit was found")
	}
}

// B318.
func TestBugAnXZFileThatIsCutAnywhereIsDamaged(t *testing.T) {
	var packed bytes.Buffer
	w, err := xz.WriterConfig{BlockSize: 40, DictCap: 4096}.NewWriter(&packed)
	testkit.Check(t, err)
	_, err = io.WriteString(w, cleanReadings)
	testkit.Check(t, errors.Join(err, w.Close()))
	for n := range packed.Len() {
		if text, err := io.ReadAll(decompress(bytes.NewReader(packed.Bytes()[:n]), ".xz")); err == nil {
			t.Errorf("%d of %d bytes gave %q", n, packed.Len(), text)
		}
	}
	packed.Write(make([]byte, 16))
	text, err := io.ReadAll(decompress(&packed, ".xz"))
	testkit.Check(t, err)
	testkit.Equal(t, "a padded file's text", string(text), cleanReadings)
}
