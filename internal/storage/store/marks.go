package store

import (
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/internal/storage/storefmt"
)

// A segment that has lost its end looks like one that never had more. So each has a high-water mark, in a file of its
// own, which says how much of it has been synced. The mark rises after the segment's sync, so no power cut leaves it
// ahead, and is synced before the writer is answered, so it covers all that the node has acknowledged.
//
// The file has two slots that are written in turn, since a power cut may tear one. A third says that the mark is final.
const (
	markSlots     = 2
	markSlotApart = 512
	markSlotBytes = 12
	// finishTimeout is how long a disk that hangs holds up a node that is stopping.
	finishTimeout = time.Second
)

func markName(segment storefmt.Name) string {
	return strings.Replace(segment.String(), ".log", ".mark", 1)
}

// segmentOf takes the name of a segment's file, or of its mark.
func segmentOf(file string) (_ storefmt.Name, ok bool) {
	name, ok := storefmt.ParseName(strings.Replace(file, ".mark", ".log", 1))
	return name, ok && name.Segment
}

// mark is the high-water mark of a segment that is being written.
type mark struct {
	file   disk.File
	raised int64 // How often.
	bytes  int64 // The latest.
}

func markSlot(bytes uint64) []byte {
	slot := binary.LittleEndian.AppendUint64(make([]byte, 0, markSlotBytes), bytes)
	return binary.LittleEndian.AppendUint32(slot, crc32.ChecksumIEEE(slot))
}

func (m *mark) raise(bytes int64) error {
	if _, err := m.file.WriteAt(markSlot(uint64(bytes)), m.raised%markSlots*markSlotApart); err != nil {
		return err
	}
	m.raised, m.bytes = m.raised+1, bytes
	return m.file.Sync()
}

// raiseMark is for a segment that has no appender. It writes the lower slot, even if the other is high enough: a sync of that may have failed.
func raiseMark(folder disk.FS, segment storefmt.Name, bytes int64) error {
	f, err := folder.Edit(markName(segment))
	if err != nil {
		return err
	}
	defer func() { _ = f.Close() }()
	slots, err := readSlots(f)
	if err := errors.Join(err, f.Sync()); err != nil { // Or a power cut could tear both.
		return err
	}
	m := mark{file: f}
	if slots[1] < slots[0] {
		m.raised = 1
	}
	return m.raise(max(bytes, slots[0], slots[1]))
}

// finish says that the mark will rise no further. A disk that undoes its last syncs undoes this one first, so a seal can believe
// a mark that is final as it does a node that has not restarted. If this fails, the seal needs the other copy.
func (m *mark) finish() {
	done := make(chan struct{})
	go func() {
		defer close(done)
		if _, err := m.file.WriteAt(markSlot(uint64(m.bytes)), markSlots*markSlotApart); err == nil {
			_ = m.file.Sync()
		}
	}()
	select {
	case <-done:
	case <-time.After(finishTimeout):
	}
}

// marked is what the mark of an earlier run says.
type marked struct {
	bytes  int64
	final  bool
	unread bool // It may say more.
}

// most returns a bound on what the run acknowledged.
func (m marked) most() int64 {
	if m.unread {
		return anyLength
	}
	return m.bytes
}

// readMark returns the highest of the sound slots, or zero.
func readMark(folder disk.FS, name string) (marked, error) {
	f, err := folder.Open(name)
	if err != nil {
		return marked{}, err
	}
	defer func() { _ = f.Close() }()
	slots, err := readSlots(f)
	return marked{bytes: max(slices.Max(slots[:]), 0), final: slots[markSlots] >= 0}, err
}

// readSlots returns -1 for each that is not sound.
func readSlots(f disk.File) (slots [markSlots + 1]int64, failure error) {
	for i := range slots {
		slot := make([]byte, markSlotBytes)
		if _, err := f.ReadAt(slot, int64(i)*markSlotApart); err != nil && !errors.Is(err, io.EOF) {
			failure = err
		}
		n := binary.LittleEndian.Uint64(slot)
		if slots[i] = int64(n); string(slot) != string(markSlot(n)) {
			slots[i] = -1
		}
	}
	return slots, failure
}

// learnMarks reads those of earlier runs, so that a fence waits for no I/O. It needs the inventory.
func (s *store) learnMarks(ctx context.Context, entries []disk.Entry) error {
	for _, e := range entries {
		name, ok := segmentOf(e.Name)
		if !ok || markName(name) != e.Name {
			continue
		}
		m, err := readMark(s.FS, e.Name)
		if err != nil {
			m = marked{bytes: m.bytes, unread: true}
			s.Log.Warn("cannot read how much of a log this node had synced", "file", e.Name, "error", err)
		}
		s.marks[name] = m
	}
	return s.removeLeftOverMarks(ctx)
}

// keepLearningMarks tries those that could not be read until they have been, or are gone.
func (s *store) keepLearningMarks(ctx context.Context) {
	for {
		s.mu.Lock()
		unread := maps.Clone(s.marks)
		s.mu.Unlock()
		maps.DeleteFunc(unread, func(_ storefmt.Name, m marked) bool { return !m.unread })
		if len(unread) == 0 || backoff.Sleep(ctx, replayEvery) != nil {
			return
		}
		for name := range unread {
			m, err := readMark(s.FS, markName(name))
			s.mu.Lock()
			if known, kept := s.marks[name]; kept && (err == nil || errors.Is(err, fs.ErrNotExist)) {
				s.marks[name] = marked{bytes: max(known.bytes, m.bytes), final: m.final}
			}
			s.mu.Unlock()
		}
	}
}

// removeLeftOverMarks removes those that a deletion has left behind. While the registry has a segment, a mark without it shows a loss.
func (s *store) removeLeftOverMarks(ctx context.Context) error {
	s.mu.Lock()
	leftOver := maps.Clone(s.marks)
	s.mu.Unlock()
	maps.DeleteFunc(leftOver, func(name storefmt.Name, _ marked) bool { return s.inventory.has(name) })
	if len(leftOver) == 0 {
		return nil
	}
	return s.insist(ctx, func() error {
		segments, err := s.Registry.SegmentsOf(ctx, logsOf(maps.Keys(leftOver)))
		if err != nil {
			return err
		}
		for _, seg := range segments {
			delete(leftOver, storefmt.Segment(seg.File, seg.Group))
		}
		for name := range leftOver {
			s.removeMark(name)
		}
		return nil
	})
}

// removeMark follows the removal of a file. What it fails to remove goes at the next start.
func (s *store) removeMark(name storefmt.Name) {
	if !name.Segment {
		return
	}
	if err := s.FS.Remove(markName(name)); !errors.Is(err, fs.ErrNotExist) {
		_ = s.diskFailed(name, err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.marks, name)
}
