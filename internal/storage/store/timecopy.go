package store

import (
	"context"
	"encoding/binary"
	"hash/crc32"
	"io"
	"strconv"

	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/internal/storage/storerpc"
)

const (
	// A slot begins with a CRC-32, a sequence number and the length of the copy. The CRC covers those two and the copy.
	timeSlotHeader = 4 + 8 + 4
	// timeSlotUnit pads a slot, so that it seldom grows, and can be written on a full disk.
	timeSlotUnit = 4096
)

// timeSlots keeps a registry.TimeCopy in two files, which it overwrites in turn. One goroutine at a time uses it.
type timeSlots struct {
	folder disk.FS
	last   uint64  // The sequence number of the latest that is durable.
	named  [2]bool // The file's name is known to be durable.
}

func timeSlotName(sequence uint64) string { return "time." + strconv.FormatUint(sequence%2, 10) }

// load returns the latest copy, or nil. It passes over a slot that is torn or damaged.
func (t *timeSlots) load() (latest []byte) {
	for slot := range uint64(2) {
		f, err := t.folder.Open(timeSlotName(slot))
		if err != nil {
			continue
		}
		size, _ := f.Size()
		b, _ := io.ReadAll(io.NewSectionReader(f, 0, size))
		_ = f.Close()
		if len(b) < timeSlotHeader {
			continue
		}
		sequence, length, rest := binary.LittleEndian.Uint64(b[4:]), int(binary.LittleEndian.Uint32(b[12:])), b[timeSlotHeader:]
		if sequence > t.last && length <= len(rest) && binary.LittleEndian.Uint32(b) == crc32.ChecksumIEEE(b[4:timeSlotHeader+length]) {
			t.last, latest = sequence, rest[:length]
		}
	}
	return latest
}

func (t *timeSlots) store(copied []byte) error {
	next := t.last + 1
	b := make([]byte, (timeSlotHeader+len(copied))/timeSlotUnit*timeSlotUnit+timeSlotUnit)
	binary.LittleEndian.PutUint64(b[4:], next)
	binary.LittleEndian.PutUint32(b[12:], uint32(len(copied)))
	copy(b[timeSlotHeader:], copied)
	binary.LittleEndian.PutUint32(b, crc32.ChecksumIEEE(b[4:timeSlotHeader+len(copied)]))
	err := touch(t.folder, timeSlotName(next), b)
	if err == nil && !t.named[next%2] {
		err = t.folder.SyncNames()
	}
	if err == nil {
		t.last, t.named[next%2] = next, true
	}
	return err
}

func (s *store) keepTime(ctx context.Context, request *storerpc.KeepTimeRequest) (*rpc.None, error) {
	return nil, s.Registry.KeepTime(ctx, request.Copy)
}
