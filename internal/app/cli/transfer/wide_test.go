package transfer

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/rowtext"
)

// readWide reads an export by the standard library or parquet-go, and returns its cells as rig.cells has them.
// CSV's reader takes an empty value for none.
func readWide(t *testing.T, format Format, file []byte) (cells []string) {
	var lines []map[string]string
	switch format {
	case CSV:
		records, err := csv.NewReader(bytes.NewReader(file)).ReadAll()
		testkit.Check(t, err)
		for _, record := range records[1:] {
			line := map[string]string{}
			for i, field := range record {
				if field != "" {
					line[records[0][i]] = field
				}
			}
			lines = append(lines, line)
		}
	case JSONLines:
		for text := range bytes.Lines(file) {
			line := map[string]string{}
			testkit.Check(t, json.Unmarshal(text, &line))
			lines = append(lines, line)
		}
	case Parquet:
		reader := parquet.NewReader(bytes.NewReader(file))
		for rows := make([]parquet.Row, 1); len(lines) < int(reader.NumRows()); {
			if n, err := reader.ReadRows(rows); n == 0 {
				t.Fatal(err)
			}
			line := map[string]string{}
			for i, value := range rows[0] {
				if !value.IsNull() {
					line[reader.Schema().Fields()[i].Name()] = value.String()
				}
			}
			line["timestamp"] += "us"
			lines = append(lines, line)
		}
	}
	raw, readings := func(text string) []byte {
		b, err := keys.Unescape(text)
		testkit.Check(t, err)
		return b
	}, map[[2]string]bool{}
	for _, line := range lines {
		at, err := rowtext.ParseTimestamp(line["timestamp"])
		if reading := [2]string{line["key"], line["timestamp"]}; err != nil || readings[reading] {
			t.Fatalf("%q has a second line, or: %v", reading, err)
		} else {
			readings[reading] = true
		}
		for name, value := range line {
			if strings.Contains(name, ":") {
				cells = append(cells, fmt.Sprintf("%s %s@%d=%s", raw(line["key"]), raw(name), at, raw(value)))
			}
		}
	}
	return cells
}

