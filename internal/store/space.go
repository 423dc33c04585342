package store

import (
	"github.com/terntables/tern/internal/errs"
	"github.com/terntables/tern/internal/storerpc"
)

// The reserve is the room that clients' writes may not take: an eighth of the
// disk, within these bounds. The least holds a catalog's log and its flush, and the
// most holds the largest compactions of several servers.
const (
	reserveShare    = 8
	minReserveBytes = 8 << 20
	maxReserveBytes = 16 << 30
)

// space is a node's room at one moment.
//
// A cluster gets out of being full by flushing, recovering, compacting and writing
// to its catalog, all of which need room first. So a node says that it is full well
// before it is, and gives the rest out by priority.
type space struct {
	size int64 // What is used, and what could be.
	used int64
	log  int64 // The part of used that is log.
}

func (s space) reserve() int64 {
	return min(max(s.size/reserveShare, minReserveBytes), maxReserveBytes)
}

func (s space) free() int64 { return max(0, s.size-s.used) }

// slack counts the log twice, since it is deleted only after it has been flushed.
func (s space) slack() int64 { return s.free() - s.log }

// full reports whether to ask for no more writes. A node that has done so waits for
// a little more room than that, so as not to change its mind with each file.
func (s space) full(already bool) bool {
	if already {
		return s.slack() < s.reserve()*5/4
	}
	return s.slack() < s.reserve()
}

// admits reports whether a write of that priority may have the bytes.
func (s space) admits(priority storerpc.Priority, bytes int64) bool {
	switch priority {
	case storerpc.Vital:
		return s.free() >= bytes
	case storerpc.Urgent:
		return s.free()-bytes >= s.reserve()/8
	default:
		return s.slack()-bytes >= s.reserve()/4
	}
}

func (s *store) space() space {
	used, log := s.inventory.bytes()
	return space{size: s.size.Load(), used: used, log: log}
}

// measure asks the file system, which others may be filling too.
func (s *store) measure() error {
	used, _ := s.inventory.bytes()
	free, err := s.FS.FreeBytes()
	if err != nil {
		return err
	}
	size := used + free
	if s.Capacity > 0 {
		size = min(size, s.Capacity)
	}
	s.size.Store(size)
	return nil
}

// claimRoom must succeed before each write. Its error is errs.Busy.
func (s *store) claimRoom(priority storerpc.Priority, bytes int) error {
	now := s.space()
	if !s.full.Load() && now.full(false) {
		s.changed.Raise()
	}
	if !now.admits(priority, int64(bytes)) {
		return errs.New(errs.Busy, "storage node %q is full, with %d of %d bytes used", s.Name, now.used, now.size)
	}
	return nil
}
