package transfer

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/gateway/mapping"
)

// The model is the sound lines of the files. Their cells have no timestamps, so a file that was written twice would show.
func TestFilesAreEachImportedOnceThroughInterruptionsAndMending(t *testing.T) {
	r, dice, dir := newRig(t), testkit.Rand(t), t.TempDir()
	job := r.job("t", CSV)
	job.ProgressFile = filepath.Join(dir, "progress")
	var paths []string
	sound, broken, want := map[string]string{}, map[string]bool{}, map[string]int{}
	for i := range 14 {
		path, text := filepath.Join(dir, fmt.Sprint(i, ".csv")), "key,f:v\n"
		for j := range 1 + dice.IntN(50) {
			key := fmt.Sprint("k", i, "-", j)
			text, want[key] = text+key+",1\n", 1
		}
		paths, sound[path] = append(paths, path), text
		switch broken[path] = dice.IntN(3) == 0 || i == 1; {
		case !broken[path]:
			testkit.Check(t, os.WriteFile(path, []byte(text), 0o600))
		case dice.IntN(3) == 0: // It is missing.
		default:
			testkit.Check(t, os.WriteFile(path, []byte([]string{"key,nofamily:v\na,1\n", "key,f:v\na,1,2,3\n"}[dice.IntN(2)]), 0o600))
		}
	}
	maps.DeleteFunc(broken, func(_ string, is bool) bool { return !is })

	run := func(interruptAt int) (failed map[string]bool, _ error) {
		ctx, interrupt := context.WithCancel(t.Context())
		defer interrupt()
		var steps atomic.Int64
		failed = map[string]bool{}
		step := func() {
			if steps.Add(1) == int64(interruptAt) {
				interrupt()
			}
		}
		found, _ := filepath.Glob(job.ProgressFile + "*")
		fl := &Files{Job: job, Paths: slices.Concat(paths, paths[:2], found), OnFailure: func(path string, _ error) { failed[path] = true }}
		fl.Begin = func(string) (*Import, error) {
			step()
			return &Import{Job: Job{Table: "t", Format: CSV}, Timestamp: tern.ServerTime, OnBad: func(int64, int64, error) {}}, nil
		}
		fl.Judge = func(_ string, im *Import) error {
			if step(); im.BadLines.Load() > 0 {
				return errors.New("it has bad lines")
			}
			return nil
		}
		err := fl.Run(ctx)
		job.Resume = true
		return failed, err
	}
	for range 4 {
		if _, err := run(1 + dice.IntN(6)); err == nil {
			t.Fatal("an import that was interrupted, or has broken files, succeeded")
		}
		list, err := os.OpenFile(job.ProgressFile+".done", os.O_APPEND|os.O_WRONLY|os.O_CREATE, 0o600)
		testkit.Check(t, err)
		_, err = list.WriteString(`{"path":"torn`)
		testkit.Check(t, errors.Join(err, list.Close()))
	}
	if failed, err := run(0); err == nil || !maps.Equal(failed, broken) {
		t.Fatalf("it named %v, not %v: %v", failed, broken, err)
	}
	for path := range broken {
		testkit.Check(t, os.WriteFile(path, []byte(sound[path]), 0o600))
	}
	_, err := run(0)
	testkit.Check(t, err)
	got := map[string]int{}
	for _, c := range r.cells("t") {
		got[strings.Fields(c)[0]]++
	}
	if left, _ := filepath.Glob(job.ProgressFile + "*"); !maps.Equal(got, want) || len(left) > 0 {
		t.Errorf("the rows have these versions: %v; and it left %v", got, left)
	}
}

// The model is the last value of each reading. The earlier files are the larger, so that later ones would overtake them.
func TestOfFilesThatOverlapTheLaterWinsThroughInterruptions(t *testing.T) {
	r, dice, dir := newRig(t), testkit.Rand(t), t.TempDir()
	job, model := r.job("t", CSV), map[string]string{}
	var paths []string
	for i := range 30 {
		text := []byte("id,time,v\n")
		for j := range 1 + dice.IntN([]int{20, 4000, 20}[i%3]) {
			text = fmt.Appendf(text, "own-%d-%d,1800000000s,%[1]d\n", i, j)
			model[fmt.Sprintf("own-%d-%d", i, j)] = fmt.Sprint(i)
		}
		if shared := fmt.Sprint("shared-", (i+dice.IntN(2))/3); dice.IntN(4) > 0 {
			text, model[shared] = fmt.Appendf(text, "%s,1800000000s,%d\n", shared, i), fmt.Sprint(i)
		}
		paths = append(paths, filepath.Join(dir, fmt.Sprint(i)))
		testkit.Check(t, os.WriteFile(paths[i], text, 0o600))
	}
	for err := errInterrupted; err != nil; job.Resume = true {
		ctx, interrupt := context.WithCancel(t.Context())
		left := 6 + dice.IntN(10)
		fl := &Files{Job: job, Paths: paths, OnFailure: func(string, error) {}}
		fl.Begin = func(string) (*Import, error) {
			m, err := mapping.New("{id}", "time", "f", mapping.Times{})
			return &Import{Job: Job{Table: "t", Format: CSV}, Readings: &Readings{Mapping: m}, OnNote: func(string) {}}, err
		}
		fl.Judge = func(string, *Import) error {
			if left--; left == 0 {
				interrupt()
			}
			return nil
		}
		if err = fl.Run(ctx); err != nil && ctx.Err() == nil {
			t.Fatal(err)
		}
		interrupt()
	}
	rows := 0
	for row, err := range r.client.Table("t").Scan(t.Context(), tern.All()) {
		testkit.Check(t, err)
		testkit.Equal(t, string(row.Key), string(row.Cells[0].Value), model[string(row.Key)])
		rows++
	}
	testkit.Equal(t, "the rows", rows, len(model))
}

