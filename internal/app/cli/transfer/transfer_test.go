package transfer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/rowtext"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/test/clustertest"
)

var formats = []Format{CSV, JSONLines}

var appendCSV = cellLines{separator: ',', appendField: rowtext.AppendField}.appendRow

type rig struct {
	*testing.T
	cluster *clustertest.Cluster
	client  *tern.Client
}

func newRig(t *testing.T) rig { return rigWith(t, clustertest.Options{}) }

func rigWith(t *testing.T, o clustertest.Options) rig {
	t.Parallel()
	cluster := clustertest.Start(t, o)
	client, err := tern.Connect(t.Context(), cluster.Seeds()...)
	testkit.Check(t, err)
	t.Cleanup(client.Close)
	return rig{t, cluster, client}
}

// job makes a table.
func (r rig) job(table string, format Format, cuts ...[]byte) Job {
	testkit.Check(r, r.client.CreateTable(r.Context(), tern.Schema{Name: table, Families: []tern.Family{{Name: "f"}, {Name: "g"}, {Name: "sum", Aggregate: tern.Sum}}}, cuts...))
	return Job{Client: r.client, Table: table, Format: format, ProgressFile: filepath.Join(r.TempDir(), "progress")}
}

func (r rig) cells(table string) (all []string) {
	for c, err := range r.client.Table(table).ScanCells(r.Context(), tern.All()) {
		testkit.Check(r, err)
		all = append(all, fmt.Sprintf("%s %s:%s@%d=%s", c.Key, c.Family, c.Qualifier, c.Timestamp, c.Value))
	}
	return all
}

// importText returns the lines that were left out.
func (r rig) importText(im *Import, text string) (bad []string, err error) {
	im.OnBad = func(first, last int64, why error) {
		r.Logf("lines %d to %d: %v", first, last, why)
		bad = append(bad, strings.TrimSuffix(fmt.Sprint(first, "-", last), fmt.Sprint("-", first)))
	}
	err = im.Run(r.Context(), strings.NewReader(text))
	return bad, err
}

func (r rig) exportText(job Job, workers int) string {
	var out strings.Builder
	testkit.Check(r, (&Export{Job: job, Workers: workers}).To(r.Context(), &out))
	return out.String()
}

func TestGoldenFiles(t *testing.T) {
	r := newRig(t)
	want := []string{
		"\x00\xff f:@0=", "\x00\xff g:a,\"b\"@3000=line\r\nC:\\x41",
		"truck-7 f:speed@2000=61", "truck-7 f:speed@1000=żółw",
	}
	for _, format := range formats {
		golden, err := os.ReadFile("testdata/rows." + string(format))
		testkit.Check(t, err)
		job := r.job(string(format), format, []byte("t"))
		if bad, err := r.importText(&Import{Job: job, Escapes: Escaped}, string(golden)); err != nil || bad != nil || !slices.Equal(r.cells(job.Table), want) {
			t.Errorf("%s gave %q, bad lines %v, %v", format, r.cells(job.Table), bad, err)
		}
		if got := r.exportText(job, 1); got != string(golden) {
			t.Errorf("%s came back as:\n%s", format, got)
		}
	}
}

// splitting disturbs the table that is being written to it.
type splitting struct {
	bytes.Buffer
	disturb func(n int)
	writes  int
}

func (s *splitting) Write(p []byte) (int, error) {
	s.writes++
	s.disturb(s.writes)
	return s.Buffer.Write(p)
}

