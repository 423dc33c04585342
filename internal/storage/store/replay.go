package store

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/internal/storage/journal"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/internal/storage/storerpc"
)

// A node's copy of a segment is its file together with what the journals have of it. So while a journal of an earlier run has yet to be
// replayed, the copies that it may have records of cannot be read or mended. A seal treats them as it does any copy on a bad disk:
// it goes on without them if it can, concludes nothing from their files, and has them looked at before they are deleted.

const (
	// replayEvery is how often a replay that has failed is tried again.
	replayEvery = 2 * time.Second
	// setAsideAfter is how long a journal whose mark cannot be read is tried, at least.
	setAsideAfter = 2 * time.Minute
	// restoresAtOnce lets the syncs of a journal's segments share the disk's flushes. It may have hundreds, which take three each.
	restoresAtOnce = 16
	// anyLength is the mark of a segment of which the node may have lost any record.
	anyLength = math.MaxInt64
)

// unreplayed is a journal that nothing writes to, and that has yet to be removed.
type unreplayed struct {
	id journal.ID
	// earlier says that it is of an earlier run. This run's copies stay readable, since it remembers what it has acknowledged.
	earlier bool

	// Only the goroutine that replays it changes these two, under store.mu.
	segments map[storefmt.Name]bool // Those that may still need it. They have no appender.
	opaque   bool                   // Its mark has yet to tell how far they go.

	tails map[storefmt.Name]bool // Those that keepTail waits for. Guarded by store.mu.
}

func (s *store) noteUnreplayed(u *unreplayed) *unreplayed {
	s.mu.Lock()
	defer s.mu.Unlock()
	u.tails, s.unreplayed[u.id] = map[storefmt.Name]bool{}, u
	return u
}

// checkReplayed must succeed before a copy is read or mended. A replay that waits for a missing file holds up neither, since a mend may be what ends that.
func (s *store) checkReplayed(name storefmt.Name) error {
	if !name.Segment {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, u := range s.unreplayed {
		if u.earlier && u.segments[name] && (u.opaque || s.inventory.has(name)) {
			return s.errUnreplayed(u, name)
		}
	}
	return nil
}

// checkTailReplayed fails if a journal may have acknowledged bytes beyond the end of a segment that is no longer needed.
func (s *store) checkTailReplayed(name storefmt.Name, end int64) (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, u := range s.unreplayed {
		if u.segments[name] && (u.opaque || s.mostSynced(name) > end) {
			u.tails[name], err = true, s.errUnreplayed(u, name)
		}
	}
	return err
}

// mostSynced needs s.mu.
func (s *store) mostSynced(name storefmt.Name) int64 {
	if seg := s.segments[name]; seg != nil {
		return max(seg.synced, s.marks[name].most())
	}
	return s.marks[name].most()
}

func (s *store) errUnreplayed(u *unreplayed, name storefmt.Name) error {
	return errs.New(errs.Unknown, "storage node %q cannot replay %v, which may have a part of %v: check its disk", s.Name, u.id, name)
}

// replayJournals comes before the node answers anything, and after it has learned its segments' own marks.
// If a replay fails, as on a full disk, the node starts all the same.
func (s *store) replayJournals(ctx context.Context, entries []disk.Entry) error {
	journals := journal.Find(entries)
	if len(journals) == 0 {
		return nil
	}
	for _, e := range entries {
		if name, ok := storefmt.ParseName(e.Name); ok && name.Segment {
			s.learnSegment(name)
		}
	}
	for _, id := range journals {
		contents, unread := journal.Read(s.FS, id)
		if err := s.insist(ctx, func() error { return s.learnAbsent(ctx, contents, unread) }); err != nil {
			return err
		}
		u := &unreplayed{id: id, earlier: true, segments: map[storefmt.Name]bool{}}
		s.mu.Lock()
		for name := range s.marks {
			u.segments[name] = true
		}
		s.mu.Unlock()
		if err := s.replayContents(s.noteUnreplayed(u), contents, unread); err != nil {
			s.Log.Warn("cannot replay a journal yet, so this node's copies of some logs cannot be read", "file", id, "error", err)
			s.replaying.Go(func() { s.keepReplaying(ctx, u) })
		}
	}
	return nil
}

// learnSegment gives a segment an entry in s.marks, if it has none.
func (s *store) learnSegment(name storefmt.Name) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, known := s.marks[name]; !known {
		s.marks[name] = marked{}
	}
}

// learnAbsent learns the segments that have no file, and that a journal may have records of. One may have been
// moved away with its mark, and only the registry can tell that from a deletion.
func (s *store) learnAbsent(ctx context.Context, contents journal.Contents, unread error) (err error) {
	var recorded []registry.Segment
	if unread != nil || contents.Unbounded {
		recorded, err = s.Registry.AllSegments(ctx)
	} else {
		named := slices.AppendSeq(slices.Collect(maps.Keys(contents.Lengths)), maps.Keys(contents.Records))
		s.mu.Lock()
		absent := slices.DeleteFunc(named, func(name storefmt.Name) bool { _, known := s.marks[name]; return known })
		s.mu.Unlock()
		recorded, err = s.Registry.SegmentsOf(ctx, logsOf(slices.Values(absent)))
	}
	for _, seg := range recorded {
		if slices.ContainsFunc(seg.Holders[:], func(h registry.Holder) bool { return h.Name == s.Name && h.Run != 0 }) {
			s.learnSegment(storefmt.Segment(seg.File, seg.Group))
		}
	}
	return err
}

