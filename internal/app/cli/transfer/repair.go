package transfer

// Later files win. But a file that is mended, or had broken off, is written after later ones, and may replace their cells.
// Those files are then repaired: they are read again, and write just the cells that it has replaced. To write more would undo
// the deletes and corrections made since. So a file that has later ones in the table lists each cell before it writes that.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/go-json-experiment/json"

	"github.com/terntables/tern"
)

var (
	errOvertakenAndDropped = errors.New("an earlier file has been written after it, and has replaced some of its cells. " +
		"Those are not written again, since that could bring dropped rows back: import it by itself, and repeat the drops")
	errAfterBlocked = errors.New("it is in the table, but may have cells in common with an earlier file that is left to be imported by itself: " +
		"import this one by itself after that, so that it still wins, and repeat the drops")
	errPartlyWritten = errors.New("an earlier run wrote some of it, and it is not written again, since that could bring dropped rows back")
)

// adviseAfterDrop returns what to do about a file that has changed, and of which some was written before a drop.
func (t *turn) adviseAfterDrop(ctx context.Context) error {
	if err := t.awaitAll(ctx); err != nil {
		return err
	}
	if t.followsBlocked() { // Its mended lines alone would leave that file's cells the newest.
		return fmt.Errorf("%w: import all of it by itself after the earlier files, so that it still wins, and repeat the drops", errPartlyWritten)
	}
	return fmt.Errorf("%w: import just its mended lines, or all of it by itself and repeat the drops", errPartlyWritten)
}

// followsBlocked reports whether an earlier file is left to be imported by itself. They must all have ended.
func (t *turn) followsBlocked() bool {
	return slices.ContainsFunc(t.before, func(other trace) bool { return other.isBlocked })
}

// repair is a pass over a finished file.
type repair struct {
	after     cellRuns   // See finishedFile.winsUpTo.
	replaced  *cellIndex // If it is nil, an earlier file has kept no list, and all cells count as replaced.
	isBlocked bool       // Rows have been dropped since the file was written.
}

// winsUpTo returns the runs beyond both of which an earlier file's cell replaces or hides this file's.
// A repair has dealt with what was written before it. But most cells keep the timestamps of the file's first run, and all later ones hide those.
func (f *finishedFile) winsUpTo() cellRuns {
	return cellRuns{max(f.Began, f.Repaired), min(f.Began, cmp.Or(f.Written.Earliest, f.Began))}
}

func (p *repair) wants(c writtenCell) bool {
	if p.replaced == nil {
		return true
	}
	last := p.replaced.lastRuns(c.hash)
	return last.written > p.after.written && last.reserved > p.after.reserved
}

func (fl *Files) cellsOf(path string) string { return fl.progressOf(path) + ".cells" }

// unfinished returns the progress that an earlier run has left of a file. If that is damaged, the file's import says so.
func (fl *Files) unfinished(path string) (saved checkpoint) {
	if data, err := os.ReadFile(fl.progressOf(path)); err != nil || json.Unmarshal(data, &saved) != nil {
		return checkpoint{}
	}
	return saved
}

// traceOf returns what earlier runs have written of a file, whether or not they have finished it.
func (fl *Files) traceOf(path string, listed finishedFile) trace {
	x := trace{extent: listed.Written, run: listed.Ended, cells: fl.cellsOf(path)}
	if saved := fl.unfinished(path); max(saved.Ended, saved.Run) > listed.Ended && saved.isBegun() {
		x.extent, x.run = saved.Written, max(saved.Ended, saved.Run)
	}
	return x
}

// lastWritten returns the place of the last file of which an earlier run has written some, or -1.
func (fl *Files) lastWritten(paths []string) int {
	for i := len(paths) - 1; i >= 0 && fl.Resume; i-- {
		if saved := fl.unfinished(paths[i]); saved.isBegun() || fl.finished[absolute(paths[i])].Written.First != nil {
			return i
		}
	}
	return -1
}

// repairIfOvertaken is for a file that is finished, as t.listed says.
func (fl *Files) repairIfOvertaken(ctx context.Context, path string, file *os.File, t *turn) error {
	p := &repair{after: t.listed.winsUpTo(), isBlocked: t.listed.Began < fl.dropped}
	if p.after.written == t.run && fl.dropped == 0 {
		return nil
	}
	if err := t.awaitAll(ctx); err != nil {
		return err
	}
	// A blocked file's bounds are only of what it has written, and its text may have more.
	if t.listed.Written.First != nil && t.followsBlocked() {
		t.trace.isBlocked = true
		return errAfterBlocked
	}
	overtaken, areListed := false, true
	for _, other := range t.before {
		if other.outranks(&t.listed.Written, p.after) {
			_, err := os.Stat(other.cells)
			overtaken, areListed = true, areListed && err == nil && other.isListedAfter(p.after.written)
		}
	}
	if !overtaken {
		return nil
	}
	if areListed { // All earlier files have ended, so no other repair runs.
		if err := fl.replaced.extend(ctx, t.before); err != nil {
			return fmt.Errorf("cannot find the cells that earlier files have replaced: %w", err)
		}
		p.replaced = &fl.replaced
	}
	im, err := fl.Begin(path)
	if err != nil {
		return err
	}
	im.Client, im.ProgressFile, im.Resume, im.turn, t.repair = fl.Client, "", false, t, p
	im.OnBad, im.OnNote, im.MaxBad = func(int64, int64, error) {}, func(string) {}, 0 // The user has heard of those.
	t.dropStaleSpare()
	if _, err = file.Seek(0, io.SeekStart); err == nil {
		err = im.runFile(ctx, file)
	}
	if bad := im.BadLines.Load(); err == nil && bad > 0 && t.listed.Amiss == "" {
		err = fmt.Errorf("an earlier file may have replaced its cells, and %d of its lines are bad now. To import it again, touch it", bad)
	}
	if err != nil {
		t.trace.isBlocked = errors.Is(err, errOvertakenAndDropped)
		return err
	}
	fl.listing.Lock()
	defer fl.listing.Unlock()
	t.listed.Written, t.listed.Repaired, t.listed.Ended, t.listed.Spare = t.written(), t.run, t.run, t.spare
	return fl.record(t.listed)
}

// dropStaleSpare gives up timestamps that are older than some of an earlier file's. All of those must have ended.
func (t *turn) dropStaleSpare() {
	if slices.ContainsFunc(t.before, func(other trace) bool { return other.Reserved > t.spare.Run }) {
		t.spare = spare{}
	}
}

// beforeWriting is given each chunk once its timestamps are settled. It leaves a repair only its cells, and lists what is left. The turn may be nil.
func (t *turn) beforeWriting(e *entries) error {
	if t == nil || t.repair == nil && t.cellList == nil {
		return nil
	}
	for l := range e.good {
		var kept []tern.Mutation
		for c := range l.writtenCells {
			if t.repair != nil {
				if !t.repair.wants(c) {
					continue
				} else if t.repair.isBlocked {
					return errOvertakenAndDropped
				}
				kept = append(kept, c.mutations...)
			}
			if c.isChosen {
				t.cellList.add(c.hash, cellRuns{t.run, t.trace.Reserved})
			} else {
				t.cellList.add(c.hash, cellRuns{t.run, t.run})
			}
		}
		if t.repair != nil {
			l.mutations = kept
		}
	}
	return t.cellList.sync()
}
