package transfer

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/go-json-experiment/json"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/gateway/mapping"
)

// Files imports several files as if one after another, so that of two values for a cell and timestamp the later file's wins.
//
// Each file has an Import with a progress file of its own. A file that is finished is first added to a list, and only then
// loses its progress. So no run that resumes writes it again, which could give its cells a second version, or undo a correction.
type Files struct {
	Job   // Its Format is unused. The names of all the progress files begin with its ProgressFile.
	Paths []string
	Force bool // As in Import.
	// Begin returns the import of a file, with Table and Format as its Job. Several calls may run at once.
	Begin func(path string) (*Import, error)
	// Judge is given an import that has come to its end. It returns what was amiss, such as bad lines. One call runs at a time.
	Judge func(path string, im *Import) error
	// OnFailure hears of each file that is not wholly in the table, also if an earlier run found so.
	OnFailure func(path string, why error)

	// Done counts the files that are wholly in the table, and Skipped those of them that an earlier run imported.
	Done, Skipped, Failed atomic.Int64

	gauge    atomic.Pointer[func() (done float64, cells int64)]
	list     *os.File
	listing  sync.Mutex // Is held to judge a file and add it to the list.
	finished map[string]finishedFile
	run      int
	dropped  int       // As in checkpoint.
	replaced cellIndex // Only the repair that runs uses it.
}

// finishedFile is a line of the list. A later one for the same path replaces it.
type finishedFile struct {
	Path     []byte `json:"path"` // Absolute.
	Size     int64  `json:"size"`
	Modified int64  `json:"modified_ns"`
	Amiss    string `json:"amiss,omitempty"`
	Job      string `json:"job,omitempty"` // With Amiss, which other flags may mend.
	Written  extent `json:"written,omitzero"`
	// Flags are those that gave its cells their meaning.
	Flags map[string]string `json:"flags,omitempty"`
	// These are the runs that wrote its first line and its last.
	Began int `json:"began,omitzero"`
	Ended int `json:"ended,omitzero"`
	// Repaired is the last run that has written again what earlier files had replaced.
	Repaired int `json:"repaired,omitzero"`
	// Spare is set if it failed. A file that has never been finished has a line only for this, with a Size of -1.
	Spare spare `json:"spare,omitzero"`
}

// checkFlags fails if the file's cells in the table are not what it says now. A flag may be added if it settles what the file did not leave in doubt.
func (f *finishedFile) checkFlags(now map[string]string, progressFile string) error {
	for _, name := range slices.Sorted(maps.Keys(f.Flags)) {
		if f.Written.First != nil && cmp.Or(now[name], "none") != f.Flags[name] {
			return fmt.Errorf("an earlier run imported it with other flags (%s: %s), and those cells are still in the table: "+
				"give the same, or drop them and delete %s to start afresh", name, f.Flags[name], progressFile)
		}
	}
	return nil
}

// flags returns those that say what a text means, without the ones that were left open.
func (im *Import) flags() map[string]string {
	flags := map[string]string{
		"mapping":     "none",
		"--time-unit": im.Times.Unit, "--date-order": im.Times.Order, "--decimal": im.Decimal,
		"escapes": map[Escapes]string{Literal: "--literal", Escaped: "--escaped"}[im.Escapes],
	}
	if im.Timestamp != tern.ServerTime {
		flags["--timestamp"] = fmt.Sprint(int64(im.Timestamp))
	}
	if im.Times.Zone != nil {
		flags["--time-zone"] = im.Times.Zone.String()
	}
	if r := im.Readings; r != nil {
		flags["mapping"], flags["--family"], _ = strings.Cut(strings.TrimSuffix(r.Mapping.String(), ", family unnamed"), ", family ")
		flags["case"] = [...]string{mapping.ByFormat: "by the format", mapping.KeepCase: "--keep-case", mapping.LowerCase: "--lower-case"}[r.Mapping.Case()]
	}
	maps.DeleteFunc(flags, func(_, value string) bool { return value == "" })
	return flags
}

// Progress returns what part of the files' bytes has been dealt with, and how many cells this run has read.
func (fl *Files) Progress() (done float64, cells int64) {
	if gauge := fl.gauge.Load(); gauge != nil {
		return (*gauge)()
	}
	return 0, 0
}

