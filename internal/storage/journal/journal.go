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
		var id ID
		_, _ = fmt.Sscanf(e.Name, "journal-%x", (*uint64)(&id))
		if (e.Name == id.String() || e.Name == id.markName()) && !slices.Contains(found, id) {
			found = append(found, id)
		}
	}
	return found
}

// Remove deletes what there is of a journal. It need not be durable, since a replay may be repeated.
func Remove(folder disk.FS, id ID) (failure error) {
	for _, name := range []string{id.markName(), id.String()} {
		if err := folder.Remove(name); !errors.Is(err, fs.ErrNotExist) {
			failure = errors.Join(failure, err)
		}
	}
	return failure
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

// Create returns an empty journal, whose names are durable.
func Create(folder disk.FS) (w *Writer, err error) {
	var random [8]byte
	_, _ = rand.Read(random[:])
	w = &Writer{ID: ID(binary.LittleEndian.Uint64(random[:]))}
	if w.records, err = folder.Edit(w.ID.String()); err != nil {
		return nil, err
	}
	if w.mark, err = folder.Edit(w.ID.markName()); err == nil {
		err = folder.SyncNames()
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
		records, w.size = append(records, make([]byte, ahead)...), w.end+ahead
	}
	if _, err := w.records.WriteAt(records, at); err != nil {
		return err
	}
	return w.records.Sync()
}

// Mark records the lengths of up to MaxSegments, and syncs them. It must be given all that it was given before.
func (w *Writer) Mark(lengths Lengths) error {
	w.slot = w.ID.appendSlot(w.slot[:0], lengths)
	if _, err := w.mark.WriteAt(w.slot, w.marked%slots*slotBytes); err != nil {
		return err
	}
	w.marked++
	return w.mark.Sync()
}

// Close leaves the files in the folder.
func (w *Writer) Close() {
	if _ = w.records.Close(); w.mark != nil {
		_ = w.mark.Close()
	}
}

// ReadMark returns the highest lengths in the sound slots of a journal's mark. A missing mark has none.
func ReadMark(folder disk.FS, id ID) (Lengths, error) {
	data, err := readFile(folder, id.markName())
	lengths := Lengths{}
	for slot := range slices.Chunk(data, slotBytes) {
		id.decodeSlot(slot, lengths)
	}
	return lengths, err
}

// ReadRecords returns a journal's sound records by segment, in the order of their writing. After an error it returns those that it could read.
func ReadRecords(folder disk.FS, id ID) (map[storefmt.Name][]Record, error) {
	data, err := readFile(folder, id.String())
	return id.decodeRecords(data), err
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
