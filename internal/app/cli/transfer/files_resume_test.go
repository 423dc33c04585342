package transfer

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/gateway/mapping"
)

// fileSet is readings in several files, which are imported again and again.
type fileSet struct {
	rig
	files    Job
	paths    []string
	times    mapping.Times
	force    bool
	failures string // Of the last run.
}

func newFileSet(t *testing.T, lines ...string) *fileSet {
	s, dir := &fileSet{rig: newRig(t)}, t.TempDir()
	for i, text := range lines {
		s.paths = append(s.paths, filepath.Join(dir, fmt.Sprint(i)))
		s.write(i, text)
	}
	s.files = s.job("t", CSV)
	return s
}

func (s *fileSet) write(i int, lines string) {
	testkit.Check(s, os.WriteFile(s.paths[i], []byte("id,time,v\n"+lines), 0o600))
}

func (s *fileSet) run() error {
	s.failures, s.files.ProgressFile = "", FilesProgress(s.paths[0], "t")
	fl := &Files{Job: s.files, Paths: s.paths, Force: s.force, OnFailure: func(_ string, why error) { s.failures += why.Error() }}
	fl.Begin = func(string) (*Import, error) {
		m, err := mapping.New("{id}", "time", "f", s.times)
		return &Import{
			Job:      Job{Table: "t", Format: s.files.Format},
			Readings: &Readings{Mapping: m}, Times: s.times, OnNote: func(string) {}, OnBad: func(int64, int64, error) {},
		}, err
	}
	fl.Judge = func(_ string, im *Import) error {
		if im.BadLines.Load() > 0 {
			return errors.New("it has bad lines")
		}
		return nil
	}
	s.files.Resume = true
	return fl.Run(s.Context())
}

func (s *fileSet) mustFailWith(phrase string) {
	s.Helper()
	if err := s.run(); err == nil || !strings.Contains(err.Error()+s.failures, phrase) {
		s.Fatalf("the import gave %v, and its files %q", err, s.failures)
	}
}

// B1255.
func TestBugFilesDoNotResumeWithAFlagThatWouldReadAFinishedOneOtherwise(t *testing.T) {
	s := newFileSet(t, "a,1800000000,1\n", "b,1800000000,1,2,3\n")
	s.times.Unit = "s"
	s.mustFailWith("bad lines")
	s.write(1, "b,1800000000,1\n")
	s.times.Unit = "ms"
	s.paths = s.paths[:1]
	s.mustFailWith("other flags (--time-unit: s)")
	s.times.Unit = "s"
	testkit.Check(t, s.run())
}

// B1256.
func TestBugAFinishedFileIsNotWrittenAgainAfterADrop(t *testing.T) {
	s := newFileSet(t, "a,1,2,3,4\n", "b,1800000000s,1\nc,1800000000s,1\n")
	s.mustFailWith("bad lines")
	testkit.Check(t, s.client.DropRows(t.Context(), "t", tern.Prefix([]byte("b"))))
	s.write(0, "a,1800000000s,1\nd,1800000000s,1\n")
	for _, s.force = range []bool{true, false} {
		s.mustFailWith("could bring dropped rows back")
	}
	testkit.Equal(t, "the cells", fmt.Sprint(s.cells("t")), "[a f:v@1800000000000000=1 c f:v@1800000000000000=1 d f:v@1800000000000000=1]")
}

// B1256.
func TestBugAMendedFileIsNotWrittenAgainAfterADrop(t *testing.T) {
	s := newFileSet(t, "a,1800000000s,1\nb,1,2,3,4\n", "c,1900000000s,1\n")
	s.mustFailWith("bad lines")
	testkit.Check(t, s.client.DropRows(t.Context(), "t", tern.Prefix([]byte("a"))))
	s.write(0, "a,1800000000s,1\nb,1800000000s,1\n")
	s.force = true
	s.mustFailWith("import just its mended lines")
	testkit.Equal(t, "the cells", fmt.Sprint(s.cells("t")), "[c f:v@1900000000000000=1]")
}

// B1255.
func TestWhichFlagsMayBeAddedForAFinishedFile(t *testing.T) {
	flags := func(family string, c mapping.Case, timestamp tern.Timestamp) map[string]string {
		m, err := mapping.New("{id}", "time", family, mapping.Times{})
		testkit.Check(t, err)
		m.SetCase(c)
		return (&Import{Readings: &Readings{Mapping: m}, Timestamp: timestamp}).flags()
	}
	f := finishedFile{Written: extent{First: []byte("a")}, Flags: flags("", mapping.ByFormat, tern.ServerTime)}
	testkit.Check(t, f.checkFlags(flags("f", mapping.ByFormat, 1000), ""))
	testkit.Equal(t, "that --lower-case is refused", f.checkFlags(flags("", mapping.LowerCase, tern.ServerTime), "") != nil, true)
}

// B1259.
func TestBugFilesThatHaveLostTheirFirstAreToldWhereTheirProgressIs(t *testing.T) {
	s := newFileSet(t, "a,1,2,3,4\n", "b,1800000000s,1\n")
	s.mustFailWith("bad lines")
	kept := s.files.ProgressFile
	s.paths = s.paths[1:]
	s.mustFailWith("add --progress-file " + kept)
}

func TestBugAFinishedFileThatIsWrittenAgainUndoesADelete(t *testing.T) {
	s := newFileSet(t, "a,1,2,3,4\n", "b,1800000000s,1\n")
	s.mustFailWith("bad lines")
	testkit.Check(t, s.client.Table("t").Apply(t.Context(), []byte("b"), tern.DeleteRow()))
	s.write(0, "a,1800000000s,1\nc,1800000000s,1\n")
	testkit.Check(t, s.run())
	if cells := s.cells("t"); len(cells) != 2 {
		testkit.KnownBug(t, 1256)("the table has %q", cells)
	}
}

// The second and third file are read side by side, so neither finds the other's column in the table.
func TestBugFilesSideBySideAddColumnsThatDifferOnlyInCase(t *testing.T) {
	s := newFileSet(t, "", "", "")
	s.files.Format = JSONLines
	for i, column := range []string{"fuel", "Speed", "speed"} {
		testkit.Check(t, os.WriteFile(s.paths[i], fmt.Appendf(nil, `{"id":"k%d","time":"1800000000s",%q:1}`, i, column), 0o600))
	}
	if err := s.run(); err == nil {
		testkit.KnownBug(t, 1265)("the table has %q", s.cells("t"))
	}
}
