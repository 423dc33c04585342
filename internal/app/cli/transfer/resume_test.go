package transfer

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/parquet-go/parquet-go"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/gateway/mapping"
	"github.com/terntables/tern/internal/model/keys"
)

// Some runs break off. Half of those also lose their progress, as after a kill, so that the next sends their lines again.
func TestAnImportWithRepeatedKeysResumesToWhatOneRunStores(t *testing.T) {
	r, dice := newRig(t), testkit.Rand(t)
	for layout, timestamp := range []string{"", "timestamp,"} {
		header := "key," + timestamp + "f:a,f:b\n"
		lines := []string{header}
		for i := range 4000 {
			when := ""
			if timestamp != "" {
				when = fmt.Sprint(dice.IntN(3), ",")
			}
			values := []string{"%d,", ",%d", "%d,same"}[dice.IntN(3)]
			lines = append(lines, fmt.Sprintf("%0*d,%s"+values+"\n", chunkBytes/1000, dice.IntN(300), when, dice.IntN(2)*i))
		}
		lines[1500], lines[1600] = "key,"+timestamp+"f:b,f:a\n", header
		text := strings.Join(lines, "")
		run := func(job Job, in io.Reader) (*Import, error) {
			im := &Import{Job: job, Timestamp: tern.ServerTime, OnBad: func(_, _ int64, _ error) {}}
			return im, im.Run(t.Context(), in)
		}
		whole, err := run(r.job(fmt.Sprint("whole", layout), CSV), strings.NewReader(text))
		testkit.Check(t, err)

		job, broken := r.job(fmt.Sprint("resumed", layout), CSV), errors.New("the input broke off")
		for part := range 7 {
			before, _ := os.ReadFile(job.ProgressFile)
			end := (part+1)*len(text)/8 + dice.IntN(len(text)/16)
			if _, err := run(job, io.MultiReader(strings.NewReader(text[:end]), iotest.ErrReader(broken))); !errors.Is(err, broken) {
				t.Fatal(err)
			}
			if job.Resume = true; part%2 == 1 {
				testkit.Check(t, os.WriteFile(job.ProgressFile, before, 0o600))
			}
		}
		resumed, err := run(job, strings.NewReader(text))
		testkit.Check(t, err)

		counts := func(im *Import) string { return fmt.Sprint(im.Cells.Load(), im.BadLines.Load(), im.Repeats) }
		want, got := r.versions(whole.Table), r.versions(resumed.Table)
		if stored := resumed.Cells.Load() - resumed.Repeats.Same - resumed.Repeats.Replaced; counts(resumed) != counts(whole) || stored != int64(len(got)) {
			t.Errorf("%q: it counted %s and stored %d cells, and one run counted %s", header, counts(resumed), len(got), counts(whole))
		}
		if !slices.Equal(got, want) {
			t.Errorf("%q: its %d cells are not the %d of one run", header, len(got), len(want))
		}
	}
}

// versions is cells, with each timestamp counted from its millisecond.
func (r rig) versions(table string) (all []string) {
	for c, err := range r.client.Table(table).ScanCells(r.Context(), tern.All()) {
		testkit.Check(r, err)
		all = append(all, fmt.Sprintf("%s %s@%d=%s", c.Key, c.Qualifier, c.Timestamp%1000, c.Value))
	}
	return all
}

// B229.
func TestBugAnImportResumesAfterADropOnlyIfForced(t *testing.T) {
	r, broken := newRig(t), errors.New("the input broke off")
	const first, rest = "key,f:v\na,1\nn,2\n", "z,3\n"
	for name, drop := range map[string]func(table string) error{
		"all":    func(table string) error { return r.client.DropRows(t.Context(), table, tern.All()) },
		"prefix": func(table string) error { return r.client.DropRows(t.Context(), table, tern.Prefix([]byte("n"))) },
		"rule": func(table string) error {
			testkit.Check(t, r.client.AlterTable(t.Context(), table, tern.SetRule("f", tern.Rule{MaxAge: time.Millisecond})))
			for len(r.cells(table)) > 0 {
				time.Sleep(10 * time.Millisecond)
			}
			return r.client.AlterTable(t.Context(), table, tern.SetRule("f", tern.Rule{}))
		},
		"family": func(table string) error {
			return r.client.AlterTable(t.Context(), table, tern.DropFamily("f"), tern.AddFamily("f", tern.Rule{}))
		},
	} {
		for _, stream := range []bool{false, true} {
			job := r.job(fmt.Sprint(name, stream), CSV, []byte("m"))
			force := false
			run := func(in io.Reader) error {
				return (&Import{Job: job, Timestamp: tern.ServerTime, Stream: stream, Force: force}).Run(t.Context(), in)
			}
			if err := run(io.MultiReader(strings.NewReader(first), iotest.ErrReader(broken))); !errors.Is(err, broken) {
				t.Fatal(err)
			}
			testkit.Check(t, drop(job.Table))
			job.Resume = true
			left := r.cells(job.Table)
			err := run(strings.NewReader(first + rest))
			if cells := r.cells(job.Table); !strings.Contains(fmt.Sprint(err), "rows dropped") || !slices.Equal(cells, left) {
				t.Errorf("%s: the resumed import gave %v, and left %q", job.Table, err, cells)
			}
			force = true
			testkit.Check(t, run(strings.NewReader(first+rest)))
			testkit.Equal(t, "the cells", len(r.cells(job.Table)), len(left)+1)
		}
	}
}

