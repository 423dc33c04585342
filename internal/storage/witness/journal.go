package witness

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/internal/storage/storefmt"
)

// The format is in docs/formats/store.md.
const (
	journalName = "witness.%d.notes"
	// draftName is that of a file until all of it is durable.
	draftName = "witness.draft"
	// namedNote is how cluster version 2 kept a note: as the name of an empty file.
	namedNote = "witness.%d.%d.%d.%s"

	recordVersion = 1
	// recordBytes divides a sector, so a power cut tears no record that was synced before.
	recordBytes = 64
	checksumAt  = recordBytes - 4
	fileSizeAt  = 48
	saltAt      = 2
	// A file has fileBytes from the start, or twice what its first notes take.
	fileBytes = 64 << 10
	// blank fills the room for later notes. So no power cut leaves zeros, or a short file: those are always damage.
	blank = 0xa5
)

// journal is an append-only file of notes, and the files that it has yet to replace. It is not safe for concurrent use.
type journal struct {
	folder disk.FS
	failed func(what any, failures ...error) error

	names  []string // All its files. The last is the one that is open, if any is.
	listed bool     // The folder has been listed, so a new file overwrites none.
	number uint64   // Of the latest.
	open   bool     // The last has all notes that are needed, and no write to it has failed.
	size   int64    // Of that file.
	used   int64    // The rest of it is blank.
}

// encode is given the size of the file that the records are for.
func encode(batch notes, fileSize int64) []byte {
	data := make([]byte, 0, len(batch)*recordBytes)
	for segment, synced := range batch {
		record := make([]byte, recordBytes)
		record[0], record[1] = recordVersion, byte(segment.Group)
		binary.LittleEndian.PutUint32(record[4:], uint32(segment.File.Volume))
		binary.LittleEndian.PutUint64(record[8:], uint64(segment.File.Writer))
		binary.LittleEndian.PutUint64(record[16:], segment.File.Seq)
		for i, bytes := range synced {
			binary.LittleEndian.PutUint64(record[24+8*i:], uint64(bytes))
		}
		binary.LittleEndian.PutUint64(record[fileSizeAt:], uint64(fileSize))
		for ; ; record[saltAt]++ {
			binary.LittleEndian.PutUint32(record[checksumAt:], crc32.ChecksumIEEE(record[:checksumAt]))
			if record[recordBytes-1] != blank { // Or damage to it would pass for a tear.
				break
			}
		}
		data = append(data, record...)
	}
	return data
}

var errDamaged = errors.New("a note in it is damaged")

// decode reads each record alone. It passes over one whose end is blank, which a power cut leaves of a note that was never confirmed.
func decode(data []byte, into notes) (damage error) {
	if len(data) == 0 {
		return errDamaged
	}
	for record := range slices.Chunk(data, recordBytes) {
		if len(record) < recordBytes || binary.LittleEndian.Uint32(record[checksumAt:]) != crc32.ChecksumIEEE(record[:checksumAt]) {
			if len(record) < recordBytes || record[recordBytes-1] != blank {
				damage = errDamaged
			}
			continue
		}
		if record[0] != recordVersion {
			return fmt.Errorf("it has format version %d, and this program knows only %d: run the version that wrote it", record[0], recordVersion)
		}
		if binary.LittleEndian.Uint64(record[fileSizeAt:]) > uint64(len(data)) {
			damage = errDamaged
		}
		file := ids.File{
			Volume: ids.Volume(binary.LittleEndian.Uint32(record[4:])),
			Writer: ids.Incarnation(binary.LittleEndian.Uint64(record[8:])),
			Seq:    binary.LittleEndian.Uint64(record[16:]),
		}
		var synced [registry.Copies]int64
		for i := range synced {
			synced[i] = int64(binary.LittleEndian.Uint64(record[24+8*i:]))
		}
		into.add(storefmt.Segment(file, ids.TabletGroup(record[1])), synced)
	}
	return damage
}

