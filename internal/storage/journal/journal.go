// Package journal is the file in which a storage node makes the appends of many logs durable with one sync, and its mark.
// The format is in docs/formats/store.md. Package store decides what goes into a journal, and when it is removed.
package journal

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/internal/storage/storefmt"
)

const (
	recordsName = "journal-%016x.logs"
	markName    = "journal-%016x.marks"

	// growBytes of zeros are written ahead. Most syncs then change no block map and no length, so the file system commits nothing of its own.
	growBytes = 256 << 10
)

// ID names a journal. It is random, and part of every checksum, so no client's data can pass for a record.
type ID uint64

func (id ID) String() string   { return fmt.Sprintf(recordsName, uint64(id)) }
func (id ID) markName() string { return fmt.Sprintf(markName, uint64(id)) }

// Find returns the journals of which a folder has either file.
func Find(entries []disk.Entry) (found []ID) {
	for _, e := range entries {
		if !strings.HasPrefix(e.Name, "journal-") { // A folder may have a million others.
			continue
		}
		var id ID
		_, _ = fmt.Sscanf(e.Name, "journal-%x", (*uint64)(&id))
		if (e.Name == id.String() || e.Name == id.markName()) && !slices.Contains(found, id) {
			found = append(found, id)
		}
	}
	return found
}

// Remove deletes what there is of a journal. It need not be durable, since a replay may be repeated.
// The mark goes last, since torn records without one would pass for damage.
func Remove(folder disk.FS, id ID) error { return id.eachFile(folder.Remove) }

// SetAside adds a suffix to the names of a journal's files, so that Find no longer finds it.
func SetAside(folder disk.FS, id ID, suffix string) error {
	return errors.Join(id.eachFile(func(name string) error { return folder.Rename(name, name+suffix) }), folder.SyncNames())
}

func (id ID) eachFile(do func(name string) error) error {
	for _, name := range []string{id.String(), id.markName()} {
		if err := do(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// Lengths says how many bytes of some segments are durable.
type Lengths map[storefmt.Name]int64

// Writer is a journal that is being written. It is not safe for concurrent use, and after an error it may only be closed.
type Writer struct {
	ID ID

	records, mark disk.File
	end, size     int64 // Of the records, and of their file.
	marked        int64 // How often.
	slot          []byte
}

// Create returns an empty journal, whose names are durable, as are both slots of its mark.
func Create(folder disk.FS) (w *Writer, err error) {
	var random [8]byte
	_, _ = rand.Read(random[:])
	w = &Writer{ID: ID(binary.LittleEndian.Uint64(random[:]))}
	if w.records, err = folder.Edit(w.ID.String()); err != nil {
		return nil, err
	}
	if w.mark, err = folder.Edit(w.ID.markName()); err == nil {
		err = errors.Join(w.writeSlot(nil), w.Mark(nil), folder.SyncNames())
	}
	if err != nil {
		w.Close()
		return nil, errors.Join(err, Remove(folder, w.ID))
	}
	return w, nil
}

// Write adds what ID.AppendRecord has made, and syncs it. It may use the spare capacity of records.
func (w *Writer) Write(records []byte) error {
	at := w.end
	if w.end += int64(len(records)); w.end > w.size {
		ahead := min(w.end, growBytes)
		if len(records) >= growBytes/4 { // Zeros would double the bytes of such commits, and spare few of them a change of length.
			ahead = 0
		}
		records, w.size = append(records, make([]byte, ahead)...), w.end+ahead
	}
	if _, err := w.records.WriteAt(records, at); err != nil {
		return err
	}
	return w.records.Sync()
}

// Mark records the lengths of up to MaxSegments, and syncs them. It must be given all that it was given before.
func (w *Writer) Mark(lengths Lengths) error {
	if err := w.writeSlot(lengths); err != nil {
		return err
	}
	return w.mark.Sync()
}

func (w *Writer) writeSlot(lengths Lengths) error {
	w.slot = w.ID.appendSlot(w.slot[:0], lengths)
	_, err := w.mark.WriteAt(w.slot, w.marked%slots*slotBytes)
	w.marked++
	return err
}

// Close leaves the files in the folder.
func (w *Writer) Close() {
	if _ = w.records.Close(); w.mark != nil {
		_ = w.mark.Close()
	}
}

// Contents is what can be read of a journal.
type Contents struct {
	Records   map[storefmt.Name][]Record // The sound ones, in the order of their writing.
	Lengths   Lengths                    // The highest in the sound slots of the mark.
	MarkWhole bool                       // Both slots are sound.
	// Unbounded says that any segment may have had durable records beyond its length here: the mark cannot be read,
	// or neither file is whole. A power cut tears only one, since each is written while the other is synced.
	Unbounded bool
}

// Read returns what it could read even after an error. A missing file counts as an empty one.
func Read(folder disk.FS, id ID) (Contents, error) {
	mark, markUnread := readFile(folder, id.markName())
	data, unread := readFile(folder, id.String())
	lengths, sound := Lengths{}, 0
	for slot := range slices.Chunk(mark, slotBytes) {
		if id.decodeSlot(slot, lengths) {
			sound++
		}
	}
	records, whole := id.decodeRecords(data)
	c := Contents{Records: records, Lengths: lengths, MarkWhole: sound == slots}
	c.Unbounded = markUnread != nil || !c.MarkWhole && (!whole || unread != nil)
	return c, errors.Join(markUnread, unread)
}

// readFile leaves zeros for the parts that it cannot read.
func readFile(folder disk.FS, name string) ([]byte, error) {
	f, err := folder.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer func() { _ = f.Close() }()
	size, err := f.Size()
	data := make([]byte, size)
	for at := int64(0); at < size; at += growBytes {
		if _, failure := f.ReadAt(data[at:min(at+growBytes, size)], at); failure != nil {
			err = failure
		}
	}
	return data, err
}