// B339 and B340.
func TestBugANewFamilyChangesNothingOfHowAnImportResumes(t *testing.T) {
	r := newRig(t)
	im := &Import{Job: r.job("t", CSV), Timestamp: 7, Pipe: true, OnNote: func(string) {}}
	if _, err := r.importText(im, "key,f:v\na,1\nb"); !errors.Is(err, errNoLineEnd) {
		t.Fatal(err)
	}
	testkit.Check(t, r.client.Table("t").Apply(t.Context(), []byte("a"), tern.Put("f", []byte("v"), 7, []byte("mended"))))
	testkit.Check(t, r.client.AlterTable(t.Context(), "t", tern.AddFamily("alerts", tern.Rule{})))
	im.Resume = true
	if _, err := r.importText(im, "key,f:v\na,9\nb,2\n"); !errors.Is(err, errChanged) {
		t.Fatalf("another input gave %v", err)
	}
	_, err := r.importText(im, "key,f:v\na,1\nb,2\n")
	testkit.Check(t, err)
	testkit.Equal(t, "the cells", strings.Join(r.cells("t"), "|"), "a f:v@7=mended|b f:v@7=2")
}

// B341. The job is as 0.1.0 wrote it, which took no time from a field that the key lacks.
func TestBugAnImportThatBeganWithoutTimesDoesNotResumeWithThem(t *testing.T) {
	r := newRig(t)
	im, _ := r.readings("t", CSV, "{id}")
	const job = "import csv to t, literal false, timestamp -1, key {id}, time none, family f, keep case false, decimal unnamed"
	testkit.Check(t, im.save(checkpoint{Version: checkpointVersion, Job: job, Timestamp: nine}))
	for _, timeField := range []string{"", mapping.NoTime} {
		m, err := mapping.New("{id}", timeField, "f", mapping.Times{})
		testkit.Check(t, err)
		im.Readings.Mapping, im.Resume = m, true
		if _, err := r.importText(im, "id,time,a\nx,8s,1\n"); (err == nil) != (timeField != "") {
			t.Fatalf("with the time %q it gave %v", timeField, err)
		}
	}
}

// B495.
func TestBugAParquetExportCannotBeResumed(t *testing.T) {
	for resume, want := range map[bool]string{true: "a=old z=new", false: "a=new z=new"} {
		t.Run(want, func(t *testing.T) {
			r := newRig(t)
			ex, path := &Export{Job: r.job("t", Parquet), Workers: 1}, filepath.Join(t.TempDir(), "out")
			putAll := func(value string) {
				for _, key := range []string{"a", "z"} {
					testkit.Check(t, r.client.Table("t").Apply(t.Context(), []byte(key), tern.Put("f", nil, 1, []byte(value))))
				}
			}
			putAll("old")

			// The first run ends after "a", in the middle of a write.
			begun, err := ex.load(t.Context(), ex.fresh())
			testkit.Check(t, err)
			ex.packer, err = zstd.NewWriter(nil)
			testkit.Check(t, err)
			var partial strings.Builder
			testkit.Check(t, ex.run(t.Context(), &partial, begun, []*keys.Range{{End: []byte("m")}}, func(c checkpoint) error {
				c.Left = []keys.Range{{Start: []byte("m")}}
				return ex.save(c)
			}))
			testkit.Check(t, os.WriteFile(path+".partial", []byte(partial.String()+"torn"), 0o600))

			putAll("new")
			ex.Resume = resume
			testkit.Check(t, ex.ToFile(t.Context(), path))
			cells, err := parquet.ReadFile[parquetCell](path)
			testkit.Check(t, err)
			var got []string
			for _, c := range cells {
				got = append(got, c.Key+"="+c.Value)
			}
			testkit.Equal(t, "the cells", strings.Join(got, " "), want)
			left, _ := filepath.Glob(path + ".*")
			if _, err := os.Stat(ex.ProgressFile); err == nil || len(left) > 0 {
				t.Errorf("its progress is left, or %v", left)
			}
		})
	}
}