func TestFilesStopAtAFailureOfTheClusterAndDoNotResumePastADrop(t *testing.T) {
	r, dir := newRig(t), t.TempDir()
	var paths, failed []string
	for _, name := range []string{"a", "b", "c"} {
		paths = append(paths, filepath.Join(dir, name))
		testkit.Check(t, os.WriteFile(paths[len(paths)-1], []byte("key,f:v\n"+name+",1\n"), 0o600))
	}
	run := func(job Job, paths []string, judge func() error) error {
		return (&Files{
			Job: job, Paths: paths, OnFailure: func(path string, _ error) { failed = append(failed, filepath.Base(path)) },
			Begin: func(string) (*Import, error) { return &Import{Job: Job{Table: job.Table, Format: CSV}}, nil },
			Judge: func(string, *Import) error { return judge() },
		}).Run(t.Context())
	}
	err := run(r.job("gone", CSV), paths, func() error { return r.client.DropTable(t.Context(), "gone") })
	if err == nil || !slices.Equal(failed, []string{"b"}) {
		t.Errorf("with its table gone, %v failed: %v", failed, err)
	}
	job := r.job("t", CSV)
	if run(job, append(paths, "missing"), func() error { return nil }) == nil {
		t.Error("a missing file is no failure")
	}
	testkit.Check(t, r.client.DropRows(t.Context(), "t", tern.Prefix([]byte("a"))))
	job.Resume = true
	if err := run(job, paths, func() error { return nil }); err == nil || !strings.Contains(err.Error(), "--force") {
		t.Errorf("after a drop it gave %v", err)
	}
}

// The model is the last value of each reading. Files are mended one at a time, after the later ones have been written.
func TestBugAMendedFileUndoesLaterOnes(t *testing.T) {
	r, dice, dir := newRig(t), testkit.Rand(t), t.TempDir()
	job, model, sound := r.job("t", CSV), map[string]string{}, map[string][]byte{}
	var paths, broken []string
	for i := range 12 {
		path, text := filepath.Join(dir, fmt.Sprint(i)), []byte("id,time,v\n")
		for j := range 1 + dice.IntN(4) {
			key, second := fmt.Sprint("k", dice.IntN(6)), 1800000000+i/6 // The halves have different times.
			if j == 0 {
				key = "all"
			}
			text, model[fmt.Sprint(key, "@", second)] = fmt.Appendf(text, "%s,%ds,%d\n", key, second, i), fmt.Sprint(i)
		}
		paths, sound[path] = append(paths, path), text
		if i < 6 && (i == 1 || dice.IntN(3) == 0) {
			broken, text = append(broken, path), append(slices.Clone(text), "a,1,2,3,4\n"...)
		}
		testkit.Check(t, os.WriteFile(path, text, 0o600))
	}
	run := func() error {
		fl := &Files{Job: job, Paths: paths, OnFailure: func(string, error) {}}
		fl.Begin = func(string) (*Import, error) {
			m, err := mapping.New("{id}", "time", "f", mapping.Times{})
			return &Import{Job: Job{Table: "t", Format: CSV}, Readings: &Readings{Mapping: m}, OnNote: func(string) {}, OnBad: func(int64, int64, error) {}}, err
		}
		fl.Judge = func(_ string, im *Import) error {
			if im.BadLines.Load() > 0 {
				return errors.New("it has bad lines")
			}
			return nil
		}
		err := fl.Run(t.Context())
		if job.Resume && fl.Skipped.Load() < 6 {
			t.Errorf("only %d files were passed over, and six have other times", fl.Skipped.Load())
		}
		job.Resume = true
		return err
	}
	for _, i := range dice.Perm(len(broken)) {
		if run() == nil {
			t.Fatal("an import of broken files succeeded")
		}
		testkit.Check(t, os.WriteFile(broken[i], sound[broken[i]], 0o600))
	}
	testkit.Check(t, run())
	got := map[string]string{}
	for row, err := range r.client.Table("t").Scan(t.Context(), tern.All()) {
		testkit.Check(t, err)
		for _, c := range row.Cells {
			got[fmt.Sprint(string(row.Key), "@", c.Timestamp.Time().Unix())] = string(c.Value)
		}
	}
	if !maps.Equal(got, model) {
		t.Errorf("the table has %v, and not %v", got, model)
	}
}

