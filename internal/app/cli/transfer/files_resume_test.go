package transfer

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/gateway/mapping"
)

// fileSet is readings in several files, which are imported again and again.
type fileSet struct {
	rig
	files     Job
	paths     []string
	times     mapping.Times
	timeField string
	maxBad    int64
	force     bool
	failures  string // Of the last run.
}

func newFileSet(t *testing.T, lines ...string) *fileSet {
	s, dir := &fileSet{rig: newRig(t), timeField: "time"}, t.TempDir()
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

func (s *fileSet) begin(string) (*Import, error) {
	m, err := mapping.New("{id}", s.timeField, "f", s.times)
	return &Import{
		Job:      Job{Table: "t", Format: s.files.Format},
		Readings: &Readings{Mapping: m}, Times: s.times, Timestamp: tern.ServerTime, MaxBad: s.maxBad,
		OnNote: func(string) {}, OnBad: func(int64, int64, error) {},
	}, err
}

func (s *fileSet) run() error {
	s.failures, s.files.ProgressFile = "", FilesProgress(s.paths[0], "t")
	fl := &Files{Job: s.files, Paths: s.paths, Force: s.force, OnFailure: func(_ string, why error) { s.failures += why.Error() }}
	fl.Begin = s.begin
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
	s.write(0, "a,1800000000s,1\nc,1800000000s,0\nd,1800000000s,1\n")
	for _, s.force = range []bool{true, false} {
		s.mustFailWith("could bring dropped rows back")
	}
	testkit.Equal(t, "the cells", fmt.Sprint(s.cells("t")), "[a f:v@1800000000000000=1 c f:v@1800000000000000=0 d f:v@1800000000000000=1]")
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

// B1256.
func TestBugADropDoesNotFailAFinishedFileThatHasLostNoCell(t *testing.T) {
	s := newFileSet(t, "a,1,2,3,4\n", "b,1800000000s,1\nc,1800000000s,1\n")
	s.mustFailWith("bad lines")
	testkit.Check(t, s.client.DropRows(t.Context(), "t", tern.Prefix([]byte("b"))))
	s.write(0, "a,1800000000s,1\nd,1800000000s,1\n")
	s.force = true
	testkit.Check(t, s.run())
	testkit.Equal(t, "the cells", fmt.Sprint(s.cells("t")), "[a f:v@1800000000000000=1 c f:v@1800000000000000=1 d f:v@1800000000000000=1]")
}

// B1256. The model is each column's newest value. A file that is mended writes its own cells, which get the values of the last file
// in the table that has them. All others keep the deletes and corrections that are made between the runs.
func TestBugAMendedFileUndoesNoChangeOfACellThatItLacks(t *testing.T) {
	for _, timeField := range []string{"time", mapping.NoTime} {
		t.Run(timeField, func(t *testing.T) {
			const files, rows = 10, 12
			s, dice := newFileSet(t, make([]string, files)...), testkit.Rand(t)
			s.timeField = timeField
			texts, cells, isWritten := make([]string, files), make([][]string, files), make([]bool, files)
			for i := range files {
				for _, row := range dice.Perm(rows)[:5] {
					column := dice.IntN(2)
					texts[i] += fmt.Sprintf("k%d,1800000000s,%s\n", row, []string{fmt.Sprint(i, ","), fmt.Sprint(",", i)}[column])
					cells[i] = append(cells[i], fmt.Sprintf("k%d %c", row, "vw"[column]))
				}
			}
			model, table := map[string]string{}, s.client.Table("t")
			mend := func(i int) {
				testkit.Check(t, os.WriteFile(s.paths[i], []byte("id,time,v,w\n"+texts[i]), 0o600))
				isWritten[i] = true
				for later := i; later < files; later++ {
					for _, c := range cells[later] {
						if isWritten[later] && slices.Contains(cells[i], c) {
							model[c] = fmt.Sprint(later)
						}
					}
				}
			}
			s.paths = append(s.paths, "missing") // So every run can be resumed.
			for i := range files {
				mend(i)
			}
			for range 8 {
				s.mustFailWith("1 of 11 files")
				got := map[string]string{}
				for c, err := range table.ScanCells(t.Context(), tern.All(), tern.Where(tern.Chain(tern.QualifierMatches("[vw]"), tern.Newest(1)))) {
					testkit.Check(t, err)
					got[fmt.Sprintf("%s %s", c.Key, c.Qualifier)] = string(c.Value)
				}
				testkit.Equal(t, "the newest values", fmt.Sprint(got), fmt.Sprint(model))
				deleted, corrected := fmt.Sprint("k", dice.IntN(rows)), fmt.Sprint("k", dice.IntN(rows))
				testkit.Check(t, table.Apply(t.Context(), []byte(deleted), tern.DeleteRow()))
				delete(model, deleted+" v")
				delete(model, deleted+" w")
				correction := []tern.Mutation{tern.DeleteColumn("f", []byte("v")), tern.Put("f", []byte("v"), 1800000000000000, []byte("corrected"))}
				if timeField == mapping.NoTime {
					correction[1] = tern.Put("f", []byte("v"), 1000, []byte("corrected"))
				}
				testkit.Check(t, table.Apply(t.Context(), []byte(corrected), correction...))
				model[corrected+" v"] = "corrected"
				i := dice.IntN(files)
				texts[i] += "\n"
				mend(i)
			}
		})
	}
}

// B1256. The mended file's list of cells outlasts both the run that wrote them, and the text that had them.
func TestBugAFileIsRepairedThoughTheRunThatReplacedItsCellStopped(t *testing.T) {
	s := newFileSet(t, "a,1,2,3,4\n", "b,1800000000s,1\nc,1800000000s,1\n")
	s.mustFailWith("bad lines")
	testkit.Check(t, s.client.Table("t").Apply(t.Context(), []byte("c"), tern.DeleteRow()))
	s.write(0, "b,1800000000s,0\n")
	testkit.Check(t, os.Rename(s.paths[1], s.paths[1]+".away"))
	s.mustFailWith("no such file")
	testkit.Check(t, os.Rename(s.paths[1]+".away", s.paths[1]))
	s.write(0, "a,1800000000s,00\n")
	testkit.Check(t, s.run())
	testkit.Equal(t, "the cells", fmt.Sprint(s.cells("t")), "[a f:v@1800000000000000=00 b f:v@1800000000000000=1]")
	left, err := os.ReadDir(filepath.Dir(s.paths[0]))
	testkit.Check(t, err)
	testkit.Equal(t, "the files that are left", len(left), 2)
}

// B1292. The first file gets timestamps in the second run, and writes the common cell with those in the third. The second file is repaired between.
func TestBugACellWithTheTimestampOfAnEarlierRunHidesNoneOfARepairedFile(t *testing.T) {
	const start = "a,,0\nz,,0\n"
	blank := strings.Repeat("\n", chunkBytes)
	for name, texts := range map[string][2]string{
		"a spare":       {start + "m,1,2,3,4\n", start + "m,,0\n"},
		"a reservation": {start + blank + "m,1,2,3,4\n", start + blank + "m,,0\n"}, // It breaks off, and goes on.
	} {
		t.Run(name, func(t *testing.T) {
			s := newFileSet(t, "a,,0\n", "m,,1\n")
			s.timeField, s.paths = mapping.NoTime, append(s.paths, "missing")
			s.mustFailWith("1 of 3 files")
			if name == "a reservation" {
				s.maxBad = 1
			}
			s.write(0, texts[0])
			s.mustFailWith("2 of 3 files")
			s.write(0, texts[1])
			s.mustFailWith("1 of 3 files")
			testkit.Equal(t, "the newest value", s.newest("m"), "1")
		})
	}
}

func (s *fileSet) newest(key string) string {
	row, err := s.client.Table("t").Get(s.Context(), []byte(key), tern.Where(tern.Newest(1)))
	testkit.Check(s, err)
	value, _ := row.Value("f", []byte("v"))
	return string(value)
}

// B1294. The second file's progress is put back to what a kill in its first second leaves: timestamps, and no bytes.
func TestBugAFileThatHadOnlyReservedItsTimestampsStillWins(t *testing.T) {
	s := newFileSet(t, "a,,0\n", "m,,1\n"+strings.Repeat("\n", chunkBytes)+"z,1,2,3\n")
	s.timeField, s.maxBad = mapping.NoTime, 1
	s.mustFailWith("1 of 2 files")
	progress := (&Files{Job: s.files}).progressOf(s.paths[1])
	var saved checkpoint
	testkit.Check(t, json.Unmarshal(contentOf(t, progress), &saved))
	testkit.Equal(t, "whether it has reserved timestamps", len(saved.Reserved) > 0, true)
	saved.Bytes, saved.CRC, saved.Cells, saved.Written = 0, 0, 0, extent{Reserved: saved.Written.Reserved}
	testkit.Check(t, (&Job{ProgressFile: progress}).save(saved))
	s.write(0, "a,,0\nm,,0\n")
	s.write(1, "m,,1\n")
	testkit.Check(t, s.run())
	testkit.Equal(t, "the newest value", s.newest("m"), "1")
}

// B1299. The second file's progress is that of a kill just before it reserved its timestamp, which the table has left free.
func TestBugAFileThatHadOnlyChosenItsTimestampStillWins(t *testing.T) {
	s := newFileSet(t, "a,,0\n", "")
	s.timeField, s.paths = mapping.NoTime, append(s.paths, "missing")
	im, err := s.begin("")
	testkit.Check(t, err)
	now, err := s.client.Time(t.Context())
	testkit.Check(t, err)
	saved := checkpoint{Version: checkpointVersion, Job: im.job(), Timestamp: now/1000*1000 - 1000, Run: 1}
	s.mustFailWith("1 of 3 files")
	testkit.Check(t, (&Job{ProgressFile: (&Files{Job: s.files}).progressOf(s.paths[1])}).save(saved))
	s.write(0, "a,,0\nm,,0\n")
	s.write(1, "m,,1\n")
	s.mustFailWith("1 of 3 files")
	testkit.Equal(t, "the newest value", s.newest("m"), "1")
}

// B1293. The user is told to import the second file by itself, which would replace the third's cell.
func TestBugAfterADropTheFilesAfterABlockedOneAreNamedToo(t *testing.T) {
	s := newFileSet(t, "a,1,2,3,4\n", "b,1800000000s,1\nc,1800000000s,1\n", "c,1800000000s,2\n", "d,1800000000s,3\n")
	s.mustFailWith("bad lines")
	testkit.Check(t, s.client.DropRows(t.Context(), "t", tern.Prefix([]byte("x"))))
	s.write(0, "b,1800000000s,0\n")
	s.force = true
	s.mustFailWith("3 of 4 files")
	testkit.Equal(t, "what is said of them", s.failures, errOvertakenAndDropped.Error()+errAfterBlocked.Error()+errAfterBlocked.Error())
}

// B1350. The mended line's key is beyond all that the first file has written.
func TestBugAFileThatHasTheCellOfAMendedLineIsNamedAfterADrop(t *testing.T) {
	s := newFileSet(t, "a,1800000000s,0\nm,1,2,3,4\n", "m,1800000000s,1\n")
	s.mustFailWith("bad lines")
	testkit.Check(t, s.client.DropRows(t.Context(), "t", tern.Prefix([]byte("a"))))
	s.write(0, "a,1800000000s,0\nm,1800000000s,0\n")
	s.force = true
	s.mustFailWith("2 of 2 files")
	testkit.Equal(t, "whether the second is named", strings.HasSuffix(s.failures, errAfterBlocked.Error()), true)
}

// B1354. The first file's mended line has a cell of the second.
func TestBugOfTwoMendedFilesTheLaterIsImportedWholeAfterADrop(t *testing.T) {
	s := newFileSet(t, "a,1800000000s,0\nm,1,2,3,4\n", "m,1800000000s,1\nz,1,2,3,4\n")
	s.mustFailWith("bad lines")
	testkit.Check(t, s.client.DropRows(t.Context(), "t", tern.Prefix([]byte("x"))))
	s.write(0, "a,1800000000s,0\nm,1800000000s,0\n")
	s.write(1, "m,1800000000s,1\nz,1800000000s,1\n")
	s.force = true
	s.mustFailWith("2 of 2 files")
	testkit.Equal(t, "how many may have just their mended lines imported", strings.Count(s.failures, "just its mended lines"), 1)
	testkit.Equal(t, "whether the second must be imported whole", strings.HasSuffix(s.failures, "so that it still wins, and repeat the drops"), true)
}

// As after a run of Tern 0.2.0, which kept no lists.
func TestAFileIsWrittenAgainWholeIfAnEarlierOneHasNoListOfCells(t *testing.T) {
	s := newFileSet(t, "a,1,2,3,4\n", "b,1800000000s,1\n")
	s.mustFailWith("bad lines")
	s.write(0, "b,1800000000s,0\n")
	testkit.Check(t, os.Rename(s.paths[1], s.paths[1]+".away"))
	s.mustFailWith("no such file")
	testkit.Check(t, os.Rename(s.paths[1]+".away", s.paths[1]))
	testkit.Check(t, os.Remove((&Files{Job: s.files}).cellsOf(s.paths[0])))
	testkit.Check(t, s.run())
	testkit.Equal(t, "the cells", fmt.Sprint(s.cells("t")), "[b f:v@1800000000000000=1]")
}

func TestAnIndexOfCellsKeepsTheLastRunsAsItGrows(t *testing.T) {
	var index cellIndex
	defer index.close()
	dice, dir, model := testkit.Rand(t), t.TempDir(), map[uint64]cellRuns{}
	var files []trace
	for i := range 20 {
		files = append(files, trace{cells: filepath.Join(dir, fmt.Sprint(i))})
		list, err := openCellList(files[i].cells)
		testkit.Check(t, err)
		for range dice.IntN(1 + i*i) {
			hash, runs := uint64(dice.IntN(2000)), cellRuns{1 + dice.IntN(5), dice.IntN(5)}
			list.add(hash, runs)
			model[hash] = cellRuns{max(model[hash].written, runs.written), max(model[hash].reserved, runs.reserved)}
		}
		testkit.Check(t, errors.Join(list.sync(), list.file.Close(), index.extend(t.Context(), files)))
		for hash := range uint64(2000) {
			testkit.Equal(t, "a cell's last runs", index.lastRuns(hash), model[hash])
		}
	}
}

// B1265. The second and third file are read side by side.
func TestBugFilesSideBySideAddNoColumnsThatDifferOnlyInCase(t *testing.T) {
	s := newFileSet(t, "", "", "")
	s.files.Format = JSONLines
	for i, column := range []string{"fuel", "Speed", "speed"} {
		testkit.Check(t, os.WriteFile(s.paths[i], fmt.Appendf(nil, `{"id":"k%d","time":"1800000000s",%q:1}`, i, column), 0o600))
	}
	s.mustFailWith("bad lines")
	testkit.Equal(t, "the cells", fmt.Sprint(s.cells("t")), "[k0 f:fuel@1800000000000000=1 k1 f:Speed@1800000000000000=1]")
}

// B1295.
func TestBugAFileThatIsStoppedAsItWaitsForEarlierColumnsWritesNone(t *testing.T) {
	r := newRig(t)
	m, err := mapping.New("{id}", "time", "f", mapping.Times{})
	testkit.Check(t, err)
	earlier := newTurn(nil, 1, make([]trace, 1), false)
	earlier.passedAll()
	earlier.halts = true
	close(earlier.ended)
	for i := range 20 { // A file that is known to lack the row need not be waited for.
		im := &Import{Job: r.job(fmt.Sprint("t", i), JSONLines), Readings: &Readings{Mapping: m}, OnNote: func(string) {}}
		im.turn = newTurn([]*turn{earlier}, 1, make([]trace, 2), false)
		if _, err := r.importText(im, `{"id":"k","time":"1800000000s","speed":1}`); !errors.Is(err, errHalted) || len(r.cells(im.Table)) > 0 {
			t.Fatalf("the import gave %v, and the cells %q", err, r.cells(im.Table))
		}
	}
}

// B1298. The second file writes in the third run with its spare from the first. The first file's spare is from the second.
func TestBugAFileThatHasUsedAnOldSpareStillWins(t *testing.T) {
	s := newFileSet(t, "a,,0\n", "m,1,2,3\n")
	s.timeField, s.paths = mapping.NoTime, append(s.paths, "missing")
	s.mustFailWith("2 of 3 files")
	testkit.Check(t, os.WriteFile(s.paths[0], []byte("no header"), 0o600))
	s.mustFailWith("3 of 3 files")
	s.write(1, "m,,1\n")
	s.mustFailWith("2 of 3 files")
	s.write(0, "a,,0\nm,,0\n")
	s.mustFailWith("1 of 3 files")
	testkit.Equal(t, "the newest value", s.newest("m"), "1")
}

// The model is that the last file with a row wins. Between the runs files grow, get a bad line, break off, go missing, and are mended.
func TestOfFilesThatKeepChangingTheLaterWins(t *testing.T) {
	for _, timeField := range []string{"time", mapping.NoTime} {
		t.Run(timeField, func(t *testing.T) {
			const files = 5
			s, dice := newFileSet(t, make([]string, files)...), testkit.Rand(t)
			s.timeField, s.maxBad, s.paths = timeField, 2, append(s.paths, "missing")
			texts, winners := make([]string, files), map[string]int{}
			flaws := []string{"", "", "a,1,2,3\n", "a,1,2,3\na,1,2,3\n"}
			for round := range 4 {
				for range 4 {
					for range 2 {
						i, key := dice.IntN(files), fmt.Sprint("k", round, dice.IntN(3))
						texts[i], winners[key] = texts[i]+fmt.Sprintf("%s,1800000000s,%d\n", key, i), max(winners[key], i)
						flaw := flaws[dice.IntN(len(flaws))]
						if flaw != "" { // A run breaks off at the start of a chunk.
							texts[i] += strings.Repeat(" ", chunkBytes) + "\n"
						}
						if s.write(i, texts[i]+flaw); dice.IntN(8) == 0 {
							testkit.Check(t, os.Remove(s.paths[i]))
						}
					}
					s.mustFailWith("are not wholly imported")
				}
				for _, i := range dice.Perm(files) {
					if text, _ := os.ReadFile(s.paths[i]); string(text) != "id,time,v\n"+texts[i] {
						s.write(i, texts[i])
						s.mustFailWith("are not wholly imported")
					}
				}
				s.mustFailWith("1 of 6 files")
				for key, winner := range winners {
					testkit.Equal(t, key, s.newest(key), fmt.Sprint(winner))
				}
			}
		})
	}
}