func TestAnyBytesComeBackWhileTabletsChange(t *testing.T) {
	r, dice := newRig(t), testkit.Rand(t)
	word := func(first int) []byte {
		b := []byte{byte(first)}
		for range dice.IntN(12) {
			b = append(b, []string{`"`, ",", `\`, "x", "4", "\n", "\r", "ż", "\ufeff", string([]byte{byte(dice.Uint32())})}[dice.IntN(10)]...)
		}
		return b
	}
	from := r.job("from", CSV, []byte("\x40"), []byte("\x80"), []byte("\xc0"))
	writer := r.client.Table("from").NewBulkWriter(t.Context(), tern.BulkOptions{})
	for range 20_000 {
		testkit.Check(t, writer.Add(word(dice.Int()), tern.Put("f", word(0)[1:], tern.Timestamp(dice.Int64N(1<<62)), word(0)[1:])))
	}
	for i := range cell.MaxMutations + 1 { // A row that no single write could hold.
		testkit.Check(t, writer.Add([]byte("wide"), tern.Put("g", nil, tern.Timestamp(i), nil)))
	}
	testkit.Check(t, errors.Join(writer.Add([]byte("large"), tern.Put("g", nil, 1, make([]byte, 3*chunkBytes))), writer.Close()))
	want := r.cells("from")

	for i, format := range formats {
		from.Format = format
		out := &splitting{disturb: func(n int) {
			key := []byte{byte(255 - 7*n), byte(i)}
			testkit.Check(t, r.client.Split(t.Context(), "from", key))
			testkit.Check(t, r.client.Move(t.Context(), "from", key, r.cluster.Servers[n%3].Name))
		}}
		ex := &Export{Job: from, Workers: 2}
		testkit.Check(t, ex.To(t.Context(), out))
		im := &Import{Job: r.job(string(format), format), Escapes: Escaped}
		if bad, err := r.importText(im, out.String()); err != nil || bad != nil || !slices.Equal(r.cells(im.Table), want) {
			t.Errorf("%s: the copy differs; bad lines %v, %v", format, bad, err)
		}
		testkit.Equal(t, "the export has escapes", ex.HasEscapes.Load(), true)
		if n := int64(len(want)); ex.Cells.Load() != n || im.Cells.Load() != n {
			t.Errorf("%s: %d cells went out and %d came in, of %d", format, ex.Cells.Load(), im.Cells.Load(), n)
		}
	}
}

func TestBadLinesAreNamedAndTheRestImported(t *testing.T) {
	r := newRig(t)
	line := func(cells string) string { return `{"key":"a","cells":[` + cells + "]}\n" }
	for i, c := range []struct {
		format     Format
		escapes    Escapes
		text, want string
		bad        string
	}{
		{CSV, Cautious, "\ufeff\"key\",f:a,g:\r\n1,x,\r\n\r\n2,\"\",5\" disk\n1,later,", `1 f:a@7=later|2 f:a@7=|2 g:@7=5" disk`, ""},
		{CSV, Cautious, "key,timestamp,f:a\n1,1970-01-01T00:00:01Z,\"x,\"\"\r\n\ny\"\n2,soon,x\n3,,x\n", "1 f:a@1000000=x,\"\r\n\ny|3 f:a@7=x", "5"},
		{CSV, Cautious, "key,f:a,f:b\n1,x\n2,x,y,z\n,x,y\n4,,\n5,x,\\xz\n6,\"x\"y,z\n7,x,\n8,\"x,\n9,x,y\n", "7 f:a@7=x", "2 3 4 5 6 7 9-10"},
		{CSV, Escaped, "key,sum:\n1,11111111\n1,22222222\n2,3\n", "1 sum:@7=22222222", "4"},
		{CSV, Literal, "key,f:\\x41\n\\xz,\\x41\n", `\xz f:\x41@7=\x41`, ""},
		{CSV, Cautious, cellHeader + "\n1,h,,,x\n2,f,,-1,x\n" + strings.Repeat("k", 4097) + ",f,,,\n4,f,,,\n", "4 f:@7=", "2 3 4"},
		{JSONLines, Cautious, line(`{"family":"f","value":"x"},{"family":"h","value":"x"}`) + line(``) + "\n[]\n{\n" + line(`{"family":"f"}`) +
			line(`{"family":"f","value":[1]}`) + line(`{"family":"f","value":"x","colour":"red"}`) + line(`{"family":"f","value":"x","value":"y"}`) +
			line(`{"family":"f","value":"`+"\xff"+`"}`) + line(`{"family":"f","value":"\ud800"}`) + line(`{"family":"f","value":"x","timestamp":1.5}`) +
			"{}" + line(`{"family":"f","value":"x"}`) + line(`{"family":"g","value":"\u017c","timestamp":"1970-01-01T00:00:01Z"},{"family":"g","value":""}`),
			"a g:@1000000=ż|a g:@7=", "1 2 4 5 6 7 8 9 10 11 12 13"},
	} {
		im := &Import{Job: r.job(fmt.Sprint("t", i), c.format), Escapes: c.escapes, Timestamp: 7}
		bad, err := r.importText(im, c.text)
		if got := strings.Join(r.cells(im.Table), "|"); err != nil || got != c.want || strings.Join(bad, " ") != c.bad {
			t.Errorf("case %d: got %q and bad lines %v, %v; want %q and %s", i, got, bad, err, c.want, c.bad)
		}
	}
	job := r.job("headers", CSV)
	for _, header := range []string{"", "key", "1,x", "key,speed", "key,h:a", "key,f:a,f:\\x61", "key,f:a,timestamp,timestamp", "key,f:a,value"} {
		if _, err := r.importText(&Import{Job: job}, header); err == nil {
			t.Errorf("the header %q was taken", header)
		}
	}
}

// readerFunc lets a test act when an import has come to some place.
type readerFunc func() error

func (f readerFunc) Read([]byte) (int, error) { return 0, f() }

func TestImportFailsIfWritesDo(t *testing.T) {
	r := newRig(t)
	im := &Import{Job: r.job("t", CSV)}
	drop := readerFunc(func() error {
		testkit.Check(t, r.client.AlterTable(t.Context(), "t", tern.DropFamily("f")))
		return io.EOF
	})
	err := im.Run(t.Context(), io.MultiReader(strings.NewReader("key,f:a\n"), drop, strings.NewReader("1,x\n")))
	if saved, _ := os.ReadFile(im.ProgressFile); !errors.Is(err, tern.ErrNotFound) || !bytes.Contains(saved, []byte(`"bytes":0,`)) {
		t.Errorf("got %v, and the progress %s", err, saved)
	}
}

func TestExportGoesOnFromAProgressFile(t *testing.T) {
	r := newRig(t)
	ex, path := &Export{Job: r.job("t", CSV, []byte("c"), []byte("e"), []byte("g")), Workers: 1}, filepath.Join(t.TempDir(), "out")
	_, err := r.importText(&Import{Job: ex.Job}, "key,f:\na,1\nb,1\nc,1\nd,1\ne,1\nf,1\ng,1\n")
	testkit.Check(t, err)
	golden, err := os.ReadFile("testdata/export.progress") // The rows left are b, c, f and g.
	testkit.Check(t, errors.Join(err, os.WriteFile(ex.ProgressFile, golden, 0o600)))
	ex.Resume = true
	if err := ex.ToFile(t.Context(), path); err == nil || !strings.Contains(err.Error(), "shorter") {
		t.Errorf("with the earlier output gone: %v", err)
	}
	testkit.Check(t, os.WriteFile(path+".partial", []byte("earlier\ntorn"), 0o600))
	testkit.Check(t, ex.ToFile(t.Context(), path))
	if got, _ := os.ReadFile(path); string(got) != "earlier\nb,f,,0,1\nc,f,,0,1\nf,f,,0,1\ng,f,,0,1\n" || ex.Cells.Load() != 7 {
		t.Errorf("got %d cells:\n%s", ex.Cells.Load(), got)
	}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	if ex.scanAll(ended, []*keys.Range{{}}, nil) == nil {
		t.Error("an export that was stopped says that it is whole")
	}
}

func TestAJobDoesNotGoOnWithALaterTableOfTheSameName(t *testing.T) {
	r := newRig(t)
	job := r.job("t", CSV)
	job.ProgressFile = filepath.Join(t.TempDir(), "progress")
	begun, err := job.load(t.Context(), checkpoint{Job: "any"})
	testkit.Check(t, err)
	testkit.Check(t, job.save(begun))
	job.Resume = true
	_, err = job.load(t.Context(), checkpoint{Job: "any"})
	testkit.Check(t, err)
	testkit.Check(t, job.Client.DropTable(t.Context(), "t"))
	r.job("t", CSV)
	if _, err = job.load(t.Context(), checkpoint{Job: "any"}); err == nil || !strings.Contains(err.Error(), "an earlier table") {
		t.Errorf("got %v", err)
	}
}

// parseAll reads text as an import does.
func parseAll(format Format, text []byte) (good []line, bad int) {
	e := entries{families: schema.Families{{Name: "f"}}, escapes: Escaped}
	from := newCutter(context.Background(), context.Background(), bytes.NewReader(text), format)
	parse, err := (&Import{Job: Job{Format: format}}).parser(from, e, nil)
	if err != nil {
		return nil, 1
	}
	for err == nil {
		var records []record
		text, records, err = from.cut(chunkBytes)
		chunk := e
		chunk.addAll(parse, text, records)
		for _, l := range chunk.records {
			if l.why != nil {
				bad++
			} else {
				good = append(good, l)
			}
		}
	}
	return good, bad
}

func TestRecordsDoNotDependOnHowTheInputArrives(t *testing.T) {
	dice := testkit.Rand(t)
	cutAll := func(in io.Reader, enough int) (all []string) {
		from := newCutter(t.Context(), t.Context(), in, CSV)
		for {
			text, records, err := from.cut(enough)
			if err != nil {
				return append(all, fmt.Sprint(from.lines, from.bytes, from.crc, err))
			}
			for _, r := range records {
				all = append(all, fmt.Sprintf("%d-%d %q", r.first, r.last, text[r.from:r.to]))
			}
		}
	}
	for range 300 {
		text := ""
		for range dice.IntN(20) {
			text += []string{`"`, `,"`, ",", "x", "\n", "\r\n", byteOrderMark}[dice.IntN(7)]
		}
		whole := cutAll(strings.NewReader(text), chunkBytes)
		if slow := cutAll(iotest.OneByteReader(strings.NewReader(text)), dice.IntN(8)); !slices.Equal(slow, whole) {
			t.Fatalf("%q gave %q at once, and %q a byte at a time", text, whole, slow)
		}
	}
}

func FuzzLines(f *testing.F) {
	f.Add([]byte("\ufeffk\""), []byte(`\x`), []byte("key,f:a\n\"1\n\"\",\",x\r\n"))
	f.Fuzz(func(t *testing.T, key, qualifier, value []byte) {
		row := tern.Row{Key: key, Cells: []tern.Cell{{Family: "f", Qualifier: qualifier, Timestamp: 1, Value: value}}}
		show := func(key []byte, m tern.Mutation) string { return fmt.Sprintf("%q %v", key, m) }
		for format, text := range map[Format][]byte{CSV: appendCSV([]byte(cellHeader+"\n"), row), JSONLines: aggregates(nil).appendJSON(nil, row)} {
			parseAll(format, value) // Whatever it is, it must not panic.
			if schema.CheckRowKey(key) != nil || len(qualifier) > cell.MaxQualifierBytes {
				continue
			}
			if good, bad := parseAll(format, text); bad > 0 || len(good) != 1 || show(good[0].key, good[0].mutations[0]) != show(key, tern.Put("f", qualifier, 1, value)) {
				t.Errorf("%q came back as %v", text, good)
			}
		}
	})
}

// The signal comes just as a line has been read, before it can have been written.
func TestAnInterruptedImportWritesWhatItHasRead(t *testing.T) {
	r := newRig(t)
	im := &Import{Job: r.job("t", CSV), Timestamp: 7}
	ctx, interrupt := context.WithCancel(t.Context())
	signal := readerFunc(func() error {
		interrupt()
		return io.EOF // The same signal has ended the producer, in the middle of a line.
	})
	err := im.Run(ctx, io.MultiReader(strings.NewReader("key,f:a\n1,x\n2,y\n3,half"), signal))
	if got := strings.Join(r.cells("t"), "|"); !errors.Is(err, context.Canceled) || got != "1 f:a@7=x|2 f:a@7=y" {
		t.Errorf("got %q, %v", got, err)
	}
	im.Resume = true
	if _, err := r.importText(im, "key,f:a\n1,x\n2,y\n3,half and more"); err != nil || len(r.cells("t")) != 3 || im.Cells.Load() != 3 {
		t.Errorf("the resumed run gave %q, and counted %d cells: %v", r.cells("t"), im.Cells.Load(), err)
	}
}

// A client gives up after a minute without progress, unless its context has a deadline.
func TestWritesThatOutlastAnImportKeepItsDeadline(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	writing, stop := outlast(ctx, writeGrace)
	defer stop(nil)
	given, _ := ctx.Deadline()
	if deadline, _ := writing.Deadline(); !deadline.Equal(given.Add(writeGrace)) {
		t.Errorf("the deadline is %v, and the import's %v", deadline, given)
	}
}