func TestAFileIsRepairedOnlyIfAnEarlierOneMayHaveReplacedItsCells(t *testing.T) {
	written := extent{First: []byte("b"), Last: []byte("d"), From: 10, Until: 20}
	for name, c := range map[string]struct {
		earlier trace
		chosen  bool
		again   bool
	}{
		"a later run":           {trace{extent: extent{First: []byte("d"), Last: []byte("e"), From: 19, Until: 30}, run: 2}, false, true},
		"the same run":          {trace{extent: written, run: 1}, false, false},
		"other keys":            {trace{extent: extent{First: []byte("e"), Last: []byte("e"), From: 10, Until: 20}, run: 2}, false, false},
		"other times":           {trace{extent: extent{First: []byte("b"), Last: []byte("d"), From: 20, Until: 30}, run: 2}, false, false},
		"no cells":              {trace{extent: extent{}, run: 2}, false, false},
		"timestamps of a run's": {trace{extent: written, run: 2}, true, false},
		"newer timestamps":      {trace{extent: extent{First: []byte("d"), Last: []byte("e"), Reserved: 2}, run: 2}, true, true},
	} {
		own := written
		if c.chosen {
			own = extent{First: written.First, Last: written.Last, Chosen: true}
		}
		testkit.Equal(t, name, c.earlier.outranks(&own, cellRuns{1, 1}), c.again)
	}
}

// B1067. The model is the files' lines in order. Each run mends one file, which was missing, had a bad header or had a bad line.
// The last is mended with more lines than were provided for. Only then may a later file's cells get a second version.
func TestBugAMendedFileWithNoTimestampsIsNewerThanLaterOnes(t *testing.T) {
	r, dice, dir := newRig(t), testkit.Rand(t), t.TempDir()
	job, texts := r.job("t", CSV), make([]string, 9)
	var paths []string
	write := func(i int, text string) { testkit.Check(t, os.WriteFile(paths[i], []byte(text), 0o600)) }
	for i := range texts {
		paths = append(paths, filepath.Join(dir, fmt.Sprint(i)))
		texts[i] = fmt.Sprintf("key,f:v\nall,%[1]d\nk%[2]d,%[1]d\nown%[1]d,%[1]d\n", i, dice.IntN(3))
		if i != 1 {
			write(i, texts[i])
		}
	}
	write(2, "key,nofamily:v\na,1\n")
	write(4, texts[4]+"a,1,2\n")
	write(5, texts[5]+"a,1,2\n")
	write(6, texts[6]+"a,1,2\n")
	run := func() error {
		fl := &Files{Job: job, Paths: paths, OnFailure: func(string, error) {}}
		fl.Begin = func(string) (*Import, error) {
			return &Import{Job: Job{Table: "t", Format: CSV}, Timestamp: tern.ServerTime, OnBad: func(int64, int64, error) {}}, nil
		}
		fl.Judge = func(_ string, im *Import) error {
			if im.BadLines.Load() > 0 {
				return errors.New("it has bad lines")
			}
			return nil
		}
		defer func() { job.Resume = true }()
		return fl.Run(t.Context())
	}
	versions := func(key string) (values []string) {
		row, err := r.client.Table("t").Get(t.Context(), []byte(key))
		testkit.Check(t, err)
		for _, c := range slices.Backward(row.Cells) {
			values = append(values, string(c.Value))
		}
		return values
	}
	for _, i := range append(dice.Perm(6), 6) {
		if run() == nil {
			t.Fatal("an import of broken files succeeded")
		}
		if slices.Contains([]int{1, 2, 4, 5}, i) {
			write(i, texts[i])
		}
	}
	testkit.Equal(t, "the versions", strings.Join(versions("all"), " "), "0 1 2 3 4 4 5 5 6 7 8")

	write(6, texts[6]+strings.Repeat("all,6\n", 2*leastSpareMicros))
	testkit.Check(t, run())
	newest := map[string]string{}
	for _, text := range texts {
		for _, line := range strings.Fields(text)[1:] {
			key, value, _ := strings.Cut(line, ",")
			newest[key] = value
		}
	}
	for key, want := range newest {
		all := versions(key)
		testkit.Equal(t, key, all[len(all)-1], want)
	}
}