// Run goes on after a file that fails, unless the cluster is to blame or ctx has ended. It returns nil if all are wholly imported.
func (fl *Files) Run(ctx context.Context) error {
	paths, sizes, total := fl.inputs()
	var err error
	if fl.list, err = lockFile(fl.ProgressFile+".done", "import"); err != nil {
		return fmt.Errorf("cannot keep progress in the --progress-file: %w", err)
	}
	defer closePartial(fl.list)
	if err := fl.open(ctx); err != nil {
		return err
	}
	defer fl.replaced.close()
	var open []*turn // Those of the last files that have been begun.
	var passed, cells int64
	stoppedAt, lastWritten, traces := -1, fl.lastWritten(paths), make([]trace, len(paths))
	for next, first := 0, 0; ; first++ {
		for ; next < len(paths) && len(open) < filesAtOnce && stoppedAt < 0 && (next == 0 || first > 0); next++ {
			open = append(open, fl.begin(ctx, paths[next], newTurn(slices.Clone(open), fl.run, traces[:next+1], next < lastWritten)))
		}
		if len(open) == 0 {
			break
		}
		t, passedBefore, cellsBefore := open[0], passed, cells
		fl.gauge.Store(new(func() (float64, int64) {
			done, more := t.part()
			return (float64(passedBefore) + done*float64(sizes[first])) / float64(max(total, 1)), cellsBefore + more
		}))
		<-t.ended
		_, more := t.part()
		open, passed, cells = open[1:], passed+sizes[first], cells+more
		switch {
		case t.skipped:
			fl.Skipped.Add(1)
			fallthrough
		case t.err == nil:
			fl.Done.Add(1)
		case stoppedAt < 0 || !t.halts:
			fl.Failed.Add(1)
			fl.OnFailure(paths[first], t.err)
			if t.halts {
				stoppedAt = first
			}
		}
	}
	if stoppedAt >= 0 {
		return fl.end(fmt.Errorf("the import stopped at %s, with %d files still to come", paths[stoppedAt], int64(len(paths))-fl.Done.Load()-fl.Failed.Load()))
	}
	if n := fl.Failed.Load(); n > 0 {
		return fl.end(fmt.Errorf("%d of %d files are not wholly imported: mend them", n, len(paths)))
	}
	for _, path := range slices.AppendSeq(paths, maps.Keys(fl.finished)) {
		_ = os.Remove(fl.cellsOf(path)) // Most have none.
	}
	return cmp.Or(fl.end(nil), os.Remove(fl.list.Name()))
}

// begin starts a file's import. The first file is imported alone, so that the others find its columns in the table.
func (fl *Files) begin(ctx context.Context, path string, t *turn) *turn {
	go func() {
		defer close(t.ended)
		t.err = fl.importFile(ctx, path, t)
		t.halts = t.err != nil && (ctx.Err() != nil || isOfCluster(t.err) || errors.Is(t.err, errHalted))
		if t.err != nil && !t.halts {
			_ = fl.keepPlace(ctx, t) // Without a spare, the mended file has the later ones repaired.
		}
		if t.cellList != nil {
			_ = t.cellList.file.Close() // It is synced.
		}
		t.earlier = nil
	}()
	return t
}

// isOfCluster reports whether the next file would fail as well.
func isOfCluster(err error) bool {
	return errors.Is(err, tern.ErrRefused) || errors.Is(err, tern.ErrUnknown)
}

// inputs leaves out a second mention of a file, and the import's own progress files, which a shell's * takes in.
func (fl *Files) inputs() (paths []string, sizes []int64, total int64) {
	seen, own := map[string]bool{}, absolute(fl.ProgressFile)
	for _, path := range fl.Paths {
		if name := absolute(path); !seen[name] && name != own && !isProgressOf(own, name) {
			var size int64
			if info, err := os.Stat(path); err == nil { // Otherwise it fails in its turn.
				size = info.Size()
			}
			seen[name], paths, sizes, total = true, append(paths, path), append(sizes, size), total+size
		}
	}
	return paths, sizes, total
}

func isProgressOf(own, name string) bool {
	return name == own+".done" || strings.HasPrefix(name, own+".of-")
}

func absolute(path string) string {
	name, _ := filepath.Abs(path) // It fails only without a working folder.
	return cmp.Or(name, path)
}

func (fl *Files) progressOf(path string) string {
	hash := sha256.Sum256([]byte(absolute(path)))
	return fmt.Sprintf("%s.of-%x", fl.ProgressFile, hash[:8])
}

// FilesProgress returns the usual progress file of an import of several files.
func FilesProgress(firstPath, table string) string {
	return firstPath + "." + filepath.Base(table) + ".files.progress"
}

// otherProgress returns one that lies beside the files, if there is none at ProgressFile.
func (fl *Files) otherProgress() string {
	if _, err := os.Stat(fl.ProgressFile); err == nil {
		return ""
	}
	folders := map[string]bool{}
	for _, path := range fl.Paths {
		folders[filepath.Dir(path)] = true
	}
	for _, folder := range slices.Sorted(maps.Keys(folders)) {
		entries, _ := os.ReadDir(folder) // Its files fail in their turn.
		for _, entry := range entries {
			if strings.HasSuffix(entry.Name(), FilesProgress("", fl.Table)) {
				return filepath.Join(folder, entry.Name())
			}
		}
	}
	return ""
}