func parseNamedNote(name string) (segment storefmt.Name, synced [registry.Copies]int64, ok bool) {
	var rest string
	_, _ = fmt.Sscanf(name, namedNote, &synced[0], &synced[1], &synced[2], &rest)
	segment, ok = storefmt.ParseName(rest)
	return segment, synced, ok && segment.Segment && fmt.Sprintf(namedNote, synced[0], synced[1], synced[2], rest) == name
}

// load reads the files that it has yet to. One that it cannot read is left alone for the next call, unless it is to be given up.
func (j *journal) load(into notes, giveUp bool) (failures error) {
	entries, err := j.folder.List()
	if err != nil {
		return err
	}
	j.listed = true
	for _, e := range entries {
		if !strings.HasPrefix(e.Name, "witness.") || slices.Contains(j.names, e.Name) {
			continue
		}
		var number uint64
		_, _ = fmt.Sscanf(e.Name, journalName, &number)
		if segment, synced, ok := parseNamedNote(e.Name); ok {
			into.add(segment, synced)
			j.names = slices.Insert(j.names, 0, e.Name)
		} else if e.Name == draftName {
			j.remove([]string{draftName})
		} else if fmt.Sprintf(journalName, number) == e.Name {
			j.number = max(j.number, number)
			switch err := j.read(e, into); {
			case err == nil:
				j.names = slices.Insert(j.names, 0, e.Name)
			case giveUp: // Durably, or the next run would be in doubt again.
				failures = errors.Join(failures, j.failed(e.Name, j.folder.Remove(e.Name), j.folder.SyncNames()))
			default:
				failures = errors.Join(failures, fmt.Errorf("reading %s: %w", e.Name, err))
			}
		}
	}
	return failures
}

func (j *journal) read(e disk.Entry, into notes) error {
	f, err := j.folder.Open(e.Name)
	if err != nil {
		return err
	}
	defer func() { _ = f.Close() }()
	data, err := io.ReadAll(io.NewSectionReader(f, 0, e.Bytes))
	return errors.Join(err, decode(data, into))
}

// sound reports whether the open file, if there is one, can be read back.
func (j *journal) sound() bool {
	return !j.open || j.read(disk.Entry{Name: j.names[len(j.names)-1], Bytes: j.size}, notes{}) == nil
}

// takes reports whether append may be called with a batch.
func (j *journal) takes(batch notes) bool {
	return j.open && j.used+int64(len(batch))*recordBytes <= j.size
}

// append is not to be called again after an error: a later sync might pass over what was lost.
func (j *journal) append(batch notes) error {
	data := encode(batch, j.size)
	err := j.write(j.names[len(j.names)-1], data, j.used)
	j.open, j.used = err == nil, j.used+int64(len(data))
	return err
}

func (j *journal) write(name string, data []byte, at int64) error {
	f, err := j.folder.Edit(name)
	if err == nil {
		_, err = f.WriteAt(data, at)
		err = errors.Join(err, f.Sync(), f.Close())
	}
	return j.failed(name, err)
}

// replace begins a new file with all the notes that are needed, and removes the others once that is durable.
func (j *journal) replace(all notes) error {
	if !j.listed {
		return errors.New("the folder of notes cannot be listed")
	}
	j.number++
	j.open, j.used = false, int64(len(all))*recordBytes
	j.size = max(fileBytes, 2*j.used)
	name := fmt.Sprintf(journalName, j.number)
	err := j.write(draftName, append(encode(all, j.size), bytes.Repeat([]byte{blank}, int(j.size-j.used))...), 0)
	if err == nil {
		err = j.failed(name, j.folder.Rename(draftName, name), j.folder.SyncNames())
	}
	if err != nil {
		j.remove([]string{draftName, name})
		return err
	}
	j.remove(j.names)
	j.names, j.open = []string{name}, true
	return nil
}

func (j *journal) clear() {
	j.remove(j.names)
	j.names, j.open = nil, false
}

// remove leaves what it fails to remove to the next start.
func (j *journal) remove(names []string) {
	for _, name := range names {
		if err := j.folder.Remove(name); !errors.Is(err, fs.ErrNotExist) {
			_ = j.failed(name, err)
		}
	}
}