// B532.
func TestBugAResumedImportForgetsNoLineThatWasLeftOut(t *testing.T) {
	r := newRig(t)
	job := r.job("t", CSV)
	run := func(force bool, end string) (*Import, error) {
		im := &Import{Job: job, Pipe: true, Force: force, OnBad: func(_, _ int64, _ error) {}}
		return im, im.Run(t.Context(), strings.NewReader(cellHeader+"\na,f,v,1,1\na,alerts,v,1,1\nb,f,v,1,1"+end))
	}
	if _, err := run(false, ""); !errors.Is(err, errNoLineEnd) {
		t.Fatal(err)
	}
	testkit.Check(t, r.client.AlterTable(t.Context(), "t", tern.AddFamily("alerts", tern.Rule{})))
	job.Resume = true
	if _, err := run(false, "\n"); !errors.Is(err, errMended) {
		t.Fatalf("the resumed import gave %v", err)
	}
	forced, err := run(true, "\n")
	testkit.Check(t, err)
	testkit.Equal(t, "the bad lines", forced.BadLines.Load(), 1)
	testkit.Equal(t, "the cells", len(r.cells("t")), 2)
}

// importAndBreakOff runs an import whose last line has no end, so that it leaves its progress. It returns any other failure.
func (r rig) importAndBreakOff(job Job, force bool, lines string) error {
	im := &Import{Job: job, Pipe: true, Force: force, OnBad: func(_, _ int64, _ error) {}}
	err := im.Run(r.Context(), strings.NewReader(cellHeader+"\n"+lines+"z,f,v,1,1"))
	if errors.Is(err, errNoLineEnd) {
		return nil
	}
	return fmt.Errorf("it did not break off: %w", err)
}

func requireRefusal(t *testing.T, err error, phrase string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), phrase) {
		t.Errorf("got %v, want %q", err, phrase)
	}
}

// B595.
func TestBugEachResumeOfAnImportAllowsOneMoreAlteration(t *testing.T) {
	r := newRig(t)
	for i, changes := range [][2]tern.Change{
		{tern.SetRule("g", tern.Rule{MaxVersions: 1}), tern.SetRule("g", tern.Rule{})},
		{tern.DropFamily("g"), tern.AddFamily("g", tern.Rule{})},
	} {
		const lines = "a,g,v,1,1\n"
		job := r.job(fmt.Sprint("t", i), CSV)
		for _, change := range changes {
			testkit.Check(t, r.importAndBreakOff(job, false, lines))
			testkit.Check(t, r.client.AlterTable(t.Context(), job.Table, change))
			job.Resume = true
		}
		requireRefusal(t, r.importAndBreakOff(job, false, lines), "may have lost what the earlier run wrote")
		testkit.Check(t, r.importAndBreakOff(job, true, lines))
		testkit.Check(t, r.importAndBreakOff(job, false, lines))
	}
}

// B596 and B598.
func TestBugProgressOfAnotherClusterOrWithNoBytesIsBelieved(t *testing.T) {
	r := newRig(t)
	job, lines := r.job("t", CSV), "a,f,v,1,1\n"
	job.cluster = "first"
	testkit.Check(t, r.importAndBreakOff(job, false, lines))
	saved, err := os.ReadFile(job.ProgressFile)
	testkit.Check(t, err)
	job.Resume = true
	resume := func(old, changed string) error {
		testkit.Check(t, os.WriteFile(job.ProgressFile, regexp.MustCompile(old).ReplaceAll(saved, []byte(changed)), 0o600))
		return r.importAndBreakOff(job, false, lines)
	}
	requireRefusal(t, resume(job.cluster, "other"), "it is of another cluster")
	requireRefusal(t, resume(`"bytes":\d+`, `"bytes":null`), "it is damaged")
	requireRefusal(t, resume(`"bytes":`, `"bytes":-`), "it is damaged")
	testkit.Check(t, resume(`"cluster":"[^"]*",`, "")) // As 0.1.0 wrote it.
}

// B597. One alteration mends a line, and spoils another.
func TestBugAResumedImportComparesOnlyTheNumberOfBadLines(t *testing.T) {
	r := newRig(t)
	job, lines := r.job("t", CSV), "a,f,v,1,1\na,alerts,v,1,1\na,g,v,1,1\n"
	testkit.Check(t, r.importAndBreakOff(job, false, lines))
	job.Resume = true
	testkit.Check(t, r.importAndBreakOff(job, false, lines))
	testkit.Check(t, r.client.AlterTable(t.Context(), "t", tern.AddFamily("alerts", tern.Rule{}), tern.DropFamily("g")))
	requireRefusal(t, r.importAndBreakOff(job, false, lines), errMended.Error())
	testkit.Check(t, r.importAndBreakOff(job, true, lines))
}
