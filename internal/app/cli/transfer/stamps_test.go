package transfer

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
)

// after is an empty input that lets a test act between two others.
func after(act func()) io.Reader { return readerFunc(func() error { act(); return io.EOF }) }

func (r rig) awaitCells(table string, n int) {
	for len(r.cells(table)) < n {
		time.Sleep(2 * time.Millisecond)
	}
	time.Sleep(2 * time.Millisecond)
}

func TestAStreamIsStampedAsItIsReadAndResumesWithTheSameStamps(t *testing.T) {
	r := newRig(t)
	job := r.job("t", CSV)
	var progress []byte
	in := io.MultiReader(
		strings.NewReader("key,f:a\n1,x\n"), after(func() { r.awaitCells("t", 1) }),
		strings.NewReader("1,y\n"), after(func() { r.awaitCells("t", 2) }),
		strings.NewReader("2,z\n"), after(func() {
			r.awaitCells("t", 3)
			progress, _ = os.ReadFile(job.ProgressFile) // As a kill would leave it.
		}))
	testkit.Check(t, (&Import{Job: job, Timestamp: tern.ServerTime, Stream: true}).Run(t.Context(), in))
	want := r.cells("t")

	testkit.Check(t, os.WriteFile(job.ProgressFile, progress, 0o600))
	job.Resume = true
	_, err := r.importText(&Import{Job: job, Timestamp: tern.ServerTime, Stream: true}, "key,f:a\n1,x\n1,y\n2,z\n3,more\n")
	if got := r.cells("t"); err != nil || len(got) != 4 || !slices.Equal(got[:3], want) {
		t.Errorf("the first run gave %q, and the second %q, %v", want, got, err)
	}
}

func TestAnImportStopsOnceItsTimestampHasExpired(t *testing.T) {
	r := newRig(t)
	im := &Import{Job: r.job("t", CSV), Timestamp: tern.At(time.Now().Add(-2 * time.Hour))}
	testkit.Check(t, r.client.AlterTable(t.Context(), "t", tern.SetRule("f", tern.Rule{MaxAge: time.Hour})))
	if _, err := r.importText(im, "key,f:a\n1,x\n"); !errors.Is(err, errTooOld) || im.Cells.Load() != 0 {
		t.Errorf("it counted %d cells: %v", im.Cells.Load(), err)
	}
	_, err := r.importText(im, "key,timestamp,f:a,g:a\n1,2020-01-01T00:00:00Z,x,y\n2,,,y\n")
	if err != nil || im.Expired.Load() != 1 || len(r.cells("t")) != 2 {
		t.Errorf("it counted %d cells as expired, and wrote %q: %v", im.Expired.Load(), r.cells("t"), err)
	}
}

func TestAnImportWritesNothingToALaterTable(t *testing.T) {
	r := newRig(t)
	im := &Import{Job: r.job("t", CSV)}
	replace := after(func() {
		r.awaitCells("t", 1)
		testkit.Check(t, r.client.DropTable(t.Context(), "t"))
		r.job("t", CSV)
	})
	err := im.Run(t.Context(), io.MultiReader(strings.NewReader("key,f:a\n1,x\n"), replace, strings.NewReader("2,y\n")))
	if got := r.cells("t"); err == nil || len(got) != 0 {
		t.Errorf("the later table has %q: %v", got, err)
	}
}

// Lines that are left in a pipe are read at once later. They then have nearly the same timestamp.
func TestAStreamIsReadOnWhileItsWritesWait(t *testing.T) {
	r := newRig(t)
	const lines = 300
	job, allRead := r.job("t", CSV), make(chan struct{})
	text, in := "key,f:a\nbad\n", []io.Reader{strings.NewReader("key,f:a\nbad\n")}
	for i := range lines {
		line := fmt.Sprintf("1,%d\n", i)
		text, in = text+line, append(in, after(func() { time.Sleep(time.Millisecond) }), strings.NewReader(line))
	}
	var progress []byte
	in = append(in, after(func() {
		close(allRead)
		r.awaitCells("t", lines)
		progress, _ = os.ReadFile(job.ProgressFile) // As a kill would leave it.
	}))
	im := &Import{Job: job, Timestamp: tern.ServerTime, Stream: true, OnBad: func(int64, int64, error) {
		select { // This holds the writes up, as a recovery does.
		case <-allRead:
		case <-time.After(time.Minute):
			t.Error("the input was not read meanwhile")
		}
	}}
	testkit.Check(t, im.Run(t.Context(), io.MultiReader(in...)))
	want := r.cells("t")

	testkit.Check(t, os.WriteFile(job.ProgressFile, progress, 0o600))
	job.Resume = true
	_, err := r.importText(&Import{Job: job, Timestamp: tern.ServerTime, Stream: true}, text)
	if got := r.cells("t"); err != nil || !slices.Equal(got, want) {
		t.Errorf("the first run gave %q, and the second %q, %v", want, got, err)
	}
}