func logsOf(segments iter.Seq[storefmt.Name]) []ids.Log {
	logs := map[ids.Log]bool{}
	for name := range segments {
		logs[name.Log()] = true
	}
	return slices.Collect(maps.Keys(logs))
}

func (s *store) keepReplaying(ctx context.Context, u *unreplayed) {
	for began := time.Now(); backoff.Sleep(ctx, replayEvery) == nil && s.replay(u) != nil; {
		if time.Since(began) >= setAsideAfter && s.setAside(u) {
			return
		}
		_ = s.removeLeftOverMarks(ctx) // Nobody has a node delete a segment whose file it lacks.
	}
}

// setAside leaves an opaque journal to a person once all its logs have been recovered without it.
// Otherwise the next start would take it for a part of the segments that have been written since.
func (s *store) setAside(u *unreplayed) bool {
	s.mu.Lock()
	due := u.opaque
	for name := range u.segments {
		due = due && u.tails[name]
	}
	s.mu.Unlock()
	if !due || s.diskFailed(u.id, journal.SetAside(s.FS, u.id, storerpc.KeptSuffix)) != nil {
		return false
	}
	s.Log.Warn("kept a journal that cannot be read: its logs were recovered from other nodes, so remove it unless another disk has lost data too",
		"file", u.id.String()+storerpc.KeptSuffix)
	s.forgetJournal(u)
	return true
}

func (s *store) forgetJournal(u *unreplayed) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.unreplayed, u.id)
}

// replay copies what a journal has of its segments to their own files and marks, and then removes it.
// Damaged records are lost, which the marks show. But the journal is kept while it may be all that has a segment's bytes.
func (s *store) replay(u *unreplayed) error {
	contents, unread := journal.Read(s.FS, u.id)
	return s.replayContents(u, contents, unread)
}

func (s *store) replayContents(u *unreplayed, contents journal.Contents, unread error) (failure error) {
	names := s.learnContents(u, contents, unread)
	restored := parallel.Map(restoresAtOnce, names, func(name storefmt.Name) error { return s.restore(name, contents) })
	for i, name := range names {
		if err := cmp.Or(restored[i], unread); err != nil {
			failure = err
			continue
		}
		s.mu.Lock()
		delete(u.segments, name)
		s.mu.Unlock()
	}
	if failure != nil {
		return failure
	}
	if err := s.FS.SyncNames(); err != nil { // A mark may be new.
		return s.diskFailed(u.id, err)
	}
	if err := journal.Remove(s.FS, u.id); err != nil {
		return s.diskFailed(u.id, err)
	}
	s.forgetJournal(u)
	return nil
}

// learnContents adds a journal's mark to those of its segments, and returns the segments that need it.
func (s *store) learnContents(u *unreplayed, contents journal.Contents, unread error) []storefmt.Name {
	s.mu.Lock()
	defer s.mu.Unlock()
	u.opaque = contents.Unbounded && unread != nil
	for name := range u.segments {
		m, known := s.marks[name]
		deleted := !known && !s.inventory.has(name)
		unbounded := contents.Unbounded && !m.final // A final mark covers all that was acknowledged.
		if deleted || !unbounded && contents.Lengths[name] == 0 && len(contents.Records[name]) == 0 {
			delete(u.segments, name)
			continue
		}
		if m.bytes = max(m.bytes, contents.Lengths[name]); unbounded && unread == nil {
			m.bytes = anyLength
		}
		s.marks[name] = m
	}
	return slices.Collect(maps.Keys(u.segments))
}

// restore only ever writes the bytes that belong at an offset, as a mend does. So journals may be replayed in any order, and again.
// A segment whose file is lost stays so, since a seal takes that for a sign. Its records are still needed, since the file may be put back.
func (s *store) restore(name storefmt.Name, contents journal.Contents) error {
	s.mu.Lock()
	records, bytes := contents.Records[name], s.marks[name].bytes
	s.mu.Unlock()
	out := patcher{folder: s.FS, name: name.String()}
	defer func() {
		if out.file != nil {
			s.restock(name, out.file, false)
			_ = out.file.Close()
		}
	}()
	var missing error
	if !s.inventory.has(name) && len(records) > 0 {
		records, missing = nil, fmt.Errorf("it has records of %v, which is missing", name)
	}
	end := bytes
	for _, r := range records {
		if r.Offset > end && contents.MarkWhole {
			continue // It was never acknowledged, and would leave a hole in a copy that looks complete.
		}
		if err := out.patch(r.Data, r.Offset); err != nil {
			return s.diskFailed(name, err)
		}
		end = max(end, r.Offset+int64(len(r.Data)))
	}
	if err := s.diskFailed(name, out.flush(), out.sync()); err != nil {
		return err
	}
	return cmp.Or(s.diskFailed(name, raiseMark(s.FS, name, bytes)), missing)
}