// The model is the set of the cells that were put.
func TestWideShardsOfAPeriodHaveEachOfItsCellsOnceWhileTabletsChange(t *testing.T) {
	r, dice := newRig(t), testkit.Rand(t)
	word := func(most int) (b []byte) {
		for range dice.IntN(most + 1) {
			b = append(b, []string{`"`, ",", `\`, "x41", "\t", "\n", "ż", "=", ".", "A", "a", "\xff"}[dice.IntN(12)]...)
		}
		return b
	}
	times := []tern.Timestamp{0, 1, 1799398800_000000, 1799398800_000250, 1799398801_500000, 1 << 62}
	job, model := r.job("t", CSV, []byte("\x80")), map[string]tern.Cell{}
	writer := r.client.Table("t").NewBulkWriter(t.Context(), tern.BulkOptions{})
	for range 600 {
		key := append([]byte{byte(dice.Uint32())}, word(2)...)
		for range 1 + dice.IntN(8) {
			c := tern.Cell{Family: []string{"f", "g"}[dice.IntN(2)], Qualifier: word(1), Timestamp: times[dice.IntN(len(times))], Value: word(4)}
			if key[0] > 0xf0 { // Columns that only the last rows have.
				c.Qualifier = word(2)
			}
			model[fmt.Sprintf("%s %s:%s@%d=", key, c.Family, c.Qualifier, c.Timestamp)] = c
			testkit.Check(t, writer.Add(key, tern.Put(c.Family, c.Qualifier, c.Timestamp, c.Value)))
		}
	}
	testkit.Check(t, writer.Close())

	for round := range 6 {
		job.Format = []Format{CSV, JSONLines, Parquet}[round%3]
		period, shards := Period{times[dice.IntN(3)], times[3+dice.IntN(3)] + tern.Timestamp(dice.IntN(2))}, 2+dice.IntN(2)
		var got, want []string
		for name, c := range model {
			if period.From <= c.Timestamp && c.Timestamp < period.Until && (job.Format != CSV || len(c.Value) > 0) {
				want = append(want, name+string(c.Value))
			}
		}
		for shard := range shards {
			ex, path := &Export{Job: job, Workers: 3, Wide: true, Period: &period, Shard: shard, Shards: shards}, filepath.Join(t.TempDir(), "out")
			var file bytes.Buffer
			if round < 3 {
				testkit.Check(t, ex.To(t.Context(), &file))
			} else {
				testkit.Check(t, ex.ToFile(t.Context(), path))
				file.Write(contentOf(t, path))
			}
			cells := readWide(t, job.Format, file.Bytes())
			if got = append(got, cells...); len(cells) < len(want)/shards/2 {
				t.Errorf("shard %d of %d has only %d cells of %d", shard, shards, len(cells), len(want))
			}
			key := []byte{byte(dice.IntN(0x80)), 0, byte(round), byte(shard)}
			testkit.Check(t, r.client.Split(t.Context(), "t", key))
			if dice.IntN(2) == 0 {
				testkit.Check(t, r.client.Move(t.Context(), "t", key, r.cluster.Servers[dice.IntN(3)].Name))
			} else {
				testkit.Check(t, r.client.Merge(t.Context(), "t", key))
			}
		}
		slices.Sort(got)
		if slices.Sort(want); !slices.Equal(got, want) {
			t.Errorf("%s of %v: the shards have %d cells, which differ from the model's %d", job.Format, period, len(got), len(want))
		}
	}

	job.Format = CSV
	var text strings.Builder
	testkit.Check(t, (&Export{Job: job, Workers: 1, Wide: true}).To(t.Context(), &text))
	bad, err := r.importText(&Import{Job: r.job("copy", CSV), Escapes: Escaped, AllData: true, Decimal: "point"}, text.String())
	if err != nil || bad != nil || !slices.Equal(r.cells("copy"), r.cells("t")) {
		t.Errorf("an import of the wide CSV differs: bad lines %v, %v", bad, err)
	}
}

func contentOf(t *testing.T, path string) []byte {
	content, err := os.ReadFile(path)
	testkit.Check(t, err)
	return content
}

func TestAWideExportThatResumesKeepsItsColumnsAndItsPeriod(t *testing.T) {
	r := newRig(t)
	for _, format := range []Format{CSV, Parquet} {
		job, path := r.job(string(format), format), filepath.Join(t.TempDir(), "out")
		testkit.Check(t, r.client.Table(job.Table).Apply(t.Context(), []byte("a"), tern.Put("g", []byte("first"), 5, []byte("1"))))
		testkit.Check(t, r.client.Table(job.Table).Apply(t.Context(), []byte("z"), tern.Put("f", []byte("late"), 5, []byte("2")), tern.Put("f", nil, 9, nil)))
		first := &Export{Job: job, Workers: 1, Wide: true, Period: &Period{0, 6}, PeriodText: "until now"}
		begun, err := first.load(t.Context(), first.fresh())
		testkit.Check(t, errors.Join(err, first.makePacker()))
		var partial bytes.Buffer
		testkit.Check(t, first.run(t.Context(), &partial, begun, []*keys.Range{{End: []byte("m")}}, func(c checkpoint) error {
			c.Left = []keys.Range{{Start: []byte("m")}}
			return first.save(c)
		}))
		testkit.Check(t, os.WriteFile(path+".partial", append(partial.Bytes(), "torn"...), 0o600))

		job.Resume = true
		if err := (&Export{Job: job, Workers: 1, Wide: true, Shards: 2}).ToFile(t.Context(), path); err == nil {
			t.Error("it went on with another job")
		}
		testkit.Check(t, (&Export{Job: job, Workers: 1, Wide: true, Period: &Period{6, 10}, PeriodText: "until now"}).ToFile(t.Context(), path))
		testkit.Equal(t, "the cells", strings.Join(readWide(t, format, contentOf(t, path)), "|"), "a g:first@5=1|z f:late@5=2")
	}
}

func TestAWideExportOfTooManyColumnsFailsAndLeavesNothing(t *testing.T) {
	r, dir := newRig(t), t.TempDir()
	job := r.job("t", Parquet)
	job.ProgressFile = filepath.Join(dir, "progress")
	var batch tern.Batch
	for i := range maxWideColumns + 1 {
		batch.Put(fmt.Append(nil, i), "f", fmt.Append(nil, i), 1, nil)
	}
	testkit.Check(t, r.client.Table("t").Write(t.Context(), &batch))
	err := (&Export{Job: job, Workers: 1, Wide: true}).ToFile(t.Context(), filepath.Join(dir, "out"))
	if left, _ := os.ReadDir(dir); !errors.Is(err, errTooManyColumns) || len(left) > 0 {
		t.Errorf("it gave %v, and left %v", err, left)
	}
}

func TestAnExportOfAPeriodReadsNoFileOfAnother(t *testing.T) {
	r := newRig(t)
	job, day := r.job("t", CSV), tern.Timestamp((24 * time.Hour).Microseconds())
	for n := range tern.Timestamp(2) {
		for _, device := range []string{"a", "b"} {
			testkit.Check(t, r.client.Table("t").Apply(t.Context(), fmt.Appendf(nil, "%s#%d", device, n), tern.Put("f", nil, n*day, nil)))
		}
		testkit.Check(t, r.client.Flush(t.Context(), "t"))
	}
	var stats tern.ReadStats
	options := (&Export{Job: job, Period: &Period{day, 2 * day}, Shards: 2}).readOptions()
	for _, err := range r.client.Table("t").Scan(t.Context(), tern.All(), append(options, tern.WithStats(&stats))...) {
		testkit.Check(t, err)
	}
	testkit.Equal(t, "the files that were read", stats.Files, 1)
}

func TestRowGroupsKeepTheOrderOfTheirLines(t *testing.T) {
	const lines = groupsAtOnce + 3 // A line is a group, and the first writers are used again.
	var file bytes.Buffer
	text := produce(func(out io.Writer) error {
		padding := strings.Repeat("v", lines*groupGrowthBytes)
		for i := range lines {
			_, _ = fmt.Fprintf(out, "%d\tf%[1]d\tq\t%[1]d\t%s\n", i, padding) // Its reader takes all.
		}
		return nil
	})
	layout := cellLayout()
	layout.groupBytes = 1
	testkit.Check(t, layout.write(t.Context(), &file, text))
	type head struct {
		Key    string `parquet:"key"`
		Family string `parquet:"family"`
	}
	heads, err := parquet.Read[head](bytes.NewReader(file.Bytes()), int64(file.Len()))
	testkit.Check(t, err)
	testkit.Equal(t, "the rows", len(heads), lines)
	for i, h := range heads {
		testkit.Equal(t, "a row", h, head{fmt.Sprint(i), fmt.Sprint("f", i)})
	}
}

// B1257, B1258.
func TestBugAWideCSVComesBackWithItsSpacesAndNotIfItIsCut(t *testing.T) {
	r := newRig(t)
	from := r.job("from", CSV)
	testkit.Check(t, r.client.Table("from").Apply(t.Context(), []byte(" k "),
		tern.Put("f", []byte("speed "), 1800000000000000, []byte(" 1 ")), tern.Put("f", []byte("z"), 1800000000000000, []byte("123456"))))
	path := filepath.Join(t.TempDir(), "out")
	testkit.Check(t, (&Export{Job: from, Workers: 1, Wide: true}).ToFile(t.Context(), path))
	text := string(contentOf(t, path))
	_, err := r.importText(&Import{Job: r.job("whole", CSV), Escapes: Escaped}, text)
	testkit.Check(t, err)
	testkit.Equal(t, "the cells", fmt.Sprint(r.cells("whole")), fmt.Sprint(r.cells("from")))
	_, err = r.importText(&Import{Job: r.job("cut", CSV), Escapes: Escaped}, text[:len(text)-4])
	if !errors.Is(err, errNoLineEnd) || len(r.cells("cut")) > 0 {
		t.Errorf("a cut export gave %v, and the cells %q", err, r.cells("cut"))
	}
}

// B1257.
func TestBugAWideCSVThatIsCutAnywhereInALineStoresNoneOfItWithoutEscaped(t *testing.T) {
	r := newRig(t)
	from, to, path := r.job("from", CSV), r.job("to", CSV), filepath.Join(t.TempDir(), "out")
	to.ProgressFile = ""
	for key, at := range map[string]tern.Timestamp{"k": 1800000000000000, `a,"b"`: 1800000000000001, "late": 1 << 60} {
		testkit.Check(t, r.client.Table("from").Apply(t.Context(), []byte(key), tern.Put("f", []byte("y"), at, []byte("a,b")), tern.Put("f", []byte("z"), at, []byte("123"))))
	}
	testkit.Check(t, (&Export{Job: from, Workers: 1, Wide: true}).ToFile(t.Context(), path))
	header, lines, _ := strings.Cut(string(contentOf(t, path)), "\n")
	for line := range strings.Lines(lines) {
		for n := 1; n < len(line); n++ {
			im := &Import{Job: to}
			if _, err := r.importText(im, header+"\n"+line[:n]); err == nil && im.BadLines.Load() == 0 || len(r.cells("to")) > 0 {
				t.Fatalf("%q gave %v, and the cells %q", line[:n], err, r.cells("to"))
			}
		}
	}
	_, err := r.importText(&Import{Job: to}, "key,timestamp,f:z\ntyped,2027-01-15T08:00:00Z,123")
	testkit.Check(t, err)
	testkit.Equal(t, "the cells of a typed file with no last line end", len(r.cells("to")), 1)
}