func TestARunThatResumesCountsTheExpiredCellsOfTheEarlierOne(t *testing.T) {
	r := newRig(t)
	job := r.job("t", CSV)
	testkit.Check(t, r.client.AlterTable(t.Context(), "t", tern.SetRule("f", tern.Rule{MaxAge: time.Hour})))
	const text = "key,timestamp,f:a\n1,2020-01-01T00:00:00Z,x\n2,2020-01-01T00:00:00Z,y"
	if _, err := r.importText(&Import{Job: job, Pipe: true}, text); !errors.Is(err, errNoLineEnd) {
		t.Fatal(err)
	}
	job.Resume = true
	im := &Import{Job: job}
	if _, err := r.importText(im, text); err != nil || im.Expired.Load() != 2 {
		t.Errorf("it counted %d cells as expired: %v", im.Expired.Load(), err)
	}
}

// The lines gather in a pipe, as they do while an import is paused or has read as far ahead as it may.
func TestBugLinesThatWaitInAPipeReplaceEachOther(t *testing.T) {
	r := newRig(t)
	out, in, err := os.Pipe()
	testkit.Check(t, err)
	defer func() { _ = out.Close() }()
	for _, line := range []string{"key,f:a\n", "1,x\n", "1,y\n"} {
		_, err := in.WriteString(line)
		testkit.Check(t, err)
		time.Sleep(5 * time.Millisecond)
	}
	testkit.Check(t, in.Close())
	testkit.Check(t, (&Import{Job: r.job("t", CSV), Timestamp: tern.ServerTime, Stream: true}).Run(t.Context(), out))
	if got := r.cells("t"); len(got) != 2 {
		t.Errorf("two lines that were made 5 ms apart left %q", got)
	}
}

// The second run gets the text in other pieces, and must write the same versions.
func TestLinesThatAreReadAtOnceAreVersionsInOrderAndResumeAsSuch(t *testing.T) {
	r := newRig(t)
	const lines = 2500 // More than a millisecond has microseconds.
	job, text := r.job("t", CSV), "key,f:a\n"
	for i := range lines {
		text += fmt.Sprintf("1,%d\n", i)
	}
	var progress []byte
	in := io.MultiReader(strings.NewReader(text[:len(text)/2]), strings.NewReader(text[len(text)/2:]), after(func() {
		r.awaitCells("t", lines)
		time.Sleep(saveEvery + saveEvery/2)
		progress, _ = os.ReadFile(job.ProgressFile) // As a kill would leave it.
	}))
	testkit.Check(t, (&Import{Job: job, Timestamp: tern.ServerTime, Stream: true}).Run(t.Context(), in))
	row, err := r.client.Table("t").Get(t.Context(), []byte("1"))
	testkit.Check(t, err)
	for i, c := range row.Cells {
		if want := fmt.Sprint(lines - 1 - i); string(c.Value) != want {
			t.Fatalf("version %d is %q, and should be %q", i, c.Value, want)
		}
	}
	want := r.cells("t")

	testkit.Check(t, os.WriteFile(job.ProgressFile, progress, 0o600))
	job.Resume = true
	err = (&Import{Job: job, Timestamp: tern.ServerTime, Stream: true}).Run(t.Context(), iotest.OneByteReader(strings.NewReader(text)))
	if got := r.cells("t"); err != nil || !slices.Equal(got, want) {
		t.Errorf("the first run gave %d cells, and the second %d, %v", len(want), len(got), err)
	}
}