// open reads the list, or begins it. The flags may differ from an earlier run's, since that may be how a file is mended.
func (fl *Files) open(ctx context.Context) error {
	if other := fl.otherProgress(); fl.Resume && other != "" {
		return fmt.Errorf("there is no %s, which is named after the first file. An import that began with another has not finished: "+
			"to go on with that, add --progress-file %s", fl.ProgressFile, other)
	}
	earlier, err := fl.load(ctx, checkpoint{Job: "import of files to " + fl.Table})
	if err != nil {
		return err
	}
	fl.keepTo(earlier.TableID)
	var lines []byte
	if fl.Resume {
		if lines, err = io.ReadAll(fl.list); err != nil {
			return err
		}
	}
	lines, fl.finished = lines[:bytes.LastIndexByte(lines, '\n')+1], map[string]finishedFile{} // The file of a torn line still has its progress.
	for line := range bytes.Lines(lines) {
		var f finishedFile
		if err := json.Unmarshal(line, &f); err != nil {
			return fmt.Errorf("%s is damaged (%w): to start afresh, delete %s", fl.list.Name(), err, fl.ProgressFile)
		}
		fl.finished[string(f.Path)] = f
	}
	fl.run = earlier.Run + 1
	earlier.Bytes, earlier.Run = int64(len(lines)), fl.run
	marked := earlier.Drops
	if err := (&Import{Job: fl.Job, Force: fl.Force}).checkDrops(ctx, &earlier); err != nil {
		return err
	}
	if !earlier.Drops.Spares(marked) {
		earlier.Dropped = fl.run
	}
	fl.dropped = earlier.Dropped
	if !fl.Resume {
		for _, path := range fl.Paths {
			_ = os.Remove(fl.progressOf(path)) // Of a job that was given up. If it stays, the file's import says so.
			_ = os.Remove(fl.cellsOf(path))
		}
	}
	if err := cmp.Or(fl.list.Truncate(int64(len(lines))), fl.list.Sync()); err != nil {
		return err
	}
	return fl.save(earlier)
}

func (fl *Files) importFile(ctx context.Context, path string, t *turn) error {
	earlier, found := fl.finished[absolute(path)]
	if !found {
		earlier = finishedFile{Path: []byte(absolute(path)), Size: -1}
	}
	t.listed, t.spare, *t.trace = earlier, earlier.Spare, fl.traceOf(path, earlier)
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	this := finishedFile{Path: earlier.Path, Size: info.Size(), Modified: info.ModTime().UnixNano()}
	im, err := fl.Begin(path)
	if err != nil {
		return err
	}
	this.Flags = im.flags()
	unchanged := earlier.Size == this.Size && earlier.Modified == this.Modified
	if err := earlier.checkFlags(this.Flags, fl.ProgressFile); err != nil {
		t.timed = !earlier.Written.Chosen
		return err
	}
	job := im.job()
	if unchanged && (earlier.Amiss == "" || earlier.Job == job) {
		_ = os.Remove(fl.progressOf(path)) // A kill may have left it.
		t.timed = !earlier.Written.Chosen
		if err = fl.repairIfOvertaken(ctx, path, file, t); err == nil && earlier.Amiss != "" {
			err = fmt.Errorf("an earlier run said: %s. To import it again, change or touch it", earlier.Amiss)
		}
		t.skipped = err == nil
		return err
	}
	if earlier.Written.First != nil && earlier.Began < fl.dropped {
		t.timed, t.trace.isBlocked = !earlier.Written.Chosen, true
		return t.adviseAfterDrop(ctx)
	}
	im.Client, im.cluster, im.ProgressFile, im.Force = fl.Client, fl.cluster, fl.progressOf(path), fl.Force
	if im.turn, t.timed = t, !im.mayChoose(); im.Readings == nil || im.Readings.Mapping.TimeField() == "" {
		if err := t.awaitAll(ctx); err != nil { // Timestamps that the imports choose must rise from file to file.
			return err
		}
		t.dropStaleSpare()
	}
	var amiss error
	im.finish = func() error {
		fl.listing.Lock()
		defer fl.listing.Unlock()
		if amiss = fl.Judge(path, im); amiss != nil {
			this.Amiss, this.Job = strings.ToValidUTF8(amiss.Error(), "?"), job
		}
		this.Written, this.Began, this.Ended = t.written(), t.began, t.run
		if this.Written.Chosen {
			this.Flags["--timestamp"] = "none"
		}
		this.Spare, t.timed = t.spare, !this.Written.Chosen && this.Written.First != nil
		t.listed = this
		return fl.record(this)
	}
	if err = im.resumeIfBegun(); err == nil {
		err = im.runFile(ctx, file)
	}
	if errors.Is(err, errChanged) {
		err = fmt.Errorf("%w (%s)", err, im.ProgressFile)
	} else if errors.Is(err, errTooOld) {
		t.spare = spare{}
	} else if err == nil {
		err = fl.repairIfOvertaken(ctx, path, file, t)
	}
	return cmp.Or(err, amiss)
}

func (fl *Files) record(f finishedFile) error {
	line, err := json.Marshal(f)
	if err == nil {
		_, err = fl.list.Write(append(line, '\n'))
	}
	return cmp.Or(err, fl.list.Sync())
}

func (im *Import) resumeIfBegun() error {
	_, err := os.Stat(im.ProgressFile)
	if im.Resume = err == nil; errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (im *Import) runFile(ctx context.Context, file *os.File) error {
	in, done, err := im.Open(file)
	if err != nil {
		return err
	}
	defer func() { _ = in.Close() }()
	im.turn.progress.Store(new(func() (float64, int64) { return done(), im.Cells.Load() }))
	if err := Verify(ctx, file); err != nil {
		return err
	}
	return im.Run(ctx, in)
}
